# UNL-47: a kill pauses 1,000 groups for over 2 s on nearly full CPUs

- **State:** open
- **Test:** `TestManyGroupsContinueOnABusyGatewayAfterAKill` in `internal/testing/sim`
- **Known issue:** If about 1,000 groups lose their gateway while the others have little spare CPU time, the last of them wait for up to 2.5 s.

An independent model reviewer listed it from the measurements in [many-groups](../many-groups.md). Four later runs on four shared CPUs had 0.7 to 2.5 s, and 0.6 to 2.1 s with 9bf675b9. The test is a scaled model: fewer groups and shards, on a slower gateway.

**Cause.** Each join costs a grant, an object and a feed entry for each shard, about 1 ms in all.

**Not tried.** Suspending the members' timeouts while joins queue might prevent the one run in which members timed out and joined again for 16 s. That did not recur, and it would keep the topics of members that have died with the gateway for longer.
