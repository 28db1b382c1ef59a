# RSM-1: a new subscription's retained QoS 2 message had an unreleased identifier

- **State:** fixed
- **Test:** `TestNewSubscriptionDoesNotTakeTheUnreleasedIdentifierOfARemovedOne` in `internal/gateway/mqtt`
- **Change:** An MQTT session that unsubscribes with a QoS 2 delivery in flight, reconnects and subscribes again gets that topic's retained message. It needs `finalize`.

Found by an independent model tester's checker, in about one of 4,000 sessions, and by another as TRE-1. 8b2de0e has it too. The client took the retained message for a repetition, so the new subscription got none.

**Cause.** A delivery's key names its filter, topic and position. The removed subscription's unreleased delivery thus matched that of the new one.

**Fix.** An UNSUBSCRIBE changes those keys. The old delivery keeps its identifier, and is still released before the topic's later messages.

**Scripts.** `tre1_unsubscribed_qos2_reservation.py` and its control hold.
