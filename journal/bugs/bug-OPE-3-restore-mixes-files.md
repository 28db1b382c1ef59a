# OPE-3: a restore mixed files of different times

- **State:** fixed
- **Tests:** `TestRestoreRefusesMixedAndMissingFiles` and `TestRestoreRefusesABackupThatLacksShards` in `internal/catalog/processtest`, `TestFoundersWithRestoredCreateNoCluster` in `internal/catalog`
- **Change:** `recover --force` overrides the refusals.

Found by an independent model tester. A host that had joined after the backup supplied the catalog, whose purge made the others discard the backup. `tar` over the old
directories left later files, which won. A backup one level too deep founded a new cluster. Each cluster was healthy afterwards.

With `--restored`, a broker compares its files with the shutdown's inventory before it changes anything, and founds no cluster. `recover --catalog` refuses directories from
different runs, and a backup without a file of some shard. See [restore](../restore.md).
