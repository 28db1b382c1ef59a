# VCO-1: founders that were removed still create a second cluster

- **State:** fixed
- **Test:** `TestRemovedFounderJoinsTheExistingClusterOrIsReported` in `internal/catalog`
- **Change:** Empty founders also rejoin after `hivelane remove`, while a running broker lists their address in `--join` or `--bootstrap`. To found another cluster there, first take the address out of those lists. This needs no `finalize`.

Found by an independent model tester, against the fix of [OPS-4](bug-OPS-4-empty-founders-split-cluster.md). Three lost founders were removed, and their replacements started with `--bootstrap` at the same addresses. Two healthy clusters resulted.

Members called only brokers on record. They now also call each seed that belongs to no such broker. Above 16 brokers only the catalog's voters do, because a seed can stay vacant indefinitely.
If another cluster answers at a seed, `status` lists a warning. It is not critical, since the machine may have been reused on purpose.

`removed_founder_creates_second_cluster.py` and its control exit with 0.
