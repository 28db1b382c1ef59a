# K9f: beyond f, an MQTT 3.1.1 subscriber is not told of a lost retained message

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestLossOfATopicsOnlyRetainedMessageIsReported` and `TestSubackReportsThatARetainedMessageMayBeLost` in `internal/gateway/mqtt`
- **Known issue:** If more than f replicas of a shard fail, a new MQTT 3.1.1 subscriber is not told that a retained message may be lost or stale. Without positions, MQTT 5 reports a possible loss only in the SUBACK, which covers no shard that answers later. `status` lists `messages_lost`; publish the current state again.

What remains of [K9e](bug-K9e-lost-retained-message-without-a-mark.md). A client without positions learns of a gap only by the end of its session, which would repeat at each SUBSCRIBE for a week.

## Fixed for MQTT 5

The SUBACK has the user property `possibly_stale=true` if a requested retained message may be lost. A topic's lookup precedes its SUBACK. A wildcard's pages may not, so the gateway also uses the mark of each shard's last page for any wildcard.

## Why no further fix is possible

The shard has lost the message and the knowledge of its topic, so every topic without a retained message may have had one. After a SUBSCRIBE, a server can send three things.

- A PUBLISH that matches the subscription. The application would take it for the topic's state.
- A failure in the SUBACK, or a close. Either denies the live messages to every new subscriber of that shard, for as long as the doubt lasts.
- A success. In MQTT 3.1.1 that has no room for a mark, and MQTT-3.1.2-29 forbids one after Request Problem Information 0.

A wildcard's SUBACK can also precede a shard's first page, or even its re-creation. To wait for that shard would let one outage stop every wildcard, and to mark each such SUBACK would report a loss in each outage. A client with positions gets its notice later, and has none of these limits.
