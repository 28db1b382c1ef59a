# PAU-6: elections and transfers timed out on a network that was always distant

- **State:** fixed
- **Test:** `TestHostRestartsOnANetworkThatWasAlwaysDistant` in `internal/testing/sim`
- **Change:** The timeouts of elections and leadership transfers allow for an idle round trip of 100 to 400 ms between hosts.

A regression of [K30](bug-K30-distance-passes-for-congestion.md), never released. It was found in the simulator while tracing [PAU-5](bug-PAU-5-failover-on-a-distant-network.md).

**Cause.** Only a congestion added the round trip to those timeouts. Since K30's fix, a node that has never measured a short round trip is not congested. That includes a host that restarts during a delay.

**Fix.** The margin is at least three times the median distance, from 100 ms. The catalog's test for queues ([K27](bug-K27-broken-link-on-a-slow-network.md)) leaves that part out.

| Four simulated hosts, ten seeds | Before | After |
|---|---|---|
| A new cluster at 380 ms | Leaderships still moved after 3 minutes | Settles |
| A host's kill and restart after a rise to 380 ms: median pause | 2.9 s | 1.7 s |
| The same at 200 ms from the start | 1.4 s | 0.9 s |

Seed 109 of the first 200 still pauses for 2.14 s, which is [PAU-5](bug-PAU-5-failover-on-a-distant-network.md).
