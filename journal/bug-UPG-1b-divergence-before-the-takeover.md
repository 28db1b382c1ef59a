# UPG-1b: a replica can diverge while a broker of the previous release leads

- **State:** open
- **Test:** `TestWillsHaveTheSameOffsetsOnALearnerOfAnOutdatedLeader` in `internal/broker`
- **Known issue:** While a broker of 8b2de0e leads a shard, a will that falls due can get different positions on its replicas, and a later restart can lose messages near it. In an upgrade that is the moment before an upgraded replica takes over, and the time for which all upgraded replicas are down or slow, plus up to 2 s.

What remains of [UPG-1](bug-UPG-1-divergence-in-a-mixed-cluster.md). The test keeps a learner under a leader without aligned ticks. On real processes it did not show in eight runs of that bug's script with the first upgrade moved into the traffic.

The old leader publishes a will early if a stale deadline precedes it. That deadline is in neither its snapshot nor its log, so no other replica can apply the same entries in the same way.

A replica could stop at each will that may be early, and wait for another snapshot. That was not built: the old leader sends none to a follower whose log it still has, and a stopped follower is one of the f failures.
