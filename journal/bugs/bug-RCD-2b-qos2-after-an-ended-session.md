# RCD-2b: a repeated Session Present = 0 duplicated a QoS 2 message

- **State:** fixed
- **Test:** `TestQoS2DeliveryAfterAnEndedSessionIsNotDuplicated`, `TestQoS2DeliveryBesideASubscribeToAnUnavailableShardIsNotDuplicated` in `internal/gateway/mqtt`
- **Change:** A new MQTT session's first QoS 2 delivery, and those behind it, wait up to 5 s for its unanswered SUBSCRIBE packets and for the arrival of its CONNACK. After an ended session, a client whose SUBSCRIBE preceded the CONNACK gets a PUBREL of an unused identifier.

The rest of [RCD-2](bug-RCD-2-absent-session-keeps-state.md), reproduced in the simulator and on real processes.

**Cause.** A QoS 2 PUBLISH was sent while the session was unconfirmed. If the connection then broke, Session Present = 0 made the client discard its packet identifier.
Omitting the repetition loses messages, which was tried and undone ([XMQ-1](bug-XMQ-1-absent-session-drops-qos2.md)).

**Fix.** The PUBLISH waits until the save before it confirms the session. If that needs a packet from the client, a PUBREL asks for one, since a server has no PINGREQ.
[RCD-2e](bug-RCD-2e-qos2-before-a-late-confirmation.md) is what remains.

**Scripts.** A raw client got the message twice before the fix, and once after it and in the control. Paho Python answered the PUBREL in MQTT 3.1.1 and 5, which delayed its first delivery by one round trip.

**Test replaced.** The expected failure required a PUBLISH before any packet of the client, and then Session Present = 1, which would hide the gap. It now counts the deliveries to the program.
