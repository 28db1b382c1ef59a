# XMQ-1: an unconfirmed session lost the QoS 2 messages of its dead connection

- **State:** fixed
- **Test:** `TestQoS2DeliveryConfirmsANewSession` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. Paho sent its SUBSCRIBE before the CONNACK and lost its link, and then got none of 50 messages.

**Cause.** The first fix of [RCD-2](bug-RCD-2-absent-session-keeps-state.md) repeated no QoS 2 delivery after Session Present = 0, even one that had never arrived.

**Fix.** That was undone, and RCD-2 has another fix.

**Scripts.** `absent_session_drops_qos2.py` and its control hold.
