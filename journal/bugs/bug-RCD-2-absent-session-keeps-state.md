# RCD-2: after Session Present = 0, a QoS 2 message was repeated and a retained one omitted

- **State:** fixed
- **Test:** `TestQoS2DeliveryConfirmsANewSession`, `TestRepeatedAbsenceIsAnEmptySession` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by two independent model testers; the second part also as PHO-10. The client had sent its SUBSCRIBE with its CONNECT, so its session was unconfirmed when the connection broke.

**Cause.** Since [MQTT-2](bug-MQTT-2-publish-hides-gap.md), such a session continues behind Session Present = 0. Its client discards its packet identifiers, and so takes a repetition for a new message. Its subscription counted as existing for Retain Handling 1.

**Fix.** After that CONNACK, a subscription is new until its next SUBSCRIBE. A new session with a QoS 2 delivery counts as confirmed once TCP has acknowledged its CONNACK, so the flag is not repeated.
[RCD-2b](bug-RCD-2b-qos2-after-an-ended-session.md) has the other cases. A first fix omitted the repetition instead, which caused [XMQ-1](bug-XMQ-1-absent-session-drops-qos2.md).

**Scripts.** `rcd2_absent_session_keeps_state.py`, `absent_session_omits_retained.py` and their controls hold.
