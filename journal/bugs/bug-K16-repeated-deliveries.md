# K16: a QoS 0 message can repeat, and a repeated QoS 1 delivery can change its identifier

- **State:** documented, and no fault of the server: an intended deviation, which repeats instead of losing.
- **Test:** `TestGatewayDeathRepeatsDeliveriesSinceTheSave` and `TestGatewayDeathRepeatsAWildcardDeliveryWithANewPacketID`, and `TestNextConnectionsNeverUseAnUnacknowledgedPacketID`, in `internal/gateway/mqtt`
- **Behavior:** After a gateway's death, or a pause or delay that outlasts its client's reconnect, a persistent session repeats its QoS 0 messages since the last save, and a wildcard's repeated QoS 1 deliveries have new packet identifiers. A broken connection, or a move from a degraded gateway, repeats the QoS 0 messages that TCP has yet to acknowledge. These deviate from MQTT, and lose no message.

From the project's earlier records. It had three parts, of which the one that could lose data is fixed.

**Fixed: a late PUBACK could match another message.** After a gateway's death the identifiers continued 10,000 later, and so met those in use after enough deliveries: in the test, at the 22,767th.
Each connection now has its own block of identifiers, whatever its rate; see [GRP-1](bug-GRP-1-late-puback.md).

## The new identifier (MQTT-4.4.0-1)

Either a replicated write precedes each delivery, or none does.

**Without a write, a fix loses messages.** The identifier must then follow from the last save and the message's own shard, since another shard's outage may not delay it.
A session can have 128 wildcards on 1,024 shards, which is more streams than identifiers, so two messages of different streams get the same one. The next gateway cannot know which of them was in flight.
If it sends the other one first, a late PUBACK acknowledges a message that has not arrived, which is GRP-1 and breaks M2. Fixed ranges avoid that only for a bounded number of streams, as for a session's first four topics.

**With a write, it breaks B13.** A smaller record would not help: one message for 200,000 subscribers would take 200,000 replicated writes within 50 ms, five times the highest measured rate (G19).

A save before each such delivery was built and undone. The identifier then stayed. But with 500 sessions on one wildcard, 20 messages/s and 1,024 shards, on four cores, the median delivery took 80 and 95 ms instead of 6,
and the p99 185 and 157 ms instead of 16 and 13, in two runs each. The median publish on unrelated topics took 2.8 and 3.5 ms instead of 0.6 and 0.7. So it breaks the brief's limit of 50 ms for a hot topic at a small fraction
of that fan-out, while a new identifier breaks no promise of the manual: a QoS 1 receiver keeps no state for it.

## The repetition at QoS 0: no fix is possible

A gateway cannot write to the socket and to the session's shard atomically. If it dies between the two, the record is the same whether or not the client has the message, and a CONNECT has no position.
With the socket first, the next gateway repeats a message that may have arrived. With the record first, it skips one that may not have, without a notice ([K5](bug-K5-qos0-skipped-after-a-resume.md)).
More frequent saves only shorten the repetition, at the cost above.
