# GRP-1: after a reconnect, a worker's late PUBACK acknowledges another message

- **State:** fixed
- **Test:** `TestLatePubackOfACleanSessionAcknowledgesNoOtherMessage` and `TestNextConnectionsNeverUseAnUnacknowledgedPacketID` in `internal/gateway/mqtt`
- **Change:** A PUBACK or a retry request that a client sends after its reconnect, as MQTT.js does, no longer matches another delivery, also with a clean session. Packet identifiers no longer start at 1. It needs no `finalize`.

Found by an independent model tester. A call of the documented MQTT.js worker outlasted its reconnect. Its PUBACK acknowledged the next message, which also had identifier 1, and no member handled that one.

**Cause.** A connection without a resumed session counted its identifiers from 1.

**Fix** (`packet_id_pool.go`). The pool has four blocks. Each connection draws only from the one after its predecessor's, and its claim of the session record stores that, also for a clean session.
So neither the rate of deliveries nor a gateway's death matters. A connection that drew none leaves its block to the next. A member's record stays for its group timeout after an abnormal close.

**Limit.** Identifiers have 16 bits. A PUBACK that comes four connections late, or from another client ID, or after both the timeout and the record have ended, meets a block with an unrelated position.
It matches only if exactly its identifier is in flight then, which is one in 8,192 for each delivery in flight.

**Elsewhere.** The same blocks replace the jump of 10,000 identifiers after a gateway's death ([K16](bug-K16-repeated-deliveries.md)), and apply after a session has ended for a gap.

**Scripts.** `late_puback_acknowledges_other_message.py` and its control hold.
