# Retention by topic

## Problem

One window for everything: locations that are stale after 30 s cost 20 times their memory in a cluster that keeps trips for 10 minutes.

## Where short-lived messages are stored

| Option | Verdict |
|---|---|
| One stream per retention | Not built. It frees everything, but a filter's cursor is one offset per shard, in a released client protocol. A changed rule would also split a topic's back links over streams. |
| A time per message, checked on reads | Not built: it frees nothing, and adds bytes to each publish. |
| **A purge whose offset advances** | Chosen. A rule samples the stream's end ten times per retention, so a publish does nothing for it. At first each message's header stayed for the whole window (see below). A rule cannot lengthen the window. |

Rules travel in the brokers' table, and each leader proposes them when its shard's version is older. A re-created group thus needs no special case.
Each advance counts as a purge, so a backfill never copies erased contents to a replica that would still serve them. The simulator does not reach that race: 20 seeds passed without the count.
A publisher stays charged for the headers, or a client with tiny messages could fill a broker while it held almost no charge.

The most specific rule is not defined for `a/+` and `+/b`, so the shortest applies. Under that, `#` 30 s would silently override `trip/#` 10 minutes, so `set` refuses such a pair.

## What failed

| Fault | Fix |
|---|---|
| As for a purge, a scan ended at each removed match. `trip/#` read 4,000 messages/s, with 132,689 gap notices for 163,485 messages. | One notice covers a result's removed matches: all 190,475 messages in 2.0 s, with 1,518 notices. |
| A reader from the earliest message skips what a rule has expired. If it waited longer than the rule for a shard's first scan, that silently included new messages. | The result names the rule's retention, and the gateway compares its wait. |
| Word-aligned extents kept two words of most headers. | Extents end at the byte: 475-485 MiB resident became 445-451. |

## Results

`hivelane dev` with 3 brokers that each hold every shard, on a shared 32-core machine with a load average of 50 to 200. One client published 40,000 messages of 200 B
per second to 4,000 topics, 20 locations for each trip status. One run each; the ranges cover the brokers.

| Resident MiB per broker | 20 s | 40 s | 60 s | 100 s |
|---|---|---|---|---|
| No rule | 250-259 | 422-431 | 591-602 | 933-943 |
| Locations for 30 s | 252-263 | 383-388 | 397-406 | 445-451 |

After the rule's 30 s, memory grows by 1.0 MiB/s instead of 8.5. A full 10 minutes was not run. A rule of 5 s on the first cluster took it to 430-436 MiB resident within 12 s.
The broker then counted 127 MiB as used; the rest is the Go heap's headroom and free chunks, under a limit of 25 GiB. The brokers' CPU time was 7% higher with the rule, and 3% to 10% in two earlier pairs.

Without rules, `BenchmarkApply` with 20,000 topics took a median of 394 ns before and 401 ns after, in six alternating runs that ranged from 316 to 426. `retention set` takes 30 to 60 ms.

## Complete erasure

With a window of 24 h and a rule of 5 s, as the manual advises, 4.0 million expired messages held 50 of 64 MiB and publishes were refused. What stayed per
message was its header (12 B with its extent), 0.75 B of index, a share of a stream charge, and its publisher's charge. Headers had three uses:

| Use | Replacement from shard version 4 |
|---|---|
| A scan finds the next message | A removed message is all zeros, and no header starts with a zero. A chunk of zeros takes only its 4 B in the directory. |
| A filter gets a gap only for a missed match | The back link of a topic's oldest remaining message is the offset of its last removed one. A scan visits the topic table once, and only if a rule overlaps its filter. |
| A cursor is verified | Zeros are skipped, and the message after them is verified. |

Index entries are replicated state, so Apply erases a topic's old ones when it appends a new one, and snapshots omit them.

These were rejected by argument:

| Option | Why not |
|---|---|
| Advance the stream's start past removed messages | One long-lived message, which is the reason for the long window, stops it. |
| Keep each topic's last removed header, and report the gap there | A reader passes an erased match without a notice, moves to a lagging replica that still serves the last one, and has a silent loss. |
| A gap whenever a rule overlaps the filter | A false gap ends an MQTT session. |
| Backfill as before | A range can end within a message. If its rest came from a source that had not erased it, a scan would skip the zeros and parse a payload as a header. A reply therefore carries the lengths of the adjoining zeros, which also copies a long erased range in one reply. |

Refusing empty contents, whose header starts with a zero, was built first; the model test publishes them. Their size is now a varint of two bytes.
The cost of the design is that a notice can come before the missed match: only the last removed offset of a topic is known.

At first each scan result searched the topic table again. So one purge gave a notice per result (20 in `TestEachPurgeGivesOneGapInAScanOfManyResults`), and above 65,536 topics,
where the search would stall the loop, an overlapping rule gave a false one. A scan now returns a `RemovalCheck`, which the gateway passes to the next: a digest of the overlapping
rules and their offsets, and the next topic slot. Slots are replicated, so any replica with the same digest continues the search, and brokers keep nothing for a reader.
A cache in the broker was rejected because many filters could evict each other's progress. A changed digest restarts the search, so a search that needs longer than a rule's
interval (by calculation, above 10 million topics in one shard under a 5 s rule) waits instead of answering wrongly.

A rule takes about 310 B per shard without its samples, which was outside the memory account. It now counts 640 B.

Erasure also made one pass per rule, and one rule of one shard used a whole step of 1 ms, so 32 rules on 1,024 shards needed 33 s per round. Purges and rules are now one
kind of rule, one pass serves all, and shards share a step.

Long rules stalled the brokers because each change sent the whole policy, up to 32 KiB, through 1,024 logs at once. The first guess, parsing the filters in every shard, was wrong.

Single runs of `hivelane dev` with 3 brokers, on a shared 32-core machine:

| Case | 4feb343 | After each change |
|---|---|---|
| 5 million tiny messages; window 24 h, rule 5 s, limit 64 MiB | 4,015,836 acknowledged; 50 MiB | All acknowledged; 5 MiB |
| 8 MB/s under 32 rules of 5 s: peak memory | 225 MiB | 75 MiB, with complete erasure and the shared pass together |
| Setting 32 rules of 500 levels: longest delay; resident memory | 2,975 ms; 527-539 MiB | Parsing only new filters: 2,283 ms; 464-485 MiB |
| | | 128 KiB of policies per sweep step: 47 ms; 230-239 MiB |
| | | One copy of each filter per process: 43 ms; 175-184 MiB |

Without rules, `BenchmarkApply` with 20,000 topics and batches of 4 took 328 to 436 ns per publish before and 351 to 398 ns after, in four alternating pairs.

A cluster of 4feb343 with 2 shards got 40,000 locations of 200 B per second under a 5 s rule, and one lasting message per 100. Under that load it was upgraded and finalized, and
each broker was then killed twice. After 2.2 million locations a broker held 1 to 2 MiB. All 21,558 lasting messages were read in order, without a notice by their own filter and
with 18 by one that spans the rule. `TestBackfillFromSourcesThatEraseAtDifferentPaces` fails without the zeros before a range, after it, or within it.

## One notice across reconnects

The `RemovalCheck` ended with its subscription, so a reader that resumed among the surviving messages got the notice again. Its digest now travels with the cursor as a **gap receipt** (ebc5379):
in the SDK, a `Cursor`, a checkpoint, a lease and an MQTT session. A lost receipt only repeats a notice, and any further removal invalidates it. The first MQTT version dropped
the receipt when the gateway had caught up, although the session's saved cursors were still behind.

The notice is still at the first erased range after the cursor, which can precede the first missed match. Neither other position is acceptable:

| Position | Why not |
|---|---|
| At the first missed match | Let surviving messages alternate with n removed ones, each of topic A or B, and let a filter match A and the survivors. The positions of the notices for the n cursors then spell out the n topics. So a replica must keep at least a bit per removed message for the whole window, and log2 of the number of topics in general. That is the memory that complete erasure freed. |
| At the last missed match, which is known | The reader passes an erased match without a notice. If it then resumes at a replica that has yet to apply the removal, that one serves the last match, and the loss is silent. Only a mark in the cursor could prevent that, and a client that dropped it would lose a true notice. |

A removal takes a prefix of each topic, so the notice is exact within every topic. Only its order relative to other topics is early, for which P2 promises none.
