# MQTT-1: a QoS 2 publish with a reused packet identifier was acknowledged and not stored

- **State:** fixed
- **Test:** `TestReusedPacketIDOfAnotherMessageIsStored` in `internal/gateway/mqtt`
- **Change:** A QoS 2 PUBLISH counts as a repetition only if its topic, payload and properties are those of the unreleased publish with its packet identifier. Across connections it needs `finalize`. Each receipt grows by 8 bytes, and each QoS 2 publish is hashed.

Found by an independent model tester. An application died between PUBREC and PUBREL. Its next run, `mosquitto_pub`, used identifier 1 for another
message, and got PUBREC and PUBCOMP. The message was never stored.

## Cause

A receipt matched by packet identifier alone.

## Fix

The receipt has a 64-bit digest of the topic, the payload, the retain flag and the properties, without the topic alias and the message expiry. A PUBLISH
with another digest replaces the receipt and is a new publish. After Session Present = 0, only a PUBLISH with the DUP flag can match.

The DUP flag alone was rejected as the test. MQTT-4.3.3-10 makes any PUBLISH with an unreleased identifier a repetition, so an equal message stays one.

## Results

`reused_packet_id.py` and its control exit with 0.

## Elsewhere

`producer_id` and `counter` match by a counter that the application promises never to reuse. HTTP keys already compare a fingerprint.
