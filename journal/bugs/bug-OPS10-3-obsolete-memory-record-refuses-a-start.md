# OPS10-3: after a rollback, an obsolete record of a shutdown's memory kept the new release from starting

- **State:** fixed
- **Test:** `TestMemoryRecordAppliesOnlyToItsOwnInventory` in `internal/node/savedir`

An independent model tester shut an unfinalized cluster down, started it with the previous release, purged its data and lowered a host's `--memory-limit`. Upgraded again, that host refused to start, and named the memory of the old shutdown.

**Cause.** The previous release removes `saved.inventory` at its start, and leaves `saved.memory`, which it does not know.

**Fix.** The record has the checksum of its inventory, and is ignored if that is gone or different. Modification times would not survive the copy of a backup.
