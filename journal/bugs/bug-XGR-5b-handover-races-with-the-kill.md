# XGR-5b: the topics of a killed `sub` move before its handlers are killed

- **State:** fixed
- **Test:** `TestConnectionOfAKilledMemberOutlastsItsHandler` in `cmd/hivelane`
- **Change:** The topics of a killed `sub --group` move only once its commands have been killed. If hundreds of them have left orphans or daemons, that takes seconds.

The rest of [XGR-5](bug-XGR-5-early-watchdogs-starve-the-others.md), found with the script of an independent model tester.

**Cause.** The death of `sub` closed its connection and its watchdogs' pipes together, so the handover raced with the kills. An orphan, which only the search finds, lost that race in every run.

**Fix.** Each watchdog inherits the member's sockets, so the connection ends with the last of them. It closes them once no process has its command's marker, which also ends its search, or else after the search.
A living `sub` ends a connection with `shutdown`. A watchdog also searches if `sub` died before it had written the command's ID.

| Script, on 4 CPUs | Overlap before | After | Last repeat before | After |
|---|---|---|---|---|
| 256 handlers, four runs at a time | 1 handler in 2 of 12 runs | None in 12 runs | 0.3 to 0.7 s | 0.4 to 0.8 s |
| 1 orphan | 1 | 0 | 0.01 s | 0.02 s |
| 256 orphans | 256 | 0 | 0.16 s | 1.7 s |
