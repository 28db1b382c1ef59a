# K16: a QoS 0 message can repeat, and a repeated QoS 1 delivery can change its identifier

- **State:** open
- **Test:** `TestQoS0DeliveryAfterTheLastSaveIsNotRepeated` and `TestWildcardDeliveryKeepsItsPacketIDAfterTheGatewayDies` (expected failures), and `TestNextConnectionsNeverUseAnUnacknowledgedPacketID`, in `internal/gateway/mqtt`
- **Known issue:** After a gateway's death, a persistent session repeats its QoS 0 messages since the last save, and a wildcard's repeated QoS 1 deliveries have new packet identifiers. Both deviate from MQTT, and neither loses a message.

From the project's earlier records. It had three parts, of which the one that could lose data is fixed.

**Fixed: a late PUBACK could match another message.** After a gateway's death the identifiers continued 10,000 later, and so met those in use after enough deliveries: in the test, at the 22,767th.
Each connection now has its own block of identifiers, whatever its rate; see [GRP-1](bug-GRP-1-late-puback.md).

**Open: the new identifier** (MQTT-4.4.0-1). An identifier that no save has seen can only be a function of the message, and a wildcard's messages do not fit 16 bits without collisions,
which would bring back the wrong PUBACK. The alternative is a save before each such delivery, of 16 bytes per shard.

That was built and undone. The identifier then stayed. But with 500 sessions on one wildcard, 20 messages/s and 1,024 shards, on four cores, the median delivery took 80 and 95 ms instead of 6,
and the p99 185 and 157 ms instead of 16 and 13, in two runs each. The median publish on unrelated topics took 2.8 and 3.5 ms instead of 0.6 and 0.7. So it breaks the brief's limit of 50 ms for a hot topic at a small fraction
of that fan-out, while a new identifier breaks no promise of the manual: a QoS 1 receiver keeps no state for it.

**Open: the repetition at QoS 0.** The next connection cannot know whether a message arrived, if its gateway died or its TCP acknowledgment was lost. It must either repeat or skip it,
and skipping loses messages without a notice ([K5](bug-K5-qos0-skipped-after-a-resume.md)).
