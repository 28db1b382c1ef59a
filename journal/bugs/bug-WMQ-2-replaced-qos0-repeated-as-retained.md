# WMQ-2: a resume with a SUBSCRIBE repeated replaced QoS 0 messages as retained ones

- **State:** fixed
- **Test:** `TestRepeatedSubscribeGetsNoReplacedQoS0MessageAsRetained`, `TestRepeatedSubscribeGetsEachArrivedQoS0MessageOfManyPagesOnce` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester: `1, 2, 3`, and then all three with the RETAIN flag instead of only 3.

**Cause.** It was the cost of [MQTT-8](bug-MQTT-8-omitted-retained.md). A page omits the current retained message because it follows the cursor, and does not name it. So the gateway sent every candidate.

**Fix** (`filterfeed/omitted.go`). Each page of such a shard is first read at the cursor after the arrived messages. The difference between the two reads names the omitted ones, and only those are sent.
It doubles the reads of a shard with an unacknowledged delivery, and changes no format.

**Scripts.** `resubscribe_repeats_qos0.py` and its control hold.
