# The shard state machine and message retention

## Problem

Every replica applies every publish, so `Shard.Apply` runs three times per message. With 400,000 topics its records
do not fit in any cache. A retained message may cost its payload plus 32 bytes, and 10 GB of them per broker must stay
invisible to the garbage collector.

## Layout

| Part | Choice | Rejected, by reasoning only |
|---|---|---|
| Topic and producer records | 128 and 64 bytes in pooled pages, at the lowest free slot, behind an 8-byte hash index | Records inside the hash table: one miss fewer, but growth moves every record and the order depends on the hash seed, which must be secret |
| Producer key | Producer ID and a 64-bit hash of the name | A reference to the topic's slot: the two lookups could not overlap, and the record must outlive the topic's |
| Positions of unresolved publishes | Runs of consecutive counters; the latest is inline | One entry per publish: 24 bytes per pipelined message |
| Per-topic index | A skip list in a second byte stream, one entry per 64 messages | A slice per topic: pointers, allocations and a separate expiry. Skip links inside the messages: a missing range would cut off everything older |
| Expiry of records | A periodic pass in slot order, 512 records per command | An LRU list: two more cache misses per publish |

Measured by `TestRetainedMessageCostsAtMost32BytesMoreThanItsPayload`, at 375 messages per topic and including the
9-byte content prefix, the index and the tables: 17.2 bytes above a 32-byte payload, 18.7 above a 200-byte one.

## The wrong guess: memory latency

The design assumed about 100 ns per cache miss and aimed at 100 to 150 ns per publish. The first run of
`BenchmarkApply` gave 1,280 ns with 400,000 topics, and 150 ns with one. A pointer-chasing loop on the same VM explained it:

| Working set | 4 KiB pages | Huge pages |
|---|---|---|
| 1 MiB | 29 ns | 23 ns |
| 8 MiB | 234 ns | 197 ns |
| 64 MiB | 349 ns | 231 ns |
| 512 MiB | 503 ns | 336 ns |

One miss alone is above the goal. The same loop measured first-touch page faults at 0.7 to 0.9 ms per MiB with small
pages, 0.06 ms with huge pages, and 4.7 ms in the run that needed 512 MiB of huge pages at once. So the pool prefaults
slabs on another goroutine.

## What was tried

Nanoseconds per publish with 400,000 topics on 1,024 shards, a full and expiring window. The VM was shared with other
work; the last three rows ran at the same time, three times each, and the first is three separate runs.

| Change | Alone | Prefetched in batches of 4 | Batches of 32 |
|---|---|---|---|
| First version | 970, 1,261, 1,282 | | |
| Prefetch both buckets, then both records; `Prefetcher` does so for a batch | 990, 1,017, 1,311 | 660, 664, 664 | 561, 622, 709 |
| No nil check on a table page (kept) | 822, 1,017, 1,047 | 469, 523, 627 | 464, 482, 605 |
| Also prefetch the list of pages (removed) | 891, 1,051, 1,114 | 447, 467, 552 | 423, 487, 501 |

- Overlapping the two lookups inside one `Apply` gained nothing measurable by itself. Overlapping across messages
  halves the cost, and a batch of 4 already has most of that gain.
- Go checks a pointer to a large array for nil by reading its first byte. That read was a cache miss of its own on
  each record access; the function that made it had 27% of the profile.
- With everything cached, the second decode and hash of a `Prefetcher` add up to 100 ns, so it pays only with many topics.
- The goal was missed: the prefetch instructions themselves now take a third of the time.

`BenchmarkRead`, from a random cursor in a topic of 200,000 messages: 12 µs for one message, 101 µs for 64 KiB.

## The longest steps

A review timed a shard at its limits of records and retained messages (`BenchmarkFullShard`, 2 cores of a VM with a load average
near 30, one run each). Peers take a broker for failed after 300 ms.

| Version | Snapshot | Restore | One page of `#` |
|---|---|---|---|
| Maps, sorted at each use; about 290,000 records | 668 ms | 525 ms | 100 ms |
| Retained messages in a sorted slice, records in heap order, one allocation for the buffer, at most 1,024 topics per page | 311 ms | 412 ms | 0.1 ms |
| Also at most 50,000 records (kept); the worst of three value sizes | 105 ms | 105 ms | 0.1 ms |

The suspect had been the size in bytes, but 80 MiB of large values took only 127 ms at first: the cost is per entry. The page was
the worse fault, because every replica runs it for every wildcard SUBSCRIBE. An incremental snapshot would remove the limit on
records, and the advice on topics per shard, but needs copy-on-write tables. A later version needs none:
the leader writes the snapshot in parts and applies nothing of that shard meanwhile, while the followers go on delivering.
