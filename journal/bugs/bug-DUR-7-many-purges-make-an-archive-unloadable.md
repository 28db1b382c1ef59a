# DUR-7: over 256 purges around a shutdown made an archive unloadable

- **State:** fixed
- **Test:** `TestArchiveWithThePurgesOfSeveralGenerationsLoads` in `internal/testing/sim`; `TestArchivesOfThePreviousReleaseOpenWholeDespiteTheirPurges` in `internal/catalog/processtest`

Found by an independent model tester. After 140 purges, a shutdown, 140 more and another shutdown, 100 of 100 unrelated messages were gone.

**Cause.** An archive has its own purges and those of later generations, and the snapshot's reader applied the limit of one live shard.

**Fix.** The reader accepts any number. Each generation still adds at most 256 per window. That no reader was told is RCK-2.

No cost. `many_purges_make_archive_unloadable.py` and its control exit with 0.
