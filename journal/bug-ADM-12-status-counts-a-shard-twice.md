# ADM-12: `status` can name more re-created shards than the cluster has

- **State:** open
- **Test:** `TestStatusCountsARecreatedShardOnce` in `internal/catalog/control`
- **Known issue:** The warning `messages_lost` adds up the re-creations of the last hour, so it counts a shard twice that was re-created twice.

An independent model tester saw 32 of 16 shards after a restore and `recover --catalog`. That run was not traced. The test shows the same count after two losses.

**Untried.** The count could come from the shards' generations alone.
