# K37: a lost zone on a network with 200 ms of jitter pauses for over 2 s

- **State:** open
- **Test:** `TestLostZoneOnACongestedNetworkKeepsThePauseLimit` in `internal/testing/sim`
- **Known issue:** If each hop queues for up to 200 ms, the loss of a zone pauses delivery for about 2.2 s, and in 1.5% of simulated runs for over 3 s.

From the project's earlier records. These are seeds 3001 to 3200.

| Build | Above 2 s | Above 3 s | Median | Longest |
|---|---|---|---|---|
| Before [PAU-3](bug-PAU-3-admission-delays-a-failover.md) | 193 | 6 | 2.21 s | 4.92 s |
| Tried: a broker's link times out after at most 0.8 s instead of 1.2 s | 191 | 6 | 2.22 s | 4.92 s |
| Tried: no admission at all | 194 | 0 | 2.21 s | 2.99 s |

So there are two causes. Admission causes the pauses above 3 s. PAU-3's fix lowered those from 8 to 3 of seeds 1 to 200, after [five failed trials](slow-host-pauses.md#what-remains).
The rest depends on neither change: the detection, the election, the route, the retry and the delivery each cross such hops in turn.
