# VMQ-3: a PUBLISH hid the end of an expired session

- **State:** fixed
- **Test:** `TestExpiredSessionIsReportedAfterQueuedPublishes` in `internal/gateway/mqtt`
- **Change:** After an MQTT session with subscriptions has expired, every CONNACK has Session Present = 0 until the client has subscribed again. It needs `finalize`, and costs up to 16 KiB per shard.

Found by an independent model tester, as the rest of [MQTT-2](bug-MQTT-2-publish-hides-gap.md): MQTT.js with the previous release's example got no notice, and no more messages.

## Cause

Once the record had expired, nothing told that client from a new one that only publishes.

## Fix

The record of a session with subscriptions leaves a mark when it expires: 8 bytes of its key's SHA-256, outside the limit of 50,000 records. A CONNECT that asks to resume and meets
the mark starts a session that no publish confirms. A shard keeps its last 2,048 marks; [MQTT-2b](bug-MQTT-2b-expired-session-and-offline-queue.md) is what remains.

Confirming an empty session only after a PINGREQ or an idle time was rejected. A client that publishes without a pause would lose its session at each reconnect.

## Results

`mqttjs_misses_expiry.py` and its control exit with 0.
