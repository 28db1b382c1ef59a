# MQTT-13: the records of ended wills filled their shard

- **State:** fixed
- **Test:** `TestEndedWillsDoNotFillTheirShard` in `internal/gateway/mqtt`
- **Change:** A will that a DISCONNECT cancels leaves no record, so short connections with a common will topic no longer block its shard's sessions. After `finalize`, a published will leaves one only until 45 s after its CONNECT, instead of 3 minutes.

A lead of an independent model tester, reproduced on a simulated node: the 50,000th short connection within a minute got no CONNACK.

An ended will left an empty record for 1 to 3 minutes, to stop a late copy of its creation. The gateway now deletes the will if its creation had only one copy, and
the shard keeps that of a published will only for as long as a copy can exist. A proposal is no longer repeated after a long pause of its gateway, which bounds that time.
A delayed will that the next connection cancels still leaves a record for a minute.
