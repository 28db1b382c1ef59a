# SES-2: a paused gateway stored an old publish after the next connection's, if their producers differed

- **State:** fixed
- **Test:** `TestPublishOfAPausedGatewayDoesNotFollowOneOfAnotherProducer` in `internal/gateway/mqtt`
- **Change:** A client ID's publishes stay in order across a reconnect even if it changes, adds or drops its `producer_id`. It needs `finalize`. A publish with a `counter` has 30 more bytes in the log, and after a reconnect one more producer record per topic for 3 minutes.

Found by an independent model tester. The topic had `1, 3, 2`, and 2 was its retained message.

**Cause.** Only the counters of the session's own producer fenced an earlier connection. A `producer_id` is unrelated to those.

**Fix.** A publish with a `counter` also names the session's producer and its connection's range of counters (`wire.ConnectionFence`). The shard rejects it if that producer has passed the range, and
otherwise raises the producer to the range's start. A duplicate is recognized first, so a repetition keeps its position.

**Scripts.** `late_publish_other_producer.py` and its control hold.
