# PRF-4: the measurement of the groups' backlogs takes bursts of CPU time

- **State:** unmet. It is open, and has no test, because its figure depends on real CPUs.
- **Test:** None. A profile of a broker under `bench/workloads/real-phones.toml` shows it.
- **Known issue:** With 120 groups, the measurement of their backlogs takes 20 to 40% of every broker's core for 0.3 s of each 10 s, which raises the p99.

Found by an independent model reviewer of the performance, with profiles and prototypes.

**Cause.** `measureConsumerLag` and `scanClients` in `node/lag.go` take one step per iteration without a pause, and all brokers answer at once, in JSON. One decode takes up to 4.5 ms.

**Trial.** With a sleep of 1 ms after each step, the median second's p99 was 3.2 and 3.9 ms instead of 4.4 and 6.2. The cause would go with a binary encoding, or with a backlog that each coordinator keeps.
