# ARC7-3: hosts that got SIGTERM during their start waited for each other

- **State:** fixed
- **Test:** `TestHostsThatAreTerminatedDuringTheirStartStopInTurn` and `TestStopThatHasBecomeUnsafeDuringTheDrainWaits` in `internal/node/supervisor`
- **Change:** A host whose stop is refused after its drain withdraws its claim, and waits for a new turn.

Found by an independent model tester. Three hosts started after a shutdown, and got SIGTERM before their brokers had read their states. All closed their client ports, and none exited. The fix of OPS7-7 had introduced this.

**Cause.** A host whose brokers have not run drains without a turn. The catalog then gave those brokers the new generation (ARC7-4). In the wait after the drain, each host kept its claim to stop, and the catalog counts a claimant as gone. So each was refused because of the others.

**Fix.** No host waits with a claim. After a refusal it withdraws the claim, and asks for an admission as it does before a drain, which has turns. That holds however the hosts came to be stopping together. [suspended-stops](../suspended-stops.md) has the alternatives.

**Cost.** After a refusal, the host also waits until the other hosts' replicas are complete, and another host can get the next turn. It serves no clients meanwhile, and `status` does not show it as `stopping`.

`stops_during_load_wait_forever.py` (8 starts) and its control (3) exit with 0.
