# REC-7: a failover reordered publishes of which only some had a counter

- **State:** fixed
- **Test:** `TestPublishesWithAndWithoutACounterKeepTheirOrder` in `internal/gateway/mqtt`
- **Change:** A connection's publishes to a topic keep their order even if only some have a `counter`. It works before `finalize`. Each change between the two kinds waits for a round trip.

Found by an independent model tester: `10, 12, 14, ..., 11, 13` after one broker's failure. The two kinds have separate producers, which no shard orders. A publish now waits while the other
producer has an unresolved one on its topic, as part of [MQTT-6](bug-MQTT-6-mixed-qos-reordering.md).

`named_and_plain_reordered.py` and its control exit with 0.
