# GRP8-2: the purge of notifications makes a valid purge fail

- **State:** fixed
- **Test:** `TestPurgeOmitsTheNotificationsThatShardsCannotAccept` in `internal/node/admin`

An independent model tester found two regressions of [UNL-31](bug-UNL-31-copies-outlive-a-purge.md)'s fix. Before `finalize`, 83 of 320 purges of single topics on 16 shards were refused.
GRP8-3: a purge with a filter above 1,010 bytes removed the messages, but exited with 1, and so did each repetition.

**Cause.** The command always added a purge of `dead-letter/+/FILTER`. Below peer protocol 7, every shard stores a rule for it, and has room for 256. And its 14 further bytes can exceed the limit of a filter.

**Fix.** In both cases the command omits that step, succeeds, and warns that notifications remain.

**Rejected.** A shortened filter would delete the dead letters of other topics. A longer limit for this filter would change what commands, snapshots and archives accept.

**Cost.** In these cases a notification outlives the purge, as in the previous release, until it expires or the operator purges it.
