# OPE-1: a restore re-created shards before their brokers had registered

- **State:** fixed
- **Test:** `TestRestoreWaitsForEveryBrokerThatItHasInspected` in `internal/catalog`

Found by an independent model tester. On hosts with new addresses, 9 of 12 restores lost 18 to 75% of the backup. The operator names every host as lost, so the rebuilt
catalog waited for none, and re-created all shards once three machines had registered. The later brokers discarded their files.

The rebuild now puts each process that it has inspected on record, with its new address. A shard of such a catalog waits without a timeout until every broker that is not
lost has listed its files, and `status` names the missing ones. See [restore](../restore.md).
