# A zone's repair and return use only spare capacity

## Problem

One of three zones dies at 70% load. The survivors carry that load, until the repair adds half to their replication work ([DSN-1](bugs/bug-DSN-1-repair-overloads-the-survivors.md)).
The zone's return then copied all of its replicas at once. On a fleet, the two failed 4.4 million publishes.

## Design

| Part | Rule | Where |
|---|---|---|
| The wait | A broker that fell silent with most of its zone becomes `down` after 30 s, also if other hosts of the zone have returned meanwhile | `catalog/control/liveness.go` |
| Work that stays | A broker gets replicas above its usual share in steps of a 24th of that share. A step needs its earlier copies complete, and 3 s without queues on the shard's brokers | `repair_pacing.go` |
| Slack | After a large loss, a broker also lacks capacity if its loop is over 90% busy, or if live replication is over 70% of all that it received during its last backfill | `queue_history.go`, `broker/load_meter.go` |
| Noise | If at most a quarter of the machines, or one, lack capacity, their shards get a step every 10 s anyway. A delay that the network had before the repair is no queue until it has grown by half | `queue_history.go` |
| The return | The same steps, but they never stop, since they relieve the survivors. A shard that only moves waits for the earlier copies | `repair_pacing.go` |
| The backfill | Its least window is 4 KiB instead of 32, its floor a 16th of the live bytes instead of half, and its first round trip is the shortest recent one to a source ([LIM8-3](bugs/bug-LIM8-3-delayed-broker-copies-slowly.md)) | `broker/backfill_window.go` |

The pacing applies after a loss of several machines with over an eighth of the brokers. One host's replicas stay in its zone, so with three hosts per zone they add half to two brokers' work too.
That repair is paced only if it adds over an eighth to a broker, and would raise its event loop's busy time above 90%. Otherwise it is as fast as before.
A member that leaves a shard before its own backfill has ended is deleted once most of the target is complete. It used to wait for the whole target, which kept the overload for as long as the overload slowed the copies.

## What each part gains

The simulator ran 9 brokers in three zones with 72 shards and 2,000 publishes/s, at three quarters of their CPU time. The zone died after 20 s. Each row adds to the previous one, and has the longest delivery of four seeds in seconds.

| Change | Down for 15 s: meanwhile; after the return | Down for 70 s: the same |
|---|---|---|
| None | 3.7 to 5.2; 21 to 29 | 20 to 35; 16 to 34 |
| The wait, and a 32nd of the shards per second while no broker queues | 0.1; 1.4 to 2.0 | 11 to 21; 9 to 30 |
| No floor for the backfill | Not run | 0.9 to 5.0; 2.7 to 32 |
| Requests from 4 KiB, and a floor of a 16th | 0.1; 0.6 to 1.2 | 0.4; 1.7 to 22 |
| Steps per broker, and for the return too | 0.1; 0.3 to 0.4 | 0.4 to 0.5; 0.5 to 1.1 |
| Moves wait for the earlier copies, and the distance as the first round trip | 0.1; 0.3 to 0.4 | 0.3 to 0.5; 0.5 to 0.7 |

The first row failed 20,000 to 73,000 publishes per run, and the last none.

On real processes, with nine brokers on capped links, a zone's loss and return had paused for 9.6 to 24.7 s. With these changes alone it paused for 0.15, 2.05 and 6.7 s, and failed no publish. With the fix of DSN-4 as well, 12 of 15 runs paused for 0.2 to 0.6 s, and the others for 3.7, 7.9 and 9.0 s (DSN-1b). None failed a publish.
While copies run, the brokers' steps share one change per second. With a timer for each broker, that return took the catalog to version 84 instead of 55 to 74.

A longer outage lets the repair reach the capacity. These runs had the zone down for 150 s, and count those with a delivery above 2 s.

| The repair stops at | CPUs 75% busy without it: while down; after the return | Links 70% full: the same |
|---|---|---|
| A queue | 1 of 4; 4 of 4 | 7 of 8; 8 of 8 |
| Also 90% of the loop's time, or 80% of the measured throughput | 0 of 4; 0 of 4 | 4 of 8; 8 of 8 |
| The same with 70% (chosen) | Not run again | 0 of 8; 2 of 8 ([DSN-1b](bugs/bug-DSN-1b-late-return-on-capped-links.md)) |

A noisy fleet had 18 brokers at 70% load, 20 ms of jitter, and three brokers paused for half of the time. A zone with its gateways was down for 15 s. Four seeds failed 25,000 to 41,000 publishes and paused for 19 to 26 s before, and none and 1.2 to 1.9 s with the pacing.
With 50 ms of jitter, every broker always reported a queue, and no repair started. With the rule for a delay from before the repair, three quarters of the shards or more were repaired in two minutes.

## Steps that double

Time with two voters is a cost too: with 24 equal steps, a second fault 15 s after a return made shards unavailable ([DSN-1c](bugs/bug-DSN-1c-paced-repair-leaves-two-voters.md)).
So each step of shards that lack a replica adds as many as the broker has got since the last queue, and a refill takes five steps. Queues on up to a quarter of the machines hold back only those machines' own steps, at the smallest size.
Above the share, steps grow only after one machine's loss, and within the CPU time that the latest report leaves. Moves keep the smallest step.

| Simulated case | Equal steps | Steps that double |
|---|---|---|
| A host or a zone returns, and another host pauses 15 s later: longest delivery | Over 10 s in 6 of 8 runs | 0.6 to 0.9 s in 12 of 12 |
| A zone of 18 noisy brokers returns, two seeds: last step; longest delivery | After over 40 s; 0.6 s | After 16 and 20 s; 1.0 and 1.1 s |

Two variants failed.

- **A first step as large as the spare CPU time.** The receiver got 72 snapshots at once, and 16 shards lost their leaders for a moment.
- **Shards that lack a replica before those that move.** The moves are what relieves the survivors after a partial repair. On capped links, 7 of 8 runs then failed publishes, instead of 3 of 8.

With these steps, DSN-1's scenario on real processes paused for 0.23, 1.14 and 0.26 s, one cluster at a time, and failed no publish.
DSN-1b remained. With capped links in the simulator, a return after 5 or 15 s failed publishes in 4 of 16 runs with equal steps, and in 4 of 16 with steps that double.

## Sources that are nearly full

[DSN-1b](bugs/bug-DSN-1b-late-return-on-capped-links.md) remained because the least window of each receiver was still too much for a source with little spare capacity. So a window below 64 KiB now also waits between its requests to a source that replies late (`broker/backfill_backoff.go`).
A reply is late from 10 ms above the window's target. The backoff is at least eight times that excess, doubles with each late reply up to 2 s, and halves with each other one.
It needs live replication on the receiver, so an idle cluster copies as before, and it leaves the least shares alone. The refill starts with the shards that the returned brokers are to lead (`catalog/control/repair_pacing.go`).
A broker's steps do not grow while half of its sources have a backoff above 100 ms. The catalog saw the survivors' queues only after the steps had gone from 1 to 8.

The zone was down for 60 s, with links three quarters full. The copied bytes are those of the repair and of the first 39 s after the return.

| Variant | Seeds above 2 s | Longest delivery, s | Copied, MB |
|---|---|---|---|
| Before | 11 of 12 | 1.9 to 15.3 | 8 to 12 |
| A backoff of eight times the excess, without doubling | 4 of 12 | 0.6 to 3.5 | |
| A backoff of 5 s after any late reply | 2 of 12 | 0.3 to 10.8 | |
| Doubling from eight times the excess, late from the target | 1 of 12 | 0.4 to 4.2 | 2 to 4 |
| Also the leaderships first | 0 of 20 | 0.4 to 1.3 | 3 to 4 |
| The same, late from 10 ms above the target, doubling from the excess itself | 3 of 12 | 0.7 to 2.2 | 4 to 7 |
| From four times the excess | 0 of 12 | 0.6 to 1.6 | 4 to 6 |
| From eight times the excess | 2 of 28 | 0.5 to 7.9 | 4 to 6 |

In that tail, the first steps filled a survivor's link. Its quarantine moved its leaderships to the others, which were then quarantined in turn. These runs had the zone down for 12 s, and add to the last row:

| Variant | Seeds above 2 s | Longest delivery, s |
|---|---|---|
| One request in flight per source | 1 of 16 | 0.4 to 18.9 |
| No request while the link's own round trip is above the target | 0 of 28 | 0.3 to 1.2 |
| Steps that grow by the smallest one while the sources are full | 1 of 24 | 0.3 to 2.7 |
| **Steps that keep their size then** | 0 of 24 | 0.3 to 1.3 |
| That and the link's round trip | 0 of 28 | 0.3 to 0.6 |

The link's round trip was rejected, since no reply corrects it: on a noisy network it could hold a backfill at its least share for good.
A limit at the source was not built. A source does not see the queue in its own network any sooner than its receivers do, and the backoff needs no change of the protocol.
The steps of the refill stay, since a new follower is live work that no backfill's limit bounds.

## One host's repair on real processes

`experiments/repair_time.py` killed one of five brokers with 1 GB each, on four cores of a busy machine. The table has the seconds from `down` to a healthy status.

| Build | Idle | Under the load of `verify` |
|---|---|---|
| 9bf675b9 | 1.3 to 1.9 in 6 kills | 1.4 to 1.5 in 3 |
| With the pacing | 1.5 to 2.1 in 9 | 1.8 to 2.1 in 3 |
| The same with requests from 32 KiB | 1.7 to 2.1 in 3 | Not run |
| Also without the distance as the first round trip | 1.8 to 2.1 in 3 | Not run |

So the status is healthy about 0.4 s later, and the requests of 4 KiB are not the cause. In one traced kill each, the brokers' memory stopped growing after 1.5 to 1.7 s in both builds, near the limit of 256 MB/s.
The rest was the time until the status showed that. A likely reason is that the leaders now stop moving earlier, so no change of the catalog prompts the last report. All runs used the loopback, so longer round trips were not measured.

## The property

`TestGoodputReturnsAfterAFaultAtAHighLoad` combines four layouts, seven faults, and 70, 80 or 90% of the busiest broker's CPU time. Nothing may be lost, and from 10 s after the fault's end, 90% of the load must be acknowledged. `-load-seeds` sets the number of seeds.

| Build | Seeds that failed |
|---|---|
| Before the pacing | 18 of 168, of which 14 with a zone's fault |
| With a zone's repair and return paced | 4 of 168: one host of nine at 90% twice, and a starved host of three twice |
| With one host's repair paced when its receivers are busy, and incomplete members deleted early | 2 of 252, both [a starved host of three](bugs/bug-DSN-P1-three-busy-hosts-recover-late.md) |

## Wrong guesses

- **Pacing the catalog's steps would suffice.** An earlier trial said so, with cheaper bytes. But one request of 32 KiB in flight took a third or more of a simulated broker, whatever else waited. So a single copy overloaded its receiver.
- **The backfill could pause while the node's links queue.** Five variants gained nothing. A saturated node counts its long iterations as pauses and subtracts them, so it measures round trips of 0.
- **The wait could end when the zone is no longer lost.** Its hosts return one by one, so the first would get the replicas of all others.
- **A queue would stop the repair in time.** It shows only at the capacity, where the next disturbance is an overload. The idle delay of a capped link was the same at 75% and at 90%.
- **`HasFastLinks` alone shows a queue.** Among four brokers, one broken link clears it, which slowed the repair in `TestRepairContinuesWhileALinkToTheCatalogLeaderIsBroken` to over a minute. It now counts only with a measured delay or a busy loop.
- **The wait could start at a quarter of the brokers.** That is one host of four.

## Cost

- A lost zone's shards stay at two replicas for 26 s longer, and without spare capacity until the zone returns. `status` says so.
- A restarted zone needs five steps, and up to 24 while brokers report queues or its sources are full. Each takes a fraction of a second in an idle cluster, 1 s while copies run, and 3 s while brokers report queues.
- A backfill whose window noise keeps closed copies a 16th of the live rate instead of half. It ends with the retention window at the latest.
- On links that are three quarters full, a returned zone's copies use about half of the spare capacity instead of all. 25 s of messages took 72 s.
- A real loop makes smaller batches when it has time, so it can be 90% busy with room left. A zone's repair then waits needlessly. How often was not measured.
- The measured throughput is forgotten at a new loss, after a second with twice as much, and after 10 minutes, so that a passing fault stops no repair ([LIM8-1](bugs/bug-LIM8-1-passing-delay-stops-a-repair.md)). A repair on full links then takes one more step.
