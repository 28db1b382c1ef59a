# XMQ-8b: a long outage drops the unacknowledged publish before a DISCONNECT

- **State:** documented, and no fault of the server: the publish was never acknowledged, and its shard had no majority.
- **Test:** `TestUnacknowledgedPublishIsDroppedAfterTheRetries` in `internal/gateway/mqtt`
- **Behavior:** If an MQTT client sends a DISCONNECT without awaiting its PUBACK, an outage of 2 minutes drops that publish, and the will is still cancelled. 75 s can suffice if the session's shard is unavailable too, and 30 s at QoS 2 in a persistent session. Before `finalize`, behind a QoS 2 publish that awaits its save, or beyond a sixteenth of the gateway's buffers, 3 s do. Await the PUBACK.

The rest of [XMQ-8](bug-XMQ-8-outage-drops-last-publish.md), reproduced in the simulator. The publish was never acknowledged.

## Failed attempts

Retries without a memory limit of their own filled the gateway ([YMQ-2](bug-YMQ-2-closed-connections-fill-a-gateway.md)).

The retries were then extended from 30 s to 2 minutes, which stays. With two of five broker processes paused for 100 s, 40 of 40 such publishes were stored, against 31 before. That only moves the limit: the test's outage of 130 s still drops one.
A persistent session's QoS 2 publish keeps the 30 s, because its client repeats it, and a first copy that followed the lookup of an old repetition would be a duplicate.

## Why no fix is possible

This is reasoned, not measured. Without a majority, only the gateway has the publish, and its client has left and cannot be refused. Any number of clients can do that during one outage, and the gateway's memory is finite, so it must drop some.
A shard also forgets a producer after 3 minutes. A later retry could then be stored twice, or after the client's next publish, which would break G6 and M5.
