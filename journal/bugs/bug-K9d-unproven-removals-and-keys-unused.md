# K9d: a surviving leader discarded the removals of retained messages and the idempotency keys at the end of its log

- **State:** fixed
- **Test:** `TestUnprovenRemovalOfARetainedMessageIsInherited` and `TestUnprovenIdempotencyKeyPublishesNothingAgain` in `internal/broker/topic`
- **Change:** A loss beyond f keeps the removals of retained messages and, after `finalize`, the HTTP idempotency keys in the inherited survivor's log that it cannot prove committed. A repetition of such a key gets 504 and publishes nothing until the key expires.

The fix that [K9](bug-K9-state-reverts-beyond-f.md) had listed as untried. It was reproduced in the state machine's tests, and not on real processes.

Neither effect needs a position, so the argument of [K9c](bug-K9c-unproven-records-unused.md) holds for them. A fenced replica runs each such publish through the checks for repetitions, fences, predecessors and quotas (`topic/unproven_writes.go`).

**Cost.** Most unproven publishes were never committed, and their key's repetition used to succeed. It now ends as unknown, like an SDK's publish across the same loss.

Other producers' counters are not kept. An unknown outcome closes an MQTT connection, so a session would repeat its QoS 2 publish without success for as long as the record lasts.
