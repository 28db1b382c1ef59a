# OPS7-5: after a shutdown, one absent host made every purge fail, and later served the purged messages

- **State:** fixed
- **Test:** `TestPurgeIsRecordedForASilentArchiveHolder` in `internal/node/admin`; `TestRouteOmitsAnArchiveHolderThatMayHaveMissedAPurge` in `internal/testing/sim`
- **Change:** `purge` succeeds with a warning while a holder of an archive is away.

Found by an independent model tester. Within a window of a start, one host crashed, and `purge` exited with 1 although the other brokers had purged. After its restart, that host served 23 of 100 purged messages.

**Cause.** The command failed for a silent holder before it recorded the purge in the catalog. That check dated from before the catalog had such records.

**Fix.** The purge is recorded, so the holder applies it before it serves anything. The command fails only if the holder is silent and the record fails too.
The route had the same omission: it left out a member that may have missed a purge, but added it again as a holder. It now leaves out such a holder too, if the announcing broker has all archives.

No cost. `purge_fails_without_archive_holder.py` exits with 0 in both cases, and so does its control.
