# K9b: survivors discarded entries that their logs proved committed

- **State:** fixed
- **Test:** `TestHeadsOfBothChainsKeepAMessageThatOnlyTheFailedReplicasHadApplied` in `internal/testing/sim`; `TestFenceNamesOnlyAnEntryThatAQuorumHasStoredInItsTerm` in `internal/catalog/control`
- **Change:** With five or seven replicas, a loss beyond f keeps every write that the survivors and their failed leader held as a majority. It needs `finalize`.

Found in an attempt to fix [K9](bug-K9-state-reverts-beyond-f.md). It was reproduced in the simulator, and not on real processes.

With five replicas, the leader and both commit points crashed just after an acknowledgment. Both survivors had stored the message, but neither knew that the other had, so it was lost.

A replica without a leader now reports who led its term. When the catalog fences the shard, it names the last entry that a quorum, with that leader, has stored in the entry's own term. That is Raft's condition for
a commit, so no later leader can have replaced it. Each survivor applies its log up to there before it confirms the fence.
