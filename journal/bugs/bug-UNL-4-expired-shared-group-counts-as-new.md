# UNL-4: a `$share` group that has expired or lost its tombstone skips its backlog silently

- **State:** fixed
- **Test:** `TestSharedGroupThatHasExpiredOrLostItsTombstoneGetsItsBacklog` in `internal/gateway/group`

An independent model reviewer found it among the limits in [lost groups](../lost-groups.md). Only the test has shown it.

**Cause.** An expiry left no tombstone, and a creation asked the witnesses only after a loss of the home.

**Fix.** From peer protocol 7, an expiry leaves the tombstone of an eviction. A creation that would start at the end asks the witnesses too.

**Cost.** A new `$share` group waits for the three shards after its home, also if a shard key confines its filter. A name that is used again after its group has expired gets the stored messages and a notice.

**What stands.** The group is forgotten after both seven days without a member and 1,024 later removals on its home.
