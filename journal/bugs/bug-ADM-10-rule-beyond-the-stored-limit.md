# ADM-10: `retention set` confirmed a rule that the shards could not store

- **State:** fixed
- **Test:** `TestRuleThatTheShardsCannotStoreIsRefused` in `internal/catalog/control`
- **Change:** `retention set` refuses a new filter while 256 rules are set or were unset within 1.25 windows. It needs `finalize`.

Found by an independent model tester. A shard keeps an unset rule until its messages have expired, since it explains their gap, and stores at most 256. The catalog did not know that limit.

It now records the unset rules. `rule_after_many_unset.py` and its control exit with 0.
