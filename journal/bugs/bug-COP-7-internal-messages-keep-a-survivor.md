# COP-7: no purge released a survivor once a consumer group had run

- **State:** fixed
- **Test:** `TestArchiveWithOnlyInternalMessagesIsNotReported` in `internal/broker`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md). After `purge '#'`, the survivor's SIGTERM still waited for the whole window.

The group's notices below `$hivelane/` counted as surviving messages, and no purge matches them. An archive now counts only if a topic that `#` matches has a message.

`purge_releases_survivor.py` and its control exit with 0.
