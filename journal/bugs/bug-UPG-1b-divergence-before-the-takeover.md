# UPG-1b: an upgraded replica could diverge while a broker of the previous release led

- **State:** fixed
- **Test:** `TestWillsHaveTheSameOffsetsOnALearnerOfAnOutdatedLeader` and `TestLearnerGetsAnotherSnapshotIfItsDeadlineResetIsTooLate` in `internal/broker`; `TestFollowerAppliesOnlyEntriesThatNoHiddenDeadlineAffects` in `internal/broker/topic`; `TestBlockedMemberGetsASnapshot` in `internal/broker/replica`
- **Change:** An upgraded replica keeps its group equal under a leader of the previous release too, so hosts can be upgraded in any order. Until `finalize`, that stores small messages below `$hivelane/deadline/`, and a replica sometimes needs a second snapshot.

What remained of [UPG-1](bug-UPG-1-divergence-in-a-mixed-cluster.md). An independent model tester found that a host 40 ms away never keeps a leadership, because the old brokers quarantine it. 561 of 1,648 messages then had other positions.

## Cause

The old leader publishes a will early if a stale deadline precedes it. That deadline is in neither its snapshot nor its log. A follower cannot learn it, but can overwrite it.

## Fix

| Part | Mechanism |
|---|---|
| Reset | After a snapshot, a replica proposes three pins and a retained message that expire within 3 s. Their expiry makes the deadlines exact on every replica, of either release. Until then, the pins make all replicas expire at each second. |
| Guard | Before the reset has taken effect, a replica applies no entry that a stale deadline could change. It keeps its log and vote, and gets a snapshot from after that entry. |
| Old followers | An upgraded replica proposes the reset for them: after each snapshot that it sends or change of members, and every 2 s under an old leader, if the shard has records that expire. |

A reset that a limit refuses is repeated every 2 s. Its pins alone prevent blocks. If they are refused too, the guard keeps the replica equal, at the cost of further snapshots while an old broker leads.

An old leader sends no snapshot to a follower whose entries it still has. So the blocked follower answers that it does not exist, until the leader has discarded them or its term has ended.
Halting the replica was rejected, because an old catalog leader never replaces it.

The takeover of UPG-1 stays, since replicas are compared only under an upgraded leader. [UPG-1c](bug-UPG-1c-divergence-without-an-upgraded-replica.md) and [UPG-1d](bug-UPG-1d-stale-inherited-deadline.md) remain.

## Results

All runs used real processes, with brokers of 8b2de0e and an upgraded host 40 ms away.

| Script | Before | After |
|---|---|---|
| `takeover_under_load.py`, with and without a crash | 3 of 9 runs misplaced messages, in the tester's report | 0 of 4 |
| The same, with one host paused for 1 s every 3 s | 2 of 3 lost or misplaced messages, and the third logged "replica differs" | 0 of 6, with six second snapshots |

The three variants of `upgrade_divergence.py` still exit with 0.
