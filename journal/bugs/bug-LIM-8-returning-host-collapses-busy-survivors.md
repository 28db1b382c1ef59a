# LIM-8: a host's return makes the busy survivors count as slow

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestReturnOfAHostKeepsThePauseLimitOfSaturatedSurvivors` in `internal/testing/sim`
- **Known issue:** If the survivors of a killed host lack the CPU time for its hundreds of groups, deliveries take up to 15 s, and up to 35 s in the first 25 s after its return. In 1 of 15 runs they still took 39 s afterwards.

Found by an independent model tester, on real processes. Three hosts of one core had 800 groups and 9,000 phones, and delays grew to 33 and 43 s in 3 of 7 runs.

**Causes.**

1. The returned host is idle, so the survivors' own load made them slow and outliers. They quarantined each other, which caused retries, proxies and moves of feeds.
2. A degraded gateway moved all its services at once, whether or not another could take them. Each move repeats a join and a report per member and shard.
3. All snapshots went to the returned host at once. It became a voter and a commit point with a backlog of over 1 s.

**Partial fix.** Heartbeats say whether a node's event loop is full.

1. While most hosts are full, a full one that is not starved is slow only at 2 s more.
2. A gateway that is full of its own work [keeps its clients](../pacing-and-moves.md) while the others are full too (`TestGatewaysThatAreAllFullKeepTheirClients`).
3. While either end of a link is full, a catch-up that no quorum needs [has a window](../held-back-followers.md#a-host-that-returns).

`TestReturnOfAHostKeepsThePauseLimitOfBusySurvivors` passes with 1.3 to 1.6 ms of CPU time per KiB, at which the release paused for up to 16 s. Both tests now count every run, and not only those with a degraded survivor.

**What remains.** The expected failure has 2.1 to 2.4 ms per KiB, at which the survivors are 97 to 100% busy before the return. With every verdict turned off it still pauses for 4 to 16 s: the joint configurations and the transfers of leaderships are work too.
Between the two loads, one gateway can have all clients. It is then the only full one, and moves them all at once if it is overloaded so suddenly that it looks slow.

## On real processes

The tester's script still failed in 2 of 3 runs at f4e8f2f7, which has the partial fix. Logs, profiles and temporary counters then showed that the survivors are overloaded from the kill on, and that the collapse precedes any quarantine.
Four reactions took their capacity or left it unused. The share of the reads has no test of its own.

| Reaction | Evidence | Fix and test |
|---|---|---|
| Each tick repeated the reports and the grants that were in flight | Building heartbeats took 15% of a survivor's CPU time and applying them 17%, against 3 and 5% before the kill | A tick leaves them out (`TestTicksRepeatNoReportsAndGrantsThatAreInFlight`) |
| [The waiting clients of one subject shared one turn](bug-LIM-8b-clients-of-a-subject-share-one-turn.md) | A third of the publishes passed for 5 s, at a latency of 2 ms | Each has its own |
| A full link held heartbeats for up to 3 s, and leaders answered them "busy" | Up to 4,600 refused heartbeats and 470 removed members per second, each of which joined again | Heartbeats are exempt from both (`TestGroupHeartbeatPassesTheProposalsThatWaitForAFullLink`, `TestLeaderWithFullLinksAppendsHeartbeats`) |
| Clients' reads and writes had turns of 250 µs in iterations of 20 to 50 ms | Services got no answer to a ping, and moved with all their groups: 7 and 13 moves in the two failed runs without this fix | Writes get a quarter of the other work above 2 ms, and reads an eighth (`TestClientWritesKeepTheirShareOfALongIteration`) |

The table has the longest delivery to a group from 25 s after the return, in every run. The machine was shared, and most runs also took profiles or had the counters.

| Build | Runs |
|---|---|
| Before | 49 s |
| The first fix | 47 s |
| The first two | 39 s |
| Those and the fourth | 49 s, with three workers on one gateway |
| The first three | 0.1 and 35 s; 40 s with three workers on one gateway |
| All four | 0.2, 2.8, 2.7 and 0.1 s |
| **All four, with the unchanged script** | 0.4, 0.9 and 44 s. Its control took 0.06 s |

**Wrong guess.** The window of joins seemed the likely limit. It matters only once members have been removed or have moved.

**Three workers on one survivor.** The killed host's worker, which has 600 members, reconnects to either survivor. One of those already has two of the four workers, and is 90% busy before the kill.
With a third it stayed at 100% while the returned host was at 30%. A copy of the script that forces this layout showed four more causes.

| Cause | Evidence | Fix and test |
|---|---|---|
| A connection got 256 requests per iteration, including a worker's results | In iterations of 20 ms that is under half of what a worker sends. Members lagged by 29 s and the gateway held 741 MB, while the median delivery took 40 ms | 16 results count as one request (`TestOneTurnTakesTheResultsOfALongIteration`) |
| Nothing moved one connection | | An overloaded gateway [moves one service at a time](../pacing-and-moves.md#moving-one-service) (`TestOverloadedGatewayMovesSingleWorkersToAHostThatReturns`, `TestOverloadedGatewayRarelyMovesWorkersThatComeBack`) |
| Each message waited for its member's state of its shard | Cache misses and the map of strands took about a quarter of the CPU time | A shard with up to four topics needs no map, and the rest is prefetched. Passing a message to its member fell from 30% of a profile to 25%, and the other savings were not measured alone |
| A moved worker needs 50,000 scans, of which a broker got 64 per round trip | Computed, and not measured alone | Skipped bytes count at 1/64 instead of 1/16 (`TestScansOfASparseSelectionShareOneRoundTrip`) |

The unchanged script then passed six runs in a row at 30350596, and its control one.

| The longest delivery to a group | Runs |
|---|---|
| While the host was down | 5.0, 8.6, 9.0, 11.0, 9.7 and 4.1 s |
| In the 25 s after its return | 0.6, 5.3, 0.6, 16.7, 27.0 and 0.6 s |
| **Afterwards** | 0.18, 0.07, 0.39, 0.35, 0.05 and 0.42 s |

Six more runs at 6e10b150 had **39 s**, and then 0.08, 0.27, 0.14, 0.21 and 0.37 s. In the failed one, publishes were refused from before the return on, 148,000 in all. It kept no logs.
Its checker also counted 56 skipped messages of groups, such as counter 18 after 5, and none of other subscribers. [An audit found no loss](#the-skipped-messages).

**Joins waited with the publishes.** Heartbeats were exempt from backpressure, but the joins of a worker that had lost its gateway were not. Its members timed out meanwhile, so their shards moved to other members, and back after the join.
Joins are now exempt too, with the same two tests as heartbeats. The table has the 12 s after the kill in runs with temporary counters, by the services' publishes per second.

| Build | The time for 590 of the worker's 600 joins | Shards that were handed over again |
|---|---|---|
| Before | 8 and 11 s at 7,000, and over 12 s at 8,500 and twice at 12,000 | 46,000, 0, 0, 41,000 and 2,700 |
| Joins are exempt | 3 s, twice at 7,000 and once at 8,500 | 0, 341 and 0 |

The longest delivery while the host was down stayed at 9 to 10 s. It is that of the publishes, for which the survivors lack the capacity.
The later runs at 7,000 also let four times as many small scans be outstanding. That showed no gain, and was left out.

The unchanged script then passed three runs at c5ccc60b on a busy machine, and its control one. Groups took 15.0, 4.8 and 4.4 s while the host was down, 20.3, 5.7 and 8.5 s in the 25 s after its return, and 0.97, 0.09 and 0.05 s afterwards.
Three runs cannot show that a collapse in one of twelve has become rarer.

**What remains there.** The survivors are at their capacity, so they read the backlog of the kill slowly. A move adds to it, since the worker joins 600 groups and scans their shards again: one paused its members for 6 s, and another for 13 s.
The profiles are flat: a group's message takes 30 to 40% of a survivor's time, and its report about 15%, since nearly each message changes another shard of its member.
In the simulator, a gateway at 82% stayed behind because it [quarantined healthy brokers](../pacing-and-moves.md#a-gateway-that-blames-the-brokers), which is fixed.

**Cost.** A lost heartbeat delays its reports by two intervals instead of one. Heartbeats can exceed the limits of a link's queue and of a leader's uncommitted entries, by 16 unanswered ones per member.
An iteration of over 2 ms becomes longer while clients' sockets wait. The script of [REG-1](bug-REG-1-handshake-share-feeds-itself.md), which such a share once broke, paused for 0.4 s in one run.
One turn of a worker's connection can be 16 times as long. A broker can have four times as many scans that are expected to match nothing. A full gateway beside underused ones costs a connecting service one more handshake.
A service that can reach no other gateway may be reconnected in vain, at intervals that double from 10 s to 10 minutes.
Joins pass the backpressure, at the pace of their gateway's window. A saturated gateway tolerates a link that is slow for it alone for up to 2 s more.

## The skipped messages

The checker flagged a counter if the publish before it had no recorded failure at that moment. Other subscribers were checked only at the end, which the script skips.
A copy instead compared each skipped counter with its publish's final outcome and the topic's history. It found all 11 deliveries that one run discarded on purpose.

| Check at 60268ac8 | Result |
|---|---|
| 11 runs at 8,500 to 12,000 publishes per second, nine with pauses of hosts too | 23 million skipped counters. Each had failed and was not stored. Every group reached each topic's end |
| 378 seeds of the scenario of `TestOverloadedGroupsSkipNoMessageWhenAHostReturns` | No skip. The test fails if a report omits a topic that waits |
| The time from a refusal in the SDK to the end of its callback | Up to 146 ms |
| The time from that callback to a group's delivery of the next counter | As little as 4 ms |

So the checker's race is the likely cause, but that is not proven: its check never fired again, and the failed run kept no outcomes. Its two logged topics share a filter and have adjacent shards, which the race does not explain.
