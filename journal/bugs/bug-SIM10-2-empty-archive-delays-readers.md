# SIM10-2: an archive without messages delays readers for a window

- **State:** fixed
- **Test:** `TestArchiveWithoutMessagesDelaysNoReaderOfADeadSurvivor` in `internal/testing/sim`
- **Change:** None.

Found by the simulator, at seed 710042 of `TestSeedsWithFaultyDisks`: a subscription from the earliest message was not confirmed within 3 minutes.

**Trigger.** With `--save all`, a shard is re-created, and its only holder of messages is dead or unreachable before the leader has asked for its load. `recover` does not help.
A restarted member has a file of the lost generation whose message stream is empty, as that of a shard that was idle at its last save.

**Cause.** An archive from a file answers no reader until it has its age from the leader. The leader starts the archive clock only after a window if the only holder
that may have messages is unreachable, so that those do not age meanwhile. The empty archive thus kept every reader of the earlier generation waiting for a window.
The manual says that a reader waits a minute for an unreachable survivor.

**Fix.** The age only decides which messages have expired. So an archive without messages delays no reader, as one from `--save state` never did. That is the condition
for which the leader counts a holder as empty.

**Not chosen.** Starting the clock once `recover` has declared the holder lost would leave the wait in place for a holder that nobody names.

**Cost.** None. The test's reader is still waiting after 70 s without the fix.
