# The slow seconds of real phones

## Problem

`real-phones.toml` with all roles on each node kept a p99 of 5 ms up to a scale of 0.00275 per core. The target was 0.0044.
At that scale most seconds have a p99 of 3 ms, and a few have 50 to 340. A run passes if under 1% of its messages are late, which is 1.2 s of a run of 120 s.

## Method

The runs had 6 nodes on 6 cores as three hosts, at 0.0264, on a quiet 32-core VM. That is 14,800 connections and 6,700 publishes/s per node. The loop then spins for 7 to 10% of the time, since its batches shrink to fill the rest.
A temporary build logged each iteration above 1.2 ms, which a script joined with `perf` samples. Other temporary builds collected every 30 s, and reported the share of messages above 5 ms. `GODEBUG=gctrace=1` listed the collections.
Every run was correct. Allocation rates are from heap profiles of three nodes at 0.010, on a busy machine.

## What a collection costs

A node's live heap is 330 MB with the ballast, and has 1.2 million objects at three quarters of this load. A cycle marks for 120 to 210 ms of CPU time. The runtime gives it a quarter of the only processor, so it lasts 0.3 to 0.8 s, in slices of 7% of its age.
Most messages pass that node or wait for it. **So one node's collection delays about half a second's messages, and six simultaneous ones delay no more.**
The runtime collects at least every 2 minutes. Six nodes at their own times thus use up the 1% more than twice, even without any garbage.

## Changes

| Change | Its own gain |
|---|---|
| All nodes collect at each multiple of 116 s on the wall clock | One episode per period instead of one per node. 9bf675b9 had one or two in each of three runs of 30 s, and a p99 of 42, 32 and 28 ms |
| A node collects as soon as a burst of allocations has ended | The connects leave a random part of the headroom. Without this, one of three runs of 30 s had a second with 45 ms, probably from that. With it, six runs had one unscheduled collection, on a node with the next row's bug |
| The headroom's update is polled | It ran in a `runtime.AddCleanup`. A broker sets `GOMAXPROCS` to 2 for each write of a file, and the runtime leaves a queued cleanup on the processor that it then removes. In three of six runs a node stayed at a goal of about 620 MB instead of 1,650 |
| The scans of clients and backlogs run in the loop's idle time | They took 13 to 29% of the loop in its longest busy periods. A step now waits until the loop has no other work, or for 50 ms once if it is saturated. Not timed by itself |
| The backlogs' calls use `encoding/gob` after `finalize`, and a broker decodes only its own shards' cursors | JSON held the processor for up to 4 ms at a time. It and the decoded cursors were about 1.3 of a node's 8.7 MB/s of garbage |
| No allocation per replica in the report and the sweep | 1,027 allocations per report of 256 replicas became at most 8, and 1,024 per sweep none. That was 0.6 MB/s |

After the first, fourth, fifth and sixth, three runs of 30 s had a p99 of 12, 3.3 and 14 ms, alternating with those of 9bf675b9 above. None had a scheduled collection.
The first had the episode of the second row. In the third, under `perf`, the loop's ordinary reads and writes were slower for five seconds, probably from a slow virtual CPU.

**Costs.** A collection now delays every message instead of most, and a message can wait at each of its hops: that second's p99 was 34 to 113 ms. A burst costs one more collection. On a saturated node, a scan starts 50 ms later.

## Result

**The target is missed.** Two runs of 120 s at 0.0044 per core had 7.3 and 4.3% of the trips' messages above 5 ms. Their VM was not quiet: its virtual CPUs waited 141 and 96 s for the hypervisor, against about 1 s in each run above.
Each had one scheduled collection on all six nodes, and no node reached its heap's goal. Two things stand in the way:

1. **The one collection.** It made about 0.5 s of messages late in the quiet runs, and over 1 s in the second long run, where it marked for 250 to 300 ms. That alone is 0.4 to 1% of a period.
2. **The ordinary seconds.** In the long runs, the median second had 0.5 to 1.4% late. With under a tenth of the time idle, a slower virtual CPU becomes a queue at once. The mean cost is flat: the kernel's sockets take about half, and only the prefetch and the clock exceed 2% besides.

The [longer turn of a late fan-out](write-scheduler.md#a-fan-out-on-a-busy-loop) may be part of the second. Quiet runs before it landed had a p99 of 3 ms in most seconds and 110 to 200 ms for the hot topics, and those after it 4 ms and 54 to 65.
With the variants alternating each second in one long run, the median second had 0.52% late without that turn, 0.68% with it, and 0.94% if the deliveries' turn grew too. That is within the noise, so it stays.

Two changes followed those runs, and were not timed on the quiet VM. The burst's rule had started three collections 5 to 9 s into the load, and now applies only at the check that finds the burst's end.
And the leader of shard 0 made about 4 MB/s of further garbage in restricting the cursors to each host's shards, which it now skips for a host that has all.
One run of 120 s with both, on three nodes at 0.010 on a busy machine, had a single collection, on all nodes at once, and a p99 of 10 ms.

`backend.toml` at 480,000/s on 6 cores had a p99 of 6.0, 4.7 and 7.6 ms, alternating with 6.4, 4.5 and 5.3 for 9bf675b9. That shows no gain, and cannot exclude a loss. The run on 18 cores was not repeated with these changes.

## Options that were not taken

| Option | Result |
|---|---|
| A runtime whose worker yields after 150 µs and takes 10% | A reviewer's prototype had 4 to 13 ms at 0.004 per core, against 12 to 80 without it. `go install` would lack it. It is the only known way to make a collection harmless |
| TLS records outside of `crypto/tls` | That prototype's live heap was 135 instead of 220 MB. It would also remove the 24 B that each read of a record allocates, which is 1.6 MB/s. Not worth the risk on a public port |
| No `SO_LINGER` per delivery | 4% of a gateway's work. It brings [K33](bugs/bug-K33-tls-clients-stop.md) back |
| Huge pages for 2 GiB of the heap instead of 512 MiB | I expected page walks to dominate the marking. It took 116 to 199 ms against 137 to 210, in three runs each |
| A longer period, with the runtime's own switched off | Each minute costs about 400 MB per node, and a run that has the collection is no better |
| A session's value overwritten in place | 1 MB/s. Results and snapshots alias the value, and the garbage no longer decides when a node collects |
| A short log keeps its capacity for some seconds | Built and removed. Its 0.7 MB/s did not change, and is probably the logs' first growth |
| Fewer objects | They are spread thinly: 30% are the brokers' records, and no other site has a tenth. One allocation for a record's key and owner would save 5% |
| A sleep of 1 ms after each step of a scan | It would also slow `hivelane groups` on an idle cluster, by about 0.7 s with 1,024 shards on three brokers |

**Wrong guesses.** I expected the garbage to be the problem. It sets the memory, but the runtime's 2 minutes set the number of collections.
The catalog's status seemed to take steps of 2 to 10 ms in a profile, but those were consecutive short steps: the logged iterations had none of its above 1.2 ms.
A comparison of 9bf675b9 and this round's fixes found about 3% more CPU time, in parts of at most 0.5% each: the send window, the list of sent records, the early save and the sweep. None was changed.
