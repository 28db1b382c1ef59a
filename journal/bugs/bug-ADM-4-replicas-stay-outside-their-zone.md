# ADM-4: replicas that had left their zone for lack of room never returned

- **State:** fixed
- **Test:** `TestReplicasReturnToTheirZoneOnceItHasRoom` in `internal/catalog/control`
- **Change:** While memory limits the placement, the catalog computes it again every 5 s, so replicas return to their zone and a rebalance completes. `status` warns with `no_room` while a shard has too many replicas in one zone.

Found by an independent model tester. After a restart at 72% of the memory, 2 of 24 groups kept two replicas in one zone, and `status` listed nothing.

**Cause.** The placement was repeated only while a group lacked a member.

**Fix.** It is repeated whenever a broker had no room for a replica.

Both variants of `zone_spread_not_restored.py` and their controls exit with 0.
