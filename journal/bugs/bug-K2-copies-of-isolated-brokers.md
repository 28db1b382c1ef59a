# K2: with copies of two isolated brokers' directories, both sides acknowledge

- **State:** fixed
- **Test:** `TestCopiesDoNotProveTheirOriginalsGone` in `internal/catalog`
- **Change:** After `finalize`, a copy of a data directory's files does not prove its original gone, so shards wait for `recover` instead of being re-created beside running brokers.

From the project's earlier records: in one of six runs of the scenario `clone-partition`, subscribers missed messages without a notice.

Each copy passed for its original's successor. The catalog took both originals for gone and re-created their shards, while those still had a majority on the other side of the partition.
In two runs of the released build, 308 shards were re-created during the partition; the checker found no miss in them, because the clients had left the isolated gateway.
[K40](bug-K40-clients-stay-on-isolated-gateway.md) explains how they could return to it.

[SYS-11](bug-SYS-11-copy-evicts-running-broker.md) has the fix. The 308 shards now stay unavailable, and `status` names the brokers to recover, as after a start with empty directories.
The originals exit when the partition ends, since their names are taken. The unchanged scenario never runs `recover`, and so ends unsettled. A copy of it that heals the partition and then runs
`recover` had gap notices and no violation in two of two runs.
