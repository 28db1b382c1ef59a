# UNL-51: large fan-outs take over 50 ms

- **State:** unmet. It is open, and has no test, because its figure depends on real CPUs.
- **Test:** None. `bench/workloads/hot-topic.toml` shows it, on 20 cores.
- **Known issue:** A message for 200,000 subscribers takes 200 ms, and 40 simultaneous broadcasts take 67 ms, against a target of 50 ms. `--save all` triples the p99.

From the project's earlier records ([release-figures.md](../release-figures.md)).

Servers that only copy bytes need 170 and 178 ms for those 200,000 sockets on the same cores. So the target needs more cores than one machine had, and the product's own part is about 30 ms.
[PRF-5](bug-PRF-5-acknowledgments-delay-a-fan-out.md) adds to it beside many publishers.
