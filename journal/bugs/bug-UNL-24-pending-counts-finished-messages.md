# UNL-24: PENDING counts finished messages beyond 8,192 blocked topics

- **State:** fixed
- **Test:** `TestBacklogOfAGroupWithManyBlockedTopicsIsExact` in `internal/node/admin`

An independent model reviewer found it among the caveats of the manual. Only the test, with a mock broker, has shown it.

**Cause.** A group's whole progress had to fit into one request of 1 MiB, so its summary was cut.

**Fix.** The limits now apply to each shard, where an owner stays below them. A larger summary is divided by shard over several requests, whose backlogs add up.

**Cost.** One more measurement on each broker per 20,000 blocked topics.

The report's other half was the lost shard of a checkpoint with two shards (COP-1). By reading, it remains only for a checkpoint that has not been saved since peer protocol 5: the homes have the cursor of a lost shard.
