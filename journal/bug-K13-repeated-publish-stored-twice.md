# K13: a repeated MQTT publish can be stored twice

- **State:** open
- **Test:** `TestRepeatedPublishIsStoredOnce` (expected failures), `TestQoS2RepetitionIsRecognizedUntilTheSessionExpires` and `TestSavedQoS2OutcomesFreeTheirProducerRecords` in `internal/gateway/mqtt`
- **Known issue:** A QoS 1 publish that a client repeats after a reconnect can be stored twice, under two positions; use QoS 2 or `producer_id`. At QoS 2 that remains only if the gateway dies within 0.2 s of the publish, and the repetition first arrives more than the session's expiry later (3 minutes before `finalize`).

From the project's earlier records. QoS 1 was reproduced on real processes, and both cases in the simulator, with a gateway that dies between the store and its answer.

## QoS 1: no fix is possible

After its PUBACK, a client may reuse the packet identifier for an equal message. If the first copy of that is lost, the next connection gets exactly the packet that it
would get if the PUBACK had been lost. Dropping it would acknowledge a message that was never stored, which is why MQTT-4.3.2-5 makes it a new one.

## QoS 2: narrowed

The shard forgot a publish after 3 minutes, and the session learned of its outcome only at the next save, up to 10 s or more later.

- The outcome is now saved within 0.2 s unless the PUBREL has come. The receipt then answers for as long as the session lasts
  (`TestAnsweredQoS2PublishIsRecognizedAfterTheRetentionWindow`).
- The shard keeps the position for the session's expiry and lease, and at least for the retention window (`wire.PublishCommand.RememberedSeconds`).
- Once the session has the outcome, the gateway shortens that to the window again (`remembered_topics.go`). Otherwise a client with ever new topics would hold twelve times as many
  records as messages at the defaults.

It costs one more log entry per connection and QoS 2 topic, at the close or beyond a connection's 64 latest topics. A dead gateway leaves those records for the session's expiry.

A session outlasts that time only through an outage of its own shard, or through connections that all break before the repetition. The topic's shard cannot know of either, and its memory is bounded.
