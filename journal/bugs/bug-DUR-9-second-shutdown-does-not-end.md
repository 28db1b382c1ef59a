# DUR-9: a second shutdown within a window did not end

- **State:** fixed
- **Tests:** `TestFinalSaveOfAnArchiveIsNotRepeated` in `internal/testing/sim`, `TestShutdownEndsWhateverOneBrokerDoes` in `internal/node/admin`

Found by two independent model testers, by the second as RCK-3. A broker died or restarted during the command, or each fsync took 0.2 s. The archives of the earlier
shutdown went on ageing, and were saved again every 12 s. The command took any change of the written bytes for progress, so its stall timeout never ended.

- An archive neither ages nor expires once its broker takes part in a shutdown, and a final save is not rewritten to compact its file.
- Progress is a new minimum of one process's pending count or unsaved bytes. Both are bounded below, so the wait is too.
- A node without an answer is awaited for 5 s instead of 30 s. A process that has started since the drain is not awaited, since it gets no replica.

An archive that only ages is no longer rewritten at all ([design](../stopped-archives.md#ageing-without-rewrites)); `TestAgeingArchiveRewritesNoStateAndStaysAgedAfterAPowerCut` shows it.

Freezing only the archive's own clock was not enough: it also took its age from the log time of the stopped replica, which runs on. The pending count alone is no measure
of progress either, since one large shard on a slow disk takes longer than the timeout.
