# One window for four flows

## Problem

The backfill, catch-up, a group member's credit and a trunk's credit each sized a window with an estimator of its own: a delay controller, a minimum round trip,
a sliding count and a decaying sum. Package `internal/base/flow` (1d30639) now has one formula, and each of them only a policy (d738d0d):

size = base + best recent rate × (gain × shortest round trip + queue)

| Flow | Queue | Round trip | Rate |
|---|---|---|---|
| Backfill | 10 ms | 1.3 times the lowest mean of the last two probes, at most 25 ms above the lowest of all | The best of 400 to 800 ms, which outlasts a probe |
| Catch-up | None | The shortest of 5 to 10 s, up to 32 ms | Assumed: 262 MB/s. Most catch-ups end before a measured rate could grow. |
| Group member | 100 ms | The shortest of all, up to 500 ms | The current one, so the credit of an idle worker falls |
| Trunk | 500 ms | Not measured | The current one |

## Options for the backfill

`TestBackfillUsesTheFreeCapacityWithAShortQueue` at a round trip of 20 to 40 ms, which requires 70% and 60 ms:

| Option | Part of the link | Longest queue |
|---|---|---|
| The delay controller (37a9552), 20 seeds | 78 to 85% | 40 to 49 ms |
| The current rate, with a clock that stops during probes; gain 1.25; the last probe alone; seed 1 | 69% | 73 ms, after one probe had measured 57 ms |
| The best rate, and the lower of two probes; seed 1 | 69% | 33 ms |
| Also gain 1.4, 20 seeds | 72 to 86% | 40 to 57 ms |
| Gain 1.5 instead (until [SYS-14](bugs/bug-SYS-14-backfill-queue.md)), 20 seeds | 85 to 87% | 43 to 57 ms |

On a fast network both use 98%, with a queue of 16 to 18 ms instead of 19 to 21. With 5 ms of jitter both use 92 to 93%.

## Real processes

37a9552 against d738d0d on 12 reserved cores, alternating where both ran.

| Case | Before | After |
|---|---|---|
| One of 4 hosts of 2 nodes restarts behind a token bucket of 100 MB/s, beside 3,000 publishes/s; three runs, by second | 84 to 100 MB/s; p99 at most 21, 22 and 23 ms | 84 to 100 MB/s; at most 31, 23 and 23 ms |
| `group_exec_throughput.py`: a group's part of a checkpoint's rate, three runs | 0.97 to 1.00 | 0.92 to 1.00 |
| `congestion_collapse.py` and `idle_host_storm.py`, one run each | Not run | Pass, without a lost link |

Catch-up over a long round trip ran only in the simulator.

## A test that passed by its seed

The new credit changed the size of a trunk's first write, and two slow-trunk tests lost sessions. The old code lost them too, for 27 of 30 seeds: the simulated network delivered
a random part of 64 KiB at once, after up to 640 ms of silence. With packets of 1,500 bytes, none of the 30 seeds loses a session.

## Not merged

- **Asking another replica** has no timer or estimator of its own. It already follows the failure detector's suspicion and the routes.
- **A broker's and a gateway's send queues** have the same reaction: the receiver continues from its cursor. Their limits stay separate. A gateway's dynamic threshold falls to zero when its pool
  is full, and spares the connections that make progress. A broker knows only the queues' sizes, so with that threshold it would also close the feeds of healthy gateways.
