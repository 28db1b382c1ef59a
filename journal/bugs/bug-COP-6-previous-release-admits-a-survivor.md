# COP-6: in a mixed cluster, the last survivor of a re-creation was safe to stop

- **State:** fixed
- **Test:** `TestBrokerAddsTheArchivesToAVerdictOfThePreviousRelease` in `internal/catalog`; `TestSurvivorOfThePreviousReleaseIsNotSafeToStop` in `internal/catalog/control`; `TestSurvivorOfThePreviousReleaseMakesTheBacklogsIncomplete` in `internal/broker`
- **Change:** During an upgrade, upgraded brokers refuse the stop of a survivor whatever the release of the catalog's leader. A survivor of the previous release is not safe to stop for a window and a minute, and makes the list of `hivelane groups` incomplete.

Found by an independent model tester, against the fix of [OPS-7b](bug-OPS-7b-new-readers-skip-archives.md). A SIGTERM ended the only copy of 40 messages.

| Cause | Fix |
|---|---|
| An old leader of the catalog ignores archives | Before `finalize`, the broker that asks also inspects the others, and applies the check itself |
| An old survivor reports no archives, which passed for none | A report says whether it lists them |

`previous_leader_admits_survivor.py` and its control exit with 0. In `previous_survivor.py`, `groups` and `safe-to-stop` now exit with 1. That script also needed [COP-6b](bug-COP-6b-survivor-of-the-previous-release.md).
