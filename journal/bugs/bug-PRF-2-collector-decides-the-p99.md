# PRF-2: the garbage collector decides the p99

- **State:** unmet. It is open, and has no test, because its figure depends on real CPUs.
- **Test:** None. `bench/workloads/real-phones.toml` shows it, at a scale of 0.0044 per server core.
- **Known issue:** With many phones, a collection delays messages for half a second of every 2 minutes, and the p99 exceeded 5 ms at 14,800 connections per core. It held at 13,500.

Found by an independent model reviewer of the performance, with profiles and prototypes. Four runs at 0.004 per core had a p99 of 8 to 608 ms.

**Cause.** A collection marks for 120 to 210 ms of CPU time, in slices that grow with its age, and the runtime starts one at least every 2 minutes.

**Fixed parts.** Each node collected at a time of its own, and now all do so together. A node's headroom could stay at the default, because its update was lost with the second processor.
Reports, sweeps and [the backlogs' measurement](bug-PRF-4-backlog-measurement-takes-bursts.md) make less garbage. `collection_schedule_test.go` in `internal/node/host` and `report_test.go` in `internal/broker` test these.

**What remains** is the one collection per period, and the ordinary seconds' tail. Two runs of 120 s on a noisy VM had 4 and 7% of their messages above 5 ms. Shorter slices need a patched Go runtime. [slow-seconds.md](../slow-seconds.md) has the measurements and the options, and [speed-targets.md](../speed-targets.md) the later runs, which passed at 0.004 per core.
