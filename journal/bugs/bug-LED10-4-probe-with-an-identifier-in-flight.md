# LED10-4: a probe was skipped for good if its identifier was in flight

- **State:** fixed
- **Test:** `TestProbeFollowsTheDeliveryThatHadItsIdentifier` in `internal/gateway/mqtt`

An independent model tester of [LAS9-2](bug-LAS9-2-unconfirmed-dead-letters-after-a-replay.md) found it by reading. A group member that also had an exact QoS 1 subscription got a false `unconfirmed` dead letter at its close, if a delivery of that topic had a probe's identifier when the probe was due.

**Cause.** The probes' identifiers are in the range of a session's first topic. A probe whose identifier was in flight was skipped, and nothing sent it later.

**Fix.** The last answer to such a delivery starts the probes again. To send the PUBREL at once would need no wait, but the identifier would not be unused, and a library might drop its stored delivery.

A probe still waits while its identifier is reserved for a message that is not repeated, or while the client withholds that PUBACK. As for a client that ignores probes, the next ping then ends the replay.

**Cost.** One comparison per acknowledgment, which was not timed.
