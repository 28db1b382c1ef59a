# OPE-9: a backup of three hosts stayed unavailable on two

- **State:** fixed
- **Test:** `TestSummaryOfThreeMachinesResumesOnTwo` in `internal/catalog/control`

An independent model tester noted that the same two hosts resume after a power cut and `recover`.

**Cause.** A new generation needs a full list of founders, and fills a vacancy with an absent member. A catalog that was rebuilt from a summary knows no members.

**Fix.** There, a broker that is down fills the vacancy. The shard starts with a majority, and is repaired once a third machine joins.
