# MQT9-4: a repeated SUBSCRIBE at QoS 2 still omitted a retained message

- **State:** fixed
- **Test:** `TestRepeatedSubscribeAtQoS2SendsOneRetainedMessageAcrossBreaks`, `TestRetainedCopiesOfSeveralSubscribesKeepTheirPacketIdentifiers`, `TestAddedRetainedCopyOvertakesNoMessageAtAFurtherSubscribe` and `TestAddedRetainedCopyIsRepeatedAfterALongScanHasPassedItsTopic` in `internal/gateway/mqtt`

An independent model tester found two cases that [CLI9-4](bug-CLI9-4-subscribe-at-qos2-omits-a-retained-message.md) had missed, in 29 of 600 random runs.

**Cause.** A wildcard's new scan took the packet identifier of an unreleased retained delivery, so the client discarded it. And only the connection of the SUBSCRIBE knew that an unreleased delivery had preceded it.

**Fix.** A SUBSCRIBE marks the subscription's unreleased QoS 2 deliveries, and the session's record keeps the mark and the positions that were omitted for them. On any connection, a new delivery with RETAIN follows the repetition of a marked one.

To add the copy on every connection that inherits the request needs no mark, but would deliver a message twice that was first sent after the SUBSCRIBE.

The mark alone passed both cases, and failed the tester's random runs in three ways:

| Failure | Change |
|---|---|
| The added copy was itself a marked repetition, in 6 of 600 runs. | The message is queued once for each reserved copy, and once more if all are marked. |
| Two unreleased copies had one key, so a resume sent one anew, before repetitions that the client discarded. | A resume gives up to 8 copies their own keys. |
| A further SUBSCRIBE withheld the live messages, and the queued copy overtook them, in 6 of 6,000 runs. | The copy is withheld with them. |

**Cost.** The mark is a second bit in a Boolean byte of the record, which 9bf675b9 reads as true. While a resumed session has reserved identifiers, each retained delivery takes up to 8 map lookups instead of 1. If a wildcard's scan has passed the topic, a break before the copy's acknowledgment repeats that shard's retained messages.

**Undone once, for a fault of the checker.** Seed 11 of `TestMQTTSeedsWithShutdowns` reported more retained deliveries than requests. Its client had sent five SUBSCRIBE packets, and got five packet identifiers: one copy for each, as MQTT-3.8.4-4 requires.
The last resume repeated the four unreleased ones, as MQTT-4.4.0-1 requires. The checker excused only the first repetition of a connection, and so counted one copy twice.
It now omits a repetition with DUP that the client recognizes by its identifier. A copy with a new identifier still counts, which its case "a resume adds a retained copy" shows.

Every `TestMQTTSeeds*` then passed with `-mqtt-seeds 3600`, except seed 872 of `TestMQTTSeeds`, which fails in the same way without this fix.
Its client ends a session by a DISCONNECT, and publishes on its next connection before it reads the CONNACK, which it then loses. That seems to confirm the new session, and the checker takes the next Session Present = 1 for the old one.
