# K13: a repeated MQTT publish can be stored twice

- **State:** open
- **Test:** `TestRepeatedPublishIsStoredOnce` in `internal/gateway/mqtt`
- **Known issue:** A QoS 1 publish that a client repeats after a reconnect can be stored twice, under two positions; use QoS 2 or `producer_id`. At QoS 2 that remains only if the gateway dies within 0.2 s of the publish, and the client repeats it after the retention window (3 minutes before `finalize`).

From the project's earlier records. QoS 1 was reproduced on real processes, and both cases in the simulator, with a gateway that dies between the store and its answer.

## QoS 1: no fix is possible

After its PUBACK, a client may reuse the packet identifier for an equal message. If the first copy of that is lost, the next connection gets exactly the packet that it
would get if the PUBACK had been lost. Dropping it would acknowledge a message that was never stored, which is why MQTT-4.3.2-5 makes it a new one.

## QoS 2: narrowed

The shard forgot a publish after 3 minutes, and the session learned of its outcome only at the next save, up to 10 s or more later.

- The outcome is now saved within 0.2 s unless the PUBREL has come. The receipt then answers for as long as the session lasts
  (`TestAnsweredQoS2PublishIsRecognizedAfterTheRetentionWindow`).
- For a session that can outlast 2 minutes, the shard keeps the position for the retention window (`wire.PublishRemembered`,
  `TestQoS2RepetitionIsRecognizedWithinTheRetentionWindow`). That costs a producer record per client and topic for as long as the message itself.

Keeping it for the session's whole expiry would close the rest. It was rejected by argument: a client that publishes to ever new topics would hold twelve times as many records as
messages at the defaults, and be refused for memory.
