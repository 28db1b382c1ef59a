# ARC7-3: hosts that get SIGTERM while they load their files take no turns

- **State:** fixed
- **Test:** `TestStopWaitsForTheVerdictOfABrokerThatLoadsItsFiles` in `internal/node/supervisor`

Found by an independent model tester of the fix for OPS7-7, with ARC7-4, which has the same trigger: SIGTERM to several hosts during the start after a shutdown.

- ARC7-3: all of them drained, got replicas meanwhile, and then waited for each other in the second check of their stop. Nobody served clients.
- ARC7-4: in 2 of about 115 starts, two brokers exited just before the catalog gave them the new generation, and every shard was re-created as after a loss.

**Cause.** The supervisor took a broker whose loop had not run for one that had not joined, and skipped the first check, which has the turns. But a broker loads its files between its join and its loop, and then reports them.

**Fix.** A broker announces its join in the host's table before it loads, and the supervisor then waits for its verdict. If the host is already stopping, it exits without a report.

**Cost.** A stop waits for the load of the states. If that load hangs, only a second signal or `--safe-stop-timeout` ends the wait.

**Limit.** ARC7-4 is too rare for a run of its script to prove the fix. A broker without replicas that reaches no catalog leader still stops without a turn.
