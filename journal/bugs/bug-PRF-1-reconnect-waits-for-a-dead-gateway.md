# PRF-1: a reconnect after a gateway's death took 12 log entries

- **State:** fixed
- **Test:** `TestReconnectAfterAGatewaysDeathTakesFewLogEntries` in `internal/testing/sim`

Found by an independent model reviewer of the performance, with profiles and prototypes. The pause itself is [UNL-43](bug-UNL-43-phones-wait-for-their-handshakes.md), which remains.

**Cause.** The new gateway sent the dead one two notices, and polled the record up to six times for a release that could not come (`gateway/mqtt/takeover.go`).

**Fix.** The brokers prove that the owner's process has ended (`peer/link/exit_proof.go`), and the takeover then does not wait. After `finalize`, the creation of the new will also ends the earlier one.
A reconnect takes three entries (`TestReconnectAfterAnExitTakesThreeEntries`). [The exit proof](../exit-proof.md) has the options and the measurements, also of the pause, which is bound by the handshakes' CPU time.

**Cost.** Three frames of peer protocol 7, and one dial by each broker. A gateway whose machine has lost its power has no proof, and its phones still wait for 250 ms.
