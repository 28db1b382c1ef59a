# K14b: a QoS 2 publish was stored twice after its session's shard was re-created

- **State:** fixed
- **Test:** `TestQoS2RepetitionIsRecognizedWithAnInheritedSession`, `TestQoS2PublishIsStoredOnceAcrossTheRecreationOfBothShards` in `internal/gateway/mqtt`
- **Change:** A session that outlives its shard's re-creation keeps its QoS 2 receipts, so a repetition with the DUP flag is stored once. It needs `finalize`.

The MQTT session's part of K14, from the project's earlier records. It was reproduced in the simulator, and not run on real processes.

## Cause

An inherited record may lack its last writes. A receipt in it may have been released, and would hide the next publish with its packet identifier, so all were dropped.

## Fix

Receipts now have a digest ([MQTT-1](bug-MQTT-1-reused-packet-identifier.md)). An inherited one matches only a PUBLISH with the DUP flag and that digest, and then only lends
its counter: the topic's shard decides whether the message is stored.

## Cost

Beyond f, one more case takes a new message for a repetition: the survivor lacks the save of a PUBREL, the client has reused that identifier for an equal message, and the
first copy of that message was lost.
