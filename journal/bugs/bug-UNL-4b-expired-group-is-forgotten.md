# UNL-4b: an expired `$share` group is forgotten after 1,024 later removals

- **State:** open
- **Test:** `TestExpiredSharedGroupGetsItsBacklogAfterManyRemovals` in `internal/gateway/group`
- **Known issue:** A `$share` group that has had no member for seven days, and whose home has removed 1,024 groups since, counts as new. It skips its backlog without a notice.

What remains of [UNL-4](bug-UNL-4-expired-shared-group-counts-as-new.md), by an independent model reviewer. Only the test has shown it.

**Cause.** The witnesses expire with the group, so only its tombstone remains, and a shard keeps 1,024 of those.

**Untried.** Deletions could spare the tombstones of evictions. Once one of those is dropped, every unknown group "may have existed".
