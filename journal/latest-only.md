# Only the newest message for a slow subscriber

## Problem

A trial as a new user put a rider on a link of 64 kbit/s with 60 locations/s. A trip event waited 11 s behind old locations. With the retention rule that the manual
recommended for locations, one expired location ended the MQTT session, and the trip's next event was lost with it.

## Where to skip

| Option | Result |
|---|---|
| Replace messages in the send queue | Not built. The kernel takes 256 KiB first, which is 33 s of that link |
| Stop a filter's cursor at a topic that is in flight, and let a scan omit what is superseded | Not built. Each acknowledgment would cost a scan. A subscriber that never reaches the end of the stream would never get the busiest topic, whose newest message is always there |
| **A topic refuses messages while one is in flight, and its cursor then jumps** | Chosen. The subscribers of a hot topic share the copy in the egress cache |
| **A filter takes every message, and holds one per topic** | Chosen. No topic waits for another. A resume starts before the oldest held message, and only its scans omit superseded ones |

The price of holding is that a wildcard's cursor is behind messages that the client has had. The SDK remembers those and drops their repetitions. MQTT repeats them at QoS 1.
Once such a message had expired, it gave a false gap, which a second saved cursor now prevents ([LAT-1](bugs/bug-LAT-1-acknowledged-event-ends-a-session.md)).

## Never an older message

The first plan relied on the cursor: a scan returns each topic's head, and a head only rises. That is wrong across replicas. An MQTT session's cursors are up to 10 s old after a
gateway's death, and a follower that is cut off has an older head than the client has seen. So a resume reads the topic's head, or the end of the shard's stream, through the log.
A filter does so only for a shard that has a message for it. Without that read, `TestLatestOnlyResumeFromAnOldCursorTakesNoMessageFromALaggingReplica` gets position 2 after 3.

## Measurements

Three secured hosts, a token bucket of 64 kbit/s on the client's downlink, 60 locations/s and 2 events/s of 200 B for 15 s. Each case ran once, three at a time on two cores.
The figures are the age on arrival in seconds, as the median and the maximum.

| Client | Locations | Events |
|---|---|---|
| MQTT at QoS 1, every message | 4.1, 10.4 | 4.6, 8.9; 14 of 30 had arrived |
| Go, every message | 4.5, 9.0 | 4.4, 8.5; 15 of 30 had arrived |
| MQTT at QoS 1, by property | 0.05, 0.10 | 0.06, 0.08 |
| The same by rule, in `trip/0/#` | 0.05, 0.11 | 0.06, 0.08 |
| The same with Receive Maximum 1 | 0.05, 0.10 | 0.07, 0.08 |
| MQTT at QoS 0, by rule | 0.22, 0.30 | 0.22, 0.27 |
| Go | 0.05, 0.11 | 0.06, 0.10 |
| Server-Sent Events | 0.24, 0.28; with every message 5.1, 8.2 | |
| 60 topics of 1/s in `trip/+/location`: MQTT at QoS 1 | 1.1, 2.3 | 0.41, 0.88 |
| The same at QoS 0 | 1.0, 2.2 | 0.50, 0.73 |
| The same in Go | 1.2, 2.4 | 0.52, 0.94 |

The link carries half of those 60 topics per second, and each one's newest message is up to 1 s old when it is sent, so their locations cannot stay under 1 s.

On one core, a new subscriber of 100,000 topics with five messages each got exactly 100,000 in 0.5 s. 20,000 latest-only subscriptions to one topic got 97% of 100 messages that were 20 ms apart.

## What failed

- **One message per topic is not enough for many topics.** 60 of them are 2 s of the link. A window from `internal/base/flow` now limits a filter's bytes. With a base of 2 KiB, events still took up to 1.1 s; it is 1.5 KiB.
- **A wide filter's cursors are 22 KB,** or 2.8 s of the link, in the confirmation and in each watermark of a busy cluster. They now go in frames of 32 shards, one at a time.
- **Dropping watermarks altogether** would turn each shutdown into a `lost` notice, since a shard without a pin judges a cursor by the end of its stream.
- **A latest-only topic would take every slot that a PUBACK frees,** because egress offers an ordinary topic's message a round later. It now asks for a turn while another waits.
- **A repeated SUBSCRIBE sent a retained message that the window also held,** and then its live copy. One of 5,000 MQTT seeds found that.
- **A limit per wildcard is not enough for many subscriptions.** With those 60 topics as 60 subscriptions at QoS 1, events took 2.0 s in the median and up to 2.7 s. An MQTT connection's subscriptions now share one limit.
  The SDK's do not: it acknowledges after the handler, so one slow handler would stop the others.
- **The messages of one TLS record are acknowledged together,** which passed for a fast link and permitted a larger record. Events then took up to 1.3 s beside 60 topics. A late acknowledgment now counts in proportion to its delay.
  In two runs each with one wildcard, 60 wildcards and 60 topics, events took 0.3 to 0.4 s in the median and at most 0.6 s, and locations 0.8 s and at most 2.6 s. About 9% fewer locations arrive.

## Sixty topics on one slow link

The link carries 28.6 of these messages per second, so it refreshes each of 60 topics every 2.1 s at best. No order of sending keeps what the rider sees under 1 s.
An order can only choose messages that are fresh on arrival. This was built for a wildcard: among the 32 topics that have waited longest, send the one with the newest message, and pass none more than 32 times.

One simulated minute each, with 60 topics of 1/s and one other topic per second that has a single message. The figures are the median and the maximum, in seconds.

| Order | Age on arrival | Age when the topic's next message arrives | Age of the single messages |
|---|---|---|---|
| **In turns (kept)** | 1.16, 1.52 | 3.22, 3.59 | 2.09, 2.17 |
| The newest of 32 | 0.45, 1.36 | 2.45, 3.92 | 2.67, 2.78 |
| The same, but only a topic whose message has been replaced is passed | 0.44, 1.42 | 2.48, 3.74 | 1.65, 2.14 |

Both improve the median by 0.7 s, make the oldest position on the rider's map older, and miss 1 s on arrival. With 35 topics, the second was no better than turns. So neither was kept.
With 20 topics, which fit the link, no message took over 0.23 s.

## A location whose topic is forgotten

A pin recorded that a forgotten topic had matched, but not which one. So a session on `trip/42/#` ended if it had missed only a location and stayed away for some minutes longer than the window.

| Option | Result |
|---|---|
| A second pin, with its own key, for a wildcard with topics of both kinds | Not built. It doubles those sessions' pins, and a session that is offline when the rule is set has none |
| **A second offset in each pin, which ignores the topics of latest-only rules** | Chosen. A pin takes 56 bytes instead of 48, and the shards learn which rules are latest-only |

A topic counts by the rules at the time at which it is forgotten, or its cluster is shut down.
After a shutdown, even a wholly latest-only wildcard had got that gap once the archive had expired, since only the scans within a generation knew the mode.

## State that has left the stream

A retained message outlasts the stream message that announces it, so a subscriber that returned after the window kept an old value ([MOB-2](bugs/bug-MOB-2-latest-only-keeps-stale-state.md)). These options were judged by reading, and only the last was built.

| Option | Result |
|---|---|
| Report each expired message, as for an ordinary subscription | A missed location would end an MQTT session again |
| Read the retained pages again after a gap | A page cannot tell what the reader has had, or whether a later message exists. It repeats the whole state, can go back, and shows no removal |
| A flag with which the SDK asks for notices | It fixes neither MQTT, HTTP nor programs that are not rebuilt |
| Give the scan's message the offset at which it was stored | A forgotten topic has none, and an offset in an erased range is invalid on a replica that has not erased it yet |
| One offset per shard for its last removal, and a notice for each reader behind it | Where each trip's end removes its state, every short absence would end a session |
| **The scan returns each topic's last message with an empty span, and removals have tombstones** | Chosen. The cursor moves only after them, so a resume repeats what a client lacks, and no session record changes |

Only a topic's last message counts. A retained message with an expired successor could be older than one that the client has had, since a session's saved cursor lags.
