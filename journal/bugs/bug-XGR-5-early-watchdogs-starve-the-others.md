# XGR-5: a few handlers of a killed `sub` still overlap the next member

- **State:** fixed
- **Test:** `TestWatchdogSearchesOnlyAfterTheOthersHaveSignaled` in `cmd/hivelane`
- **Change:** See XGR-1. No release had this bug.

The rest of [XGR-1](bug-XGR-1-watchdog-searches-before-it-kills.md), found by an independent model tester: up to 90 of 256 handlers overlapped.

**Cause.** The first fix delayed the search by a `sleep`, whose processes and later searches took the CPU from the watchdogs that had yet to signal.

**Fix.** All watchdogs hold one pipe, close it after their signals, and wait for its end.

**Script.** Five of six runs had no overlap, and one had 1 of 256. That is [XGR-5b](bug-XGR-5b-handover-races-with-the-kill.md).
