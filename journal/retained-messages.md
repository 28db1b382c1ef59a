# Retained messages and the start of a filter

At the previous release, a wildcard read its retained messages apart from its cursors. On real processes with `mosquitto_sub` and Paho Python
(one run each, on a shared machine):

| Scenario | Before | After |
|---|---|---|
| A counter is retained every 2 ms; subscriptions whose first 40 values are not consecutive | 30 of 30 | 0 of 30 |
| 3 of 7 brokers are paused at the SUBSCRIBE; retained messages that ever arrive | 142 of 200 | 200 of 200 |
| The same; messages from before the SUBSCRIBE that arrive as live, over MQTT and through the SDK | 8 and 8 | 0 and 0 |
| Median time to a wildcard's SUBACK, 1,024 shards | 1.5 ms | 6.4 ms |
| 8,000 retained messages of 16 KB with an expiry of 1 s; a broker's memory 15 s later | 88 MiB | 22 MiB |

## Joining the state to the stream

Only the chosen option was built.

| Option | Why |
|---|---|
| Read the state after the cursor, and drop live messages up to each retained one | Loses messages that were acknowledged after the confirmation. |
| Keep a version of the state for each reader | Memory on the brokers for as long as the slowest reader takes. |
| Store each retained message's offset | Changes the snapshot, and leaves the messages from before the upgrade without one. |
| A page omits the messages that follow the reader's cursor, which the topic's back links locate | Chosen. It needs no state, so it also resumes a read, and serves a repeated SUBSCRIBE. |

By itself, that option would omit a busy topic almost every time, so `mosquitto_sub --retained-only` would miss it. A shard's first page
therefore chooses the cursor if it arrives before the confirmation. That is why the SUBACK is later: it follows the reads instead of preceding them.

The SDK closes a subscription whose buffer is full. Without the last topic of each shard in the request, each pause would read the whole state again.

## The start of a shard that does not answer

| Option | Why |
|---|---|
| The shard's end when it returns | Skips what it acknowledges between its return and the read. |
| Skip messages by their timestamps | A wrong wall clock on any ingress node would lose messages. |
| Count back in log time | Log time stops during the outage, so it counts back too far by the outage's length. |
| Each replica samples its end by its monotonic clock | Chosen. It costs a comparison and two stores per entry, which was not timed, and 1 KiB per shard. |

A resume during the outage names the time of the confirmation. The SDK converts it to the new gateway's monotonic clock. An MQTT session has no
clock of its own, so it stores the wall clock, and only for shards of which no replica had answered.

## Expiry

Expiry times are rounded up to 1 s, and a sweep removes exactly what has expired. So the sweep's deadline may be any lower bound, and needs no
place in the snapshot. A heap would have made each removal shift the sorted slice.

## Sessions beyond the window

A cursor from before the window looked like a gap even if nothing had been published, so raising the limit alone would have ended the session anyway.

| Option | Why |
|---|---|
| A gateway follows the offline session's subscriptions | It must survive that gateway, and costs a feed for each absent phone. |
| Look for matches in the messages as they expire | Reads every byte again, and a replica may lack them. |
| Pins: a topic keeps its record, and a filter keeps the offset of its last match per time mark | Chosen. A topic's first pin shares the SUBSCRIBE's lookup. |

A filter pin costs a trie lookup per publish on each replica, only while the shard has one. Applying a matching publish of 200 B took 148, 119 and 97 ns
without a pin, 229, 202 and 240 ns with one, and 251, 213 and 222 ns with 500 (one topic, on a loaded machine).

The default limit is 2 hours and not a day because of the
topic pins. Calculated for 400,000 trips of 15 minutes each: a day leaves 38 million records of 128 bytes on three replicas, 15 GB; 2 hours leave 1.2 GB.

## The progress of a session

A resumed MQTT wildcard continues each shard after the last retained message that its client has acknowledged. Those were names of up to 1 KiB, so they
could exceed the record, and their growth could be refused. With 32 wildcards, 147 of 4,096 messages were repeated ([LOG-2c](bugs/bug-LOG-2c-progress-of-many-wildcards.md)).

| Option | Why |
|---|---|
| Several records per session | Their writes are not atomic. Not built. |
| Keep the order of names, and store the last name's hash | The shard cannot place a hash whose message has been removed. Not built. |
| List in the order of the hashes. Chosen | None of the 4,096 is repeated. The progress has 12 bytes per shard, and is [reserved](mqtt-session-capacity.md) until the scan is complete. |

The order of hashes scatters a prefix, so a walk of all hashes would make `phone/7/#` cost as much as `#`. A page therefore finds the prefix's topics by name, and sorts
them if there are at most 1,024. Only a larger prefix builds the second index, which then follows each change. A snapshot does not contain it, and most shards never have one.
The hash is SHA-256, cut to 63 bits: with a fast one, a publisher could choose a name that hides another's message from a resume.

The SDK and sessions that are not persistent keep the order of names. So does a scan that began before `finalize`, with its old limit of 576 KiB.
