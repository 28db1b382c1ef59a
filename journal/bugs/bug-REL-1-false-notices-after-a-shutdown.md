# REL-1: a new group or checkpoint gets `no_checkpoint` after a shutdown

- **State:** fixed
- **Test:** `TestNewConsumerAfterAShutdownGetsEveryMessageAndNoNotice`, `TestMessageThatExpiredBeforeAShutdownIsNoLoss` and `TestEveryReadIsEqualWithAndWithoutShutdowns` in `internal/testing/sim`
- **Change:** After a shutdown, new consumers and filters from the oldest message get the notices that they would get without it. The start needs `finalize`.

An independent model tester found it: no message had ever been removed. The seeded comparison of runs with and without shutdowns then found two more wrong notices, in all of its first 12 seeds and in 3 of 24:

- A filter from the oldest message got `expired` or `lost`, for messages that had expired before it began.
- A filter's resume got `lost` instead of `expired`, if the missed messages had expired before their generation was stopped.

**Cause.** The new generation knew only that earlier messages existed. So it answered "unknown", and the gateway started before the first generation. The reason of a gap came from the age of the archive, and not of its messages.

**Fix.** The replica that answers resolves the start in its archives, as one shard with all those messages would. A broker that has read all archives reports the rest as expired.

**Failed attempt.** The time of the first expiry was first kept in the restart history. That fixed the report's script, but not the filter's start, which needs an offset in an archive.

**Limit.** A replica that had yet to copy an archive gave the earlier answer ([SAV7-5](bug-SAV7-5-false-notice-before-an-archive-is-copied.md)).
