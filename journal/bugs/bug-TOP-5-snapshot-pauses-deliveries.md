# TOP-5: a leader applies nothing while it encodes a snapshot

- **State:** fixed
- **Test:** `TestSnapshotOfALargeShardPausesNoDelivery` and `TestFilterThatOpensDuringALongSnapshotIsLive` in `internal/testing/sim`, `TestLongSnapshotIsNoStall` in `internal/broker/replica`, and `TestLargeIndexIsResizedInSteps` in `internal/broker/topic`

Found by an independent model tester, on real processes. A shard of 1.6 million topics with long names paused for 3.7 and 4.4 s, against 36 ms without the shard key.

**Cause.** The leader's apply stops for the whole encoding, which is paced to 500 MB/s. The commit point goes on, but the gateways of the leader's host used the leader for results and feeds.
The leader also took its own pause for a stalled commit, and then refused publishes. Separately, a table's index was resized in one step.

**Fix.** For a long snapshot, the leader closes its feeds and lets the first commit point answer. It counts the commits that it has not applied as progress. A large index is resized in steps.
[long-snapshots](../long-snapshots.md) has the options, the measurements and the cases that still pause.

**Cost.** The feeds of the leader's host move away and back. An index has its old and its new array for longer.
