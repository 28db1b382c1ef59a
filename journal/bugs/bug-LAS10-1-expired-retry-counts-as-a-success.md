# LAS10-1: in an outage, an expired retry counted as a success, so valid messages became dead letters

- **State:** fixed
- **Test:** `TestExpiredRetryIsNoSuccessInAnOutage` in `internal/gateway/mqtt`

An independent model tester of [LED10-3](bug-LED10-3-expiry-notice-outside-the-group.md)'s fix found it in 3 of 3 runs, and in none before that fix. An MQTT member with positions failed every call for 32 s, and some of the group's messages expired between two attempts. All 10 messages without an expiry became dead letters after 20 s, instead of none for two minutes.

**Cause.** An expired message now waits for the PUBACK of its notice. For a retry, which takes credit, that PUBACK counted as a successful call, and so as evidence against every other failing message.

**Fix.** No acknowledgment of an expired delivery counts as a success. The tester's script and its control then passed.
