# ZGR-7: a slow identity provider pauses every connection that refreshes

- **State:** fixed
- **Test:** `TestSlowFetchDelaysOnlyWhatNeedsTheNewToken` in `internal/gateway`
- **Change:** See PER-1. No release had this bug.

A regression of PER-1, found by an independent model tester: with 8 s per fetch, all of 20 connections paused for 4 to 8 s instead of four of them.

**Cause.** Every refresh polled for 5 s without reading its connection.

**Fix.** It polls for 1 s. A publish that needs the new token is then answered "busy". Up to four refreshes still wait 5 s in the verifier, as in 8b2de0e.
The fetch in `TestRequestsAfterARefreshWaitForTheFetchOfItsKey` now takes 500 ms, and the new test has its 3 s.
