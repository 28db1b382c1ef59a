# XGR-2: a blocked read of `--token-file` stops a failover

- **State:** fixed
- **Test:** `TestBlockedTokenFileDoesNotStopADial` in `cmd/hivelane`
- **Change:** A dial waits at most 250 ms for a read of `--token-file`. No release had this bug.

It was found by an independent model tester: while opens of the file blocked, `sub` did not reconnect for 20 s and ignored SIGTERM.

**Cause.** The read before each dial, from [CON-4](bug-CON-4-paused-sub-uses-an-expired-token.md), had no timeout.
