# Slow brokers: holding followers back

## Problem

Starved hosts decided most cells of [the fleet's runs](where-the-time-goes.md#why-the-releases-run-paused). Four bugs have one mistake in common: the reaction to a slow broker gave it more work.
They are [DSN-2](bugs/bug-DSN-2-two-slow-hosts-in-different-zones.md), [DSN-4](bugs/bug-DSN-4-needed-survivor-is-quarantined.md), [PAU-12](bugs/bug-PAU-12-two-slow-hosts-on-a-noisy-network.md) and [LIM-8](bugs/bug-LIM-8-returning-host-collapses-busy-survivors.md).
`peer/link/quarantine.go` lists the quarantine's effects and invariants.

Unless they say otherwise, the figures are the longest deliveries of four simulated seeds. The simulator charges CPU time for reads only, so it does not show what a host gains by sending less.

## The design

A leader holds a follower back while its link has a backlog and the other members that are caught up are a quorum. The follower then catches up within a window, which halves at each backlog and grows by half per round trip.
A follower that becomes needed ignores the window. The window must use nearly all spare capacity, since whatever a follower lacks is a pause at the next failure.

Two scenarios pull in opposite directions. In **pair**, two of 16 hosts become eight times slower. In **paused**, one of nine hosts runs for 300 ms in 800, and another zone is lost after 20 s.

| Step, with the earlier ones | Pair | Paused |
|---|---|---|
| Before | 5.9 to 28.8 s in ten seeds, with failed publishes | 4.5 to 19.5 s, with 1,650 failed publishes and 119 timeouts per run |
| A quarter of the hosts stay quarantined; a backlog is a round trip of about 380 ms | 5.2 to 11.7 s | |
| Late votes count; a new leader probes a quarantined follower | 5.5 to 8.3 s | |
| A backlog is any slow round trip, and outlasts it by 1 s | 2.1 to 3.2 s | |
| A follower's readers count only after its backlog; a quarantined host may be silent for 5 s | 1.8 to 2.3 s | 2.8 to 5.6 s, with 143 timeouts |
| A node ignores the report of a silence in which it was paused | | 7.4 to 10.3 s, with 10 timeouts |
| A silence is no backlog; the window is at least 100 ms of the link's traffic | 2.0 to 3.0 s | 0.9 to 1.4 s, at 1.5 times the cost |
| **The second of memory only while another host is suspected; the steps of the next section** | 1.5 to 2.9 s in eight seeds | |

With 5 of 36 hosts five times slower, the shards with a fast majority took 0.6 to 1.0 s, and the others 1.6 to 3.4 s. No publish failed.

| Rejected | Result |
|---|---|
| Sending a quarantined follower nothing | The design review's trial: 2.2 to 3.1 s for the pair. A host that is only delayed would stay out of sync for good |
| No second of memory after a backlog | The pair took 3.1 to 5.1 s, since the windows kept the hosts saturated |
| No floor for the window | Paused took 1.3 to 2.6 s |
| Never ending a session for its backlog | All tests passed, but 5 of 120 seeds of three bottlenecks in a row paused for 2.6 to 4.3 s, against none. A severe cap queues seconds before any verdict |
| A window in a congested network too | The restarted host under a lasting cap did not catch up in 3 of 8 seeds |

**Wrong guesses.** I expected the longer silence to end the timeouts, but the slow host then ended the same sessions itself, on its peers' reports of that silence.
Once it no longer did, the paused scenario became worse: each pause had passed for a backlog, and the ends of the sessions had been replacing the missing entries by snapshots.

**Late votes, in a review.** A forwarded append reveals no leader. So a candidate that had lost could store the winner's entries, and then count late votes in the winner's configuration.
No schedule with two leaders was built, but the model collects votes in one step and did not cover that. Votes now count only while the log is that of their request (`TestLateVotesCountOnlyForTheLogOfTheirRequest`).

## A survivor that quorums need

One survivor of a zone's loss takes twice as long for 2 s.

| Step, with the earlier ones | Longest delivery | Retries per run |
|---|---|---|
| Before | 3.0 to 7.1 s | 2,080 |
| Followers are held back, and no backlog ends a session | 2.7 to 10.5 s | 2,516 |
| A quarantine interrupts no shard that needs the broker | 1.2 to 2.8 s in 12 seeds | 414 |
| Nor does a change of the commit point or the proxy | 0.9 to 2.1 s in 20 seeds | 169 |
| **"Busy" after 2 s instead of 1** | 0.9 to 1.5 s in 20 seeds | 169 |
| Instead, the follower stays the commit point | The same | 51 |
| Instead, no quarantine at all | 1.2 to 1.5 s | 199 |

The last two were rejected, because a starved host of a fleet would keep its acknowledgments or its feeds, whose packets the simulator does not charge.

If the survivor lacks the capacity for good, its shards go at its speed. A host at about 110% of its capacity for 15 s before the loss delayed them by 15 to 18 s within the next 12 s, against 15 to 20 s before. About 95 publishes failed per run, instead of 1,970.
A host at about 100% is busy for nine tenths of the time while it is held back. After the loss it delayed them by 13 s, since the gateways' timeouts then add retries. That loop remains.

## A host that returns

One of three hosts returns to survivors that need 1.7 to 2.0 ms per KiB.

| Trial | Longest delivery |
|---|---|
| Before | 0.9 to 14.0 s |
| Most hosts being full counts as a congestion | 5.6 to 9.7 s |
| A full host among full ones is not slow | 1.3 to 2.5 s |
| Every catch-up has a window | 2.2 to 5.7 s |
| Both | 0.9 to 1.8 s |
| **Both, but the window only while one end is full, and a starved host stays slow** | 1.1 to 16.1 s in eight seeds, with a median of 2.6 s |

The last row keeps a repair on an idle cluster at its full speed, and still routes around a throttled host at peak load. Its two worst seeds are under "What remains" in LIM-8.
