# Publishes that overtake their library's queue

## Problem

Paho Python 1.6.1 sends its queued publishes at the end of `_handle_connack`. `publish` sends at once if there is a
socket. So a publish during the handshake, or in `on_connect`, precedes the queue. With counters, the shard then refused
the whole queue, and the library reported it as published ([PAH-1](bugs/bug-PAH-1-overtaken-counters-are-refused.md)).

## Options

| Option | Result |
|---|---|
| Tell programs to await each PUBACK | The first answer. It limits a topic to one message per round trip, and protects nobody who has not read it. |
| Leave the lower counters unanswered | Not built: they can never be stored, so the client would repeat them on every connection. |
| Store them after their successor | Not built: it breaks the order, and the promise that a lower counter is not stored. |
| Sort only what arrives before the CONNACK is written | Not built: it misses `on_connect`, and every publish of the round trip that follows. |
| Find the end of the queue with a PUBREL for an unused identifier | Exact, since Paho answers it after its queue. Not built: rumqttc fails with `Unsolicited` at such a packet. |
| Hold the first counter, and let lower ones pass it (chosen) | Below |

The held input stays in the driver's buffer, and the lower counters are moved to its front. So the inbox is unchanged,
a queue of any length passes, and a broken connection stores nothing that would refuse the queue on the next one.

The wait ends at the counter's predecessor, at a DISCONNECT, at the acknowledgment of a delivery, or at a timeout.

**The first version failed 12 of 309 MQTT seeds.** It waited for 0.5 s after the CONNACK, and held the client's
acknowledgments too. The reference model reported stalled deliveries, and publishes that a close had dropped after its
limit of 0.2 s. The model is unchanged. Paho handles no delivery before it has sent its queue, so an acknowledgment now
ends the wait. The timeout is 0.15 s plus the connection's age at its CONNECT, so only distant clients wait for long.

**Cost.** A client that may have a queue, and whose first counter is new and follows the CONNACK within a
second, waits once per connection. The packets behind it wait too, and are dropped unanswered if it closes without a
DISCONNECT. The PUBACKs of a sorted input are not in the order of its publishes.

## Runs

Real Paho published 200 messages per second through a delaying proxy, which broke the connection five times. Each cell
is one run, and gives the stored messages of those that `on_publish` reported. None had an inversion or a duplicate.

| Round trip | Case | Before | After |
|---|---|---|---|
| 20 ms | TCP | 169 of 1,500 | All |
| 20 ms | TCP, QoS 2 | 96 of 1,500 | All |
| 20 ms | TCP, and the gateway is killed instead | 255 of 1,500 | All |
| 100 ms | TCP, three topics, also a publish in `on_connect` | 123 of 1,508 | All |
| 300 ms | TLS | 345 of 1,500 | All |
| 300 ms | WebSocket | 366 of 1,500 | All |
| 300 ms | TCP, whose round trip the proxy hides ([PAH-1b](bugs/bug-PAH-1b-late-queue-is-refused.md)) | 498 of 1,500 | 914 of 1,500 |

A second run of each case after the fix gave the same, except for 1,499 in the last row. 5,000 MQTT seeds passed.
