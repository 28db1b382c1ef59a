# DUR-8: a late host expired its saved messages by a rule that was unset

- **State:** fixed
- **Test:** `TestLateBrokerAppliesNoOutdatedRule` in `internal/testing/sim`

Found by an independent model tester. Through a host that started 24 s late, 44 of 100 resumes got a false `expired` gap. A rule that was raised had the same effect.

**Cause.** The archive advanced its saved rules to its new age, and only then adopted the current policy.

**Fix.** It adopts the policy first. No rule advances while the age is unknown, and the age stays unknown while the shard's leader has a later policy than this broker.

The opposite case is a rule that expires messages and is unset while the host is away. After `finalize`, the other archives tell the late one what they have removed (`TestLateBrokerServesNothingThatAFormerRuleHasExpired`).

No cost. `late_host_applies_removed_rule.py` and its control exit with 0.
