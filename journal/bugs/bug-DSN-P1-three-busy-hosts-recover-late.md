# DSN-P1: three busy hosts recover late after one was starved

- **State:** open
- **Test:** `TestGoodputReturnsAfterOneOfThreeBusyHostsWasStarved` in `internal/testing/sim`
- **Known issue:** If one of three hosts at 80 to 90% load loses two thirds of its CPU time for some seconds, the goodput can stay 10 to 40% below the load for over 15 s after that. Nothing is lost.

Found by the simulator's [property of faults at a high load](../repair-pacing.md#the-property), in 2 of the 9 seeds that drew this case. It was not run on real processes.

**Cause,** from the counters of one seed. The starved host falls so far behind that all of its replicas need snapshots, which saturate the two others. Those are then quarantined in turn, and for 30 s the leaderships are divided 6, 12 and 0, which leaves less capacity than the load.

**Not attempted.** The quarantine of a host could end when the others lack the capacity for its work.
