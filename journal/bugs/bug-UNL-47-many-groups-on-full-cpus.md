# UNL-47: a kill pauses 1,000 groups for over 2 s on nearly full CPUs

- **State:** open
- **Test:** `TestManyGroupsContinueOnABusyGatewayAfterAKill` in `internal/testing/sim`
- **Known issue:** If about 1,000 groups lose their gateway while the others have little spare CPU time, the last of them can wait for over 2 s: a gateway admits about 400 members per second.

An independent model reviewer listed it from the measurements in [many-groups](../many-groups.md). Four later runs on four shared CPUs had 0.7 to 2.5 s, and 0.6 to 2.1 s with 9bf675b9. The test is a scaled model: fewer groups and shards, on a slower gateway.

**Cause.** Each join costs a grant, an object and a feed entry for each shard, about 1 ms in all.

**Not tried.** Suspending the members' timeouts while joins queue might prevent the one run in which members timed out and joined again for 16 s. That did not recur, and it would keep the topics of members that have died with the gateway for longer.

**Attempt, which fixed a part.** The members' feeds no longer wait for one turn each, and their ticks visit no shards ([figures](../readers-in-a-recovery.md#many-groups-after-a-kill)). Seven runs on three CPUs had 0.8 to 2.2 s, and four of 9bf675b9 1.3 to 3.1 s.
What remains is the window of joins, which admits about 400 per second on a saturated gateway. A wider one was tried and rejected.
The test charges its gateway for bytes, so it would also need a denser encoding of the grants, which was not built.

Joins no longer wait with the publishes of an overloaded gateway ([LIM-8](bug-LIM-8-returning-host-collapses-busy-survivors.md#on-real-processes)). The window and the cost of a join are unchanged.
