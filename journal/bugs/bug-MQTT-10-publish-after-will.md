# MQTT-10: a paused gateway stored a client's publish after its will

- **State:** fixed
- **Test:** `TestPublishOfAPausedGatewayDoesNotFollowTheWill` in `internal/gateway/mqtt`
- **Change:** Once a will is published, its topic accepts no late publish of that connection, so a dead client does not stay online. Before `finalize`, a publish to that topic takes one more round trip instead, and one that is already on a link can still follow. A published will leaves a producer record for 3 minutes.

Found by an independent model tester. A gateway paused for 17 s with the retained `online` unread, and stored it after the will `offline`.

## Cause

A connection may publish for 135 s after its last save, while its will's lease is 6 to 15 s. The shard did not relate the two.

## Fix

The will's record has the session's producer and the last counter of its connection (`wire.WillFenced`). The shard stores the will as that publish, and so
refuses every lower counter on the topic. A check of the lease in the gateway was rejected: it misses a will that the next connection has published
after a short pause, which the test also shows, and a publish that is already on a link.

[VMQ-4](bug-VMQ-4-counter-after-will.md) covers the client's own `producer_id`, and the time before `finalize`. Other topics have no order with the will.

## Results

`publish_after_will.py` and its control exit with 0.
