# UNL-4b: an expired `$share` group is forgotten after 1,024 later removals

- **State:** fixed
- **Test:** `TestExpiredSharedGroupGetsItsBacklogAfterManyRemovals` in `internal/gateway/group`; `TestForgottenEvictionsSurviveASnapshot` in `internal/broker/coordinator`

What remained of [UNL-4](bug-UNL-4-expired-shared-group-counts-as-new.md), by an independent model reviewer. The group counted as new, and skipped its backlog without a notice. Only the test has shown it.

**Cause.** The witnesses expire with the group, so only its tombstone remains, and a shard keeps 1,024 of those.

**Fix.** From peer protocol 7, the tombstone of an eviction or an expiry enters a Bloom filter when it is dropped. A group in that filter counts as evicted.

**Rejected.** One flag for "any eviction was dropped" would make every later group of that home start with the stored messages. Sparing the tombstones of evictions would drop those of deletions at once, which fence late creations.

**Cost.** 8 KiB on a shard that has dropped such a tombstone. Bounded memory cannot be exact: a false positive gives a new `$share` group the stored messages and `no_checkpoint`.
By calculation, that is 0.001% of a home's new groups after 1,000 dropped evictions there, 4% after 10,000 and 50% after 30,000.
