# SIM-2: a follower of an idle shard stayed one entry behind

- **State:** fixed
- **Test:** `TestIdleFollowerLearnsOfACommitAfterItsChainLostFrames` in `internal/broker/replica`
- **Change:** With five or seven replicas, a broken link between two followers no longer withholds a shard's last message from subscribers until its next log entry. It needs an upgraded leader and no `finalize`.

Found by seed 30019733 of `TestSeeds`, at 18ba587. The commit indexes stayed at 15, 15, 15, 15 and 14 for 3 minutes. The unit test shows that a follower with a subscriber can wait in the same way. It was not run on real processes. The seed passed with the fix; later changes have altered its schedule, so it is no longer a test.

**Cause.** A follower stored the entry at the head of a chain, and so needed the leader's commit index. The chains then changed, that index went through another follower, and their session ended.
The leader had all progress reports, so it sent nothing more.

**Fix.** If a follower may depend on a forwarded commit index, the leader of an idle shard sends it to each follower directly. A loss on that link ends its session, and the catch-up after it carries the index.
With five replicas that is needed only after a change of the chains, since a chain's end commits its entries itself.

A first version did so at every idle moment. That changed the random schedule of seed 3 of `TestCappedBrokerOnABusyMachine` into a pause like that of [PAU-2](bug-PAU-2-several-starved-nodes.md).
Of 750 seeds with five replicas, 14 failed with that version and 8 without any fix.
With the final fix, 3 of the first 150 failed. All of those were pauses of 2 to 3.3 s; none was traced.
