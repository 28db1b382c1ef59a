# UNL-44: services pause in a storm of phones that share their process

- **State:** unmet. It is open, and has no test, because its figure depends on real CPUs.
- **Test:** None. `bench/workloads/real-phones-failover.toml` has the storm.
- **Known issue:** In a reconnect storm of 9,000 TLS phones, services that run in one process with those phones paused for 1.3 to 3.9 s.

From the project's earlier records ([release-scripts.md](../release-scripts.md)). In a process of their own, the services paused for at most 1.14 s.

So an independent model reviewer attributed the excess to the load generator's own handshakes. That was not traced. The storm's length is [PRF-1](bug-PRF-1-reconnect-waits-for-a-dead-gateway.md).
