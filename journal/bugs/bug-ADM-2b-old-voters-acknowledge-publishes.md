# ADM-2b: old voters that returned seconds before their link to the rebuilt catalog acknowledged publishes

- **State:** fixed
- **Test:** `TestOldVotersOfARebuiltCatalogRecreateNothingUntilTheyFindIt` in `internal/catalog`; `TestRecreationWithoutASurvivorWaitsUntilAbsentBrokersAreHeardOrLost` in `internal/catalog/control`
- **Change:** A new catalog leader re-creates a shard without a survivor only once it has heard every broker with a member on record, or after 30 s.

What remained of [ADM-2](bug-ADM-2-old-voters-hide-a-shard.md). A subscriber that got such a message later ended with an invalid position. A filter with a cursor of their generation got nothing more from that shard.

**Cause.** The old voters revived their catalog, which re-created the shards that had all their members there at once.

**Fix.** See [stale-catalog](../stale-catalog.md). [ADM-2c](bug-ADM-2c-old-voters-cut-off-for-long.md) remains.

**Cost.** If a host does not return after a power cut, the shards without a member on it resume 30 s later, unless `recover` names it first.
