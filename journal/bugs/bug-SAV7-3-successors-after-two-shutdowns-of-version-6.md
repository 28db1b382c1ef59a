# SAV7-3: after two shutdowns before `finalize`, `WithRetained` skips stored successors

- **State:** fixed
- **Test:** `TestSuccessorsAreReadAfterTwoShutdownsBeforeTheFinalization` and `TestExpiredSuccessorIsReportedBeforeArchivedOnes` in `internal/testing/sim`

Found by an independent model tester of the fix for API-6. The reader got an `expired` notice instead of the messages that followed a retained one before the first shutdown.

**Cause.** Version 6 has one mark for a successor that has expired and for one that is in an archive. Version 7 corrected it only if the topic's latest archived head had the retained message's epoch,
and a message between the shutdowns has a later one.

**Fix.** If a marked message has an archived successor, the page leaves the decision to the archives. It no longer tells them that nothing is forgotten, so they report the end of an epoch whose record is gone.

**Failed attempt.** Only ignoring the mark passed the first test, but `TestEveryReadIsEqualWithAndWithoutShutdowns` then found expired successors without a notice. The page still told the archives to omit that gap.

**Cost.** None was found.
