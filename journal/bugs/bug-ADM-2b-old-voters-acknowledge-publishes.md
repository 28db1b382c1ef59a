# ADM-2b: old voters that return without a link to the rebuilt catalog acknowledge publishes

- **State:** open
- **Test:** `TestOldVotersOfARebuiltCatalogCommitNothing` in `internal/catalog`
- **Known issue:** If most old voters start with their directories after `recover --catalog`, and reach each other seconds before any other node, they acknowledge publishes that are then lost. Empty the named brokers' directories before they start.

What remains of [ADM-2](bug-ADM-2-old-voters-hide-a-shard.md). A subscriber that got such a message later ends with an invalid position. A filter with a cursor of their generation gets nothing more from that shard.

**No fix is possible within the promises.** Their disks and their input are the same as after a power loss from which only they have returned. O13 requires them to re-create their shards then, without an operator.
