# UNL-47: a kill pauses 1,000 groups for over 2 s on nearly full CPUs

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestThousandGroupsContinueOnABusyGatewayAfterAKill` in `internal/testing/sim`
- **Known issue:** If about 1,000 groups lose their gateway while the others have little spare CPU time, the last of them can wait for over 2 s: a gateway admits about 400 members per second.

An independent model reviewer listed it from the measurements in [many-groups](../many-groups.md). Four later runs on four shared CPUs had 0.7 to 2.5 s, and 0.6 to 2.1 s with 9bf675b9. The test is a scaled model: fewer groups and shards, on a slower gateway.

**Cause.** Each join costs a grant, an object and a feed entry for each shard, about 1 ms in all.

**Not tried.** Suspending the members' timeouts while joins queue might prevent the one run in which members timed out and joined again for 16 s. That did not recur, and it would keep the topics of members that have died with the gateway for longer.

**Attempt, which fixed a part.** The members' feeds no longer wait for one turn each, and their ticks visit no shards ([figures](../readers-in-a-recovery.md#many-groups-after-a-kill)). Seven runs on three CPUs had 0.8 to 2.2 s, and four of 9bf675b9 1.3 to 3.1 s.
What remains is the window of joins, which admits about 400 per second on a saturated gateway. A wider one was tried and rejected.
The test charges its gateway for bytes, so it would also need a denser encoding of the grants, which it [now has](#packed-grants-and-spans).

Joins no longer wait with the publishes of an overloaded gateway ([LIM-8](bug-LIM-8-returning-host-collapses-busy-survivors.md#on-real-processes)).
That stays bounded: a member has one unanswered join, and a gateway sends at most 22 wide ones per round trip or 50 ms. `TestUnansweredJoinsAreNotRepeated` counts 100 joins of 100 members for a paused broker, and 400 if the ticks may repeat them.

## Packed grants and spans

This fixed a part. A join needs one log entry, one round trip to its home and one to each source of its feed. The least that it must learn is one cursor and one head per shard.
These are the bytes that the surviving gateway read from the brokers, for 300 groups and 64 shards.

| Frames | Before | After | Why |
|---|---|---|---|
| Results | 2,297 KiB | 185 KiB | A grant took 57 bytes, and now 6 to about 12. A worker that lists no calls gets each twice |
| The feeds' answers | 596 KiB | 72 KiB | A span took 22 bytes, and now 3 to about 10. Before, 122 feeds also moved |
| Scan results | 75 KiB | 55 KiB | Now one per group, for the shard with the message |
| **The pause** | **4.67 s** | **0.52 s** | |

`TestManyGroupsContinueOnABusyGatewayAfterAKill` now asserts that case. With 1,000 groups it takes 1.9 s, and the expected failure has those with 128 shards.
Each replica also encodes the grants without a list of them, and a gateway decodes them into one reused array.

**Real processes showed no gain beyond the noise,** since their cost is per shard and not per byte. `experiments/groups -groups 1000 -rate 1600 failover` ran on three CPUs, beside other work, at a load average of 70 to 120.
No run repeated or skipped a message.

| Build | The longest wait in each run |
|---|---|
| Before | 1.7, 0.9, 1.4 and 2.9 s |
| Packed | 0.6, 2.2, 2.1 and 1.0 s |
| Rejected: also a window of 43 joins instead of 22 | 1.9, 1.8, 2.4 and 2.3 s |

In a profile of the survivors' 2 s after a kill, with `-rate 200` and before the change, opening the feeds and their answers took 19%, the coordinator 7% and applying the grants 6%.
What remains is that work for each group and shard. Only a feed that the groups of one filter share, or a shard key, would remove it.
