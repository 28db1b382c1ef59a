# R3: a subscription starts with an older message than one acknowledged before it

- **State:** fixed
- **Test:** `TestLatestIsTheNewestAcknowledgedMessageWhileTheFeedLags` in `internal/gateway`
- **Change:** See HIST-3.

It is from the project's record of clients' requests. [HIST-3](bug-HIST-3-stale-latest.md) fixes `stale_latest`, and says why `stale_retained` breaks no promise.
