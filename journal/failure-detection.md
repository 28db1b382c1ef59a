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
