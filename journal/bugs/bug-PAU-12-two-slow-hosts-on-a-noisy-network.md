# PAU-12: two slow hosts on a noisy network pause for over 2 s

- **State:** fixed
- **Test:** `TestTwoSlowHostsOnANoisyNetworkAtASlowSeed` in `internal/testing/sim`

Found in the simulator, with two slow hosts of one zone among 16 and 20 ms of jitter. Of seeds 1 to 16, four exceeded 2 s: 2 with 2.79 s, 4 with 2.24 s, 7 with 2.40 s and 11 with 2.75 s.
The same scenario paused for 7 to 11 s before [the rule for outliers](../where-the-time-goes.md#slow-hosts-passed-for-an-overload).

**Cause,** traced in seeds 2 and 7. The gateways' admission limited the whole cluster to the first slow host's pace. That kept its round trip at 100 to 200 ms, around the limit of 180 ms, so its quarantine took up to 2.3 s.
The host had reported its own starvation after 0.3 s.

**Fix.** While clients wait for admission, a host that reports far more pauses than this node has is slow from a round trip of 50 ms, unless the cluster is congested or most hosts are full. Seeds 1 to 20 then took 1.0 to 1.3 s. The test runs the four above.

**Failed attempt.** Without the condition on admission, three of 18 hosts that stall for half of the time were quarantined although they limited nothing. The moves raised the longest delivery from 0.7 s to 2.0 s.

**On a fleet,** [two starved hosts](../where-the-time-goes.md#why-the-releases-run-paused) in different zones delayed messages by 18 s. That is probably [DSN-2](bug-DSN-2-two-slow-hosts-in-different-zones.md). Only a fleet can confirm it.

**Cost.** A host that is paused for half of a second in short pauses loses its leaderships whenever clients wait, even for another reason.
