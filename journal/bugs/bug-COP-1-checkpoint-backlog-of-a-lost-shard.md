# COP-1: `groups` omitted a lost shard's new messages from a checkpoint's backlog

- **State:** fixed
- **Test:** `TestCheckpointBacklogIncludesALostShardOfItsPartition` in `internal/node`, and `TestUnmeasuredBacklogIsNullInJSON` in `cmd/hivelane`
- **Change:** After a shard has lost all replicas, a stopped checkpoint's pending count and lag include its new messages; that needs `finalize`. `groups --json` has `null` instead of 0 for a backlog that it cannot measure.

Found by an independent model tester: `groups` showed 140 of 160 pending messages, and 0 in JSON for a checkpoint whose name record was on the lost shard.

**Cause.** A shard without a cursor passed for one outside the checkpoint's partition.

**Fix.** No record states a checkpoint's partition, so the first round of the listing derives it from the shards that still have a cursor. A re-created shard within it counts all of its messages.
Counting every re-created shard would have given a lasting false lag to a checkpoint that one partition has to itself. One remaining cursor implies no other shard, so a partition of two shards is still counted without its lost one.

**Elsewhere.** A group has no partitions, and already counts a shard without a lease from its start.
