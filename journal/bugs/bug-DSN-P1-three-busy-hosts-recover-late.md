# DSN-P1: three busy hosts recover late after one was starved

- **State:** fixed
- **Test:** `TestGoodputReturnsAfterOneOfThreeBusyHostsWasStarved` in `internal/testing/sim`

If one of three hosts at 80 to 90% load loses two thirds of its CPU time for some seconds, the goodput stayed 10 to 40% below the load for over 15 s after that. Nothing was lost.
Found by the simulator's [property of faults at a high load](../repair-pacing.md#the-property), in 2 of the 9 seeds that drew this case. It was not run on real processes.

**Cause,** from the counters of one seed. The starved host falls so far behind that all of its replicas need snapshots, which saturate the two others. Those are then quarantined in turn, and for 30 s the leaderships are divided 6, 12 and 0, which leaves less capacity than the load.

**Fix.** The changes of [held-back-followers.md](../held-back-followers.md) together: a full host among full ones is not slow, and a catch-up that no quorum needs has a window. Their separate shares were not measured. All 40 seeds of the test pass. Of 400, seeds 133, 230 and 336 still had only 48 to 82% of the goodput after 10 s.

**Those last seeds.** In two traced ones, a healthy host quarantined the other healthy one, which ended the starved host's quarantine. Proxies and retries then kept all three full.
A full host among full ones is slow only if it is starved, and a host with a backlog has such long loop iterations that it reports pauses. So that exception now applies only while the quarantine has room (`peer/link/slow_host.go`).
Before, 5 of 740 runs had less than 90% of the goodput. Now all of 400 seeds have 95% or more (`TestFullHostDoesNotReplaceAStarvedOneInTheQuarantine`).
The cost is that a second starved host among full ones counts as slow only at 2 s more, while a quarter of the hosts, or one, are quarantined.
