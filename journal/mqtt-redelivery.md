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

## QoS 0 at most once

Reading again from a saved cursor repeated QoS 0 messages in two more cases, which MQTT forbids.

- After a gateway's death, nobody knows what it sent. The resumed session skips the QoS 0 messages whose timestamp precedes its CONNECT.
  That also drops those published while the client was away, which MQTT permits. A client with positions is exempt.
- An unacknowledged QoS 1 delivery takes the cursor back over later QoS 0 ones. The save now records how far they arrived, per cursor.
  One timestamp per session would be smaller, but a wildcard catches up shard by shard, so it would skip messages that were never sent.

The rewind to TCP's acknowledgment stays, although it repeats a message whose acknowledgment was lost. Without it, a phone would lose
everything that is written between the loss of its network and the end of its keepalive.

## QoS 2 deliveries

The client recognizes a repetition only by its packet identifier, between the PUBLISH and the PUBREL, so both follow a save. A
release waits for earlier QoS 1 deliveries, because they keep the saved cursor before it. A saved list of completed messages
would avoid that wait, but it grows for as long as one PUBACK is missing; it was not built.

From a publish to Paho Python's callback, with 1,024 shards on a loaded VM; medians of 300 in three runs, in ms:

| Subscription | QoS 1 | QoS 2 |
|---|---|---|
| Topic | 1.4, 1.5, 1.8 | 2.5, 2.8, 2.8 |
| Wildcard | 1.4, 1.4, 1.5 | 3.1, 3.1, 2.7 |

The same save before each pooled QoS 1 delivery would close the exception to MQTT-4.4.0-1 above. It would write 16 KiB per batch for a
wildcard, and a QoS 1 receiver keeps no state that the identifier could match, so the exception stays.

The first version used the client's whole Receive Maximum, and `mosquitto_sub -V 5` exited with a protocol error after a gateway's
death. libmosquitto stores a repeated PUBLISH a second time and counts both against its maximum. A quarter of the window leaves room for that.

| Rule removed | Caught by |
|---|---|
| Save before the PUBLISH | `TestSessionsSurviveFaults`, 4 of 10 seeds |
| Save before the PUBREL | The same, 9 of 10 |
| Wait for earlier QoS 1 deliveries | `TestQoS2ReleaseWaitsForEarlierQoS1Deliveries` |
| A PUBREC completes the QoS 0 deliveries before it | `TestPubrecCompletesEarlierQoS0DeliveriesWithTLSFraming`, whose socket counts the records as the kernel would |

### libmosquitto's second copies

An independent check restarted the gateway of `mosquitto_sub -c -q 2` five times under 160 messages/s. In MQTT 5 it exited halfway in 2 of 2 runs,
since the copies are never freed. In 3.1.1 it printed an old message in place of a new one in 1 of 2. bc64e2f had granted QoS 1, so this was a regression.

A second PUBREL for each repeated PUBLISH frees the copy. In two runs the client stayed alive, skipped nothing and repeated up to 25 messages; Paho Python and
MQTT.js stayed exact. In MQTT 5 it fell behind on a loaded machine, with five deliveries in flight. Two deaths during one delivery still leave a copy.

### Clients that break the QoS 2 rules

| Client | Source | Effect |
|---|---|---|
| Paho Go 1.5.2 | `net.go` answers a PUBREC without `persistOutbound`, so its store keeps the PUBLISH until the PUBCOMP | It repeats the PUBLISH after its PUBREL |
| Paho Python 1.6.1 | `_messages_reconnect_reset_out` turns `wait_for_pubcomp` into `resend_pubrel`, and at the next reconnect turns that into `publish` | The same, after a failed reconnect |
| libmosquitto | `handle__pubrel` calls `message__remove` and returns if `send__pubcomp` fails (read at 03a1912 of eclipse/mosquitto) | It discards the message, and later answers the repeated PUBREL as usual |

These were taken for the clients' faults alone, but a drain caused them needlessly: it closed connections in the middle of exchanges. It now answers each PUBREL that it has read,
and waits up to 1 s for the deliveries in flight (a0e5566). Ten restarts of the gateway under 20 Paho Go publishers, 4 of Paho Python and 8 `mosquitto_sub`, one run each:

| Restart | Paho Go stored twice | Paho Python stored twice | `mosquitto_sub` repeated and missed, of 240,000 |
|---|---|---|---|
| SIGTERM, before | 55 of 57,808 | 19 of 41,496 | 17,533 and 0 |
| SIGTERM, after | 0 of 62,101 | 0 of 43,920 | 0 and 0 |
| SIGKILL, after | 34 of 50,801 | 40 of 35,719 | 37,797 and 0 |

No server can fix the last row, or a broken connection, because a correct client sends the same bytes and needs the opposite answer:

- **Paho** sends PUBLISH, PUBREL, CONNECT and the same PUBLISH. So does a client that got the PUBCOMP and reused the identifier for an equal message, such as a second "door opened".
  With DUP, its first copy was lost. Dropping it would lose an acknowledged publish, and MQTT-4.3.3-12 requires taking it for new. Guessing from how a client has allocated identifiers
  fails when it restarts. Sending the PUBCOMP before the save only moves the ambiguity, and turns it into a loss.
- **libmosquitto** sends PUBREC, CONNECT and PUBCOMP whether it has discarded the message, or has delivered it and its first PUBCOMP was lost. Repeating the PUBLISH would duplicate it for every correct client.

A PUBREL that was repeated after a lost PUBCOMP got the reason Packet Identifier not found, as MQTT 5 permits. An independent check showed that MQTT.js then fails the publish,
which a program would send again. Every PUBREL now succeeds.
