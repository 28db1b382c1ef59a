# MQT9-4: a repeated SUBSCRIBE at QoS 2 can omit a retained message

- **State:** open
- **Test:** `TestRepeatedSubscribeAtQoS2SendsOneRetainedMessageAcrossBreaks` in `internal/gateway/mqtt`
- **Known issue:** If an MQTT connection breaks between the PUBLISH and the PUBREL of a retained message at QoS 2, a repeated SUBSCRIBE can bring only the repetition, which the client discards. The state that it rebuilds then lacks that topic. Subscribe at QoS 1.

An independent model tester found two cases that [CLI9-4](bug-CLI9-4-subscribe-at-qos2-omits-a-retained-message.md) had missed, in 29 of 600 random runs.

**Cause.** A wildcard's new scan took the packet identifier of an unreleased retained delivery, so the client discarded it. And only the connection of the SUBSCRIBE knew that an unreleased delivery had preceded it.

**Attempt, b0ff73b5.** A SUBSCRIBE marks the subscription's unreleased QoS 2 deliveries, and the session's record keeps the mark and the positions that were omitted for them. On any connection, a new delivery with RETAIN follows the repetition of a marked one.

To add the copy on every connection that inherits the request needs no mark, but would deliver a message twice that was first sent after the SUBSCRIBE.

The mark alone passed both cases, and failed the tester's random runs in three ways:

| Failure | Change |
|---|---|
| The added copy was itself a marked repetition, in 6 of 600 runs. | The message is queued once for each reserved copy, and once more if all are marked. |
| Two unreleased copies had one key, so a resume sent one anew, before repetitions that the client discarded. | A resume gives up to 8 copies their own keys. |
| A further SUBSCRIBE withheld the live messages, and the queued copy overtook them, in 6 of 6,000 runs. | The copy is withheld with them. |

**Its cost.** The mark is a second bit in a Boolean byte of the record, which 9bf675b9 reads as true. While a resumed session has reserved identifiers, each retained delivery takes up to 8 map lookups instead of 1. If a wildcard's scan has passed the topic, a break before the copy's acknowledgment repeats that shard's retained messages.

**Why it was undone.** Seed 11 of `TestMQTTSeedsWithShutdowns` then delivered a retained message at QoS 2 more often than it had been requested. That was not traced, and may be the repetition that the cost names.
