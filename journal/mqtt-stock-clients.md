# What a stock MQTT client does after a close

## Problem

A model tester replayed public reports against d4d5e483. With Paho Java, Android's usual library, a gateway's restart stopped a publisher for good, and 14 of 15 QoS 2 deliveries in flight arrived twice.
One queued publish to a past trip blocked an MQTT 3.1.1 phone for ever. The gateway obeyed the standard in each case. But it used a close as an answer, and a stock client answers a close by
reconnecting and repeating its unanswered publishes in order, which gets the same close. [mqtt-failure-answers](mqtt-failure-answers.md) has the opposite mistake: a failure code for what a retry would resolve.

The fixes were checked with models of Paho Java's packets, and not with the library itself.

## Every close

| Cause | Repeated by the client | Decision |
|---|---|---|
| A topic alias of an earlier connection | Yes, by Paho Java | Aliases are not offered. One that still comes is handled as in the next row |
| MQTT 5: a PUBLISH above the packet limit, or with an invalid property | Yes; most libraries check neither | A reason code, and the DISCONNECT 1 s later |
| MQTT 3.1.1: a forbidden or invalid publish, or a quota | Yes | Other topics proceed, and the close follows 1 s later. `status` names the loop, and a switch ends it |
| An invalid request to `$hivelane/retry` | Yes, at QoS 1 or 2 | The repetition is answered before the close |
| An invalid token refresh; a counter below a stored one | Yes | Unchanged: the refresh, or the counter's repetition, was already answered |
| A refused CONNECT | Once, as MQTT 3.1, by Paho Go and Paho Java | MQTT 3.1 is served |
| A CONNECT that 3.1.1 has no code for, such as an invalid will topic | Yes | Unchanged: section 3.2.2.3 demands the plain close, and the first attempt shows the mistake |
| A refusal at QoS 0, an invalid SUBSCRIBE, broken framing | No | Unchanged |
| An outage, a drain, a full gateway, too many unreleased publishes | Yes, and that succeeds in the end | Unchanged |

## Topic aliases

An alias saves a topic name per publish. Paho Java uses one whenever it is offered, and stores the packet without its topic, so no server can recover the message.
`--mqtt-topic-aliases` keeps the saving for fleets without that library. Aliases that were not offered are still accepted, because a phone carries its stored packets across an upgrade.

## A refused publish in MQTT 3.1.1

| Option | Result |
|---|---|
| Close at once, as before | 0 of 3 permitted messages over 6 connections |
| Store the later publishes, and answer none because answers are in order | Not built: each connection would store them again |
| Store and answer those of other topics, and close 1 s later (the default) | 3 of 3, each once. The loop remains, and ten refused publishes fill Paho Java's window |
| Acknowledge and discard (`--mqtt-forbidden-publish drop`) | No loop, but a false acknowledgment |

The first version let a topic continue behind an oversized payload, as if that could never be stored. An existing test failed, and it was right: a gateway with a larger `--max-payload` would store it after its successor.
Only a payload above the largest possible limit now lets its topic continue.

Paho Python 1.6.1 with a forbidden publish, one of 5 MiB and then 50 others got all 50 stored once: on 4 connections in 3.1.1, on 1 with `drop`, and on 2 in MQTT 5.
In the loop they were out of order, which looked like a fault of the gateway. The library's log showed that it sends a new publish ahead of its queue while it awaits a CONNACK.

The delay is extended while a packet is arriving or throttled. Otherwise an upload of over a second would be cut off on every connection.

## A refusal that the client has not read

Publish 1 met a quota, 2 was stored, the connection broke, and the client repeated both: the subscriber got 2, 1, 2. The session had saved such a refusal only before a successor at QoS 2 or with a counter.

| Option | Result |
|---|---|
| Save every 200 ms and at the close | Not built: a gateway's death in that interval still reorders |
| Send the successor with the refused counter as its predecessor, and save only if the shard would accept it | Not built: the shard checks the predecessor before the quota, so the answer says nothing |
| Refuse the successors too until the next periodic save | Not built: it loses messages that would fit |
| Save before the next attempt on that topic (chosen) | No remainder. Other topics and accepted publishes cost nothing more |

The cost falls on a persistent session that keeps publishing to a full topic, as it already did at QoS 2. In the simulator, with 3,000 refusals in a row and so up to 1,024 in the record,
each took one write, 3.9 ms instead of 2.5 ms, and 145 µs of CPU in all nodes instead of 15 µs.

## Further PUBRELs

libmosquitto needs one PUBREL for each repeated PUBLISH ([mqtt-redelivery](mqtt-redelivery.md)). Paho Java delivers its message at every PUBREL that precedes its PUBCOMP, so each further one now waits for that.

Waiting per delivery would take one round trip in all, but libmosquitto would then print 1, 2, 1 and end with a stale value. So later releases wait too, and it sees the same packets in the same order as before.
That costs one round trip per repeated delivery, so it lasts for at most 1 s ([FLD-9b](bugs/bug-FLD-9b-serial-pubrels.md)).

## MQTT 3.1

Checking the token and then refusing the version would have fixed the expired token alone. Paho also falls back after a plain close, and would have reported an outage as a wrong version.
Serving the version takes its name and the DUP flag on repeated requests.
