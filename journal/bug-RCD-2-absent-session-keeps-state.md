# RCD-2: after Session Present = 0, a QoS 2 message was repeated and a retained one omitted

- **State:** fixed
- **Test:** `TestAbsentSessionRepeatsNoQoS2Delivery`, `TestSubscriptionOfAnAbsentSessionIsNewForItsRetainedMessage` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by two independent model testers; the second part also as PHO-10. The client had sent its SUBSCRIBE with its CONNECT, so its session was unconfirmed when the connection broke.

**Cause.** Since [MQTT-2](bug-MQTT-2-publish-hides-gap.md), such a session continues behind Session Present = 0. Its client discards its packet identifiers, and so takes a repetition for a new message. Its subscription counted as existing for Retain Handling 1.

**Fix.** That CONNACK marks both in the record. A QoS 2 delivery that may have been sent gets only its PUBREL, as one that has expired does. A client that lacked it, or held it for the PUBREL, does not get it;
the flag has told it of that gap, as MQTT specifies. It is still sent to a client with positions, and for a SUBSCRIBE that asks for it by `after` or as a retained message. The subscription is new until its next SUBSCRIBE.

**Scripts.** `rcd2_absent_session_keeps_state.py`, `absent_session_omits_retained.py` and their controls hold.
