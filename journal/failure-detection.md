# Failure detection and elections

## Problem

A failover may pause delivery for 100 ms after a reset and 500 ms after silence, with 1,024 groups per cluster, and
without election storms under overload. Heartbeats per group would be 60,000 frames/s on an idle three-broker cluster.

## Decisions

- **Liveness belongs to the link.** Any received byte counts, so a heartbeat cannot starve behind bulk data. The price is
  that everything a heartbeat would imply must be said explicitly: step-down, a missing member, a broken chain.
- **The detector subtracts its own lateness**, so a paused or overloaded node accuses nobody when it resumes.
- **A pre-vote that arrives early is kept, not rejected.** After a reset the successor often notices first. A rejection
  would cost a whole campaign timeout of 50 to 100 ms; the kept request is answered microseconds later.
- **The timeout adapts**: three times the longest recent silence that ended well, plus 150 ms for each false alarm, up to
  1.2 s between brokers. Both decay within about 30 s.
- **The age of a frame is bounded per link**, by echoing the receiver's clock in heartbeats, rather than by a field in each
  proposal. A session whose last echo is 10 s old is closed before its data is read.

## What went wrong

- A dial to a stopped broker is accepted by its kernel, so the handshake waits out the whole fault. That wait was learned
  as jitter, and the next fault of the same broker paused delivery for 1.25 s instead of 0.4 s, in 6 of 13 faults of one
  run. The measurement now starts when the session is established.
- With a maximum of 1.5 s on gateway links, an isolated gateway's clients paused for 2,013 ms in one of 275 faults:
  1.6 s to detect, 0.2 s until they were sent away, 0.2 s to resume. The maximum is now 1.3 s.
- On 1,000 congested machines, some publishes were refused or ended as unknown for 45 s after a broker's restart
  (`fleet.md`). One mechanism that does this was reproduced in a test: the broker took its leaderships back after 2 s, whether
  or not every gateway had a link to it. It now needs as many gateways as the current leader. That run's logs were not kept
  and it was not repeated, so the cause is likely but not confirmed.
- Brokers dialed their seeds as well as the directory, so most pairs crossed their dials and dropped a session at start-up.
- Heartbeats every 50 ms between brokers and 300 ms with gateways were 481 writes/s per broker with 18 brokers and 42
  gateways, and would be 2,800 with 60 and 500. Above 16 brokers the intervals are now 100 ms and 500 ms.

## Timeouts under congestion

Detection adapted to jitter, but the timeouts above it did not. The simulator showed this with 9 brokers and 6 gateways in three
zones, 32 shards, and a random queue on each hop. One zone is lost and returns 11.5 s later. The ranges are of four seeds. With queues
of up to 200 ms, a delivery takes 0.75 s without any fault.

| Longest pause, s | Queues up to 100 ms: loss | Return | Up to 200 ms: loss | Repair | Return | p99 |
|---|---|---|---|---|---|---|
| Before | 1.4 to 1.8 | 1.2 to 1.5 | 2.5 to 3.1 | 4.0 to 6.9 | 4.6 to 7.8 | 18 to 27 |
| With paced writes, which this model does not reward | 1.5 to 1.7 | 1.2 to 1.4 | 2.3 to 3.3 | 3.5 to 5.4 | 2.9 to 4.6 | 10 to 28 |
| And a margin on the timeouts | 1.2 to 1.5 | 0.8 to 1.0 | 2.0 to 2.2 | 1.3 to 3.4 | 1.6 to 1.9 | 2.1 to 4.0 |
| And the two fixes for a new leader | 1.2 to 1.5 | 0.8 to 1.0 | 2.0 to 2.2 | 1.1 to 1.6 | 1.4 to 2.1 | 2.6 to 3.3 |
| Final (upper quartile, one sample per link and second) | 1.3 to 1.6 | 0.8 to 1.0 | 2.0 to 2.8 | 1.4 to 1.6 | 1.5 to 1.9 | 2.1 to 3.8 |

- **Busy without overload.** A leader answered "busy" when a commit took 300 ms. That resets a producer's window to one publish, and
  at 650 ms per acknowledgment a fast topic never caught up. This matches the 1,000-machine run, where the publishes that ended as
  unknown were mostly on the fast topics, with latencies of up to 30 s. The benchmark counts a publish as unknown after 10 s.
- **The margin.** Heartbeats carry the sender's clock, so the receiver knows how much longer than the fastest one each has waited.
  Three times that delay, plus twice the flush interval, is added per round trip to the timeouts of campaigns, leadership
  transfers, "busy", subscribes and results. The delay counts up to 200 ms. A constant latency adds nothing.
- **A new leader** needs three round trips if a follower's log is shorter, and was busy meanwhile. Its route also changed twice, and
  each change made ingress retry everything, although the leader still answers what it has appended.
- **A congested broker** takes no leadership back. With one broker's queues at up to 200 ms, the transfer to it timed out while it
  was winning, and three elections followed: 1.5 s instead of 0.7 s.

Wrong guesses:

- I added the margin to the bypass of a slow follower as well. It changed nothing in the table, and kept one congested follower in
  the chains: pauses of up to 1.6 s instead of 1.1 s. 2677a6d removes it.
- Every heartbeat was a sample at first. An idle link has twenty times as many as a busy one, so one slow peer set the whole node's delay.
- I expected the adaptive detection timeouts, or votes waiting behind bulk data, to explain the pauses. In the runs on 100 machines,
  silent brokers were detected in about 0.36 s and the elections were over within the next 2 s sample.

## Consecutive faults

A 30-minute run had a pause of 1,915 ms, when a broker was isolated just as a gateway's clients had moved. A simulator sweep drew
two faults of five kinds, their order and their offset, with f = 1 and 2, and with or without timeouts lengthened by short pauses.
`TestPauseAfterConsecutiveFaults` is its reduced form. Each row is the longest pause of the sweep or scenario that showed the cause.

| Cause | Change | Before, ms | After, ms |
|---|---|---|---|
| The SDK waited 500 ms before its ping, and then 1 s for the answer | It pings after 200 ms, and still waits 1 s (6830f73) | 1,986 | 1,694 |
| A filter's scan on a silent broker waited for the gateway's link timeout. Seen only once the sweep had filter clients | Scans move with the route, as fetches did (90b5cf0) | 2,251 | 1,752 |
| An isolated gateway answers "busy", and the producer kept that backoff on the next gateway | A disconnect ends it (ba0ab8c) | 1,886 | Under 1,800 in 400 seeds |
| f = 2, both chain heads silent: their successors learned of the lost entries from the stall broadcast, one per 300 ms | An append follows each change of the chains (e80bf6a) | 1,002 | 499 |
| A paused relay was detected like a broker, although no route reports it | 600 ms between gateways (c5d6436) | 1,084 | Under 750 |

With all of them, 1,500 seeds of the sweep had at most 1,679 ms, against 2,321 ms at c27f2c6. With 17 brokers, 500 seeds had at
most 1,812 ms; the timeouts there add up to 2.1 s, which no seed reached. An idle client with the default keepalive now sends 2.5
times as many pings, and a stall in the middle of a stream ends its connection after 1.2 s instead of 1.5 s.

Not done:

- Closing a gateway's link when the routes drop a broker. The broker may only have handed over, and one whose inbound traffic is
  dropped still sends heartbeats, so silence cannot confirm the suspicion.
- Dialing a second gateway while the ping is outstanding, and taking the first to answer. Two lost packets would move a client.
- A fetch that its source cannot answer yet asks the other replicas in turn, and waits for the link timeout if one is silent. That took
  961 ms in 1 of 900 seeds, with a killed leader, a silent follower and 4 ms of jitter. Skipping the replica trades that wait for the fetch's backoff.

## A slow broker

One broker of seven with 100 to 500 ms of delay paused delivery for 2.9 s on VMs. Its links timed out in turn and returned at once,
so one follower always had it as leader and deferred the other's pre-vote. A follower now grants the pre-vote if its own link has had
half a timeout of silence in the last second (34d63f7). In the simulator, with 64 shards and 42 seeds per delay:

| Random delay up to, ms | Longest pause before: median, maximum | Runs over 2 s | After | Runs over 2 s |
|---|---|---|---|---|
| 200 | 523, 693 | 0 | 523, 693 | 0 |
| 300 | 1,262, 2,052 | 1 | 1,029, 1,847 | 0 |
| 400 | 2,219, 3,441 | 26 | 1,082, 2,722 | 4 |
| 500 | 2,245, 3,653 | 28 | 893, 2,947 | 6 |
| 700 | 998, 8,077 | 17 | 680, 2,964 | 1 |
| 1,000 | 685, 8,734 | 2 | 458, 1,420 | 0 |
| 1,500 | 654, 1,112 | 0 | 357, 1,118 | 0 |

In the three remaining runs that I traced, a busy link had a steady delay and no silence. Granting the pre-vote on a high measured delay as well
changed little (9 runs over 2 s instead of 11, and a higher maximum), so it was not kept.

The price is elections under packet loss. With 2% of all segments stalled for up to 400 ms, 12 runs of 40 s had 186 elections
instead of 6 at c27f2c6, with 82 link timeouts instead of 86, no closed client connection, and a longest pause of 1,280 instead of 1,357 ms.
With stalls of up to 250 ms, neither version had a timeout or an election.

## Elections on slow links

One of 30,000 seeds had 800 terms without a working leader. A new leader's first append carried up to 256 KiB of log, which took
longer than the campaign timeout to arrive, so its followers never learned of it. An empty append now goes first (18d9dbb). One
shard's large append can still delay the next shard's empty one on the same link; that case has no test.
