# SYS-13: a start with a damaged log on a read-only disk blocks a later re-creation

- **State:** fixed
- **Test:** `TestUnsavedVoterIDIsNotRegistered` in `internal/catalog`
- **Change:** Shards are re-created unaided also if a broker had started with damaged catalog files on a read-only disk. This needs no `finalize`.

Found by an independent model tester. The broker registered a new voter ID that it could not save, so its next process could not prove it gone, and five shards waited for `recover`.

It now registers under the ID on disk until the new one is saved, as part of [OPS-9](bug-OPS-9-unsaved-start-blocks-recovery.md). `damaged_read_only_start.py` and its control exit with 0.
