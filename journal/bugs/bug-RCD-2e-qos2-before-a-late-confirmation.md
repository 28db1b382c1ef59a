# RCD-2e: a session that stays unconfirmed can duplicate a QoS 2 message

- **State:** fixed
- **Test:** `TestQoS2DeliveryBesideASubscribeToAnUnavailableShardIsNotDuplicated`, `TestQoS2DeliveryAfterAnEndedSessionIsNotDuplicated` in `internal/gateway/mqtt`
- **Symptom:** A QoS 2 message in flight can reach the program twice if a new session's connection breaks while one of its first SUBSCRIBE packets waits for a shard without a majority. So it can after an ended session, if the client sends no SUBSCRIBE on that connection or answers nothing for 5 s.

The rest of [RCD-2b](bug-RCD-2b-qos2-after-an-ended-session.md), found while fixing it and reproduced in the simulator.

In these cases the confirmation can take longer than the retention window. A delivery that waited for it would be lost, as would the other topics' messages behind it.
Session Present = 1 would hide the missing subscription from the client. So the duplicate is the only outcome without a loss.

## Fix

The session stores the waiting SUBSCRIBE, so Session Present = 1 hides nothing. After Session Present = 0 no delivery is repeated: see [mqtt-session-present](../mqtt-session-present.md).
