# Thousands of wide filters

A filter is *wide* if no shard key confines it to one shard. `phone/ID/#` is the usual way to use MQTT, and without a key each such phone has a cursor, a feed and a pin on every shard.

## The problem

At d4d5e483, one killed node among 9,000 such phones stopped unrelated topics. A route change marked every feed, each feed walked all shards, and a broker moved a feed one shard at a time in a sorted
slice of pointers. Iterations outlasted the link timeout, which caused elections, which changed routes. Separately, a resume read every shard's whole stream.

The runs below have three hosts of one node each, 1,024 shards, and persistent MQTT sessions at QoS 1. The killed node restarts at once. All processes shared five virtual CPUs of a machine whose load average
was 40 to 130, so single runs differ by a factor of two. A checker verified every delivery, and found no violation in any run. Each cell has all of its runs.

| Build | 9,000 sessions, a kill: other topics | The same: the sessions | 3,000 sessions, a kill: the sessions | 100 resumes after a million other messages |
|---|---|---|---|---|
| d4d5e483 | 10.7, 10.4, 9.5 s; 400 to 2,053 refusals | Not read | 9.0, 10.4, 10.5 s | 7.4, 6.9, 7.0 s |
| Jobs | 0.75 s | 38 s | 11.3 s | 6.2 s |
| And the index | 0.79, 0.76 s | 5.6, 4.8 s | 1.2 s | 0.1 s |
| And small pins for all | 0.49 s | 4.4 s | 1.3 s | Not run |
| And kept sources, and the limits | 0.51, 0.25, 0.48, 1.16, 0.92, 0.43, 1.14, 1.01 s | 2.4, 3.6, 3.3, 3.6, 3.5, 5.4, 3.7, 3.4 s | 0.8 s | 0.1 s |
| And dropped reads in line | 0.52, 0.49, 1.50, 0.54 s | 3.7, 2.7, 4.6, 3.3 s | 1.0, 1.3, 0.9 s | 0.05, 0.07, 0.09 s |
| The last but one, with exact topics | 0.13 s | 0.46 s | Not run | Not run |

Beside 50,000 other publishes/s, 100 sessions that had been offline for 20 s needed 9 to 11 s at d4d5e483, with a p99 of 33 to 45 ms for the others. They now need about 0.1 s, with 1.1, 5.7, 3.5 and 3.0 ms.

## Jobs

A step visits one feed, for all shards that have changed since its last turn. A broker closes a shard for all feeds by raising an epoch, and a later pass sends each feed one frame. The tables per feed and shard have no pointers.
That alone ended the collapse, and did nothing for the sessions: each still sent about 650 scans.

Wrong guess: that a gateway's feeds stay on its own host's replica, so that only the dead node's clients cost anything. The only broker of a host is no lane, so the source is the first commit point,
and an election changes that for most shards. Feeds now stay on a source that works for up to 5 s. The first run with that took 2.4 s instead of 4.4 s, but later ones 3.3 to 5.4 s, so its gain is within the noise;
the broker's time for opening feeds fell from 0.66 to 0.20 s in 3 s, with faster span coding. Applied to all feeds, it left a restarted broker without any for 5 s and failed the test of a runaway client, so it applies from 65,536 cursors on.

## The index

| Option | Why |
|---|---|
| A summary of prefixes in each chunk of the stream | It costs every publish, and a resume still visits every chunk. Not built. |
| Slots sorted by name | An insertion is linear or needs a tree, and a lookup takes 13 cache misses at 10,000 topics, on each of 1,024 shards. Not built. |
| A list of slots per prefix, found by its hash | Chosen. The usual lookup is a miss in two hash tables. |

It takes 40 bytes per topic of three levels. In eight alternating pairs of `BenchmarkApply` with 400,000 topics, the fastest publish took 257 ns before and 259 ns after; three pairs agreed within 1%, and the new code
was 4 to 67% slower in the five others, whose times varied by half between runs. The fastest creation of a topic took 0.74 µs before and 0.97 µs after. Flat arrays of links kept 1 MB for one old topic in a high slot, so the links are in pages.

Faster scans would not have been enough, since a resume's cost was their number. A span is true whoever sends it, so the one that opens a feed now starts after the filter's last match. That needed no new frame, and
gateways of d4d5e483 gain from it too. A gateway also remembers that range, for subscriptions that join an open feed.

The index only says where no match is. At a removed match or a missing range it skips nothing, and the scan's own rules decide. Dense matches are faster to read than to look up, so the steps between lookups double while the skips are short.

## Pins

A pin of d4d5e483 had its filter's text, a trie node and the offsets of its matches: 768 bytes per shard, and a match for every publish. A cluster of any size held about 1,300, and 460 filled brokers of 512 MiB.

A topic's record already knows whether a reader has missed one of its messages. So a pin only has to cover the topics that the shard has forgotten, which takes one offset.

| Option | Why |
|---|---|
| The sorted list of the checkpoints' filters, with an expiry | 32 bytes, but with two pointers, and an insertion moves half of the list on each of 1,024 shards: 147 MB per SUBSCRIBE at 9,000 filters (calculated). Not built. |
| No pins, and a sketch of the forgotten topics' prefixes | Its false notices grow with the length of the absence, which is the case that pins exist for. Not built. |
| A hash of the filter and its shape, in a pooled table | Chosen: 48 bytes with its index, no pointer, and no text. A topic that expires looks up one key per shape in use. A collision, or a filter beyond 12 levels, only adds notices. |

| Option at the limit | Why |
|---|---|
| Refuse the new pin | The live subscription loses, and the pins of unsubscribed ones stay. |
| 256 pins per subject | A fleet whose phones share a subject would replace its own live pins, with gigabytes free. |
| Sort a shard's pins, and evict a sixteenth | All shards reach the limit with the same command, so one iteration would sort hundreds of tables. |
| Sample 16 pins, and replace the oldest of the heaviest principal | Chosen. The leader writes the limit into the command, from its memory, so all replicas decide alike. |

The first sample was 16 consecutive slots. Replacements made neighbors equally young, and 9 of a subject's 50 newest pins were gone. With independent draws none is.

A pin for every persistent wildcard would have doubled the log entries of a SUBSCRIBE, and added 1,024 to each resume. So a gateway proposes one command per shard for all pins of the last 250 ms.
With 256 of those commands unanswered, the renewals after 3,000 resumes held the others' p99 at up to 45 ms for eight seconds. With 8 it stayed below 9 ms.

Pins for all have a price without keys: 9,000 wide filters take a node from 1.0 to 1.7 GB, and add 295 MB to the snapshots that a restarted broker reads, for 1.2 s of CPU time.

A rolling upgrade from d4d5e483 with 500 pinned wildcards, two kills while it was mixed and one after it, lost no message and no session. The finalization converted 394 MiB of pins, and paused deliveries for at most 0.2 s.

## Limits

| Option | Why |
|---|---|
| The broker refuses a feed | The other brokers have opened it by then, the broker cannot tell a resume, and MQTT turns the refusal into a disconnect. |
| Count pins as the stored subscriptions | They outlive their subscriptions. |
| Count session records of 16 KiB or more | Built first. QoS 2 pads a record to that size too, so the gateway now flags the record. |
| Brokers announce a reached limit, and gateways refuse | Chosen. A resume passes by construction. |

A gateway admits 3,390 wide subscriptions, so that three nodes hold 9,000 phones. When those asked for 90,000 more, 88,835 were refused, and each refusal named the key. A kill then paused other topics for 0.57, 0.45, 0.89 and 0.43 s.

**Missed:** the dead node's own wide sessions then paused for 4.5, 4.6, 5.4 and 4.7 s, and not for under 2 s. With 1,500 per node they took 1.1, 1.1 and 0.6 s. A limit of 1,500 would keep the promise on three nodes,
and refuse half of the 9,000; larger clusters divide a node's resumes among more survivors, which was not measured. The manual states both figures.

A resume takes about 2 ms of CPU time, and its profile is flat: a quarter for opening the feed, and the rest for system calls, copies of the 16 KiB record, and the snapshots. One waste was found: a gateway dropped 7,400 of 11,800 large
results for lack of room, and asked again by timers. They now wait in line, which halves the log entries in a test and changed no pause beyond the noise.

The restarted node takes clients at once, while two senders stream snapshots faster than it decodes them. Its round trip rose to 300 ms, and the others quarantined it. That probably causes the pauses above 1 s of other topics;
a window for snapshots that the receiver acknowledges is the next thing to try.

A clean session subscribes anew after a kill, which is no resume: 1,226 of 3,000 were refused, since the two survivors were near their limit.

## One stream per gateway and shard

Not built. It would remove the watermarks and moves per filter, about a quarter of a survivor's time in these profiles. A resume would still check 1,024 cursors and copy them in its record, so it would not halve the pause.
Each registration would need a confirmation in the stream, and an error there loses messages silently.

## What the simulator found

`TestFiltersJoinAndResumeUnderFaultsAndRemovals` requires every message that no purge or rule can remove. It and `TestFiltersUnderFaults` ran 2,000 seeds after the index and after the limits, 600 with kept sources forced on, and 1,500 at the end, with 750 more for shard keys.
No seed lost, repeated or reordered a message.

- A full broker refused a resume as a new feed, in 2 of 2,000 seeds of the older test. A resume now counts as a failover.
- A gateway without any route confirms a subscription after 2 s with a guessed generation, and later reports a loss that did not happen, in 1 of 2,000 seeds. That is older than this work and errs on the safe side, so the test accepts it.

## An independent record

A model that wrote none of this code recorded real processes with a checker of its own. Three or four nodes with 2 to 1,024 shards had a window of 8 to 20 s, and one fault about every 5 s.
Each run had 260 to 1,060 subscribers of ten kinds: SDK filters that stay, or resume from cursors, checkpoints or three partitions, or start with the retained messages; groups with retries; and four kinds of MQTT 5 sessions.
They joined at random times, and left for up to 2.8 windows. Names had empty levels, up to 14 levels, a key's own prefix, and 600 topics under one prefix.

A message had to arrive once and in order, apart from repeats at QoS 1 and in groups. It could be missing only after a notice, and only if the window, a purge or a rule could have removed it. A notice needed such a message.

| Runs | Keys | Faults | Acknowledged publishes | Deliveries |
|---|---|---|---|---|
| 11 | None, `phone/+`, `phone/+/a`, `phone`, `+/+` | 61 kills, 14 stops, 35 pauses, 30 partitions, 32 shutdowns, 162 purges | 568,000 | 9.4 million |

One run used the SDK of d4d5e483 with a key, and one upgraded from that release. None lost, repeated or reordered a message. One QoS 2 session on `#` was still reading its backlog when its run ended.
The checker's own stalls stayed below 80 ms; it did not check pauses. As a control, a build whose quiet offset was one byte too low lost 153 messages in 50 s.

- A new checkpoint or group can get `expired` or `purged` notices right after its `no_checkpoint`, mostly within a window after a shutdown. They are on the safe side, and remain. So are five notices for messages that a group or a session had received, probably without a saved acknowledgment; they were not traced to the end.
- With 10,176 wide subscriptions on three nodes, 534 further ones were refused with the key's name. After a kill, all 170 sessions of that node resumed above the limit, and every subscription got its message. So did 60 wills on confined filters.

Reading the code found what the record did not. Across a shutdown, a pin stands in for the filter of a checkpoint or a group. For a filter that is cut at the pin's limits, it had the key of `a/b/c/d/e/f/#` and the offset of
`a/b/c/d/e/f/+/x`. A session with the wider filter then got `restart` instead of `expired` for a message that it had missed, in 2 of 2 runs. Such a pin now takes the offset of all forgotten topics, which can only add a notice.
