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
