# UNL-5c: a message whose dead letter was refused was repeated ten times per second

- **State:** fixed
- **Test:** `TestRefusedDeadLetterIsRepeatedAtTheLongestBackoff` in `internal/gateway/group`

Found in the trace of a test of [UNL-5b](bug-UNL-5b-messages-expire-at-the-dead-letter-limit.md). At the limit of dead letters, each waiting message was read, delivered and proposed again every 100 ms.

**Cause.** The decision to give it up cleared its delay, and the refusal then doubled that to the minimum.

**Fix.** A refusal waits for the longest backoff.

**Cost.** Such a topic continues up to 2 s after an operator has made room.
