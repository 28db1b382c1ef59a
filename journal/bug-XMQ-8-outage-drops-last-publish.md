# XMQ-8: an outage drops the unacknowledged publish before a DISCONNECT

- **State:** open
- **Test:** `TestPublishBeforeADisconnectOutlastsAnOutage` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT client sends a DISCONNECT without waiting for its PUBACK, and the topic's shard has no leader for 3 s, that publish is dropped and the will is still cancelled. Wait for the PUBACK.

Found by an independent model tester. Devices sent a retained "offline" and a DISCONNECT in an outage of 5 s, and up to 20 of 20 stayed "online", as on 8b2de0e.

**Cause.** A closed connection does not wait out an outage.

**Tried and undone.** Retrying for 30 s after a DISCONNECT stored the publish. But the closed connections' publishes then filled the gateway, which closed live clients of healthy shards (YMQ-2).
They also delayed the session's expiry and a requested will (YMQ-3). Those break promises to other clients, while this publish has no acknowledgment.

**Not tried.** Such retries within a memory limit of their own, with the session and the will settled at the close.
