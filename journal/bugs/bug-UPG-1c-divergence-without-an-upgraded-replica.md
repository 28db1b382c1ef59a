# UPG-1c: brokers of the previous release diverge from each other while no upgraded replica runs

- **State:** fixed
- **Symptom:** Brokers of 8b2de0e keep bug CORE-1 until they are upgraded: after a snapshot from one to another, a will can get different positions on them, and a later restart can lose messages near it. An upgraded replica of the shard prevents that while it runs, so upgrade promptly.

What remains of [UPG-1b](bug-UPG-1b-divergence-before-the-takeover.md). The test applies an old leader's log as 8b2de0e does.

No fix is possible in this release. The leader, the follower and the snapshot between them are all of 8b2de0e, and those two brokers commit and deliver without a third.
The execution is the same as in a cluster that is never upgraded. Afterwards, clients may have seen either order, so no choice of a replica keeps every position.

The same deadline is lost for good if the old leader fails while every other reachable voter waits for its second snapshot. That takes f + 1 replicas that are catching up at once. One of them then
continues with its own deadlines after 20 elections, and logs a warning.

**Closed.** The release after d4d5e483 enters only a cluster that is finalized at peer protocol 5, so no node of 8b2de0e and no shard of version 4 takes part.
