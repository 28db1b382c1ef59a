# ADM-3b: an exact restore of a data directory keeps its catalog vote

- **State:** open
- **Test:** `TestExactlyRestoredDirectoryHasNoVote` in `internal/catalog`
- **Known issue:** A data directory that is rolled back exactly, as by a volume snapshot or `rsync --delete`, to a time after its broker's last start keeps its vote. A majority of such voters can undo catalog changes and make another broker exit. Use an empty directory instead.

What remains of [ADM-3](bug-ADM-3-restored-backup-keeps-its-vote.md). It was not run on real processes.

**A volume snapshot cannot be detected.** The directory equals that of a broker that crashed at the time of the backup, and such a broker must keep its vote (O13).

**Untried.** A restore of files gives the marker a new inode and birth time, which a crash does not. The marker could store both.
