# CLI9-8: after a reconnect, the PUBACK of a failed call acknowledged its repetition

- **State:** fixed
- **Test:** `TestPubackOfAFailedCallAcknowledgesNoRepetitionAfterAReconnect` in `internal/gateway/mqtt`

An independent model tester broke an MQTT.js member's connection between its retry request and its PUBACK. The message was acknowledged, although every call had failed.

**Cause.** A resumed session repeated a group's delivery under its saved packet identifier, so the late PUBACK matched. The record can predate the request, and the request can be lost, so saving it would not suffice.

**Fix** (`gateway/mqtt/packet_id.go`). Every shared delivery draws a new identifier, also when the record is from 9bf675b9. Its entry in the record has a key that no message has. So the identifier stays reserved, and a gateway of 9bf675b9 does not reuse it either. A shared subscription has no QoS 2. The test covers a close, a silent client, a drain and a kill.

**Cost.** One more deviation from MQTT-4.4.0-1, and such a repetition has no DUP flag. The late PUBACK of a successful call no longer completes the repetition, whose own call does.
