# QGR-5: a finished call shortens the announcements of the others

- **State:** fixed
- **Test:** `TestFinishedCallShortensNoOtherAnnouncement` in `internal/sdk/clientcore`
- **Change:** See K18d. No release had this bug.

A regression of QGR-1, found by an independent model tester: a second failover overlapped a long call.

**Cause.** All shards shared the shortest duration. Those that end soon now have their own frame of 1 s, which `TestAnnouncementOfACallEndsAtItsOwnTimeout` expects instead of a shared one.
