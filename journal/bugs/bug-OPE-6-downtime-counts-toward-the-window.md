# OPE-6: `groups` counts a shutdown's downtime toward the window

- **State:** fixed
- **Test:** `TestDowntimeCountsTowardTheLagButNotTowardTheWindow` in `internal/broker/topic`

An independent model tester saw a window ratio of 1.3 after a downtime of 22 s with a window of 20 s. The member then got every message.

**Cause.** The ratio was the wall-clock age over the retention.

**Fix.** In an archive, the age is at most the log time since the message's time mark plus the archive's age, by which it expires.
