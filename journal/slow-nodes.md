# Slow nodes

## Problem

The detector measured only silence. A broker whose traffic was delayed gradually, or capped, never fell silent, kept its
leaderships, and answered "busy" because all its followers looked slow to it. An independent check with five brokers paused a fifth of the topics
for 4.2 s at a delay of 600 ms, 32 s at 3 s, 8.9 s with the output capped to 4 Mbit/s, and 18 s with the input capped to 2 Mbit/s.

Two heuristics covered parts of this. `IsUnstable` let a follower grant a pre-vote after half a timeout of silence, which a steady delay
never has. `IsCongested` kept leadership off a broker whose one-way delay had risen, but its baseline was per session, so a broker
that reconnected while it was slow looked healthy. Both are removed.

## Design

One measurement, the round trip to each broker's host, gives two levels: suspected and quarantined (`internal/peer/link/slow_host.go`).
[The architecture](../docs/architecture.md#failure) has the rules, and [the reference](../docs/configuration.md#fixed-thresholds) their thresholds. The reasons:

| Choice | Reason |
|---|---|
| Round trip, not one-way delay | It needs no baseline, and sees a slow input as well as a slow output. |
| The heartbeat says how long its echo was held | Without that the estimate is off by up to two heartbeat periods, 100 to 1,000 ms. A reply to each heartbeat would double their packets. |
| Busy links send heartbeats at the idle rate | They had one per second. A saturated broker link now has up to 20 more writes per second. |
| An overdue echo counts at once | A heartbeat can wait for seconds behind a backlog while data keeps arriving. |
| The baseline is the median of the hosts' recent peaks | A slow observer sees every host as slow, and so none. With random stalls only one link is slow at a time, but all peaks are high. |
| A challenger keeps following its leader | A lone observer then costs nothing but pre-votes. Dropping the leader would also discard a snapshot in progress. |
| A challenge has no log position | On a busy shard each follower's log can be longer than the other's request by the time that it arrives. The real vote freezes and compares them. |

Rejected by argument:

- **The slow leader hands over.** It cannot tell its own slowness from congestion, and the handover needs its slow links.
- **Close the sessions with a slow host.** Every tier would work unchanged. But one crash during the quarantine would then stop groups
  that a slow replica could still serve, and a wrong verdict would cost a replica.
- **The catalog decides.** Failover must work without it, and its leader may be the slow broker.

## What went wrong

- **A saturated leader looked like a capped one.** With 1 MB messages on links of 8 MB/s, `TestSaturatedLinksCauseNoElection` had 24
  elections in a minute: each new leader became the slow host. A host that exchanges far more bytes than the median, and over
  512 KiB/s, is now exempt, and the test has none again. Without the absolute floor, the leader of a cluster's only busy topic could never be slow.
- **Below that floor the two cases look alike.** `TestElectionWithALargeLogOnSlowLinksEnds` (one 150 KB message, 1.6 Mbit/s on every link) had
  13 to 15 elections in 20 s while a voter's suspicion was enough to support a challenge. With the voter's own quarantine required, 13 of 200 seeds
  still exceeded the test's 6, with up to 11. Each host that lost the single quarantine slot got its leadership back at once. It now waits out its own
  quarantine (4 of 200), and a host with a new load cannot take the slot (5 of 400). I also froze the slot for 30 s if a second host became slow within 2 s. That left
  a second real fault unhandled, with a pause of 3.1 s, so only a host that was just replaced is refused now. 11 of 400 seeds remained above 6 elections, until [the slot was removed](#a-cap-that-is-shared-fairly).
  Confirming twice as slowly under a new load gave 5 of 400, but delayed the replacement of a busy shard's leader beyond 1 s, and was dropped.
- **The exemption hid the slow leader of a hot topic.** At 1 to 4 MB/s on one topic, a delay of 250 ms left the leader in place in 6 of 8 runs, and a ramp paused
  the topic for up to 2.5 s. Traffic now excuses a host only at twice what it has carried while fast: all runs replaced the leader within 1.25 s.
- **Quarantines doubled on a saturated network** as the hosts took turns in the slot, up to 4 minutes, and 1 of 5,000 seeds was not balanced in time. Only a
  relapse after the quarantine has elapsed doubles it now, and the limit is 2 minutes instead of 8.
- **A node that had been slow itself** remembered peaks of seconds for every host, and supported no challenge of the next slow one: 2.2 s. Remembered peaks are capped at 250 ms.
- **Gateways quarantined every silent broker,** since their links time out after 1 s and I confirmed slowness after 500 ms. For 30 s after that
  broker's return they preferred any other replica, also a dead one, which paused a subscriber for 505 ms where 500 ms are allowed.
  The confirmation now takes one tick longer than the link's timeout, so no single pause can cause it. My first guess was the order in which a
  fetch asks the replicas. Asking the leader before the bypassed replicas changed nothing in that seed; it stays because it avoids a slow replica.
- **A slow host raised everyone's timeouts.** With three brokers it is a third of a gateway's links, enough to set the upper quartile of the
  queueing delay. Its samples are left out. This came from reading, and was not measured separately.

## Results

Real processes in a network namespace: 5 brokers and f = 1 unless stated, 2,000 publishes/s on 200 topics, one run each, on a busy shared machine
and at several commits of this work. "Before" is the independent check of the previous release. No run lost, refused or reordered a message.

| Fault on one broker | Longest pause before, ms | After, ms |
|---|---|---|
| Output delay ramped to 400 ms; 1.2 s; 3 s | 357; 7,256; 31,961 | 182; 177; 132 |
| Ramped to 800 ms; 3 s, with 7 brokers and f = 2 | 2,046; not run | 149; 131 |
| Ramped to 2 s on the catalog's leader | Not run | 133 |
| A step of 400 ms | 669 | 327 |
| Output capped to 1; 2; 4 Mbit/s | 1,197; not run; 8,895 | 444; 677; 489 |
| Input capped to 1; 2 Mbit/s | 9,370; 18,354 | 638; 287 |
| Stopped for 250 of each 300 ms; starved of CPU | 276; 705 | 272; 364 |

While the broker stayed slow, p99 was 3 to 18 ms, as it was after the fault on that machine. A broker that stays capped gets its leaderships back after 30 s,
and loses them again with a pause of about 0.7 s.

In the simulator, 332 runs with one slow broker paused for at most 814 ms. They covered random delays of up to 1.5 s on its links (8.7 s before,
see `failure-detection.md`), 18 brokers, combined roles, a congested network, and a second broker's power loss at f = 2.

## A cap that is shared fairly

`hivelane verify` still paused for 3 to 7 s under inbound caps of 2 and 3 Mbit/s ([link-stall.md](link-stall.md)). Its proxy, like a router with fair
queueing, gives each connection an equal share. Only the heaviest links then queue, and every other peer finds the broker fast. The simulator had
one queue for all links; with `Bottleneck.IsFair` it paused for up to 2.9 s.

| Change | Reason and effect |
|---|---|
| No single quarantine slot | A broker with two slow links must route around both, and the rules that guarded the slot refused real faults. Alone, it did not fix the pauses. |
| A frame above 16 KiB under a new load counts as saturation | It replaces those rules. `TestElectionWithALargeLogOnSlowLinksEnds` went from 11 failures in 400 seeds to none. |
| A gateway reports a suspected broker and publishes through proxies | One slow link needs no election. A quarantine, at 1.3 to 1.9 s, would be too late. |
| A voter accepts that report as the second opinion | The proxy's link is the next to queue. The voters would otherwise find the leader slow one after the other. With the previous row, verify passed. |
| That voter quarantines the leader too | It had returned the leadership at once, and the challenger took it away again, every 4 s. |

What went wrong:

- **The proxy brought the elections back,** in about 150 of 400 seeds: the gateway suspected the leader of a 150 KB message, and each move sent it again.
  Bytes that were only queued had counted as proven. They now wait for an echo (2 of 400). The last two seeds compared the load with the median host's,
  which a chain makes as high. A longer memory of large frames changed nothing.
- **Leaving quarantined hosts out of the median** was meant for a second slow host. With three brokers the other host became its own median, and pauses reached 6.3 s.
  Limited to larger clusters and to hosts that are still suspected, it failed as many seeds as before (2 of 40), and was dropped.

Rejected by argument: a gateway's report alone replaces a leader (one of hundreds of gateways could move every leadership), and the gateway closes
a slow link (the broker may hold the only copy of a message).

Runs of 200 s or more, one each, at several commits of this change, with a load average of 50 to 150 on 32 cores:

| `--seed` and faults | f | Longest pause before, ms | After, ms |
|---|---|---|---|
| 3835909021, all | 1 | 4,403 | 1,361; 1,228 |
| 3835909021, all; 11, all | 2 | Not run | 1,244; 1,220 |
| 263052585, all | 1 | 3,690 | 1,746 (a partition) |
| 12, all | 1 | Not run | 1,501 |
| 1, slow only | 1 | 4,483 | 1,842; 910 |
| 983417941, slow only | 1; 2 | 2,004; not run | 1,209; 1,414 |
| 7, inbound caps only | 1 | Not run | 1,312 |

## A capped host's own clients

With three hosts, a gateway lagged only if both other machines were slow. Under a fair cap it measured 2.6 s to one and 87 ms to the other,
quarantined the healthy one and kept its clients. Its own round trips cannot tell this from one slow neighbor, but the other hosts' brokers can:
they had quarantined the capped host within 0.6 s. Their heartbeats now carry that opinion, and it counts like a slow round trip to their machine.
A slow neighbor is still one machine, and uniform congestion makes no host suspected.

`verify --hosts 3 --cores 3 --broker-cores 2 --seed 484233589`, at a load average of 15 to 100 on 32 cores:

| The heartbeat reports | Longest pause of each run, ms | With `--faults cap-outbound,cap-inbound`, ms |
|---|---|---|
| Nothing | 6,398; 4,830; 4,458 | Not run |
| A suspicion or a quarantine | 1,627; 2,109 | 2,329 |
| A suspicion (kept) | 1,991; 1,716 | 1,936 |

A quarantine outlasts the fault by 30 s. With it, both healthy gateways moved their clients when the third host fell silent after a cap.
One healthy gateway still did so in 12 consecutive caps, 3 s after another host's cap had ended. The margin to 2 s is small, because the
gateway needs 1 to 1.5 s to measure a round trip of 600 ms.

## Full CPU load

`backend.toml` on 6 cores that other programs also used had no quarantine at 60,000 to 375,000 publishes/s, with up to 5.99 cores busy.
At 600,000/s, beyond the capacity, two of three runs quarantined hosts in turn. Two runs without the detection were overloaded too,
with p99 above 10 s. The noise hid whether the quarantines make an overload worse.

## Not covered

- A delay below 100 ms per round trip.
- A second slow host while the first is still slow or its backlog still drains. The simulator keeps a cap on the bytes that it has queued, for up to 10 s.
  With three brokers and consecutive fair caps of 1 Mbit/s, 2 of 40 seeds paused for 2.0 and 2.2 s. Three random slow faults in a row passed 160 seeds,
  but paused for 2.4 s in 1 of 40 with the dropped median rule.
- Peers of protocol 2 are not measured, so a rolling upgrade has this protection only among the upgraded nodes.

## The interval between moves outlived its fault

`verify --hosts 3 --cores 3 --faults cap-inbound,cap-outbound --duration 200s --seed 380765804` still paused for 7,554 ms on 72f2b7d. The interval between
a gateway's moves was reset only after two minutes without one, so it doubled across separate faults, and the sixth found it at 32 s. It is now reset after
10 s without a lag. In one run each, that seed's longest pause was 2,314 ms, on one subscription, which **still fails**; seed 484233589 passed with 1,592 ms.
The independent check saw three more pauses of 2.3 to 2.7 s on one or two subscriptions. None is explained.
