# OPE-4: `usage` and the sizing omitted the prefix index

- **State:** fixed
- **Test:** `TestUsageIncludesThePrefixIndex` in `internal/broker/topic`

Found by an independent model tester, whose upgrade from d4d5e483 to 9bf675b9 took brokers with 312,000 topics from 66% to 84% of their memory, while `usage` showed no change.

**Cause.** That release added the index, which counts toward the limit but is charged to nobody. `usage` samples the charges.

**Fix.** Its samples of topics share the index's bytes: for 50,000 topics of four levels, it shows 15.4 MB of the 16.0 MB in use, instead of 12.1 MB. [Capacity](../../docs/capacity.md) counts the index.

The growth itself belongs to that earlier upgrade. A cluster of 9bf675b9 has the index already.
