# K37: a lost zone on a network with 200 ms of jitter pauses for over 2 s

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestLostZoneOnACongestedNetworkKeepsThePauseLimit` in `internal/testing/sim`
- **Known issue:** If each hop queues for up to 200 ms, the loss of a zone pauses delivery for over 2 s in half of the simulated runs, and for up to 3 s.

From the project's earlier records. These are seeds 3001 to 3200.

| Build | Above 2 s | Above 3 s | Median | Longest |
|---|---|---|---|---|
| Before [PAU-3](bug-PAU-3-admission-delays-a-failover.md) | 193 | 6 | 2.21 s | 4.92 s |
| Tried: a broker's link times out after at most 0.8 s instead of 1.2 s | 191 | 6 | 2.22 s | 4.92 s |
| Tried: no admission at all | 194 | 0 | 2.21 s | 2.99 s |
| With both partial fixes | 104 | 0 | 2.01 s | 2.98 s |

**Partial fixes.** Admission caused the pauses above 3 s. It passes a failover's backlog unless clients have waited for 2 s, and counted their wait during the leader's silence.
It no longer does (`TestAdmissionPassesTheBacklogOfASilentLeader`). Permitting 4 s in every case caused unknown outcomes in an overload. [Five earlier trials](../slow-host-pauses.md#what-remains) had failed too.
The election also starts about 0.5 s sooner, as in [PAU-5](bug-PAU-5-failover-on-a-distant-network.md).

**What remains.** The detection, the election, the route, the client's retry and the delivery each cross such hops in turn.
