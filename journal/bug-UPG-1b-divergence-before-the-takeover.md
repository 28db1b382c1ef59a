# UPG-1b: a replica can diverge while a broker of the previous release leads

- **State:** open
- **Test:** `TestWillsHaveTheSameOffsetsOnALearnerOfAnOutdatedLeader` in `internal/broker`
- **Known issue:** While a broker of 8b2de0e leads a shard, a will that falls due can get different positions on its replicas, and a later restart can lose messages near it. In an upgrade that is the moment before an upgraded replica takes over, and the time for which all upgraded replicas are down or slow, plus up to 2 s. A host whose round trip is 20 ms longer than the others' may never take over, so upgrade it last.

What remains of [UPG-1](bug-UPG-1-divergence-in-a-mixed-cluster.md). The test keeps a learner under a leader without aligned ticks. On real processes it did not show in eight runs of that bug's script with the first upgrade moved into the traffic.

The old leader publishes a will early if a stale deadline precedes it. That deadline is in neither its snapshot nor its log, so no other replica can apply the same entries in the same way.

A replica could stop at each will that may be early, and wait for another snapshot. That was not built: the old leader sends none to a follower whose log it still has, and a stopped follower is one of the f failures.

## A distant host

Another independent model tester found that, as VUP-5. `takeover_under_load.py` adds a delay to the first upgraded host.

| Added round trip | Its leaderships after 40 s | Runs with misplaced messages |
|---|---|---|
| 10 ms | 6 of 6 | 0 of 1 |
| 20 ms, before the fix of [VUP-3](bug-VUP-3-takeover-backoff-grows.md) | 4 of 6 | 1 of 3 |
| 40 ms | 0 of 6 | 1 of 2, with 561 of 1,648 |

At 40 ms the host wins an idle shard, but the old brokers have quarantined it, and replace it after 140 ms. That repeats about once per second. The new release cannot change their verdict.
On a busy shard, its log is also behind when its request for votes arrives.
