# K9e: beyond f, the loss of a topic's only retained message has no notice

- **State:** open
- **Test:** `TestLossOfATopicsOnlyRetainedMessageIsReported` in `internal/gateway/mqtt`
- **Known issue:** If more than f replicas of a shard fail, and no survivor has any retained message of a topic, a new subscriber finds none and gets no notice. An MQTT 3.1.1 client is not told of a possibly stale one either. `status` lists `messages_lost`; publish the current state again.

What remains of [K9](bug-K9-state-reverts-beyond-f.md), whose mark needs a message to carry it.

The new generation has the same state whether the topic had a retained message or never existed. So a notice would have to go to every reader of every filter on that shard.
No write could end it, since nobody knows the names of the lost topics. A notice that lasts forever tells nothing, and one that ends after some time only moves the silence.

Subscribers that were connected, or resume from a position, get the `lost` gap of the stream.

`TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor` met this case by accident in 2 of 12 runs on starved CPUs: it isolated its survivor about 20 ms after the publish, whose acknowledgment needs only the two other brokers.
With a trial wait of 1 s, none of 30 runs did. That test and `TestPurgeHoldsWhenTheOnlySurvivorHasMissedIt` now wait until the survivor has applied the message; their assertions are unchanged.
