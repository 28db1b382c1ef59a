# GCO-2: a rule did not count an outage that ended with a re-creation

- **State:** fixed
- **Test:** `TestArchiveCountsTheOutageBeforeItsRecreation` in `internal/broker`
- **Change:** The messages that survive a loss beyond f expire by their rule from their publish, including the outage. It needs no `finalize`.

Found by an independent model tester, against the fix of [ADM-11](bug-ADM-11-rule-waits-during-an-outage.md). After an outage of 30 s, messages under a rule of 20 s were readable at the age of 50 s.

**Cause.** An archive continued the stopped log time from its re-creation.

**Fix.** It also compares its messages' local times with the rules. `archive_ignores_outage.py` and its control exit with 0.
