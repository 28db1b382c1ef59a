# OPE-2: a short start with `--restored` left no mark

- **State:** fixed
- **Tests:** `TestShortStartWithRestoredIsALoss`, `TestRestoredOnOneBrokerIsALoss` and `TestCatalogFromASummaryProvesNoCleanStop` in `internal/catalog/processtest`
- **Change:** a restore from volume snapshots needs `recover --catalog` too.

Found by an independent model tester. The start saved the copy's lock fingerprint at once, but marked its files only 2.5 s later. One unmarked file then proved a clean stop,
so old retained values had no mark, and no reader got a gap.

The mark now precedes the identity, and the start fails if it cannot be written. A catalog from a summary never takes a stop for the last one. Neither does one in which a
broker with `--restored` has files of a current generation. See [restore](../restore.md).
