# K50: a healthy link stalled for 1 s

- **State:** not reproduced
- **Test:** `TestStalledLinkBesideAFailover` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. The stall was last seen at bc64e2f, and [1,444 later faults](../link-stall.md) had none, but ran without trunks. It was not searched for again on real processes.

The test checks the feared consequence instead. It stalls a follower's link to a gateway for 1.1 s, within a second of the leader's hang. None of 200 seeds paused for over 2 s.
