# RST-4: a running gateway ignores a new ban after a restore of all directories

- **State:** fixed
- **Test:** `TestGatewayFollowsTheBansOfARestoredCatalog` in `internal/catalog`
- **Change:** A gateway always takes the bans of the catalog's leader, also if that catalog was restored from copies, and `hivelane events` then warns of the restore. This needs no `finalize`.

Found by an independent model tester. All brokers were restored from backups, which is unsupported, while a gateway ran. A new ban was confirmed, and that gateway ignored it.

The catalog's version had decreased, and a gateway took only lists with a higher version. The leader now sends its list whenever the versions differ.
If the gateway's is higher, it first verifies with a majority that it still leads, so that a deposed leader cannot revert a ban, and records a warning event.
A gateway's retention rules were already replaced in each session.

Changes after the backup are still lost with it. A gateway also compares the version of the list of brokers, and so learns of a new address only once the restored catalog has passed that version; this was not run.

`restored_directories.py` and its control exit with 0.
