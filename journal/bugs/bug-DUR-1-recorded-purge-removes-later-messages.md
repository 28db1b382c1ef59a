# DUR-1: a recorded purge removed messages that were published after it

- **State:** fixed
- **Test:** `TestRecordedPurgeSparesLaterMessagesAtEachLoad` in `internal/testing/sim`; `TestArchivesOfThePreviousReleaseOpenWholeDespiteTheirPurges` in `internal/catalog/processtest`

Found by an independent model tester. With one host down, a purge and two shutdowns removed 100 of 100 later messages.

**Cause.** An archive is saved with `CommitIndex` 0 once the next generation has inherited. The next load took that for a state from before the purge's entry, and removed every match up to the archive's end.

**Fix.** Such a file lacks a purge of its own generation only if its `PurgedVersion` is below the purge's. That version is now raised after the purges are applied, instead of before. A new field would not have repaired the files that exist.

No cost. `recorded_purge_removes_later_messages.py` exits with 0 in both modes, and so does its control.

## It returns with a rollback

An independent model tester saw seven topics lose such messages once, without a gap, before `finalize`. The new release had run the purge, a shutdown 10 s later, a start without one host, and a second shutdown. All hosts then started with 9bf675b9. The hosts' logs were not kept, but that sequence repeats the loss.

The catalog keeps a purge until every holder has saved it, which often took over 9 s, and ends none during a shutdown. A holder of earlier archives that misses the next start then keeps it recorded. Any broker of 9bf675b9 that starts meanwhile applies it to each such file, after a second shutdown or in a rolling restart.

Four hosts on real processes, with 64 messages published after the purge:

| Purge and first shutdown | Start without one host | Last start | Runs with a loss | Messages left in those |
|---|---|---|---|---|
| 9bf675b9 | 9bf675b9 | 9bf675b9 | 9 of 13 | 0 to 42 |
| New | New | 9bf675b9 | 6 of 6 | 0 to 42 |
| Either | The other | 9bf675b9 | 3 of 3 | 0 to 19 |
| Either | The same | New | 0 of 3 | |

In one of the four runs without a loss, the purge had probably ended before the shutdown; the others kept no logs. Nothing was lost if the shutdown followed the purge by 18 s or no host was absent (one run each), or if the absent host had been back for 30 s (one run with each release).

The new release does not prevent it, and the changelog's upgrade steps warn of it. These were rejected by reading, and not built:

- **A `CommitIndex` in those files.** 9bf675b9 would offer the emptied archive as a source of an inheritance, which loses retained messages and sessions.
- **Keeping the archive's inheritable state while the purge is recorded.** That doubles the state's memory for as long as a host is absent, without admission. A broker of 9bf675b9 would still release it, and lose the messages at its next start.
- **Ending the purge, or changing its entry.** The absent host's files may lack it, and would serve purged messages.

The new release does not repair such an archive. By reading, `mergePurge` copies its rule to the other holders, since it cannot tell it from a later purge.
