# CLI9-4: a repeated SUBSCRIBE at QoS 2 omitted a retained message

- **State:** fixed
- **Test:** `TestRepeatedSubscribeSendsTheRetainedMessageOfAnUnreleasedDelivery` in `internal/gateway/mqtt`

An independent model tester ended a connection between the PUBLISH and the PUBREL of a retained publish, resumed, and subscribed to the wildcard again. Only the repetition arrived, which a client that delivers at the PUBLISH discards.

**Cause.** The read omits a retained message in favor of its live copy. Only a copy that had arrived at QoS 0 was made up for.

**Fix.** If that copy repeats a QoS 2 delivery of an earlier connection, a new delivery with RETAIN directly follows it. That applies to an exact topic too.

**Cost.** A wildcard that subscribes again with such a repetition pending reads its retained pages twice. If the connection breaks before the added delivery is acknowledged, more retained messages can be repeated.
