# FOP-3: a large cluster without a running voter exported no health

- **State:** fixed
- **Test:** `TestLargeClusterExportsItsHealthWithoutAVoter` in `internal/catalog/processtest`
- **Change:** With over 16 brokers, two more of them export the `hivelane_cluster_` metrics while the catalog has no leader.

Found by an independent model tester. `status` listed `shards_unavailable`, and `HivelaneShardsUnavailable` stayed silent.

**Cause.** Above 16 brokers, only the catalog's voters exported these metrics.

**Fix.** A broker without a catalog session exports them too, unless it has links to two brokers with lower IDs. Not all do, since each such status asks every broker. `voters_lost_hide_outage.py` now gets the alert.
