# UNL-50: the latency target holds only on one quiet machine

- **State:** unmet. It is open, and has no test, because its figure depends on real CPUs.
- **Test:** None. `bench/workloads/backend.toml` and `real-phones.toml` show it, on a fleet.
- **Known issue:** On fleets of virtual machines, the p99 was 281 ms for services and up to 4.1 s with a million phones, against a target of 5 ms.

From the project's earlier records ([where-the-time-goes.md](../where-the-time-goes.md)). On one machine, 185,000 real phones on 20 cores met the target in 1 of 3 runs.

Those fleets lost a tenth of their CPU time to the hypervisor, and five hops without any work had a p99 of 8 ms. So no run has separated the machines' part from the product's.
The known parts of the product are [DSN-2](bug-DSN-2-two-slow-hosts-in-different-zones.md), [PRF-2](bug-PRF-2-collector-decides-the-p99.md), [PRF-3](bug-PRF-3-pacing-outlasts-a-short-overload.md) and [PRF-4](bug-PRF-4-backlog-measurement-takes-bursts.md).
