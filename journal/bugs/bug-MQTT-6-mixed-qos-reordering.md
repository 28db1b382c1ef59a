# MQTT-6: repeated publishes at QoS 1, 2 and 1 were stored as 1, 3, 2

- **State:** fixed
- **Test:** `TestRepeatedPublishesOfBothQoSKeepTheirOrder` in `internal/gateway/mqtt`
- **Change:** An MQTT client's publishes to a topic keep their order across a reconnect, in any mix of QoS. It works before `finalize`. After a reconnect, a topic's repeated QoS 2 publishes are resolved one at a time, and the connection is not read while a publish waits for one.

Found by an independent model tester, after a gateway and a shard's leader had died together: 10 of 30 topics had `1, 1, 3, 2, 3`.

## Cause

A repeated QoS 2 publish keeps its counter, while its neighbours get new ones, and a producer orders by counter. The shard stored 1, answered unknown
for 2, and stored 3.

## Fix

`publish_order.go`: a publish with the counter of an earlier connection is the only unresolved one of its topic. It waits for those before it, and those
after it wait for it. If the shard does not know it, it gets a new counter on the same connection, which used to close.

`TestLateRepetitionsOfUnstoredQoS2PublishesAreStoredInOrder` therefore expects one connection instead of two.

## Results

`mixed_qos_reordering.py` and its control exit with 0.

## Elsewhere

A connection that mixes publishes with and without `producer_id` on one topic has two producers, which no shard orders. They now wait for each other too.
