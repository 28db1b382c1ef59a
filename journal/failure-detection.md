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
