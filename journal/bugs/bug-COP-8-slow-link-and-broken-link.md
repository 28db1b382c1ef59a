# COP-8: a host with one slow link paused its clients when its other link broke

- **State:** fixed
- **Test:** `TestHostWithASlowLinkLosesItsOtherLink` in `internal/testing/sim`
- **Change:** If one of three hosts has a slow link and loses its other one, its clients resume within 2 s instead of about 3 s.

Found by an independent model tester on real processes, in two of three runs.

| Cause | Fix |
|---|---|
| The host became degraded only when the unreachable machine's vote had expired, 2 s after their session's end | A machine that another broker still hears counts as finding this node slow |
| Below 200 ms of delay, the host stays healthy. Its feeds stayed on its own replica, which had no leader, because the only other source was quarantined | A quarantined follower that offers to be a proxy precedes a replica that does not |

| Simulated delay: median pause | Before | After |
|---|---|---|
| 190 ms | 2.1 s | 1.2 s |
| 300 ms | 2.5 s | 1.0 s |
| 600 ms | 2.9 s | 1.2 s |

**Scripts.** `slow_and_broken_link.sh` paused for 1.2 to 1.3 s in three runs, and its control for 0.3 s.
