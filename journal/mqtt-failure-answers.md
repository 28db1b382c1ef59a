# What an MQTT client is told of a failure

## Problem

Every answer was legal, and stock clients still stopped or lost publishes in a short outage. They treat a failure code as final.

| Answer | Mosquitto 2.0.11 | MQTT.js 5.18.1 | Paho Python 1.6.1 |
|---|---|---|---|
| CONNACK "server unavailable" | Exits | Stops reconnecting | Reconnects |
| DISCONNECT 0x9C | Exits | Reconnects | Reconnects |
| PUBACK 0x80 | Warns, and exits with 0 | Gives the program an error | Reports the publish as sent |
| A close with no packet | Reconnects | Reconnects | Reconnects |

## Options

| Option | Why |
|---|---|
| Document each library's retry option | Mosquitto's programs have none, and no client may repeat a refused publish (MQTT-4.4.0-2). Not built. |
| Close at the first unavailable shard | Interrupts the connection's healthy topics and publishes its will. Not built. |
| Hold the answer, and close with no packet when that is impossible | Chosen. The cause is then only in the gateway's debug log. |

A publish waits only while its connection awaits an acknowledgment. QoS 0 alone is still dropped, since it would fill the
connection's buffer and stop its other topics. A quota or the memory limit still gets PUBACK 0x97: it can last for the whole
window, and a waiting publish would hold back the deletion of retained messages that ends it.

Two brokers were paused for 10 s under 24 pairs of publisher and subscriber (three libraries, both versions, four topics each),
with 60 messages per pair at QoS 1. One run each; the table counts the pairs that got all 60 in order.

| Cluster | Before | After |
|---|---|---|
| 3 brokers, so the gateway is isolated | 8; the other 16 subscribers exited | 24 |
| 5 brokers | 21; two Paho publishers lost 51 messages each, and one `mosquitto_pub` exited | 24 |

## A will after a normal DISCONNECT

The report was 28 wills in 100 runs of `mosquitto_sub -C 20` on a busy topic, and the guess was that a write error closes the
connection with the DISCONNECT unread. That fault existed: Paho Python got 7 wills in 300 runs, and 0 in 300 once the gateway read
on after a reset. But `mosquitto_sub` still got 7 and 8 in 30. `strace` shows that it never writes the DISCONNECT if another message is
waiting, so those wills are right, and a test with that program was dropped.

Publishing a will at a takeover added a race: the next CONNECT can overtake the previous connection's DISCONNECT. The new
connection therefore waits for the previous owner whenever there is a will, and the owner reads for 20 ms more before it closes.
Without those 20 ms, a gateway that had been paused handled the takeover notice first (`TestWill`).

## Paho Python's Origin

Paho sends the server's own address as `Origin`, and so does a page that uses DNS rebinding. Accepting every such origin would
open a listener without TLS to any web page. A page cannot remove `User-Agent`, and Paho sends none, which separates the two.
