# PAU-9: a filter resumed slowly on a distant network

- **State:** fixed
- **Test:** `TestFilterResumesAfterAKillOnADistantNetwork` in `internal/testing/sim`
- **Change:** At a round trip of 200 ms between hosts, a filter resumes within 2 s of its gateway's death, as in 8b2de0e.

A regression of [SDK-2](bug-SDK-2-catch-up-starves-shards.md), never released. Found by an independent model tester: a host's kill paused a filter for 2.5 to 3.0 s in 2 of 19 runs on real processes.

**Cause.** Each pass of the catch-up covered 100 ms of messages and took a round trip. Shards with younger messages waited for all earlier passes.

**Fix.** A pass covers at least eight round trips, unless the oldest message is about to expire. In the simulator, 6 of 40 seeds had exceeded 2 s; the longest pause of the first 20 is now 1.0 s.
