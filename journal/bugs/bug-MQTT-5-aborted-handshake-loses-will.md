# MQTT-5: a reconnect that broke before its CONNACK cancelled both wills

- **State:** fixed
- **Test:** `TestInterruptedResumeLosesNoWill`, `TestWillThatOutlivesItsSessionPrecedesTheNextConnection` in `internal/gateway/mqtt`
- **Change:** A client that stays offline after an interrupted reconnect gets its delayed will published. A gateway's death or a failed write in that handshake is covered after `finalize`; it can then cause the wills of both connections.

Found by an independent model tester: 83 wills for 100 offline clients.

## Cause

The handshake cancelled the earlier will before its claim, and its own after an abort.

## Fix

`earlier_wills.go`: the claim keeps a reference to the delayed will. That is cancelled last, after the new will is stored and the gateway has admitted the
connection. From then on the new will stands, even without a CONNACK. Before `finalize` the record has no room for the reference, so the order stays and only
the second rule applies.

## Results

`will_lost_by_aborted_connect.py` and its control exit with 0.

## Elsewhere

The tester's lead of a will that outlives its session's record was reproduced in the simulator: the will followed the next connection's message if its shard
had no leader for a while. The record now stays 15 s longer than a pending will's delay, and the next connection publishes the will before its CONNACK.
