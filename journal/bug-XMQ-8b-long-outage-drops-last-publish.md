# XMQ-8b: a long outage drops the unacknowledged publish before a DISCONNECT

- **State:** open
- **Test:** `TestPublishBeforeADisconnectOutlastsALongOutage` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT client sends a DISCONNECT without awaiting its PUBACK, an outage of 30 s drops that publish, and the will is still cancelled. Before `finalize`, behind a QoS 2 publish that awaits its save, or beyond a sixteenth of the gateway's buffers, 3 s suffice. Await the PUBACK.

The rest of [XMQ-8](bug-XMQ-8-outage-drops-last-publish.md), reproduced in the simulator.

Some limit must remain: only the gateway has the publish, its memory is finite ([YMQ-2](bug-YMQ-2-closed-connections-fill-a-gateway.md)), and after 2 minutes no shard can order a retry with the client's later publishes.

**Not tried.** Retries for those 2 minutes.
