# CORE-1: replicas published a will at different log entries

- **State:** fixed
- **Test:** `TestRestoredReplicasApplyIdentically` in `internal/broker/topic`; `TestWillsHaveTheSameOffsetsOnAReplicaFromASnapshot`, `TestBackfillCopiesNothingFromADivergedReplica` and `TestSnapshotDiscardsTheMessagesOfADivergedReplica` in `internal/broker`; `TestPresenceTrafficSeeds` and `TestDivergedReplicasAreReportedAndRebuilt` in `internal/testing/sim`
- **Change:** Replicas no longer diverge when a will falls due, and they compare themselves every 5 s; one that differs makes `status` degraded and is rebuilt automatically, which counts toward f like a restart. Replicas can still diverge under a leader of the previous release, so upgrade all brokers promptly, run `finalize`, which compares their whole state, and then `hivelane status --wait`; if a broker logs "replica differs", have consumers of that shard reload their state, since they may have seen other positions.

Found by an independent model tester.

## How it showed

After one restart, two subscribers saw different messages at up to 463 of about 580 positions. A later safe rolling restart lost 160 to 380
acknowledged messages, while `status` said healthy.

## Cause

`Apply` runs `expire` when the shard's deadline is due. That deadline is local: a replaced retained message or a renewed pin leaves a stale one,
and a snapshot makes it exact. An additional `expire` was meant to change nothing, but it removed records whose 100 ms tick was still to come. So one replica
published a will before an entry and the others after it. A backfill then joined raw ranges of streams with different offsets.

## Fix

| Part | Mechanism | Needs |
|---|---|---|
| Determinism | Records expire only at their ticks. | `finalize` |
| Before version 5 | The leader appends a tick at each multiple of 100 ms that precedes an entry. Stale deadlines are such multiples, so the additional `expire` runs where it changes nothing, on replicas of either release. | An upgraded leader |
| Detection | A tick with a body carries the leader's digest from the previous such tick. The previous release ignores the body. | An upgraded leader and follower; `finalize` for the full digest |
| Backfill | It uses the snapshot's source, and others only with an equal digest. A snapshot drops a replica's own messages if their offsets contradict it. | The same |
| Repair | The catalog replaces the replica by a new member on its broker, while the group's others are complete and not stopping. | An upgraded catalog leader |

The leader's state is the reference, since no replica of a diverged group is more right than another.

| Option | Why not |
|---|---|
| Change `expire` without a version | An old replica expires a will early at every real deadline too, so mixed groups would diverge more often than old ones. |
| Round every log time down to 100 ms | Leases and wills would end up to 100 ms early. |
| Each follower discards its state when it differs | If the leader is the odd one, all followers would discard their messages together. |

## What remains

- A replica that starts from a snapshot under a leader of the previous release can still diverge: [UPG-1](bug-UPG-1-divergence-in-a-mixed-cluster.md).
- Before `finalize`, the digest covers only sizes and counters, and the stale deadline of an inherited retained message is no multiple of 100 ms.
- Two messages of one topic that swapped places before `finalize` can leave no trace in the state. They differ until they expire.
- A backfill that has lost its snapshot's source uses a member of the previous release, or one that applies no entries, without a comparison. The alternative is a certain loss.

## Results

`replicas_diverge_on_will.sh` and `diverged_replicas_lose_messages.sh` exit with 0, as do their controls. A further scenario of their checker started on the previous release,
restarted one broker, upgraded all under will traffic, finalized, and restarted all again. In 3 of 3 runs one replica was found to differ and was rebuilt, and all 515 to 519
acknowledged messages were read at their positions.

Without the fix, 6 of 100 seeds of `TestPresenceTrafficSeeds` fail. Every simulation that checks liveness now ends with a comparison of the replicas' snapshots and messages.

## Elsewhere

Pins and `RecordGetOrStart` leave stale deadlines too ([DES-3](bug-DES-3-stale-pin-deadline.md)). Two results depended on local state
([DES-1](bug-DES-1-retained-page-depends-on-erasure.md), [DES-4](bug-DES-4-start-depends-on-missing-ranges.md)).

## Cost

One multiplication per message, and one entry per 5 s for each shard that changes. Until `finalize`, up to 10 more entries per second and shard, and a backfill has one source per shard.
`finalize` hashes each replica's snapshot once. None of this was measured.
