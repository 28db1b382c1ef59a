# K16: a QoS 0 message can repeat, and a repeated QoS 1 delivery can change its identifier

- **State:** open
- **Test:** `TestQoS0DeliveryAfterTheLastSaveIsNotRepeated` and `TestWildcardDeliveryKeepsItsPacketIDAfterTheGatewayDies` (expected failures), and `TestNextConnectionsNeverUseAnUnacknowledgedPacketID`, in `internal/gateway/mqtt`
- **Known issue:** After a gateway's death, a persistent session repeats its QoS 0 messages since the last save, and a wildcard's repeated QoS 1 deliveries have new packet identifiers. Both deviate from MQTT, and neither loses a message.

From the project's earlier records. It had three parts, of which the one that could lose data is fixed.

**Fixed: a late PUBACK could match another message.** After a gateway's death the identifiers continued 10,000 later, and so met those in use after enough deliveries: in the test, at the 22,767th.
Each connection now has its own block of identifiers, whatever its rate; see [GRP-1](bug-GRP-1-late-puback.md).

**Open: the new identifier** (MQTT-4.4.0-1). An identifier that no save has seen can only be a function of the message, and a wildcard's messages do not fit 16 bits without collisions,
which would bring back the wrong PUBACK. The alternative is a replicated write before each delivery, of 16 bytes per shard. A QoS 1 receiver keeps no state for an identifier, so it was not built.

**Open: the repetition at QoS 0.** The next connection cannot know whether a message arrived, if its gateway died or its TCP acknowledgment was lost. It must either repeat or skip it,
and skipping loses messages without a notice ([K5](bug-K5-qos0-skipped-after-a-resume.md)).
