# MQTT on stateless gateways

## Problem

Stock clients expect one server that remembers their session, their will and their QoS 2 packet identifiers. A gateway
keeps nothing that must survive it, and the client may return through another one.

## Codec

`BenchmarkPublish` decodes and encodes a 200-byte PUBLISH with three properties; three runs on a loaded VM.

| Codec | Time | Allocations |
|---|---|---|
| `eclipse/paho.golang/packets` | 7.3, 7.4, 10.1 µs | 33 |
| `internal/gateway/mqtt/packet` | 0.33, 0.38, 0.40 µs | 0 |

A whole publish and delivery through one node with all roles takes 3.4 to 4.1 µs (`BenchmarkEcho`), so Paho's codec
would have tripled it. It also reads from an `io.Reader` and has only MQTT 5. The tests use it as the client's codec,
which checks ours against an independent one. No other codec was measured.

## Decisions

The alternatives here were rejected by reasoning, not built.

| Question | Choice | Alternative |
|---|---|---|
| What a session stores | Cursors, moved back to the oldest unacknowledged delivery at each save | The messages in flight with their packet identifiers: exact redelivery, but a replicated write per delivery |
| Order across a reconnect | The next connection inherits the producer ID and takes the next range of 2^40 counters, so the existing duplicate check fences the old one | A session generation that every shard checks: new state on the publish path |
| Closing the replaced connection | A notice on one reserved topic per gateway | A topic per session: 3 million more topics |
| Cursors of a connection that still looks open | The new connection waits up to 250 ms for a final save | No wait: the usual reconnect of a phone would repeat up to 10 s of messages |
| Retained message and first live message | One log entry returns the head and the retained message; the subscription starts at that head | Subscribing and reading in parallel: a retained publish between the two is missed |
| A will after a gateway's death | A leased record on the topic's shard, which publishes it in the state machine | Another gateway publishes it: needs an election and can publish twice |

The price: each SUBSCRIBE of a topic is a log entry, a wildcard reads retained messages from every shard, each
connection renews its session about once a minute, and each will about every 10 s.

## Measurements

`hivelane dev` with 3 brokers and 1,024 shards, on a VM with a load average above 30, so these are upper bounds.
Medians of 30, with Paho and a persistent session: connect 3.3 ms, takeover through another gateway 12 ms, SUBACK
3.2 ms, wildcard SUBACK 4.8 ms, and 22 ms until a wildcard's first live message, which waits for the retained ones.

One connection with a pipelining client, 200 bytes at QoS 1: 158,000 and 237,000 publishes/s; catch-up at 327,000
messages/s for a topic and 351,000 for a wildcard. The first attempt used Paho and showed 9,000 and 7,000, which looked
like a server fault and was the client's own limit.

`BenchmarkIdleConnection`: 1,770 bytes of heap per persistent session with one subscription, including one replica of
its record and without the socket.

## Do the tests notice a missing rule?

| Rule removed | Caught by |
|---|---|
| Save a QoS 2 receipt before the first attempt | `TestSessionsSurviveFaults`, 3 of 10 seeds |
| Save before PUBCOMP | The same, 7 of 10 |
| Move saved cursors back to unacknowledged deliveries | The same, 10 of 10, and `TestSessionResumesOnAnotherGateway` |
| Cancel the previous connection's will | `TestWill` |
| Wait for the previous connection's final save | `TestSessionResumesOnAnotherGateway` |
| Inherit the producer of a clean session | At first nothing: the test paused the old gateway, and its publish never reached a link. `TestPublishThatIsAlreadyOnALinkCannotFollowTheNextConnection` was added |
| Keep the lowest counter at the oldest QoS 2 receipt | At first nothing: it needs QoS 1 and 2 on one topic. `TestQoS2RepetitionIsRecognizedAfterLaterPublishes` was added |

`TestSessionsSurviveFaults` passed 600 seeds (`-seeds 600`).

One test changed its fault. `TestPublishWithoutAMajorityIsNeverAcknowledged` powered off two of three brokers, until
gateways learned to send their clients away in that case, which ends the connection before any outcome. It now separates
the brokers from each other and keeps its assertions. The original fault is in
`TestIsolatedGatewaySendsItsClientsAwayWithoutAnAcknowledgment`. A model that did not write the change compared the
assertions, and found that both tests fail when a single replica is allowed to commit.

## Found in review

- MQTT 3.1.1 has no negative PUBACK, so a refusal closes the connection and the client repeats the publish. The publishes
  behind it were still stored, ahead of the repetition. No fault test had refusals, or a 3.1.1 client.
- Repeated deliveries lacked DUP. Saving a second cursor per subscription would be exact and would double a wildcard's
  record; the session saves the latest timestamp that it has sent instead, which can only err toward setting the flag.
- A new subscription was saved before its retained message was queued, so a gateway's death in the next 10 s lost that message.

[mqtt-redelivery.md](mqtt-redelivery.md) covers packet identifiers and QoS 0 in transit, and [mqtt-speed.md](mqtt-speed.md) the capacity.

## A QoS 2 repetition after a long outage

A publish was stored twice after its shard had been unavailable for 150 s. The gateway gave a repetition a new counter after 114 s of
wall time, although the shard keeps a producer for 180 s of log time, which stands still without a leader. It now first sends the old counter with
a retry age at which no shard stores it, so the answer is the earlier position or "unknown". That needs no change of replicated state. After "unknown" the
connection closes, as for any other unknown outcome, which keeps the order of the publishes behind it. Removing the bound altogether
would need producer records that last as long as their sessions.

## The rules for rare cases

These follow from the fixes in [bugs.md](bugs.md). A client rarely has to act on them, so [the manual](../docs/mqtt.md) omits them.

**Tokens.** A token's refresh is acknowledged before any close that it causes, so that the client does not repeat it. It takes effect after the earlier publishes. If those still wait when the token expires,
deliveries stop, and up to 1 MiB that has arrived by then is handled first.

**Order.** To keep a topic's order, a publish behind a repeated one at QoS 2, or one that starts or stops using a `counter`, waits for its topic's earlier ones. The connection is not read meanwhile, also in an outage.
At QoS 2 or with a `counter`, a repetition whose first copy is found is acknowledged. Any other refused repetition gets 0x80, since its first copy may have been stored.

**Sessions.** A SUBSCRIBE that precedes the confirmation of a new session and has no SUBACK yet is completed by the next connection; if it fails, the session ends.
To know whether an idle topic has a gap, a session sets a **pin** on each wildcard, and on each topic if its expiry exceeds the window; a new wildcard's SUBACK then waits up to 500 ms for it.
Pins are renewed about every 30 minutes, and outlast the session by that much. Without one, as at a [shard's limit](../docs/security.md#limits), any absence longer than the window counts as a gap.

- A repeated delivery has the DUP flag, as may others that precede the reconnect or follow it by up to 1 s plus any clock skew, and its original packet identifier.
  If the previous connection ended without a save, before `finalize` or in a power cut, all have the flag until the session has caught up, for at least 4 s. After a gateway's death, or above 70% of the brokers' memory,
  only the live QoS 1 messages of a session's first four topics are sure to keep theirs. A late PUBACK from a client ID's last three connections acknowledges no other message.
- A delayed CONNECT replaces no later connection: it is closed without a CONNACK and its publishes are dropped, also if it is over 12 s old.
  After a SYN cookie without TCP timestamps it waits 0.5 s. If its client has closed it by then, any connection of the last 2 minutes counts as later.
- Every client's record stays for 15 to 160 s after its connection, to keep its publishes in order. A gateway that has not reached a session's shard for 135 s closes the connection.

**QoS 2.**

- A message that expires or is removed between its PUBLISH and a reconnect is not sent again. Its PUBREL precedes the topic's later messages, so a client that holds it gets it in order.
- The gateway sends one PUBREL for each repetition of a PUBLISH, each after the previous one's PUBCOMP. They are for libmosquitto 2.0, which stores
  each repetition, and would otherwise deliver that copy in place of a later message. It delivers it at once instead, so with it a reconnect can repeat a message.
  The copy directly follows its original, unless the releases take over 1 s. Copies can then follow later messages, but a topic's newest message still comes last.
- A gateway that drains waits up to 1 s for the deliveries in flight, also at QoS 1 and a persistent session's QoS 0, so that a restart interrupts and repeats none.

**Retained messages.**

- If no replica of a shard answers a wildcard's SUBSCRIBE, and the session resumes before one does, that shard's start is found by the time since.
  No clock error makes it skip a message, but a gateway whose clock is ahead starts earlier. If every broker of the session's shard has restarted meanwhile or stays out of reach for 3 s,
  it starts at the shard's oldest message, with a gap if earlier ones have expired.

**Wills.** Once a will is published, its topic accepts no late publish of that connection; for that, a publish there with a `counter` takes one more round trip.
A will with a delay of up to 30 s is also postponed if it becomes due while handshakes wait for over 1 s on its gateway.
If a gateway returns from a pause of over 7.5 s, it keeps the connections whose wills have not been published, and closes the others.
If the handshake of the client's next connection breaks, one of the two wills stays, or both if its gateway dies.
A drain stores up to 16 KiB of publishes that precede a DISCONNECT. If the gateway closes a connection before it has read a publish to the will's topic, except at a takeover, the will stands despite a DISCONNECT behind it.
