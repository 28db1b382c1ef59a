# Latency during a repair

[stalls.md](stalls.md) continues this entry, and corrects its guess about `fdatasync`.

## Problem

After one of 6 combined nodes was killed under `backend.toml`, p99 over the rest of the run was under 5 ms in one of three runs.

The timeline by second shows that the failover itself is over within a second. The damage comes 3 to 6 s after the kill, when the
catalog marks the broker down and half of all shards get a new member at once. For a second or two, p99 is 10 to 70 ms.

## What the survivors do then

From `perf record` on all nodes, by time since the kill. The figures are CPU time per node.

| Work | Cost | Change |
|---|---|---|
| Backfill at 256 MB/s faults in 2 MiB pages. On this virtual machine, a page that the hypervisor must back takes 6.5 ms, and one offload touched up to 8. | Stalls of 6.5 ms, back to back | One page per offload, later replaced by small pages. The benchmark also reserves memory for a repair. |
| The copying itself | Proportional to its rate | Paced by the queueing delay of its requests, from 256 down to 16 MB/s |
| One catalog change with 568 shards: the Raft entry, two gob decodings, the table, 100 learners, their snapshots and reconfigurations, and often a garbage collection | 60 to 130 ms within 0.7 s, in bursts of 3 to 8 ms | 64 shards per 100 ms |

## Results

`backend.toml` with a `kill` fault at 4 s, `--combined 6`, on an otherwise idle 32-core machine. Variants alternated, and every
run was correct. *Steady* is p99 over the run without the 3 s after the kill, and *worst* the p99 of the worst second from then on,
both in ms for the worst subscriber group.

| At c13eaad, scale 0.18, 14 s; p99 before the kill 2.1 to 6.1 ms | Steady | Worst |
|---|---|---|
| Neither change | 9.1, 6.9, 8.0, 10.6 | 42, 30, 55, 67 |
| Paced backfill | 8.6, 6.5, 3.1, 5.5 | 50, 74, 12, 19 |
| Paced backfill and batches (kept) | 8.5, 6.0, 6.6, 4.4 | 21, 11, 15, 32 |

Both together cut the worst second to about a third. The ranges of each step alone overlap, and the batches do not improve the steady
figure. **The target is still missed**: one of four runs is under 5 ms, and P6 does not hold in the second in which a repair starts.
In every run of the kept variant, p99 was at most 5.0 ms again by the end, 9 s after the kill.

An earlier series, before the batches, compared the fixed rate with the paced backfill and one page per offload at scale 0.17. It showed no
gain: steady 5.2, 5.9 and 4.4 against 4.9, 6.7 and 4.4, and worst 18, 16 and 18 against 26, 40 and 12. These runs retain only about
10 s of messages, so they say little about a long backfill.

The batches cost time. With 1 GB on each of five brokers (`journal/experiments/repair_time.py`, on a busy host), all groups had a new
voter 1.2 s after the detection instead of 0.4 s. The copy was complete 4.9, 5.5 and 9.0 s after the kill, against 6.6 to 8.8 s before.

## What remains

At scale 0.08, the two seconds of a repair still cost each node 32 ms of backfill, mostly in writing to new pages, 24 ms of Raft
and its disk writes, 18 ms of gob and 18 ms of building reports. Each catalog change costs a node about 3 ms in one piece, on the
only core that it has. Not tried: a cheaper encoding, one decoding per change instead of two, reports of changed replicas only, and
deletions in the same change as the next batch. With 60 brokers a failure moves 51 shards, which is one batch; that was not measured.

## Spreading the repair further

A log of every loop iteration above 1.5 ms, at scale 0.12, had 50 to 80 stalls on the five survivors during a repair. Nearly all were turns
of the catalog's goroutines, of up to 4.2 ms. About three quarters of the gob time is the compilation of types by each new decoder.
At 0.17, the loop's own reads stall as often. Slower schedules, p99 of the repair's worst second in two runs on a busy machine:

| Shards per batch; interval; interval between deletions | Worst second (ms) |
|---|---|
| 64; 100 ms; 200 ms (kept) | 34, 14 |
| 64; 100 ms; 1 s | 17, 18 |
| 64; 250 ms; 1 s | 45, 17 |
| 32; 125 ms; 1 s | 72 with steal time, 7.7 |

None stays under 5 ms, and the slower ones delay redundancy by a second or more. Five survivors of a cluster at 70% of its capacity are at
84%, where a p99 of 3 to 5 ms leaves no time for a stall of 2 ms.

## Wrong guesses

- **The backfill's rate was the main cause.** It was the first change, and by itself it did not remove the spike.
- **`fdatasync` holds the only processor until the runtime's monitor takes it back, for 10 to 20 ms.** In the two runs on
  disk whose log of stalls covers the repair, no wait for other goroutines exceeded 5 ms. Runs on tmpfs had the spike too.
- `GOMAXPROCS=2` on the same core showed no gain in that series, but it was spoiled by an imbalance between the brokers that was fixed later.

## A window instead of a rate

On 24 virtual machines, a host that returned needed 95 s for about 1.6 GB, although the load had ended after 10 s. The interval between requests
was four times the mean excess of a round trip over the shortest one, so 2 ms of jitter gave the floor of 16 MB/s. One request per shard
also limited a shard to 128 KiB per round trip, and a host's brokers shared 256 MB/s whatever its network.

| Option | Result |
|---|---|
| A higher tolerance in the same formula | Not built. A rate does not fall when the link does, and the floor alone overloads a link of 100 Mbit/s. |
| A window with a fixed target above the shortest round trip | Not built. Those machines have 2 ms when idle and 20 to 40 ms under load, so the target is either too low under load or adds 40 ms to an idle link. |
| A window whose target is 10 ms above the delay during probes | 51% of a simulated link with a round trip of 20 to 40 ms, in a run that the simulated socket buffers also limited. |
| The same with a quarter of the round trip added (kept) | 77 to 84% with larger buffers; 93% with 5 ms of jitter each way; 98% on a fast network. |

A probe shrinks the window to one request for 200 ms of every 2 s. Probes follow the wall clock: with separate ones, each broker of a host would take its
siblings' queue for background delay, and all would raise their targets in turn. Clocks that disagree only raise the target to its limit of 50 ms.

Real processes in network namespaces, each host behind a token bucket in both directions, with 3,000 publishes/s beside the repair. One host is restarted.
The bursts are 4 MB of UDP every 40 ms, which leaves 130 MB/s and delays packets by up to 17 ms. The kernel had no `netem`, so the longer round trips ran only in
the simulator. One run each on a busy machine; the first two runs of the window were without the quarter of the round trip.

| Hosts × nodes; link; data | Rate (4feb343) | Window | p99 before and during the copy, with the window |
|---|---|---|---|
| 4 × 2; 230 MB/s; 1 GB | 164 MB/s | 225 MB/s | Not recorded |
| 4 × 2; 230 MB/s with bursts; 1 GB | 16 MB/s | 122 MB/s | 17 and 26 to 31 ms |
| 8 × 2; the same | | 120 MB/s | 16 and 25 to 29 ms |
| 4 × 4; 12.5 MB/s; 126 MB | 12 MB/s, with 2 lost links and quarantines | 11 MB/s, with none | 5 and 27 to 36 ms; 106 ms in the first second |

The price is that queue: about 10 ms for the traffic of the receiving host, for an eighth of the time.

## The resulting triggers and pace

| Event | What the catalog does |
|---|---|
| A broker restarts, with its directory or an empty one | Gives it its shards back as a new member, at once. |
| A broker is silent for 4 s (`--repair-delay`) | Marks it `down` and rebuilds its replicas on other machines, if there is a spare one. |
| A broker has lacked links to at least half of the other machines for 2 s (half of `--repair-delay`) | Marks it `partitioned`, and treats it as down until it has all its links. Of two brokers it takes the one that lacks more links, and none if that would be half of the brokers. |
| One link has been broken for 2 s | The same for one of its ends, if neither is overloaded and three quarters of their other links are within 100 ms of their idle round trips. |
| Half of the brokers or more are unreachable | Waits 30 s first, because a network fault is more likely. |
| A broker is silent, or lacks a link while its others are slow, but most machines had a link to it in the last 2 s, or the network is [congested](../docs/architecture.md#failure) | Waits 30 s first, because congestion looks the same and a repair would add to it. |
| A node cannot reach the catalog's leader | Nothing: its traffic goes through up to four other brokers. |
| A broker joins, returns or is undrained | Rebalances, once no other has joined for 2 s (20 s at most). |
| A shard's leader is not its preferred one | Nothing: the leader passes the leadership on once that member is in sync. |

A repair yields to live traffic:

| Step | Pace |
|---|---|
| Starting | 64 shards per 100 ms. |
| The state | Written and read in parts of 256 KiB, at up to 500 MB/s per leader. The leader applies nothing of that shard while it writes the state; the followers go on delivering. |
| The stored messages | The network capacity that is left, from many brokers at once, up to 256 MB/s per receiving broker. On a link that it fills, it adds about 10 ms and a quarter of the round trip. However full the link, it may copy half as many bytes as live replication stores on that broker. |
