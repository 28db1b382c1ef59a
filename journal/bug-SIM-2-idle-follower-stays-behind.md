# SIM-2: a follower of an idle shard stayed one entry behind

- **State:** fixed
- **Test:** `TestIdleFollowerLearnsOfACommitAfterItsChainLostFrames` in `internal/broker/replica`; `TestFollowerOfAnIdleShardAppliesTheLastEntry` in `internal/testing/sim`
- **Change:** With five or seven replicas, a broken link between two followers no longer withholds a shard's last message from subscribers until its next log entry. It needs an upgraded leader and no `finalize`.

Found by seed 30019733 of `TestSeeds`, at 18ba587. The commit indexes stayed at 15, 15, 15, 15 and 14 for 3 minutes. The unit test shows that a follower with a subscriber can wait in the same way. It was not run on real processes.

**Cause.** A follower stored the entry at the head of a chain, and so needed the leader's commit index. The chains then changed, that index went through another follower, and their session ended.
The leader had all progress reports, so it sent nothing more.

**Fix.** Once a shard is idle and every streaming follower has the whole log, the leader sends the commit index to each directly. A loss on that link ends its session, and the catch-up after it carries the index.
The direct frames replace the forwarded ones, or add one per follower when a shard becomes idle.

**Failed attempt.** Sending every such commit index directly, also under load, raised the failures of `TestCappedBrokerOnABusyMachine` from 2 to 6 of 300 seeds.
