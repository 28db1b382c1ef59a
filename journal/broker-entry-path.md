# The brokers' time per entry

## Problem

At 390,000 publishes/s on 6 cores, a publish took 6.3 µs in Go, of which 3.9 in the brokers and their links. The goal was 2.5 µs in all.
The profile was flat: a publish is 16,300 instructions on three replicas, without its copies.

**The goal was missed.** The changes below leave 12,700 instructions, and remove about a fifth of the brokers' time.

## Method

`backend.toml` on 6 cores as 3 hosts, on a 32-core AMD EPYC VM whose other cores were busy. The builds had no optimization profile. The figures have three sources:

| Source | Measures | Noise |
|---|---|---|
| *Ratio* | The brokers' user-mode samples over the gateways', whose code was the same, in separate runs | 4% |
| *In-run* | The time in the handlers of peer frames and in the groups' `Poll`, per publish. Variants alternate every 47 ms at 450,000/s. The total was 3.7 to 4.5 µs, with page faults and egress | 35 ns |
| *Instructions* | `BenchmarkPublish` under `valgrind --tool=cachegrind`. An instruction cost about 0.2 ns | None |

Times of that benchmark were useless: one build took 2.6 to 4.7 µs on different cores at the same moment.

## Kept

| Change | Its own gain |
|---|---|
| A group's quorum, followers and chains without pointers to follow; the origin's session from a direct-mapped cache; a prefetch of the wills' count | Ratio 2.95 and 2.83 to 2.80 and 2.69 |
| **Hints.** The leader looks up the slots of a publish's two records and puts them into the entry. A replica compares their keys, and hashes nothing | 301 ns in-run |
| **Receipts.** One frame answers a run of a link's appends, instead of one report per append and follower | 153 ns in-run, and 52 B |
| A feed table without pointers or names, and logs that double | Ratio 2.50 and 2.59 to 2.48 and 2.39. A node's logs allocate 8 MB in a run instead of about 60 |
| The applied message by pointer | Within the noise |
| A topic's record keeps its hash; a follower compacts before it stores; the leader loads all hints' buckets together | Ratio 2.46 and 2.42 to 2.38 and 2.28 |
| Prefetch batches of 8 KiB instead of 4; the next batch's bytes | 76 ns; 31 and 76 ns |
| 64 prefetched entries per frame instead of 16; the stores' tails last; what a new chunk needs | 37, 53 and 44 ns, each near the noise |
| One plain loop per level in the topics' prefetcher, instead of a state per publish | 128 ns in-run; 600 instructions |
| Headers with one capacity check, and a shorter compaction | 330 instructions |
| A prefetch for the sweep of the feeds | 100 ns in-run with a retention of 10 s; a window of 10 minutes visits them 30 times less often |
| **Staggered time marks** | See below |

**A hint decides nothing.** It is an accelerator that apply verifies, so results, snapshots and digests are unchanged, and an outdated hint only costs the
old lookup. Free slots hold zeros, so the comparison needs no read of the set of used slots. The leader resolves the hints of all proposals in its next `Poll`:
a lookup at the append would wait for two cache misses per proposal.

**A receipt only replaces reports.** Both ends count the appends of a session, so it has no group's term or index. A checksum of the shards and indexes
ends a session whose counts differ, before that commits anything. Asking only the first follower for reports gained nothing beside it (+24 ns), so the leader still takes the faster one.

**Time marks.** Messages expire by marks of 1/25 of the window, and each mark starts with the first message after the previous one. So shards that
got their first messages together expired together forever. With a full window of 10 minutes and 400 messages/s per shard, 32 shards took 2.0 ms within one period of 20 ms.
For a node's 512 that is a stall of about 30 ms every 24 s, which no run shorter than the window can show. A mark is now up to a quarter shorter, by a hash of its log time.

## Rejected

| Option | Result |
|---|---|
| The hint in 8 bytes after the entry's header | A simulation under a bandwidth cap failed its limit, though that one varies by seed. It now takes the term's unused bits |
| A shard's first fields in 7 cache lines instead of 11, with the rest of its tables behind pointers | Ratio 2.26 and 2.29 to 2.31 and 2.45. e4d01102 has it, and 9b0619c6 reverts it |
| Prefetches of the logs' and stores' tails from the handlers, 1, 2 or 4 entries ahead, instead of in a burst | −24 to +76 ns |
| An unrolled prefetch loop; `PREFETCHW` for logs; `PREFETCHNTA` for stores | Within the noise; −12; +13 ns |
| Prefetch batches of 2, 16 and 32 KiB; receipts in batches of 12 and 64 | +171, +3, −21; −19, +12 ns |
| One sequential arena for the followers' logs, as an incomplete prototype | +115 ns, of which 104 from applying out of the frame |
| Varints without branches; one split of a frame; no admission; no stream charges; a smaller prefetch for a forwarder | +8, −4, +5, +5, −14 ns |
| No check for a slow feed; no thinning of the end history | −29 and −61; −40 ns. Too little for a second rule |
| Messages on huge pages | Page faults 0.19 and 0.49 µs instead of 0.43, and a p99 of 37 and 18 ms. [As before](page-faults.md), a cold huge page stalls the loop |
| 128 KiB per fault call instead of 32 | −25 ns |

## Wrong guesses

- **I took the brokers for memory-bound,** since prefetch instructions have a fifth of their samples. But a build whose followers copy nothing into their logs gained
  149 ns, and one that stores no message 106. With the prefetch pass in place, the time follows the instruction count.
- **A probe in C** showed 20 ns per line whatever the prefetch distance. The compiler had removed a function that only prefetched. The real cost is 2 to 5 ns.
- **I expected 440 ns from fewer cache lines per group and shard,** and got about 150, all from the group.

## Result

Commit d40942b9, which also has the [gateways' changes](gateway-message-path.md), alternated with d4d5e483 on an idle VM. Each had its own generator, and every run was correct.

| Three rounds | d40942b9 | d4d5e483 |
|---|---|---|
| Thousand publishes/s on 6 cores with a p99 under 5 ms; core NATS had 292, 292 and 265 | 402, 402, 442 | 429, 390, 390 |
| p99 at 442,000 and at 429,000/s | 6.7, 6.9, 3.3 | 4.5, 25, 20 |
| p99 at 537,000/s; at 591,000/s | 8.6, 9.4, 6.0; 7.7, 6.3, 7.4 | |
| p50 at 1,500/s | 0.090, 0.102, 0.098 | 0.098, 0.093, 0.093 |
| p99 at 1,500/s | 0.47, 0.48, 0.35 | 0.25, 0.30, 0.24 |

**The target of 650,000/s within 5 ms was missed, and the capacity at that limit has not measurably moved.** The p99 is nearly constant from 440,000 to 590,000/s, so CPU time
is no longer what fails the limit there. [tail-at-capacity](tail-at-capacity.md) corrects that: the benchmark scraped only this build, and the p99 does grow with the load. The higher p99 at low load
[predates these changes](protocol-6-cost.md). The longest pause after a kill was 67 and 103 ms with the brokers' changes and 114 and 92 without, on the busy VM.

## What is left

| Instructions per publish | Before | After |
|---|---|---|
| Prefetch pass | 5,200 | 3,400 |
| Apply and store | 4,300 | 3,400 |
| Replication | 3,300 | 3,000 |
| Frames, links, feeds and results | 3,600 | 2,900 |

No source line has 2% of them, and the optimization profile removes another 900. With `--shards 96` the ratio is 2.00 and 1.97 instead of 2.36 and 2.45, which is about 0.45 µs.
Half of the time needs fewer layers per entry: one function from the frame to the stored bytes for the usual append, beside the general path. That is a second copy of the
protocol's rules, so it was not built. Page faults cost another 0.4 µs, and up to 1.9 if the hypervisor has to back the memory, but only until the window is full.
