# ARC7-1: a stopping host killed its hung broker although the stop had become unsafe

- **State:** fixed
- **Test:** `TestHungBrokerOfAStoppingHostIsKeptWhileItsStopIsUnsafe` and `TestHostWhoseBrokerHangsDuringTheDrainStopsIfThatIsSafe` in `internal/node/supervisor`

Found by an independent model tester. One of three hosts got SIGTERM, and a second crashed during its drain, so the first waited again. Its nodes were then paused for 23 s. After 20 s the supervisor killed them without a warning, and all 16 shards were re-created.

**Cause.** The second wait, which the fix of OPS7-7 added, ended once no drained broker was running. It took the lack of a broker that could ask for a confirmation. So did a broker that hung during its drain, or did not finish it in time.

**Fix.** Both waits are now one function. When no broker is left to ask, the supervisor asks the catalog itself. The second wait ends without an answer only when every broker has exited, the cluster is shut down, or `--safe-stop-timeout` has passed.

**Cost.** The supervisor's request is the one that begins a stop, which is stricter than a confirmation: it also waits until the other machines' replicas are complete.

`second_wait.py` and its control exit with 0.
