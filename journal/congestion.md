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
- The thresholds are round trips and not queueing delays. A cluster whose idle round trip exceeds 150 ms would stay congested after one episode.
