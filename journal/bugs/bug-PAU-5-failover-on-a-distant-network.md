# PAU-5: a failover takes over 2 s at a round trip above 280 ms

- **State:** open
- **Outcome:** tried and failed
- **Test:** `TestHostHangsAfterAllRoundTripsHaveJumped` in `internal/testing/sim`
- **Known issue:** At a round trip of 280 ms or more between all hosts, a host's failure can pause delivery for over 2 s: up to 2.9 s at 380 ms.

Found by an independent model tester on real processes.

**Causes and partial fixes.**

| Cause | Fix | Test |
|---|---|---|
| The round trip excused a silence of 1.26 s before the election began | Followers ask for pre-votes once the leader is overdue (`link/overdue.go`) | `TestHostHangsAtARoundTripOf260Milliseconds` |
| Leaders answered "busy", because their link to the hung follower had a backlog | An overdue link has none | None of its own |
| The SDK's window fell to 1 while a follower on the gateway's host had no leader | The first acknowledgment restores it | `TestBacklogFollowsTheFirstAcknowledgmentAfterAnElection` |
| A feed moved to a better source just before its first delivery | That move waits for the margin too | None of its own |
| A restarted host had no margin | [PAU-6](bug-PAU-6-distant-cluster-without-margin.md) | |

| Pause | Before | After |
|---|---|---|
| A simulated hang at 260 ms | 34 of 40 seeds above 2 s | 0 of 100 |
| The same at 380 ms: median; longest | 2.9; 3.5 s | 2.3; 2.7 s |
| Real processes at 380 ms, against 8b2de0e: a kill and restart | 3.0 and 3.5 s | 2.5 and 2.8 s |
| The same: a hang | 3.1 and 3.3 s | 2.4 and 2.6 s |

**What remains.** After the detection, the pre-vote, the vote, the route, the retry and the delivery take four to five round trips in turn.

**Failed attempt.** Leaders also took an overdue follower out of their chains, which lowered the median to 2.0 s. But one link's stall of 500 ms then paused a group of five for up to 2.1 s instead of 0.75 s
(`TestStalledLinkOnADistantNetworkCausesNoElection`).

**The start of the delay is no regression.** The tester's checker assigns a pause to the step in which its first message was published, so it listed the kill's pauses under the delay.
Without a kill, the delay paused real processes for 0.86 s on 8b2de0e, and for 0.90 s in three later runs.
