# DUR-1: a recorded purge removed messages that were published after it

- **State:** fixed
- **Test:** `TestRecordedPurgeSparesLaterMessagesAtEachLoad` in `internal/testing/sim`; `TestArchivesOfThePreviousReleaseOpenWholeDespiteTheirPurges` in `internal/catalog/processtest`

Found by an independent model tester. With one host down, a purge and two shutdowns removed 100 of 100 later messages.

**Cause.** An archive is saved with `CommitIndex` 0 once the next generation has inherited. The next load took that for a state from before the purge's entry, and removed every match up to the archive's end.

**Fix.** Such a file lacks a purge of its own generation only if its `PurgedVersion` is below the purge's. That version is now raised after the purges are applied, instead of before. A new field would not have repaired the files that exist.

No cost. `recorded_purge_removes_later_messages.py` exits with 0 in both modes, and so does its control.
