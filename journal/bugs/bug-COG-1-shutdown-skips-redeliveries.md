# COG-1: a shutdown made a group skip its redelivered dead letters

- **State:** fixed
- **Test:** `TestSelectAllCoversRedeliveriesOfEveryGroup` in `internal/broker/topic`

An independent model tester redelivered 60 dead letters, and ran `shutdown` before the group had handled them. After the start, 52 were neither handled nor dead letters, and there was no notice.

**Cause.** When a feed opens, the broker names the shards on which no reader has missed anything across a restart. It asked for "any group" with an ID of zeros, which relied on one end of redeliveries per shard. The fix of UPG-3 made that end one per group, so the zeros became a group without redeliveries.

**Fix.** The selector has a flag for all groups, which takes the latest end of any.

**Cost.** After a restart, a reader scans a shard once if some group has a redelivery there after the reader's cursor.
