# CLI7-1: a refused publish misrouted a topic alias

- **State:** fixed
- **Test:** `TestRefusedPublishMisroutesNoTopicAlias`, `TestTopicAliasZeroGetsADisconnectWithoutAPuback` in `internal/gateway/mqtt`

An independent model tester let MQTT.js give an alias a new topic with an invalid publish. The next, valid publish was acknowledged, and stored in the alias's previous topic.

**Cause.** The gateway answers an invalid or oversized PUBLISH and reads on, but did not record its alias.

**Fix.** Such a packet makes the gateway forget all inbound aliases, since the properties of an oversized one are never read. A later publish with only a forgotten alias stays unanswered and ends the intake, so the client repeats it and its successors in order.
Alias 0 takes the same path: MQTT 5 (3.3.2.3.4) asks for a DISCONNECT with 0x94, and a PUBACK with 0x83 preceded it.

**Cost.** With aliases, the close after a faulty publish can come before its second has passed. A program that sends alias 0 at QoS 1 repeats it on each connection, as with any other broker.
