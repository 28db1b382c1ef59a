# TOP-5: a leader applies nothing while it encodes a snapshot

- **State:** open
- **Test:** `TestSnapshotOfALargeShardPausesNoDelivery` in `internal/testing/sim`
- **Known issue:** If a replica restarts or moves, its shard's clients on the leader's host pause for 2 s per GB of the shard's tables: 2 to 4 s with millions of topics under one shard key.

Found by an independent model tester, on real processes. A shard of 1.6 million topics with long names paused for 3.7 and 4.4 s, against 36 ms without the shard key.

**Cause.** The leader's apply stops for the whole encoding (`broker/replica/leader.go`), which is paced to 500 MB/s. The commit point goes on, but the gateways of the leader's host use the leader for results and feeds.
A save pauses the apply too, there for 0.2 to 0.3 s. A table's index is resized in one step, which is the likely cause of stalls of 0.7 s at 4.2 million topics.

**The test** has a twentieth of a GB, and a limit of 50 ms. A delivery takes 130 ms.

**Proposed fix,** not tried. Announce in the route that a replica has paused its apply, so that feeds and results move to the commit point.
