# UNL-40b: the balancer follows its checker's last answer, whatever else it knows

- **State:** open
- **Test:** `TestBalancerTakesAHostBackWithoutItsChecker` in `internal/node/supervisor`
- **Known issue:** A host that the balancer's checker has marked down stays down while no checker runs. If overloaded hosts stall for 0.45 s, the checker closes the phones of each, which adds to the load.

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** HAProxy keeps an agent's "down" until that agent says "up". The checker judges each host alone, by one timeout.

The test runs the stopped checker. On overloaded cores, healthy hosts were [closed too](../load-balancer.md), and phones paused for 39 s. That takes a saturated machine, so no test shows it. Closing the phones of one host that stalls for 0.45 s is the price of a pause below 2 s.

**Untried.** The balancer's own check could bring a host back, and the checker could wait longer while several hosts are silent.
