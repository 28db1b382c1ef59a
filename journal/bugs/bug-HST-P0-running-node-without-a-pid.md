# HST-P0: a host listed a node that had exited as running

- **State:** fixed
- **Test:** `TestNodeWithoutAProcessIsNotRunning` in `internal/node/supervisor`

`TestHostsSurviveTheirFaultsUnderLoad` failed once on a busy machine, when `/v1/host` listed a node as running with the PID 0.

**Cause.** At a node's exit, the supervisor clears its PID, reaps its memory holder, and only then changes its phase. The admin process reads both without a lock.

**Fix.** The admin process reports a node without a PID as restarting. Another order of the stores would not suffice, since its two loads can span both.
