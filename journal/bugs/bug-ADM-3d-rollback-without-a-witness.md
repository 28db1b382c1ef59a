# ADM-3d: a rollback of the catalog goes unnoticed until a broker with a lost change returns

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestRollbackWithoutAReachableWitnessIsReported` in `internal/catalog`
- **Known issue:** If most catalog voters start from restored volume snapshots without `--restored`, the later changes are undone. `status` reports that only once a broker that has seen one of them reaches the catalog. Use empty directories instead, or restore a backup of the whole cluster.

What remains of [ADM-3b](bug-ADM-3b-exact-restore-keeps-its-vote.md). An exact restore of the files on a file system without birth times has the same effect.

## Why no fix is possible

Take three voters A, B and C, and two histories.

1. At time t, all three crash. A and B restart.
2. At t, the volumes of A and B get snapshots. The catalog commits a change, and all three crash. A and B restart from the snapshots.

A and B read the same blocks and get the same messages in both, so they act alike. In the first they must elect a leader unaided. So they do in the second, without the change.
Only a record outside their volumes separates the two, and C's is now used as soon as C is reachable. Until then, they re-create no shard for 30 s, and none with a member on C at all.

`--restored` is such a record, and now takes the directory's vote away ([restore](../restore.md)).
