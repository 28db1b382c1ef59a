# SIM-2: a follower of an idle shard stays one entry behind

- **State:** open
- **Test:** `TestFollowerOfAnIdleShardAppliesTheLastEntry` in `internal/testing/sim`
- **Known issue:** In one of about 30,000 simulated runs with faults, one of five replicas of an idle shard did not apply the last log entry for 3 minutes, and counted as in sync. No client was affected in that run.

Found by seed 30019733 of `TestSeeds`, at 18ba587. The commit indexes stayed at 15, 15, 15, 15 and 14, and the shard had no messages.

The cause is not traced, and no fix was tried. It is not known whether a subscriber on such a follower could wait for a message, or whether 8b2de0e has the bug.
