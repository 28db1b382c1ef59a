# FOP-4: a consumer's share of the window ignored its messages under a shorter rule

- **State:** fixed
- **Test:** `TestWindowRatioIsThatOfTheMessageClosestToItsExpiry` in `internal/broker/topic`
- **Change:** WINDOW in `groups`, and the consumer lag alerts, follow the pending message that has used the most of its retention. They can now fire earlier for a filter that spans rules.

Found by an independent model tester. A stopped group missed 4,400 of 7,500 locations under a rule of 30 s, while WINDOW showed 13% and no alert was pending.

**Cause.** Each shard took the ratio of its oldest pending message, which had the cluster's window.

**Fix.** It keeps the oldest one for each retention. `lag_ratio_ignores_short_rule.py` now gets 106% and both alerts.
