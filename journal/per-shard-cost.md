# The cost of many shards, and the speed options that remain

## Problem

`--shards 48` had carried 571,000 publishes/s on 6 cores in one search, and the default of 1,024 carried 472,000. This
entry locates that difference and tries to remove it. It also examines the p99 at low load and the fan-out.

**Nothing gained more than the noise, so the product is unchanged.** The targets of 650,000/s, 125 ms and 50 ms are
missed. The variants are not in the history. All runs of real processes used an otherwise idle 32-core AMD EPYC VM, and
every one was correct.

## The profile

`backend.toml` at 499,000/s on 6 cores as 3 hosts, with `perf record -e cpu-clock -g` on those cores for 4 s. The shard
counts alternated three times. A sample in Go belongs to its source file, also if that was inlined. 1% is 0.12 µs per
publish.

| Percent of the cores | 1,024 shards | 48 shards |
|---|---|---|
| Prefetch instructions | 6.7, 6.4, 5.8 | 3.6, 3.6, 3.0 |
| Replication (`broker/replica`) | 5.5, 5.4, 4.5 | 2.4, 2.4, 2.4 |
| The walks that issue the prefetches | 3.6, 3.8, 3.2 | 3.3, 3.3, 3.0 |
| Encoding and decoding, in all tiers | 4.9, 4.8, 4.1 | 4.1, 4.4, 3.7 |
| Applying and storing | 5.2, 5.1, 4.4 | 4.6, 4.3, 3.8 |
| Copies | 3.7, 3.7, 2.8 | 3.5, 3.6, 2.8 |
| The rest of the broker, and the links | 5.4, 5.3, 4.8 | 4.7, 4.9, 4.1 |
| The gateway, the driver, the runtime and libraries | 14.5, 14.5, 13.8 | 14.7, 15.2, 14.4 |
| **Go in all** | **49.5, 49.0, 43.4** | **40.9, 41.7, 37.2** |
| Socket writes and reads | 44.1, 46.3, 51.4 | 54.2, 53.2, 57.4 |
| p99 with the profiler running, ms | 10, 11, 9.0 | 7.3, 6.8, 6.3 |

So many shards cost **6 to 9% of a core,** and not the 20% that the single search suggested. That search has steps of
10%. The prefetch instructions and replication each have about two fifths of the difference.

A shard gets 490 publishes/s, so an append has about one entry. The second follower cannot get batches either, because
all three replicas have readers on three hosts. Even 48 shards miss 5 ms at this load.

## Variants

Two builds ran at the same time on the same six cores, each as its own cluster at 120,000/s with `--spin off`. A figure
is the change in user-mode samples, of which a build had 21,000 to 31,000 per run. The last column is the user time of
`BenchmarkPublish` with 1,024 shards, whose builds shared one core of a busy VM.

| Variant | Six runs, percent | Benchmark, percent |
|---|---|---|
| Log capacities of 9/8 of a power of two, so that the logs start in different cache sets | −1.3, −0.6, +2.1, +0.2, +0.6, +0.2 | +0.5, +0.6, −1.7 |
| An empty log starts again in 1,408 B within its group, which saves an allocation and its page | With the next row | +2.3, +1.7, −0.5 |
| An append prefetches 7 lines of its shard instead of 11, by field order alone, and a follower's record has 128 B | +0.7, +0.4, +2.4, +1.1, −1.7, −1.5 | +0.9, +1.6, +2.1 |
| A new optimization profile with 24,000 samples instead of 4,000 | +0.3, +0.3, −1.5, +0.5, −1.8, −1.6 | +0.6, −1.6, +0.2 |
| That profile without its system calls | Not run | +0.5, −0.4, +0.5 |

- **I expected conflict misses and TLB misses on the logs,** since 512 buffers with a size of a power of two all fill
  from offset 0. Neither remedy shows.
- **I expected a gain from more samples,** since half of the 1,073 call edges in `default.pgo` have only one. The
  existing profile saves 3.8, 3.9 and 4.4% of the benchmark's time against none, and the new one no more. So it was kept.

## The p99 at low load

`backend.toml` at 1,500 publishes/s for 15 s, with two runs at a time on separate CPUs. Latencies are in µs.

| Three rounds | p50 | p99 of the largest group | p99 of the worst group |
|---|---|---|---|
| d4d5e483, which saves nothing | 93, 117, 84 | 206, 240, 183 | 270, 330, 257 |
| The default | 97, 110, 92 | 209, 245, 189 | 420, 324, 342 |
| `--save off` | 103, 113, 101 | 223, 242, 210 | 344, 281, 311 |

The largest group's p99 equals the release's. Only the worst group differs, whose p99 is one of its few slowest
messages. `--save off` lowered it in each round, by 31 to 76 µs. That agrees with
[the earlier trace](peer-hops.md#the-p99-at-low-load) of the saver's flush. Three rounds cannot show whether the flush
explains all of the difference.

A saver that yields its CPU between the system calls of a flush looked better in those rounds, with 334, 362 and 276.
A version with four such yields then ran six times beside the default, and **was rejected:**

| Six rounds | p99 of the worst group | p99.9 of the largest |
|---|---|---|
| The default | 369, 365, 389, 326, 446, 289 | 3,883, 705, 795, 745, 680, 741 |
| With the yields | 467, 365, 514, 334, 393, 293 | 4,686, 627, 561, 569, 545, 664 |

It improves only the p99.9. Beside a busy loop each yield can cost the saver a time slice, which would slow `--save all`.

## The fan-out

`hot-topic.toml`, with 200,000 subscribers on 17 gateways, alternated twice with `hivelane-bench floor` on the same 20
cores. The p99 was 228 and 198 ms, against **178 and 170 ms for servers that only copy bytes.** The first run was
profiled. These are its samples in the periods of 10 ms in which a gateway was writing:

| In the write call: the loopback receiver | In the write call: the sender | Go | The kernel's other work | Idle |
|---|---|---|---|---|
| 44% | 38% | 13.5% | 4% | 0.4% |

So a gateway without any time in Go would still need about 170 ms, and 125 ms needs more cores or remote receivers.
The broadcast of many cities was not run again. It makes the same writes, which
[alone take 54 to 62 ms](gateway-message-path.md#what-limits-a-fan-out) at 4,530 phones per core.

## The options of the design

The figures are from the linked entries.

| Option | Built | Its own gain, or the reason against it |
|---|---|---|
| [A linger in the SDK that a busy gateway announces](gateway-message-path.md#the-linger) | Yes | p99 −15 and −16% at 540,000/s |
| One shard's maintenance per `Poll` | Yes | In its prototype, p99 −24 to −47% with a retention of 40 to 5 s, and −1% with 10 minutes |
| [No garbage in the steady state](gateway-message-path.md#garbage) | Mostly | 4 MB/s per node fell to 1, and to 0.5 with a full window |
| [No pointers in the tables of topics and feeds](gateway-message-path.md#tables) | Yes | A collection takes 5 ms of CPU time instead of 15 to 19 |
| One fixed header from ingress to egress | **No** | It changes the protocols. The gateway's codecs take about 0.2 µs, and those of all tiers 4 to 5% of a core, which bounds its gain |
| [One hash of a name](gateway-message-path.md#tables) | In ingress and the followers | Ingress 430 to 260 ns, with its new layout. A leader still hashes the name for its hint |
| [Flat arrays by dense IDs](gateway-message-path.md#tables) | Yes | Measured only with the tables without pointers |
| [An append's state in one cache line](broker-entry-path.md#wrong-guesses) | In part | About 150 ns from the group. Its hot fields still have 5 lines, and 7 lines for the shard gained nothing in two attempts |
| [One compact frame for all shards of a link](cost-per-publish.md#fewer-bytes-and-frames) | Yes, and reverted | Median +7, +8 and +2%, with its varints. One [receipt](broker-entry-path.md#kept) for many appends was kept: 153 ns |
| [The leader's slot as a hint that apply verifies](broker-entry-path.md#kept) | Yes | 301 ns |

## What stands in the way

- **Capacity.** 650,000/s within 5 ms needs [two fifths of the time in Go](socket-rounds.md#what-stands-in-the-way).
  Without the cost of many shards, five sixths would remain, and the unbuilt header could save another tenth at most.
- **Light clients in an overload.** [K53](bugs/bug-K53-light-clients-share-the-queues.md) needs a second stream per
  link, which is a change of the peer protocol. It was not attempted.
