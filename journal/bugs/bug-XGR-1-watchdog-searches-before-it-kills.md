# XGR-1: the handlers of a killed `sub` run for seconds beside the next member

- **State:** fixed
- **Test:** `TestWatchdogKillsTheCommandBeforeItSearchesAllProcesses` in `cmd/hivelane`
- **Change:** The death of `sub --exec` kills its commands at once, whatever the number of processes. No release had this bug.

It was found by an independent model tester: with `--concurrency 256`, the last handler ran for 2.7 s after the kill.

**Cause.** Since [CON-5](bug-CON-5-orphaned-handler-outlives-sub.md), each watchdog searched all processes for orphans before its first signal. It now searches once all watchdogs have sent their signals.

**Failed attempts.** A search directly after the signal starved the other watchdogs, and so did a `sleep` process before it.
