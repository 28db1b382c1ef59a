# ARC7-3: hosts that got SIGTERM during their start waited for each other

- **State:** fixed
- **Test:** `TestStopWaitsForTheVerdictOfABrokerThatLoadsItsFiles`, `TestHostsThatAreTerminatedDuringTheirStartStopInTurn` and `TestStopThatHasBecomeUnsafeDuringTheDrainWaits` in `internal/node/supervisor`
- **Change:** A host whose broker loads its files waits for a turn. One whose stop is refused after its drain withdraws its claim, and waits for a new turn.

Found by an independent model tester. Three hosts started after a shutdown, and got SIGTERM before their brokers had read their states. All closed their client ports, and none exited. The fix of OPS7-7 had introduced this.

**Cause.** The supervisor took a broker whose loop had not run for one that had not joined, so its host drained without a turn. The catalog then gave those brokers the new generation (ARC7-4). In the wait after the drain, each host kept its claim to stop, and the catalog counts a claimant as gone. So each was refused because of the others.

**Fix, first part.** A broker announces its join in the host's table before it loads, and the supervisor then waits for its verdict. If the host is already stopping, the broker exits without a report.

**Fix, second part.** No host waits with a claim. After a refusal it withdraws the claim, and asks for an admission as it does before a drain, which has turns. That holds however the hosts came to be stopping together. [suspended-stops](../suspended-stops.md) has the alternatives.

**Cost.** A stop waits for the load of the states. If that load hangs, only a second signal or `--safe-stop-timeout` ends the wait. After a refusal, the host also waits until the other hosts' replicas are complete, and another host can get the next turn. It serves no clients meanwhile, and `status` does not show it as `stopping`.

`stops_during_load_wait_forever.py` (8 starts) and its control (3) exit with 0. With the first part disabled, the script (4 starts) and `TestHostsThatAreTerminatedDuringTheirStartStopInTurn` pass too.
