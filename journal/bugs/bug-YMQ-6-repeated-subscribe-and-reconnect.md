# YMQ-6: a reconnect dropped a repeated SUBSCRIBE's retained QoS 0 message

- **State:** fixed
- **Test:** `TestRepeatedSubscribeGetsAnArrivedQoS0MessageOnceAcrossReconnects` in `internal/gateway/mqtt`
- **Change:** A repeated MQTT SUBSCRIBE gets a retained QoS 0 message that the client has received live, even if the connection breaks first. It needs `finalize`.

Found by an independent model tester, in 2 of about 4,900 sessions. The simulator showed it for a topic too.

**Cause.** An unacknowledged delivery kept the saved cursor before the message. The resume thus omitted the retained message for its live copy, and skipped that copy because it had arrived.
The exception of [MQTT-8](bug-MQTT-8-omitted-retained.md) held only on the connection of the SUBSCRIBE. The fix of RCD-4 was not the cause.

**Fix** (`omitted_retained.go`). In session format 5, a topic saves that its requested message has not arrived. A wildcard searches the topics beyond its saved progress for omitted messages,
and saves their positions until they have arrived. Those share the record's room for that progress ([LOG-2c](bug-LOG-2c-progress-of-many-wildcards.md)).

**Scripts.** `mixed_qos_model.py` and a variant had no case in about 2,500 sessions. The variant had one in 539 before the fix.
