# UPG-1d: before `finalize`, the deadline of a replaced inherited message can make a new replica diverge

- **State:** fixed
- **Symptom:** Before `finalize`, a will can get another position on a new replica of a shard that was once re-created. That needs an inherited retained message that has been replaced, and that would have expired within about 2 s after the replica's snapshot and 100 ms of the will.

What remains of [UPG-1b](bug-UPG-1b-divergence-before-the-takeover.md), and of [CORE-1](bug-CORE-1-will-divergence.md), where the 2 s had no limit. It was not run on real processes.

An inherited message expires at any log time, so neither aligned ticks nor pins cover its stale deadline. The reset removes it, but 8b2de0e gives a retained message a lifetime of at least 1 s.

**Failed attempt.** A replica took another snapshot at each entry that such a deadline could change. On a busy shard that never ended, and replicas then continued without one, which is less safe: [XCO-1](bug-XCO-1-snapshot-loop-in-a-recreated-shard.md).

**Second failed attempt.** The same guard, limited to 2 s of log time after a replica's first snapshot, ends the loop and passes this bug's test. But it blocks at every entry between a record's expiry and its tick.
In the state machine's harness, with 200 entries and 10 expiring sessions per second, one replica needed 86 more snapshots instead of none, although no deadline was stale. Each takes it out of service, so this was left out.

**Closed.** The release after d4d5e483 enters only a cluster that is finalized at peer protocol 5, so no node of 8b2de0e and no shard of version 4 takes part.
