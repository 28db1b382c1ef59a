# ADM-3b: voters on restored volume snapshots undid catalog changes, and made another broker exit

- **State:** fixed
- **Test:** `TestWitnessOfARollbackKeepsItsReplicasUntilTheRebuild` in `internal/catalog`; `TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor` in `internal/catalog/processtest`
- **Change:** A broker that has seen a lost change keeps its replicas, and `status` lists `catalog_rolled_back`. No shard is re-created until `recover --catalog`. It needs `finalize`.

What remained of [ADM-3](bug-ADM-3-restored-backup-keeps-its-vote.md) and [ADM-3c](bug-ADM-3c-restored-files-keep-their-vote.md).

**Cause.** A restored voter cannot know of the restore, and no other broker told it.

**Fix.** See [stale-catalog](../stale-catalog.md). [ADM-3d](bug-ADM-3d-rollback-without-a-witness.md) remains.
