# The CPU time of one publish

## Problem

A publish took 3 to 4.4 µs in Go, and the goal was half of that. The redesign had instead made a saturated node slower than bc64e2f.
The time in Go fell from 20% above bc64e2f to 5 to 9% above it, and the nodes' whole CPU time is equal. **The goal was missed.**

## Method

The VM has no hardware counters, and its other work changes a core's speed within seconds. So up to three builds ran *at the same time on the same six
cores*, each as its own cluster: `backend.toml` at 0.04 to 0.07, `--node-arg=--spin=off`, one `--start-at`, and `perf record -e cpu-clock` on the nodes.
The figures are ratios of user-mode samples, of which a run has about 15,000. Differences below 2% are noise, and a row is one run unless it lists several.

The builds share each core's cache and the load is light, which overstates cache misses and the cost per iteration. Runs in which the clusters fell behind are left out or marked.

## Each change

| Change | Time in Go | Kept |
|---|---|---|
| The redesign up to 933b5fc, against bc64e2f | +20% | |
| A host's only broker does not prefer itself | −10%, which left +9, +12 and +15% against bc64e2f | Yes |
| Frames built in place, and the end history thinned in batches | −3%, in a run that fell behind. Samples on wide loads fell from 4.2 to 1.3% | Yes |
| Profile-guided optimization, from real processes | −6% | Yes |
| `PREFETCHT1` instead of `PREFETCHT0` | +19% | No |
| `PREFETCHNTA` for the message stream; also for the topics' and producers' records | 0%; −1% | No |
| Prefetching the 16 KiB of frames before splitting them | −0.5%, −0.3% | No |
| Huge pages for messages | −5%, and −3% in the kernel | No: [their faults stall the loop](page-faults.md) |
| The SDK's subscriptions in a direct-mapped table instead of a map | −3% of a generator's, by function; −2% in all | Yes |

In the end (cf3ed51, scale 0.04, three runs), the time in Go was 8.8, 6.4 and 5.4% above bc64e2f, and the whole CPU time differed by −8.7, −0.8 and +0.5%.
The median latency on those shared cores was 12, 12 and 4% higher.

**The regression.** [Lanes](lanes.md) made every gateway use the replica on its own host. On six hosts with one node each, that replica is the node
itself, and no link becomes idle. But all three replicas then have readers, so the secondary follower gets no batches and both followers report each entry at once.
A node now uses the lanes only if its host has another broker. The rest of the increase is spread over the accounting, the scheduler and the end history.

**Frames built in place.** For `frame := T{...}` whose address is taken, the compiler fills a temporary and copies it with 16-byte loads. Those cannot be
forwarded from 8-byte stores, so they wait for all earlier stores, including cache misses in a send buffer. `frame := &T{...}` has no copy, and stays on the stack.

**The profile** had been [rejected](broker-cache-misses.md) at 5%. It costs a second compilation of every dependency, also in `go vet`, so `make test` and `make lint` turn it off.

**The accounting** of fair shares was measured against a build in which its functions on the message path return at once: buffer and record charges, admission,
overload control and quotas. It costs 8.5%, 3.2% and 2.9% of the time in Go, and 2.8%, 2.6% and 1.2% of the nodes' whole CPU time. These runs had no tokens.

## Why not half

After the prefetch instructions (15%) and the copies (4%), no function has 3%. An estimate of the floor, from the fields that each step reads:

| Part | Count per publish | Time |
|---|---|---|
| Cache lines beyond the core's own cache. A follower's append prefetches about 39, of which 17 are the shard's and the group's own fields | About 110, at 5 to 10 ns | 0.6 to 1.1 µs |
| Copies: the proposal, three logs, two appends, three stores, two feeds and two deliveries | 13 of 250 B | 0.3 µs |
| The logic with everything in the cache: [three brokers](broker-cache-misses.md), and an assumed 0.4 µs for the gateways | | 1.5 µs |

That is 2.4 to 2.9 µs if nothing overlaps. Half needs fewer replicas' states per core, which means fewer shards, or fewer layers of frames. Rejected on paper:

- **Packing the shard's hot fields** into 8 lines instead of 11 saves about 0.5%.
- **An immediate report from the first follower only,** on lanes, saves about 2%, and makes the leader's subscribers wait for that one follower.
- **A topic queue inside the SDK's first publish** saves one of two pool round trips, about 3% of a client, and would keep a resolved payload alive.
  The producer is still a third of a generator's time in Go, mostly cache misses on entries that have waited for their acknowledgments.

## Latency against bc64e2f

Commit 8c6c10e on a 32-core AMD EPYC VM, six server cores as six hosts, 5 s per run, alternating. Every run was correct. I ran two benchmarks at once on
halves of the VM to save time, which was a mistake: steal time rose as far as 33%. The runs at 0.32 came last and were alone, at least for their later part. A star marks 1% or more of steal time.

| Workload | bc64e2f: p50; p99 (ms) | 8c6c10e: p50; p99 (ms) |
|---|---|---|
| `backend.toml` at 0.26 | 3.1\*, 3.0\*, 3.1\*; 41, 20, 15 | 5.9\*, 3.6\*, 2.9; 203, 27, 5.7 |
| At 0.29 | 5.7\*, 4.9\*, 4.1\*; 84, 78, 13 | 413\*, 5.3\*, 4.4\*; 3,020, 155, 15 |
| At 0.32, 480,000 publishes/s | 5.0\*, 3.7, 4.2; 59, 8.4, 7.8 | 5.1\*, 3.5, 3.5; 16, 8.0, 8.1 |
| At 0.32, `--hosts 3` | | 562\*, 7.8\*, 7.3\*; 3,842, 123, 25 |
| `peak.toml` at 0.022, small topics | 0.21\*, 0.25\*, 0.22\*; 2.6, 2.4, 1.8 | 0.38\*, 0.27\*, 0.20; 35, 15, 0.73 |

Only the row at 0.32 has quiet runs of both, and there they are equal. Core NATS had 5 to 33% of steal time, so there is no ratio to it.

## Scans as a job

A gateway keeps up to 256 scans outstanding per broker, and the broker served all that one read held before the appends behind them. A queue deferred them to
the catch-up class, and was deleted when a measurement showed no gain. On three hosts with 300 MB each and 3,000 publishes/s, 400 filters without a match started from
the earliest message on one gateway. The p99 of live messages in the following seconds was 3 to 11 ms with the queue and 4 to 12 ms without it, in three alternating
runs of each. The busy machine's own p99 was 1 to 8 ms before the first of them.

## Against 4feb343

**A regression.** With both builds on the same cores, 3b22a7b took 6% more time in Go than 4feb343, and 4% more in all; on a quiet machine its median was 9 to 30% higher.
Half of the increase was in ingress and the native protocol, where admission, the age check and the route each missed the cache in turn. `FindWindow` now loads the three
together; that gain was not measured by itself. In the handlers of peer frames, with variants that alternated every 53 ms on six nodes:

| Change | Time per byte | Kept |
|---|---|---|
| Prefetch batches of 4, 8 and 32 KiB instead of 16 | −3%, −2%, +5% | 4 KiB |
| No prefetch of the log for a proposal that a follower forwards | −3% | Yes |
| No prefetch of the log's tail; of the store's tail beyond the header | 0%; +2% | No |

[lanes.md](lanes.md#shorter-waits-at-each-hop) has the changes to the loop. Each search of `bench/figures/measure`, in thousand publishes/s:

| Series | This release | 4feb343 | c4897ce | Core NATS |
|---|---|---|---|---|
| 6 cores, 5487a39 | 354, 429, 390 | 390, 390, 429 | 354, 354, 354 | As three servers, no load from 124 up |
| 6 cores, befb40b | 354, 354, 390 | 390, 354, 354 | | As one server: 265, 265, 265 |
| 18 cores, 5487a39 | 742, 817, 899 | 817, 817, 742 | 676, 676, 559 | 330, 273, 300 |

On 18 cores, six NATS servers had the best p99 of 3, 6, 9 and 18, in single runs with up to 7% of steal time. From about 750,000/s on, a process that only sleeps on the
servers' cores paused for 14 ms or more with every Hivelane build. [The hypervisor causes that.](#the-pauses-on-18-cores)

| Target | Result |
|---|---|
| 1.3 times the capacity on 6 cores, and 1.2 times on 18 | **Missed:** 0.95 and 1.0 times |
| 3 times core NATS on 18 cores | **Missed:** 2.7 times |
| Under 5 ms with a preempted core | Met: 1.7, 2.1 and 1.8 ms. The time until the node steps aside is not in these runs |
| MQTT with TLS at 0.055 passes three of three runs | **Missed:** the surge had 38, 54 and 33 ms, against 32, 28 and 32 for 4feb343, and 34 against 36 in an earlier pair. So 4feb343 had not regressed; this release may have |

**The distance to the roofline.** At 420,000/s on 6 cores a publish takes 14.2 µs. The roofline is 5.0 µs: 4.4 for the socket calls that 5 ms require, 0.4 for a
prototype without failure handling, and 0.2 for the loop.

| Part | Share | µs |
|---|---|---|
| Socket writes | 32% | 4.6 |
| Socket reads | 16% | 2.3 |
| Page faults of the growing window, and the kernel's other work | 6% | 0.9 |
| Prefetching | 11% | 1.6 |
| Applying, on three replicas | 10% | 1.4 |
| The other Go code, in which only the copies (3%) exceed 1.5% | 24% | 3.4 |

An overloaded cluster, whose socket calls carry large batches, still took 9.4 µs, of which 6.2 in Go. So batching the socket calls cannot give more than 1.5 times. The [next section](#the-listed-options-each-built) replaces these estimates:

- **Batched submission** was [measured before](socket-write-cost.md), and entering the kernel is 1.3% of this profile.
- **Shorter headers, and one frame for many shards.** Decoding the group header is 0.4%, and the per-shard cost is cache misses, which a shared frame keeps. On a compressed
  trunk, everything but the payloads is [260 of 1,720 B](trunks.md).
- **No payload back to its host, and one copy per host.** All copies together are 7% here. In a large fleet, a message's publisher, replicas and subscribers rarely share a host.
- **Cheaper duplicate detection and fewer clock reads.** The producer's lookup is 1%, and the clock 0.4%.

## The listed options, each built

**Method.** Bytes come from the simulator: payloads of 200 B, two subscribers on random nodes, 256 shards, and all sockets including the clients'. Each cell is one run.
Latency comes from `backend.toml` on an otherwise idle 32-core AMD EPYC VM, with variants that alternate every 97 ms within runs of 17 to 24 s (e23cbeb has the switch, and 078d700 removes it).
Its cells have the change in three runs: 390,000/s and 420,000/s on 6 cores, and 825,000/s on 18. Two equal variants differed by up to 1% in the median and 3% in the p99.

### Fewer bytes and frames

| Option | B per publish, 3 hosts of 2 nodes | 12 hosts of 4, paced and compressed | Median latency | Kept |
|---|---|---|---|---|
| Before | 1,770 | 2,364 | | |
| Varints in the headers of appends and reports (bc266ee) | −151 | −146 | +8, +8, +4% | No |
| That, and packed entry and publish headers (3f77628) | −67 more | −49 more | +23, +32, +20% in all | No |
| Those, and no payload back to the follower that forwarded it (e76ac76) | −147 more | −39 more | +31, +29, +5% in all | No |
| Varints, and one frame for all shards of a link (dd845c4) | +5 more | +10 more | +7, +8, +2% in all | No |
| One copy per host for its subscribers (e0aec8d) | 0 | −15 | Not run: three hosts send no feed over the network | No |
| **Headers as bit fields, with the long frame as a fallback (fa7a468)** | −126 | −115 | **−5, −7, −1%** | Yes |

9262936 reverts the rejected ones. Their run on 18 cores had 7% of steal time.

- **I expected the varints to be free.** Each frame is encoded once and decoded twice, for the prefetch and for its handler. Two words of bit fields save nearly as much and decode faster than the long frame.
- **An echo instead of the payload** costs nothing measurable beyond the packed entries that carry it. It saves 8% on three hosts and 0.7% on 24, and needs a buffer per leader with its own window.
- **A shared frame** saves 2 B per record and adds 4. The simulator has few records per frame. The real runs, with longer iterations, gained no time either.
- **1,500 B on a fleet would need one copy fewer.** Seven copies of the payload are 1,460 B, and on 24 hosts the two options against copies removed 18 and 5 B.

### A message that has waited passes the pacer

In 35fb457, a feed message flushes its trunk once it is older than the flush interval plus twice the queueing delay. The simulator ran 12 hosts of 4 nodes at 12,000 publishes/s:

| Packets/s per host; seeds | Mean p50, ms | Mean p99, ms |
|---|---|---|
| 6,000; six | 19.1 to 19.9 | 44.9 to 47.5 |
| 4,500; six | 29.2 to 25.1 | 78.6 to 67.3 |
| 3,700; three | 29.5 to 29.0 | 72.7 to 69.6 |

It gains 14% at one budget and nothing at the other two, and needs synchronized wall clocks. 9262936 reverts it. It was not run on a fleet.

### Write policies near the limit

| Variant (e23cbeb) | Median | p99 |
|---|---|---|
| A client is written at most once per ms | +4, +6, +5% | −1, −2, +2% |
| A client is read at most every 0.7 ms | +5, +12, +17% | +1, +2, +20% |
| Both | +5, +24, +16% | +6, +8, +9% |
| Peers are written at most every 0.3 ms | +4, −2, +2% | −2, −4, −2% |
| Twice the quantum | +30, +32, +23% | +18, +32, +22% |
| Two thirds of the quantum | −4, −8, −6% | +8, +3, +1% |
| Rings are read and written every 100 and 50 µs instead of 30 and 10 | +1, +8, +9% | −1, +6, +22% |
| Other goroutines run every 2 ms instead of in each iteration | +3, −6, −2% | −1, −9, −4% |

None is kept. A busy loop already batches as much as its load requires: a socket call that one class saves is spent by another, and the wait is added.

881c793 (reverted by 490879c) extends the clients' turns after an iteration above 1 ms. With a forced collection every 2 s, in three runs on 6 cores, the p99.9 fell from 37, 38 and 30 ms to
26, 15 and 20. But the median rose by 6 to 10%, and the p99 went from 12.5, 11.7 and 8.2 ms to 12.1, 7.3 and 10.4.

A new optimization profile (fb1dd2e) had a p50 of 1.9 ms and a p99 of 7.1 at 405,000/s on 6 cores, and the old one 2.6 and 10.6. Those are medians of six separate runs, whose ranges overlap.
[page-faults.md](page-faults.md#near-the-capacity) has the attempts with huge pages and the collector.

### The pauses on 18 cores

The hypervisor deschedules a virtual CPU; no code in the guest causes them.

- In two traces of all server cores (`perf record -e cpu-clock -e sched:sched_switch`), the timer's samples themselves stop for 6 to 19 ms, also in the middle of user code. Nearly all long gaps are on one core, about once per second.
- Pinned busy loops in C, without any server, have the same gaps. In 5 s, gaps above 4 ms hit 1 of 24 loops, 9 of 28, 16 of 30 and 15 of 32. One core had them once per second in three of the four runs.
- From 750,000/s on, the generator spins on 13 or 14 cores, so the benchmark keeps nearly all 32 busy.

They do not set the limit by themselves. At 900,000/s, two runs each with 14, 12 and 11 generator processes had a p99 of 4.7 and 4.1 ms, 4.6 and 5.0, and 4.6 and 4.5. Only the first had a pause, of 13 ms.

### Three suspected regressions

| Figure | This release | 4feb343 | Verdict |
|---|---|---|---|
| `pub` of one line, median of 41, on three clusters | 9.7, 10.2, 10.5 ms | 9.4, 11.5, 9.6 ms | Equal, as is `sub`. Compiling one regular expression took 1 ms of both, which bbef305 removes |
| Surge p99 of MQTT with TLS, one quiet run of 25 s | 35 ms; by second 7 to 113 | 33 ms; by second 6 to 61 | Equal within the noise. A run of 8 s is decided by its worst second |
| p99 of a kill's second, median of five | 32 ms | 15 ms; **30** without its memory holder | The [removal of that process](stalls.md#the-pause-after-a-kill) causes it |
| Longest pause after a kill, median | 92 ms (58 to 147), of 11 | 51 ms, of 5; without the holder 72 (54 to 128), of 11 | The same. Longer turns for resubscribing clients changed nothing |

### Result

Each search of `bench/figures/measure` at dc16ca5, in thousand publishes/s. The three rounds alternated on one VM, and every run was correct.

| Cores | This release | 4feb343 | c4897ce | Core NATS |
|---|---|---|---|---|
| 6 | 390, 429, 390 | 354, 390, 390 | 292, 322, 390 | 265, 265, 292 |
| 18 | 817, 900, 817 | 900, 817, 900 | 559, 559, 676 | 273, 247, 300 |

| Target | Result |
|---|---|
| 1.3 times the capacity on 6 cores, and 1.2 times on 18 | **Missed:** 1.0 and 0.91 times. One step of the search is 10% |
| 3 times core NATS on 18 cores | **Not shown:** 2.99 times, and 2.7 to 3.6 by round. The rise from 2.7 is a lower result for NATS; Hivelane's is unchanged |
| 1,500 B per publish on a fleet | **Missed:** the short frames save 115 B in the simulator, of the 230 needed |
| Under 5 ms with a preempted core | Met: 1.8, 1.7 and 1.5 ms |
| MQTT with TLS at 0.055 passes three of three runs | Met: the surge had 32, 36 and 37 ms, against 36, 43 and 27. No change aimed at it |

**The distance to the roofline** is still three times: 15.4 µs per publish at 390,000/s on 6 cores, against 5.0. This profile is of 37a9552, before the short frames, at 405,000/s:

| Part | Share | µs | Roofline |
|---|---|---|---|
| Socket writes, with the loopback receiver's TCP processing | 38% | 5.6 | 4.4 for writes and reads |
| Socket reads, of which nearly half sends TCP ACKs | 21% | 3.2 | |
| Page faults, epoll and the kernel's other work | 6% | 0.9 | 0.2 |
| Go | 35% | 5.1 | 0.4 |
