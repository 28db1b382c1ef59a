# FLD-L1: a catalog voter keeps uncommitted entries below an installed snapshot

- **State:** fixed
- **Test:** `TestEntryAfterAnInstalledSnapshotDropsTheEarlierLog` in `internal/catalog/raftstore`
- **Change:** A catalog voter drops its old log after it has installed a snapshot, so it cannot later replicate an entry that was never committed. It needs no `finalize`.

A lead of an independent model tester. It was confirmed in the source of hashicorp/raft 1.7.2 and in the store alone; no wrong catalog was produced on a cluster.

**Cause.** `installSnapshot` keeps the last 256 entries, whatever their terms. As a leader, the voter reads batches of 64 from that log. One that ends before the gap is sent, and a lagging follower applies it as committed.

**Fix.** The first entry after a gap removes all earlier ones, in the same transaction. A leader appends such an entry when its term starts.
`MonotonicLogStore` was rejected: the library then also drops the entries after the snapshot, which the voter may have acknowledged.
