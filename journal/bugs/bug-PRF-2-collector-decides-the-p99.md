# PRF-2: the garbage collector decides the p99

- **State:** unmet. It is open, and has no test, because its figure depends on real CPUs.
- **Test:** None. `bench/workloads/real-phones.toml` shows it, at a scale of 0.004 per server core.
- **Known issue:** A node with all roles misses a p99 of 5 ms when it is 65 to 75% busy, because of a few slow seconds.

Found by an independent model reviewer of the performance, with profiles and prototypes. Four runs had a p99 of 8 to 608 ms.

**Cause.** A collection marks for 110 to 180 ms of CPU time, in slices of up to 18 ms. A broker's garbage is 43% from [PRF-4](bug-PRF-4-backlog-measurement-takes-bursts.md), 16% from TLS reads on links, and 13% from copies of session records.

**Trials.** All prototypes together gave 4 to 13 ms, and passed 5 ms once. They included shorter slices in a patched Go runtime, which `go install` would lack. The remaining option is to remove the garbage of the steady state.
