# A network that loses capacity as a whole

## Problem

Four hosts of two brokers and one host of gateways ran on one machine, with 1,024 shards, 500 publishes/s of 1 KB and 200 new
subscriptions per second. All peer traffic passed one 40 Mbit/s queue of 256 KiB, with BBR, and one host restarted. On 464e07c,
with trunks, up to 1,002 shards were unavailable, live hosts were marked partitioned, and deliveries paused for 149 s.

The first guess was that one session's burst delayed the others' heartbeats. That happened, but most timeouts hit all sessions of a
trunk at once. `ss` showed the reason: one direction had 100 to 200 KB unsent, and the other was silent. It waited for the
acknowledgments of its six batches, which were in that queue. BBR also left the restarted host's new connections 0.5 Mbit/s each, beside 10 for the old ones.

## Real processes

Each row is one run, with the cap for about 55 s and a host restarted after 10 s. Other work loaded the machine, and runs of one build vary
about twofold in their pause. Trunks compress this load until it nearly fits in 40 Mbit/s, so the harder cases have sockets or 20 Mbit/s.
Unavailable shards were sampled twice. Each row includes the changes above it, unless it is marked as rejected.

| Change | Network | Unavailable | Acknowledged | Unknown | Longest pause |
|---|---|---|---|---|---|
| A blocked batch leaves after 75 ms; credit follows the rate; a trunk's backlog is no silence | Trunks, 40 | 17, 0 | 32,176 | 0 | 2.6 s |
| | Sockets, 40 | 641, 177 | 14,680 | 2,993 | 50 s |
| | Trunks, 20 | 619, 270 | 15,567 | 5,669 | 56 s |
| Rejected: congestion from a common round trip of 50 ms, without quarantines | Sockets, 40 | 20, 2 | 21,645 | 281 | 33 s |
| Rejected: the same, and every silence is excused for 4 s | Sockets, 40 | 0, 0 | 21,509 | 311 | 12 s |
| | Trunks, 20 | 0, 0 | 22,010 | 250 | 12 s |
| Congestion from a median of 300 ms; silences of three round trips | Sockets, 40 | 206, 128 | 20,451 | 511 | 43 s |
| | Trunks, 20 | 0, 0 | 24,181 | 33 | 13 s |
| Campaigns wait for the longest round trip; the state outlasts its reports | Sockets, 40 | 0, 0 | 23,940 | 469 | 20 s |
| | Trunks, 20 | 33, 0 | 17,808 | 1,058 | 27 s |

- With only the trunk's changes, quarantines rotated: 132 ended in one run. Routes and reopened feeds took 40% of the bytes.
- The rule with 50 ms did best here. It was rejected because a busy fleet could reach that round trip, and would lose its failover in 2 s.
- Campaigns timed out after at most 1.5 s, on links with round trips of 2 to 4 s. Some shards therefore had no leader until the cap ended.
- A restarted broker's catalog session ended every 3 s. Its timeout covered a whole message, and now covers only a silence.
- Quarantining nobody was too much: in one of two runs at 40 Mbit/s, the restarted host stayed starved, and the cluster was not healthy after 65 s.
  A host is now slow if its own reported median is too, which is the same for every node. Three runs were then healthy within 45 s of the restart, with pauses
  of 5.0 to 7.5 s and no unknown outcome. One with sockets was not healthy after 65 s, and paused for 27 s.

## Simulator

`TestHostRestartsWhileTheWholeNetworkHasLostCapacity` leaves a quarter of the capacity, nominally 64 publishes/s. Before these changes, its goodput was 0
with sockets, and a live broker was marked down with trunks. These are the goodputs at the end of a run.

| Change | Seeds | Sockets | Trunks |
|---|---|---|---|
| The table above | 2 | 0 | 1 to 14 |
| The node's own longest round trip excuses a silence too, since the reports stop in one | 2 | 9 to 11 | 39 to 55 |
| A silent leader gets no larger window | 2 | 35 to 37 | 62 to 64 |
| No broker is marked down for 30 s | 12 and 6 | 16 to 41 | 48 to 68 |
| Rejected: a window's transit time is at most 500 ms | 12 and 6 | 20 to 41 | 43 to 74 |
| Instead, a proposal's timeout grows by two round trips | 20 | 33 to 46 | 47 to 73 |

Two random seeds with slow links and large messages had livelocks of the same kind, in which a reaction restarted the transfer that caused it:

- Seed 1001239: each replica's page made it look slow, and the fetch restarted forever. A fetch now restarts once.
- Seed 1003974: followers ended their backlogged sessions to the only possible leader, which restarted its snapshots. That limit now grows with the quarantine.

## What remains

- A restarted host may not catch up while the cap lasts. In a longer run with trunks at 40 Mbit/s and two restarts, no sample had an unavailable shard and no broker
  was marked down, but 124 to 403 shards stayed under-replicated for three minutes. Pauses reached 7.6 s, and 21 s at 8 Mbit/s.
- Seed 1008824 has links of about 100 KB/s and messages of 40 KB. It takes over 100 terms, and is not settled after 3 minutes.
- Admission limits neither subscriptions nor catch-up, so one link can still queue for 10 s, which ends its session.
- A sudden cap can stall TCP for over 1 s before any report arrives, so some sessions end at its start.
- During congestion, a silent failure takes up to 4 s to detect.
- The thresholds took a long idle round trip for a queue, which was [fixed later](bugs/bug-K30-distance-passes-for-congestion.md).

## A restarted host under a lasting cap

The cluster of the first section ran with a cap for two to three minutes, and one host was killed for 2 s. Each cell is one run, on a machine with a load average of 50 to 70;
runs of one build differ about twofold, and the rows from 1948ecd on also have the new slow-host rules. A cell has the megabytes that the host lacked at the end, and then the sessions that ended at the age limit of 10 s.

| Build | Sockets, 40 Mbit/s | Trunks, 20 | Sockets, 20 |
|---|---|---|---|
| Before | 11.6; 40 | 32.4; 109 | 12.1; 130 |
| Rejected: only "busy" above a round trip of 1 s to a member (after about 80 s) | Not measured; 34 | Not measured; 56 | Not measured; 51 |
| Fewer empty appends and probes (2fae056) | 0.9; 6 | 24.3; 83 | 8.3; 62 |
| Rejected: catch-up waits while the link's whole window is full | 0; 3 | 25.2; 48 | 0.1; 2 |
| Instead it has half of the window; "busy" for a backlogged member unless it is quarantined (12d4f4e) | 0; 0 | 10.1; 12 | 3.9; 29 |
| Also if it is quarantined (1948ecd) | 0; 7 | 4.4; 6 | 4.6; 24 |
| Rejected: the same without "busy" | 0; 2 | 17.7; 77 | 8.6; 76 |
| No leadership returns over a starved link (5deb9ea) | 0.6; 22 | 0.8; 14 | 10.2; 38 |
| A limit on bursts, two backfill requests, a steady congestion state (1e1dc7e), and the new admission | 0; 20 | 3.6; 13 | 0; 4 |

- The backfill's share was not the cause, as first guessed. BBR left each new connection 40 to 80 kB/s, and no commit waited for the restarted host, so admission never slowed for it.
  Its queues reached the age limit, and each new session began with 128 snapshots and a larger gap.
- One such session carried 14,166 appends of 174 B on average, at 1 KB per message. Most announced a commit or a compaction, or repeated a probe that was still queued.
- A round trip shows a burst only after it has been queued. The window therefore counts bytes until the peer echoes a later clock, which includes the kernel's queue.
- As a leader, the starved host received mostly proposals, and retries of those.
- The congestion state ended for single ticks when queues drained, and each such tick closed the sessions with an excused silence.
- The backfill's floor (d335dca) showed no gain and was reverted (513530a). Once sessions lasted, it shortened the simulated repair from 62-101 s to 58-61 s in six seeds, and returned (d028ef0).
  Before all of this, that test still had 33 of 48 shards under-replicated after 150 s.

**The cost** is the publishers' while the repair lasts: about 48 instead of 85 publishes/s in the simulator. With trunks at 20 Mbit/s, "busy" lowered the acknowledged publishes from 50,318 to 37,245,
and raised the longest pause from 20 to 45 s. The last row's longest pauses were 35, 37 and 68 s, against 17, 10 and 151 s in the first.

**What remains:** feeds and scans ignore the window. They still end some sessions, and a broker that shares its node with that gateway then needs snapshots again. With trunks at 20 Mbit/s
the host was down to 53 incomplete shards when that happened, and had not finished after 140 s. At 8 Mbit/s, the independent check's rehearsal on 4d83fbc had no catalog leader until the cap ended.

**"Up to 14 shards moved"** was the status's count of moving shards, which includes a restarted host's own replicas and its returning leaderships. No broker was marked down in any
of these runs. In the 18 in which new replicas were counted, they were exactly the restarted host's 768.

## Seeds that did not settle

All three were fully replicated, and waited for a quarantine to end before the leaderships could return.

| Seed at 37a9552 | Cause | Fix |
|---|---|---|
| 7019101 | An idle cluster with rare stalls of 200 ms. A follower challenged after one stall, a gateway's suspicion confirmed it, and the voter adopted a doubled quarantine. The two followers kept renewing each other's. | The shared verdict on slow hosts, which removed that confirmation |
| 7001934, 7003843 | Links of about 100 kB/s and messages of 40 KB. Each leader was slow in turn for 130 s, over about 90 terms, and the doubled quarantines outlasted the limit. | A quarantine that another host took over no longer doubles the next one |

Other changes had already altered those two runs, so 922 fresh seeds with such links were run instead. None failed, but the slowest needed 138 s to settle, of which the last 60 s were a quarantine. With the fix that one took 107 s, and the slowest of 880 took 112 s.
Leaders still rotate while such a network is saturated.
