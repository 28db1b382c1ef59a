# Fair shares of the brokers' memory

## Problem

Only a topic had a quota. One connection filled 512 MiB brokers in 3.6 s with 64 topics, in 8 s with checkpoint names, and in 19 s by
subscribing to new names. Everyone was then refused for 10 minutes, 7 days or for good, while `status` said "healthy". Other memory was not
counted at all: 10.5 GiB for one publish that matched 10,000 filters, 1.3 GiB for 4,000 deep filters, and twice the size of the retained messages.

## Who holds what

| Option | Verdict |
|---|---|
| Exact bytes per principal, per shard and time mark | Not built: a hash lookup per publish and replica, and a table of all phones in each of 1,024 shards. |
| A local sketch of recent publishes that ages with the window | Not built: a restarted broker forgets who holds its memory, so each rolling restart would give a runaway a new share. A purge could not be subtracted. |
| **Replicated charges, local sums** | Chosen. Each record has a 4-byte key, and the stream has one charge per 8 KiB chunk, with the topic's slot. Release is exact, snapshots carry the charges, and `usage` and `purge` read the same ones. |

The key took 4 of a topic record's 62 inline name bytes and a producer record's padding. A principal that aligned its messages so that others
start each chunk would be undercharged, but only as fast as those others publish to the shard.

## The threshold

Stored bytes cannot be taken back as a switch drops packets, so runaways in a series matter. Free capacity after each (calculated):

| Threshold | First | Second | Third | Tenth |
|---|---|---|---|---|
| 4 × free | 20% | 4% | 0.8% | 0 |
| 8 × free | 11% | 1.2% | 0.14% | 0 |
| **64 × free² ÷ capacity** | 12% | 3.6% | 1.7% | 0.25% |

A lone service keeps 88% of the clients' part, or 70% of the limit. Its filters have a second account: in one, a service at its share of
messages could not have reopened its own subscriptions after a reconnect.

## What the simulator found

The first version passed every scenario without faults. With a runaway, faults and 12 MiB brokers, light clients were still refused:

| Cause | Failed seeds | Fix |
|---|---|---|
| The logs of the runaway's last burst counted toward the 80% until the next trim | 3 of 100 | First an allowance of 15%, which left 4 of 300. Now transient memory never refuses, and above 88% it answers "busy". At first that held for everyone from 96%, which gave a light client a p99 of 850 ms beside 60 publishers of 1 MiB. Heavy ones now wait first. |
| Three leaders each admitted a burst up to the same threshold | 1 of 400 | "Busy" while five times the leader's pending bytes would change the answer. |
| A replica restored from a snapshot held purged messages until its backfill ended | 1 of 400 | It erases at once, and counts only charged messages meanwhile. |
| Filter feeds that a fault had closed came back after new ones had taken their room | 13 of 195 | A heavy principal's feeds can be refused when they move, too. |

A runaway leaves the brokers at 70%. A crash then moved more shards to the survivors, which passed 80% and refused everyone. The runaway seeds were first
kept off hosts with several brokers to avoid that, which only hid it; they are back. What one principal holds beyond the largest share now counts toward
the reserve for repair, since only a repair can have put it there. In these seeds every crashed broker returns, because the survivors cannot hold its data.

| 100 runaway seeds with hosts | Others refused | Not fully replicated after 3 minutes |
|---|---|---|
| Before (stopped after 94, at 11 failures of both kinds) | At least 3 | At least 2 |
| After | 0 | 3 |

[repair-memory.md](repair-memory.md) traces the seeds that remained, and replaces this use of the reserve.

## Purge

Offsets are the cursors of filters and the addresses of backfill, so the stream cannot be compacted.

| Option | Verdict |
|---|---|
| Free the chunks that hold only purged messages | Not built: it frees nothing if small messages are interleaved with others. |
| Rewrite the stream with a map of offsets | Not built: every reader and the backfill would need the map. |
| **A replicated rule, then local zeroing and packing** | Chosen. Apply changes no stored byte. With 600 B purged between each 60 B kept, under a quarter of the memory stays, on a backfilled replica too. |

A rule is a filter and an offset, and [retention by topic](retention-rules.md) is a rule whose offset advances.
Deleting topics without messages at once would give their waiting subscribers a gap, so a purge only shortens their life.

## Memory that was not counted

| Case | Cause | Fix |
|---|---|---|
| A publish that matches many filters | The queue was checked after each copy | Checked before |
| Deep filters | A map per level | Path compression |
| Large payloads | 32 MiB of uncommitted entries per group, and a heap of twice that | One pool of pending entries per broker; a Go memory limit that follows the off-heap pool |
| Retained messages | The same heap growth | The same limit |
| Free chunks in partly used slabs | Only empty slabs were unmapped | `MADV_DONTNEED` above a sixteenth of the limit |

## Results

`hivelane dev` with 5 brokers and 2 gateways, without tokens, on a shared 32-core machine with a load average of 35 to 100. One run each, unless stated. An unrelated
client published 190 messages/s throughout, and none was refused.

| Case | `--memory-limit` | Before | Now |
|---|---|---|---|
| One publisher, 64 topics | 512 MiB | Everyone refused | Only it |
| Subscribes to new names | 256 MiB | Everyone refused, and subscribes unanswered | Only it; 295 MiB resident |
| Checkpoint names | 512 MiB | Everyone refused for 7 days | Only it, after 2,261 names; 503 MiB resident |
| Retained messages | 256 MiB | Everyone refused for good | Only it |
| 1 MiB that matches 4,000 filters | 512 MiB | Killed at 2 GiB | 199 MiB resident |
| 4,000 filters of 1,000 levels | 512 MiB | 1.3 GiB resident | 130 MiB |
| 60 publishers of 1 MiB | 512 MiB | 956 MiB resident | 568 and 581 MiB; 800 without the Go memory limit |
| 7,000 retained messages of 54 KB, replaced twice; 3 brokers and no other client | 600 MiB | 954 MiB resident | 631 MiB |

Sixty publishers that each hold a sixtieth leave only 1.5% free. One run of an intermediate version overshot that, and refused 78 light publishes.

A purge of 574 MiB of 1 KB messages took 0.6 s. Four seconds later the brokers had fallen from 421-438 to 102-111 MiB resident, and the light client's slowest delivery was 17 ms.

| Cost of the accounting | Result |
|---|---|
| Share of the CPU profiles of 3 brokers and 2 gateways under `backend.toml` at 150,000 publishes/s, ending with full brokers | 0.52%; 1.03% of the brokers alone |
| Share of the brokers' time in the profile of `BenchmarkPublish`, which makes no system calls | 1.2%, or 60 ns per publish |
| `BenchmarkPublish` before and after, median of 12 alternating runs | 4,771 and 4,822 ns, each within ±35% |
| CPU per publish of `backend.toml` before and after, three alternating pairs | 22 and 32, 29 and 39, 39 and 39 µs: the machine's load hides any difference |

A profile does not show the cache misses that the accounting causes elsewhere.
