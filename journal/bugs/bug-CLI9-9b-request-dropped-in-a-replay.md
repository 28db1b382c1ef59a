# CLI9-9b: MQTT.js drops a queued retry request whose PUBACK it has sent

- **State:** open
- **Test:** `TestRetryRequestThatItsClientDropsInAReplayIsHonored` in `internal/gateway/mqtt`
- **Known issue:** An MQTT.js group member that publishes above QoS 0 on its consuming client holds its retry requests back after a reconnect. A failed message is lost if that connection breaks too while the client sends what it had queued offline, if its gateway dies or the dead letter cannot be stored, or beyond 4,096 messages or 4 MiB in that time. Publish through a second client.

What remains of [CLI9-9](bug-CLI9-9-retry-request-after-its-puback.md), which has the failed attempts.

The gateway receives a publish without the DUP flag, a PUBACK and a close. It receives the same from a handler that has published its result and succeeded. To repeat or give up the message would do so for the last calls of every such worker, at each break. The only packet that MQTT.js answers in order, a PUBREL, stops rumqttc.
