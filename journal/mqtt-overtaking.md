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

**Cost.** The PUBACKs of a sorted input are not in the order of its publishes. At first, each client that might have a
queue waited once per connection, with all packets behind that publish. [The second version](#the-second-version) limits both.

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

## The second version

A tester (a model that wrote none of this) found two regressions against d4d5e483. Each cell is one run.

| Case | d4d5e483 | First version | Second version |
|---|---|---|---|
| Paho publishes a status and subscribes in `on_connect`, with requests in its queue: missing replies of 1,000 | 0 | 112 | 0 |
| Publishes at QoS 0 follow one with a counter, and the socket closes 50 ms later: delivered of 100 | 100 | 0 | 100 |
| Consecutive counters, 40 reconnects: median and longest time to the first PUBACK | | 153 and 158 ms | 0.4 and 3.9 ms |

The queue had passed the SUBSCRIBE, and no client repeats QoS 0. Both kinds now pass the held publish. One at QoS 0 still
waits if it has a counter or a held topic, since it could otherwise make the shard refuse the queue, or change the order.

**Only a counter that skips some waits now.** The session's record has the successor of the answered counters, in 8 bytes
of a write that the release makes anyway. The shard's last counter would not do: it is per topic, and a client's
counters span its topics. Neither would the highest stored counter: an overtaking publish can be stored at its timeout,
with the queue still unsent. So a skipped range counts as settled only after a repetition, or after an acknowledgment,
a PINGREQ or a DISCONNECT that finds every publish answered.

The timeout remains for a gap that no queue fills, and so does PAH-1b. 24 real clients published through a proxy with a
round trip of 40 ms, which broke their connections, while gateways and a broker were killed:

| Clients and CPUs | d4d5e483 | First version | Second version |
|---|---|---|---|
| libmosquitto, four runs at once on 4 CPUs: refused publishes | | 0 in both runs | 0 in both runs |
| 16 Paho and 8 libmosquitto, three at once | 44% | 8 of 12,566 | 0, 7, 24 and 30 of about 12,000 |
| 12 of each, five at once | | 1.0 and 2.1% | 1.2, 1.4 and 1.9% |

So libmosquitto 2.0.11 overtakes its queue too, and a client that stalls for 0.15 s meets PAH-1b. In the traces that were
read, the queue was that late, except for one publish that libmosquitto sent after 131 later ones.

**Not built:** a longer timeout for a gap in counters that were consecutive so far, which would now delay few others. Nor
a shard that stores a counter from a range that it knows to be skipped. That alone would need no timeout, but it stores
the queue after its successor.

**What held.** Raw clients sent 971,000 publishes on 3,597 connections over TCP, TLS and WebSocket, with queues of up to
1,500, QoS 0 to 2, topic aliases, packets of 40 KB and random fragments. Each was stored once, intact and in its topic's
order. A queue that trickles past 1 MB of held input costs 30 to 80 µs more per read, for the move.
