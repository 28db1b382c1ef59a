# K30: a cluster with a long idle round trip stayed congested forever

- **State:** fixed
- **Test:** `TestCongestionEndsOnADistantNetwork` in `internal/peer/link`
- **Change:** A congestion now ends when the queues have drained, also if the idle round trip between hosts is 150 to 400 ms. It needs no `finalize`.

From the project's earlier records. It was found by reading. The test confirmed it: with an idle round trip of 180 ms, one congestion never ended, and with 360 ms the nodes were congested from the start.
That state lengthens the timeouts and suspends the quarantine of slow hosts.

**Cause.** `detectCongestion` compared round trips with absolute limits: 300 ms to start, 150 ms to continue, and 25 ms for the node's own links.

**Fix.** The reported median must also exceed the node's median distance to the hosts by half of the limit, and the node's own links count only by their excess over the distance.
Up to a distance of 75 ms the first two limits are unchanged.

**Limits.** The distance is the shortest round trip that the node has measured, up to 400 ms. Above that, no failover fits in 2 s anyway.
A route that permanently becomes over 150 ms longer looks like a standing queue until the nodes restart.

**Scripts.** `idle_host_storm.py` passes. `congestion_collapse.py` needs 16 CPUs and had four: it lost no publish and marked no broker down, but exceeded its latency limit before the trigger. 8b2de0e exceeded it after the trigger there.

**Elsewhere.** The verdicts on slow hosts and outliers already subtract a baseline or the distance.
