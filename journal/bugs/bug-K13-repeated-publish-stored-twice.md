# K13: a repeated MQTT publish can be stored twice

- **State:** documented, and no fault of the server: MQTT-4.3.2-5 makes the repetition a new message; the case at QoS 2 needs an outage beyond f.
- **Test:** `TestUnrecognizableRepetitionIsANewMessage`, `TestQoS2RepetitionIsRecognizedUntilTheSessionExpires`, `TestQoS2RepetitionIsRecognizedAfterConnectionsHaveExtendedTheSession` and `TestSavedQoS2OutcomesFreeTheirProducerRecords` in `internal/gateway/mqtt`
- **Behavior:** A QoS 1 publish that a client repeats after a reconnect can be stored twice, under two positions; use QoS 2 or `producer_id`. At QoS 2 that remains only if the gateway dies within 0.2 s of the publish, the repetition first arrives more than the session's expiry later, and a further fault has extended the session; before `finalize`, 3 minutes suffice.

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
- A later connection extends the session, even if it breaks before the repetition. So its saves renew the shard's record while the outcome is unknown. For that, a receipt has its topic's hash, in 8 bytes.
  That case was an expected failure, and is now an assertion. The outage below has replaced it in `TestUnrecognizableRepetitionIsANewMessage`.

It costs one more log entry per connection and QoS 2 topic, at the close or beyond a connection's 64 latest topics. A dead gateway leaves those records for the session's expiry.

## QoS 2: no complete fix is possible

A session still outlasts the shard's record if its own shard has an outage, which stops its expiry, or if a fault loses the renewal. Either can last for any time, and the topic's shard cannot tell it from a session that has ended.

- If that shard kept each record until it was told, every dead gateway would leave some for ever, which breaks X19.
- Once it has forgotten one, a gateway that died just before the store and one that died just after it leave the same state. Storing the repetition duplicates in one case. Acknowledging it loses the message in the other (B2),
  and refusing it is false in the first (G5).

M6 promises 3 minutes, which holds in all these cases.
