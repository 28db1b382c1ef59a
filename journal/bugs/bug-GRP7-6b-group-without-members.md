# GRP7-6b: a failed message of a group without members expires without a dead letter

- **State:** fixed
- **Test:** `TestFailedMessageOfAGroupWithoutMembersBecomesADeadLetter` and `TestFailedBatchOfAGroupWithoutMembersBecomesDeadLetters` in `internal/gateway/group`

A part of what remained of [GRP7-2](bug-GRP7-2-rule-change-misses-failed-messages.md), [GRP7-3](bug-GRP7-3-shutdown-makes-dead-letters.md) and [GRP7-6](bug-GRP7-6-queued-retries-expire.md). [GRP7-6d](bug-GRP7-6d-failed-messages-still-expire.md) has the rest.

**Cause.** Only a member's strand gives a message up. The shard expired it regardless of its failures, like the rest of the backlog.

**Fix.** A gateway that passes a failure on remembers when it is due. If the group is vacant then, the gateway joins it for 2 s with a member that takes no delivery.
So the usual steps store the dead letter, publish its notification and move the cursor, and the worker that returns gets no gap for it.

**Rejected.** The shard cannot do it alone: `Apply` must not read the stream, since a replica that backfills lacks parts of it.
The owner could store a hidden dead letter at each first failure. That costs a reread and two log entries per message in a dependency's outage, and a quota of its own. It would also miss a message that crashes the only worker, whose member closes before any reread.

**Cost.** An operator can see that member in the listings, and a worker that joins just then waits for its shards as in any handover. A check of a group that has members repeats `GroupInspect` for 3.5 s.
