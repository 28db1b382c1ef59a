# MQTT-7: an expired QoS 2 message reaches the program a minute late, after the topic's next message

- **State:** fixed
- **Test:** `TestUnrepeatedQoS2DeliveryIsReleasedBeforeLaterMessages` and `TestQoS2DeliveryOfARemovedSubscriptionIsReleasedBeforeLaterMessages` in `internal/gateway/mqtt`
- **Change:** A QoS 2 message that a client holds across a reconnect is released before the topic's later messages, even if the server no longer repeats it. For an expired or oversize message that holds at once; for one that left the window, was purged or lost its subscription, it needs `finalize`.

Found by an independent model tester. Paho Python got `lock` after 5 s, and the earlier `unlock`, with an expiry of 1 s, after 62 s.

**Cause.** The next connection dropped the repetition, and sent its PUBREL only when the identifier's reservation ended. Paho and libmosquitto deliver at the PUBREL.

**Fix** (`reservation.go`). A dropped repetition is released at once, after the earlier QoS 2 deliveries, and later deliveries wait for that PUBREL.
For a message that the gateway never meets again, session format 5 stores its position and hashes of its topic and filter. The topic's next message then releases it first.
Without a next message, the PUBREL still comes after a minute.

Repeating the expired PUBLISH, as MQTT-4.3.3-7 suggests, was rejected: a phone that never received it would run the command however late it returns.

**Scripts.** `expired_qos2_released_late.py` and its control hold: `unlock` at 2 s and `lock` at 5 s.

**Cost.** A session record has 2 more bytes for each delivery in flight, and 32 for each unreleased one at QoS 2.
