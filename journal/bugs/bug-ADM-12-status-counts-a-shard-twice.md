# ADM-12: `status` named more re-created shards than the cluster has

- **State:** fixed
- **Test:** `TestStatusCountsARecreatedShardOnce` in `internal/catalog/control`
- **Change:** The warning `messages_lost` counts each shard once, however often it was re-created in the last hour.

An independent model tester saw 32 of 16 shards after a restore and `recover --catalog`. That run was not traced or repeated. The test showed 128 of 64 after two losses.

**Cause.** The leader's history added up the re-creations, and the warning took the greater of that sum and the count in the state ([SYS-6](bug-SYS-6-loss-warning-forgotten.md)).

**Fix.** Only the state counts, in which a re-created shard's generation is its time. The history keeps its sum for a successor that runs 8b2de0e. The other figures of `status` count the state's shards already.
