# GIN-2: a few wildcards made small brokers keep all expired topics

- **State:** fixed
- **Test:** `TestWildcardsBelowTheLimitOfPinsKeepNoExpiredTopics` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester, as a regression of a fix of [FMQ-2](bug-FMQ-2-pins-fill-the-brokers.md). After 70 wildcards of one subject, another subject's publishes to new topics were refused.

**Cause.** That fix lowered the limit of pins on small brokers, but its fallback still kept up to 4,096 expired topics per shard.

**Fix.** That fix was undone.
