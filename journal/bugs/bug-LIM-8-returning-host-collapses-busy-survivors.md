# LIM-8: a host's return makes the busy survivors count as slow

- **State:** open
- **Test:** `TestReturnOfAHostKeepsThePauseLimitOfBusySurvivors` in `internal/testing/sim`
- **Known issue:** If a killed host returns while the others carry hundreds of groups at 70 to 90% of their CPU time, they can count as slow and shed all services at once. Delays then grew to 33 and 43 s, in 3 of 7 runs.

Found by an independent model tester, on real processes. Three hosts of one core had 800 groups and 9,000 phones.

**Cause.** The returned host is idle, so the survivors' own load makes them outliers (`peer/link/slow_host.go`, `peer/health/health.go`). A degraded gateway moves all its services at once, whether or not another can take them.
Each quarantine moves leaderships and feeds, and each move repeats a join and a report per member and shard. That work makes the next host the outlier.

**The test** has 200 groups. It counts only a run whose survivors had carried the load, and in which one of them became degraded after the return.

**Proposed fix,** not tried. Leave a host that has just returned out of the baseline, quarantine only a minority, and let a node that is busy with its own work shed a bounded part of its clients.

With the quarantine turned off, the test still paused for 7.8 s.
