# When the loop writes and when it sleeps

## Problem

On `backend.toml` a gateway spends 83% of its time in the kernel (`perf`, scale 0.15): about 10 µs per write and
7 µs per read, almost whatever their size. It serves about 140 sockets, so one round over them takes milliseconds,
and that round is most of the latency. At low load the cost is elsewhere: each hop wakes a halted virtual CPU.

All figures are from `hivelane-bench` on an otherwise idle 32-core VM, with 3 s of measurement, three alternating
runs, and no lost, reordered or mismatched message. Latencies are in ms, for the worst group without the surge
subscribers. A star marks a run with 2% or more of steal time, which dominates its result. The switches are in
commits fb68e46 and 272a562; 964403b removes the losers.

## Options

`backend.toml` at scale 0.2 (300,000 publishes/s), 3 brokers and 3 gateways on 6 cores:

| Option | p50 | p99 | Broker CPU |
|---|---|---|---|
| Flush per iteration, sleep at once (6 runs) | 2.3 to 3.2, and one overloaded* | 4.5, 5.2, 5.7, 8.0, 10.6 | 79 to 86% |
| At least 100 µs per iteration | 2.77, 2.51, 2.38 | 6.1, 5.6, 4.0 | 77 to 79% |
| At least 300 µs per iteration | 4.82*, 2.83, 2.83 | 62*, 7.7, 5.6 | 67 to 71% |
| Spin for 100 µs | 2.61, 2.93, 1.88 | 7.4, 11.5, 3.8 | 90 to 97% |
| Spin for 2 ms | 3.13*, 2.15, 2.09 | 57*, 3.7, 4.0 | 100% |
| Spin; when busy, flush peers every 200 µs and clients every 500 µs | 2.51, 2.18, 2.15 | 10.8, 3.7, 3.7 | 100% |
| Spin; slices of 1 ms instead of 250 µs | 2.38, 2.44, 2.18 | 4.1, 4.1, 3.8 | 100% |
| Spin; acknowledgments not deferred | 3.00, 2.93, 3.16* | 6.3, 4.9, 11.6* | 100% |

- **A flush interval saves CPU, not latency.** I expected it to raise the capacity. But a loop without one batches by
  itself: the longer an iteration takes, the more each write carries. The interval only turns the CPU time that this
  would have used into idle time, on a core that nothing else needs. Removed.
- **Deferring acknowledgments by 2 ms on a busy node gains 0.8 ms** at the median. Kept.
- **Spinning gains most at low load:**

| Load | Sleep at once: p50; p99 | Spin for 1 ms: p50; p99 | Cores in use |
|---|---|---|---|
| `backend.toml`, 0.01, 6 cores | 0.29, 0.31*, 0.27; 0.55, 1.48*, 0.58 | 0.12, 0.13, 0.11; 0.26, 0.28, 0.31 | 2.5 against 5.8 |
| `surge.toml`, 0.02, 20 cores | 0.40*, 0.41*, 0.62*; 6.1*, 1.4*, 5.0* | 0.14*, 0.13, 0.18*; 1.0*, 0.9, 3.2* | 6.3 against 19.7 |

In the second row the steal time is itself a result: 9 to 21% with sleeping, 0 to 6% with spinning, since a halted
virtual CPU has to wait for the host to run it again.

## What did not help

`backend.toml` at scale 0.27, spinning, where the first of three rounds was lost to steal time:

| Option | p50 | p99 |
|---|---|---|
| Reference | 4.29, 3.65 | 16.2, 6.5 |
| Defer acknowledgments for up to 10 ms while the client keeps sending | 4.29, 3.75 | 12.1, 6.7 |
| That, and write them just before a read, so that the read needs no TCP ACK | 4.36, 4.08 | 8.6, 8.9 |
| 10 ms, and a read slice of 125 µs | 4.29, 3.49 | 9.6, 6.2 |
| 10 ms, and slices of 500 µs for reads and 1 ms for writes | 4.49, 5.21 | 11.3, 8.6 |
| 10 ms, and size the first send buffer like the last write | 4.29, 3.49 | 10.8, 5.9 |

By the profile, the first two should have saved 8% and 2% of a gateway's time. Neither showed, and both delay
acknowledgments, so they were removed. The last is within the noise too, but costs nothing and turns most `sendmsg`
calls into `sendto`, so it stayed.

Reading peers after the clients' slice instead of before it (9fc5bb3) should save a delivery one slice. With six nodes
that have all roles, at scale 0.24, the p99 of the four quiet runs went from 5.2, 5.3, 4.5, 4.8 to 4.6, 4.7, 4.6, 4.7.
That is no more than a hint. With 3 brokers and 3 gateways there was no difference.

Six nodes with all roles at scale 0.28, in the two quiet rounds of three (the first had 8 to 17% of steal time):

| Option | p50 | p99 |
|---|---|---|
| Reference (4 runs) | 3.7*, 3.3, 2.9, 2.8 | 42*, 6.2, 6.2, 5.0 |
| Defer acknowledgments for 8 ms, in slices of 60 µs | 3.3, 2.7 | 7.4, 5.1 |
| That, with slices of 350 µs for writes and 120 µs for reads | 3.6, 2.1 | 10.1, 5.7 |
| 8 ms, and slices of 150, 60 and 40 µs | 3.2, 2.5 | 7.1, 5.0 |
| 8 ms, and slices of 500, 150 and 100 µs | 3.9, 2.7 | 12.9, 5.9 |
| Reference, with 8 generator processes instead of the default number | 3.0, 2.0, 1.8 | 6.1, 3.9, 3.0 |

No schedule beat the reference by more than the noise. The measuring tool did: with fewer spinning generators the
steal time vanished, presumably because they no longer shared the host's physical cores with the servers.

## Decision

The loop flushes in every iteration. It spins for up to 1 ms if the process is pinned to one CPU and worked for at
least 5% of the last 20 ms, so heartbeats alone do not keep a small cluster's cores busy. The price is that CPU use no
longer shows the load: `hivelane_loop_busy_seconds_total` does. `--spin off` is for shared or metered cores.

## Spinning at low load

At 1,500 publishes/s each node saw a message every 1 to 4 ms, so it slept after most of them, and the 5% rule turned spinning on
and off. `backend.toml` at 0.001, two runs each, in ms:

| | p50 of the slowest group | p99 |
|---|---|---|
| Spin for 1 ms above 5% of load | 0.33, 0.35 | 1.5, 2.2 |
| Spin for 10 ms, always | 0.25, 0.20 | 0.57, 0.58 |
| The same without `sched_yield` | 0.24, 0.22 | 0.59, 7.9 |

The loop now spins until 40 ms after the last message, which it learns from the tiers' counters, so heartbeats never start it.
The longer deferral of acknowledgments that did not show above did show with a better method, and is back
([node-time-budget.md](node-time-budget.md)).
