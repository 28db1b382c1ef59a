# UNL-12: the messages from before a shutdown were never repaired

- **State:** fixed
- **Test:** `TestSavedMessagesSurviveTheLossOfEachDiskInTurn`, `TestSavedMessagesMoveToNewHostsAndOutlastTheirShutdown`, `TestEventsDuringTheCopyOfAnArchive`, `TestArchivesWithDifferentDamageCompleteEachOther` and `TestSeedsWithFaultsAfterShutdowns` in `internal/testing/sim`
- **Change:** A repair, a rebalance and a drain copy the saved messages too. It takes effect at `finalize`.

Found by an independent model reviewer. After a shutdown, three hosts lost their disks, each after the last repair. All 32 messages were gone, and `status` said healthy.

**Cause.** An archive stayed on the brokers that had it at the start. No member copied it, and no report counted it.

**Fix.** A member copies each stopped archive that its restart history names, and is incomplete until then ([design](../stopped-archives.md)).

**Cost.** Four peer frames, and a longer repair for one window after a start. A shard counts as under-replicated while its members load their files.

`saved_messages_are_never_repaired.py` and its control exit with 0.
