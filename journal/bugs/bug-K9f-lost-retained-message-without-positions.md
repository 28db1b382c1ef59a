# K9f: beyond f, an MQTT subscriber without positions is not told of a lost retained message

- **State:** open
- **Test:** `TestLossOfATopicsOnlyRetainedMessageIsReported` in `internal/gateway/mqtt`
- **Known issue:** If more than f replicas of a shard fail and a topic's retained message is lost, a new MQTT subscriber without positions finds none and gets no notice. An MQTT 3.1.1 client is not told of a possibly stale one either. `status` lists `messages_lost`; publish the current state again.

What remains of [K9e](bug-K9e-lost-retained-message-without-a-mark.md). Such a client learns of a gap only by the end of its session, which would repeat at each SUBSCRIBE for a week.

## Why no fix is possible for MQTT 3.1.1

The shard has lost the message and the knowledge of its topic, so every topic without a retained message may have had one. After a SUBSCRIBE, a server can send three things.

- A PUBLISH that matches the subscription. The application would take it for the topic's state.
- A failure in the SUBACK, or a close. Either denies the live messages to every new subscriber of that shard, for as long as the doubt lasts.
- A success, which has no room for a mark.

**Left to try for MQTT 5.** The SUBACK of an exact topic could have the user property `possibly_stale`. A client would need code to read it, and such a client can already ask for positions.
