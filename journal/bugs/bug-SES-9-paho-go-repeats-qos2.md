# SES-9: Paho Go passes a repeated QoS 2 delivery to its program again

- **State:** documented, and no fault of the server: the library breaks MQTT-4.3.3-10, and MQTT-4.4.0-1 requires the repetition.
- **Test:** `TestLostPubrecRepeatsThePublish` in `internal/gateway/mqtt`
- **Behavior:** Paho Go 1.5.2 (`paho.mqtt.golang`) calls its handler twice for a QoS 2 message whose connection broke before the PUBREL, also with Mosquitto. `paho.golang` does not.

Found by an independent model tester: 11 to 15 repetitions among 1,700 messages with 8 kills of a gateway, and 13 with Mosquitto and 8 broken connections. Drains caused none.

**Cause.** The library's `net.go` passes every PUBLISH to the handler without checking whether its packet identifier awaits a PUBREL, which MQTT-4.3.3-2 of 3.1.1 requires.

**No fix is possible in a server.** It cannot tell a lost PUBREC from a lost PUBLISH, and omitting the repetition would lose the message in the second case.
