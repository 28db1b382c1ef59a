# COP-4: a survivor that hung across a change of the catalog's leader was killed

- **State:** fixed
- **Test:** `TestSurvivorThatANewLeaderHasNotHeardIsNotSafeToStop` in `internal/catalog/control`
- **Change:** Within a window and a minute after a re-creation, a survivor from which the catalog's leader has no report is not safe to stop.

Found by an independent model tester, against the fix of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md). The watchdog killed a paused survivor after 30 s, and 20 of 40 acknowledged messages were lost.

A new leader of the catalog starts without reports, and a missing report passed for one without archives. Such a survivor now counts as the last holder of its shards' messages until they have expired.
