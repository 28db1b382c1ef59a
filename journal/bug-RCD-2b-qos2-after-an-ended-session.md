# RCD-2b: a repeated Session Present = 0 can duplicate a QoS 2 message

- **State:** open
- **Test:** `TestQoS2DeliveryAfterAnEndedSessionIsNotDuplicated` in `internal/gateway/mqtt`
- **Known issue:** If a connection breaks before its client has shown that it handled Session Present = 0, that flag is repeated, and a QoS 2 message in flight can reach the program twice. That takes an unanswered SUBSCRIBE, or one that preceded the CONNACK: after an ended session, or before a gateway's death that precedes any save after TCP's acknowledgment.

The rest of [RCD-2](bug-RCD-2-absent-session-keeps-state.md), reproduced in the simulator.

A client that has read the CONNACK and the PUBLISH, and whose PUBREC is lost, sends the same bytes as one that has read neither. Session Present = 1 would hide the gap from the second.
Omitting the repetition loses its messages, which was tried and undone ([XMQ-1](bug-XMQ-1-absent-session-drops-qos2.md)). So the first gets a duplicate, which is the only outcome without a loss.
