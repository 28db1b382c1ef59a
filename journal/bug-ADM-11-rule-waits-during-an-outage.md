# ADM-11: messages outlive a retention rule while their shard has no leader

- **State:** open
- **Test:** `TestRetentionRuleExpiresMessagesDuringAnOutage` in `internal/broker`
- **Known issue:** A retention rule does not count the time for which a shard has no leader, so its messages stay readable for that much longer than 110% of the rule. After 256 unset rules, a new one can also apply that much later.

A lead of an independent model tester, reproduced in the deterministic harness. Rules advance with log time, which stands still without a leader.

**Untried.** A replica without a leader could limit its reads by its own clock, as an archive does.

Another independent model tester found the late rule (QFX-3): the catalog frees an unset rule by wall time, and the shards by log time. The test does not cover that case.
