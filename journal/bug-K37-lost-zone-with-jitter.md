# K37: a lost zone on a network with 200 ms of jitter pauses for over 2 s

- **State:** open
- **Test:** `TestLostZoneOnACongestedNetworkKeepsThePauseLimit` in `internal/testing/sim`
- **Known issue:** If each hop queues for up to 200 ms, the loss of a zone pauses delivery for about 2.2 s, and in 3% of simulated runs for 3 to 5 s.

From the project's earlier records. These are seeds 3001 to 3200.

| Build | Above 2 s | Above 3 s | Median | Longest |
|---|---|---|---|---|
| Current | 193 | 6 | 2.21 s | 4.92 s |
| Tried: a broker's link times out after at most 0.8 s instead of 1.2 s | 191 | 6 | 2.22 s | 4.92 s |
| Tried: no admission at all | 194 | 0 | 2.21 s | 2.99 s |

So there are two causes. Admission causes the pauses above 3 s, and [five earlier trials](slow-host-pauses.md#what-remains) did not remove them without starving light clients.
The rest depends on neither change: the detection, the election, the route, the retry and the delivery each cross such hops in turn.
