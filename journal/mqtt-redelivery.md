# What an MQTT session repeats

## Packet identifiers

MQTT-4.4.0-1 requires a repeated PUBLISH to have its original packet identifier. A session stored only cursors, so repetitions got
new ones. Some clients also send the PUBACKs that they owed the old connection on the new one, and such a PUBACK must not match another
message: if the connection broke again, that message would be lost.

| Option | Conforms | Cost |
|---|---|---|
| Save before each delivery | Always | A replicated write and its latency per delivery. Not built. |
| A hash of topic and position | Always | Two messages can share an identifier, so a late PUBACK can match the wrong one, and collisions limit the window to about 300. Not built. |
| Replay the counter from the last save | With one topic | A retained message after a repeated SUBSCRIBE shifts all identifiers by one. Not built. |
| Each save lists the deliveries in flight | Unless the gateway dies | 10 bytes each. Built. |
| A range of identifiers per topic, indexed by the sequence | Always, for four topics | 2 bytes per subscription. Built. |

What remains cannot be closed without a write per delivery. After a gateway's death, an unsaved identifier can only be a function of the message.
A wildcard covers any number of topics, in no fixed order, so any such function gives two messages in flight the same 16 bits. Those deliveries
instead continue 10,000 identifiers later, where a late PUBACK matches nothing unless the dead gateway had sent more than that since its last
save. A save is requested after 1,000 deliveries and starts 200 ms later, so that takes about 45,000 deliveries/s on one connection.

## QoS 0 in transit

A phone that lost its network missed everything written until the keepalive ended, up to 45 s, and then resumed with Session Present = 1.
The specification allows that. The product's promise, no gap or else a notice, does not.

| Option | Why |
|---|---|
| End the session after every unclean close with QoS 0 traffic | Discards its QoS 1 messages, and silences a client that ignores Session Present. Not built. |
| Rewind to the last PINGREQ or PUBACK | Repeats up to two keepalives of messages that did arrive. Not built. |
| Rewind to the last byte that TCP acknowledged | Chosen. It repeats a received message only if its acknowledgment was outstanding. |

The gateway asks the kernel (`SIOCOUTQ`) every 16 deliveries, at a save and at a close. The count includes TLS and WebSocket framing, which errs
toward a repetition. With `mosquitto_sub -c` behind a firewall rule that dropped its packets, all six messages of the outage arrived after
the resume, and none was repeated after a kill or a normal exit, with TLS too. No server can know what reached the client's host, or a proxy, and was never read.
