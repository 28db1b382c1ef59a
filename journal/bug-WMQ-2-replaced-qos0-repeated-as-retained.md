# WMQ-2: a resume with a SUBSCRIBE repeats replaced QoS 0 messages as retained ones

- **State:** open
- **Test:** `TestRepeatedSubscribeGetsNoReplacedQoS0MessageAsRetained` in `internal/gateway/mqtt`
- **Known issue:** A wildcard session that resumes behind an unacknowledged delivery, and repeats its SUBSCRIBE, gets that shard's later retained QoS 0 publishes again, including replaced ones. They come in order, so the last is the current one.

Found by an independent model tester: `1, 2, 3`, and then all three with the RETAIN flag instead of only 3.

**Cause.** It is the cost of [MQTT-8](bug-MQTT-8-omitted-retained.md). A page omits the current retained message because it follows the cursor, and does not name it. So the gateway sends every candidate.

**Why that fix stays.** Without it, the SUBSCRIBE gets no retained message at all, as on 8b2de0e.

No fix was tried. The gateway could keep each topic's latest candidate until the cursor passes the arrived messages, or a page could list the positions that it omits.
