# K9f: beyond f, an MQTT subscriber without positions is not told of a lost retained message

- **State:** open
- **Test:** `TestLossOfATopicsOnlyRetainedMessageIsReported` in `internal/gateway/mqtt`
- **Known issue:** If more than f replicas of a shard fail and a topic's retained message is lost, a new MQTT subscriber without positions finds none and gets no notice. An MQTT 3.1.1 client is not told of a possibly stale one either. `status` lists `messages_lost`; publish the current state again.

What remains of [K9e](bug-K9e-lost-retained-message-without-a-mark.md). Such a client learns of a gap only by the end of its session, which would repeat at each SUBSCRIBE for a week.
