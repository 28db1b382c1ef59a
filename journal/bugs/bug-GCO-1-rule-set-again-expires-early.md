# GCO-1: a broker that missed a rule's removal expired messages early

- **State:** fixed
- **Test:** `TestRuleThatWasSetAgainUnnoticedStartsAgain` in `internal/broker`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [ADM-11](bug-ADM-11-rule-waits-during-an-outage.md). A rule was unset and set again while a host was paused, and six of 24 messages then expired 13 s early.

**Cause.** The broker saw the same rule in two tables, and so counted from the first.

**Fix.** If the policy has changed and the broker has skipped a change of the catalog, all rules count from then. A shard also ignores the command of a leader with an older policy than its own.

`reset_rule_expires_early.py` and its control exit with 0.
