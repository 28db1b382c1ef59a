# Stalls of the event loop, and the pause after a kill

## Problem

`peak.toml` at 0.1 had pauses of 114 to 416 ms without a fault, a repair's worst second had a p99 of 13 to 56 ms, and the pause after a kill
reached 360 ms. Nothing said whether a given stall was the host's or ours.

## The instruments

**The recorder** (`eventloop/stall.go`) reads the clock three more times per iteration, and calls `getrusage` at most once per millisecond. That call takes 1.4 µs.
An iteration over 5 ms gets a cause from the phase times and the differences of the counters. Its limits:

- A stall in which the hypervisor backs a page counts as CPU time. One fault on a huge page took 6.5 ms, and the recorder named only its phase.
- `collector` means that a cycle was active, not that it took the time. `snapshot` and `table_growth` rested on estimated costs and on process-wide counters. No benchmark run showed them, and they were deleted.
- The runtime does not publish whether it is marking. The recorder compares its numbers of pauses and cycles.

For the work below, the threshold was 1.5 or 2 ms, and the samples of `perf record -k mono` were matched to the stalls by time.

**The probe** of the benchmark has a thread on each core that sleeps for 5 ms at a time. The first version took the maximum over all cores, and
reported 135 ms in a run in which no server stalled for more than 21. The generator's cores now count apart.

## The pause after a kill

It was not the election. Linux frees a process's memory before it closes its descriptors, so the peers saw no reset until then. For a process that
only holds small pages, the time from SIGKILL to the end of its socket was 47 ms with 0.25 GiB, 144 ms with 1 GiB and 600 ms with 4 GiB. From 2 GB on,
the link timeout of 300 ms comes first, which explains the tail of 360.

| Option | Verdict |
|---|---|
| Huge pages for the messages | Frees faster, and brings back the [stalls of 6 ms](page-faults.md). |
| A thread without descriptors that exits last, under `SCHED_IDLE` | Nothing orders the exits: it ended last in 1 of 28 kills on one core of a busy machine, and in 7 of 14 on many (ffd67f8, reverted by a775301). |
| A shorter link timeout | It would turn pauses into elections. |
| A second process in the address space (in 4feb343; since removed) | The dying process only drops a reference. It takes 40 lines of assembly, so it exists for amd64 alone. |

The kernel's OOM killer ends every process of an address space, so that death is as slow as before, as is a kill of the whole cgroup.
The process also left a zombie at each restart in a container, and doubled the memory that `ps` shows. Without it, the kill of a broker of 2.3 GB pauses delivery for 330, 332
and 368 ms instead of 11, 12 and 26, in alternating runs. That is the pause of a power failure, which a cluster must bear anyway.

**The holder returned for MQTT clients.** Its removal had counted only the peers, which have a link timeout. A stock MQTT client has none: it waits for the close, and then 1 s more.
The restart waited as long. A node with all roles and 9.2 GB was killed, one run each:

| Option | Result |
|---|---|
| As before | The phones paused for 2.74 s, and the SDK's clients for 0.91 s |
| The messages in a memfd that outlives the mapping | Not built. I expected the time to be in freeing the pages, but unmapping alone costs as much. A test program closed its socket after 135 to 159 ms per GB, or 73 to 80 with `MADV_RANDOM`, against 114 to 152. Filling took 1.8 times as long |
| The supervisor keeps a copy of each client's socket | Not built. Every accept and close would need a message, and one process's file limit would hold for the whole host |
| The supervisor resets them with `pidfd_getfd`, as for a hung node | Not built. That call is refused for a process that is exiting |
| **The holder, only for supervised brokers with clients** | 1.28 s and 0.03 s |

The supervisor now reaps a holder that it has adopted. The OOM killer, a kill of the cgroup, a kill by the command line's text and other processors than amd64 still have the long pause.

A second cause appeared only within 30 s of a slow fault: kills then paused delivery for 480 to 890 ms. A follower refused a quarantined candidate for 400 ms.
My first fix exempted a candidate with a longer log, and the pauses stayed at 512 to 696 ms. With equal logs, the quarantined survivor also refused the
healthy one, by the tie-break of member IDs. The preference now holds only if a quorum exists without the candidate. In `verify --hosts 4 --cores 2 --seed 3018707894`,
the two such kills of the first minute fell from 512 and 668 ms to 52 and 23.

## The stalls of a repair

Five survivors at scale 0.1, CPU time of all five in the 1.4 s of a repair:

| Cause | Total, and longest piece | Change |
|---|---|---|
| Backfill, nearly all of it page faults | 170 ms | The rate follows the share of the broker's messages that it copies |
| The catalog's disk writes | 74 ms; 2 ms plus the waits for the disk | A second processor during the write |
| Reports | 56 ms; 1 ms | Parts of 128 replicas, and 25 ms instead of 10 before the first repetition |
| Scans of feeds after route changes | 57 ms; 1 ms | Prefetching, whose gain was not measured |
| gob | 50 ms; 1.5 ms | Yields around each decoding |
| Garbage collection | 45 ms; 3 ms, and iterations of up to 9 ms | The sweep now alternates with the loop. Marking is unchanged |
| A status query or a first placement, on the catalog's leader | 9 to 13 ms and 40 ms, in another run | Yields every 64 shards or 4,096 steps |

**Yielding did not work at first sight.** Every 4 ms the loop parks so that the runtime polls the network, and the runtime polls only when nothing else can run. A goroutine
that yields therefore ran to its end in that park: 22 steps of 0.5 ms in the test. The park now has a deadline.

**`fdatasync` does hold the processor,** which [an earlier entry](repair-latency.md#wrong-guesses) had dismissed because this disk is fast. The longest gap of a busy loop on one core,
during two writes with `fdatasync`, as the median and the maximum of 25, in ms:

| Disk | One processor | Two during the write |
|---|---|---|
| This machine's | 1.8, 4.4 | 0.42, 0.75 |
| The same with 3 ms more per call | 8.5, 11.5 | 0.71, 1.1 |

Yields between the pieces of the file's hash were built first, and removed: they could not divide the wait.

A separate session for bulk transfers was not built. A backfill frame is 128 KiB and a snapshot part 256 KiB, which take 0.1 and 0.2 ms at 10 Gbit/s, and no stall was traced to them.
That is no evidence for slower links. Snapshots, backfill and feed moves did not become scheduler jobs either: each already does a bounded piece per `Poll`.

## Results

`backend.toml` at 0.18 with `--combined 6 --warmup-s 2 --duration-s 14` and a kill at 6 s, alternating on a quiet 32-core AMD EPYC VM. Before is 3440123 without the
memory holder, and after is 8013a18, both with a threshold of 2 ms. Every run passed.

| | Before | After |
|---|---|---|
| Longest pause (ms) | 100, 96, 104 | 47, 48, 68 |
| p99 of the worst second from 1 s after the kill (ms) | 6.7, 4.8, 9.3 | 5.1, 6.1, 4.3 |
| p99 of the worst second before the kill (ms) | 3.0, 2.4, 24 | 2.4, 2.6, 3.3 |
| Stalls of the cause `goroutines` during the repair | 36, 26, 41 | 2, 1, 1 |

The pause is the holder's gain, and the stalls are that of the yields and the second processor together. The ranges of the worst second overlap, and **5 ms is still missed** in two runs
of three. The old code was also far better on this host than the 13 to 56 ms of earlier series. What remains is marking, and reads of 2 to 3 ms. A cycle takes 7 to 15 ms of CPU time at a
quarter of the core, which five survivors at 84% do not have. Its slices grow with the cycle's age, and the runtime has no setting for either.

**The backfill's share.** `journal/experiments/repair_time.py`, with 1 GB on each of five brokers and a load average of 50, in seconds from the kill to the end of the copy:

| Rate for all of a broker's messages | Time |
|---|---|
| 256 MB/s | 9.8, 10.5, 11.0 |
| 384 MB/s (kept) | 13.2 when the catalog's leader was killed, of which 5.9 were detection; 7.7, 7.3 |

The earlier pace took 4.9 to 9.0 s. What the lower rate gains in latency was not measured by itself.

**A long repair,** one run at 0098366: the same load with the kill at 29 s, when the broker held about 1 GB, on a host with 3% of steal time. By the servers' resident memory,
the copy ended about 9 s after the kill. The p99 by second from then on was 16, 5.2, 7.7, 7.4, 14, 24, 12, 5.6, 5.2 and 3.9 ms, against 3.6 to 5.7 before: **a miss**.
The run's longest pause was 265 ms. It was not located in time; the p99 of the kill's second is that of the runs above with a pause of 50 ms.

**`peak.toml` at 0.1** on 20 cores for 60 s, at 8013a18: it passed, with 1.5 ms for the small topics. The nodes had 49 stalls above 5 ms, 47 of them the host's (up to 21 ms) and 2 the
collector's (6 ms). The slowest small message took 21 ms, in a second in which the probe saw 18. The report's pause, which includes the warm-up and reconnects, was 65 ms for the trips
and 112 ms for the surge topics. The pauses of 300 to 416 ms did not recur, and their cause remains unknown.

## The catalog's leader among hundreds of nodes

With 192 nodes, the catalog's goroutines held the leader's event loop for 364 ms, and its links timed out. The loop resumes only after every runnable
goroutine has run, so the yields inside each of them do not help when there is one per node.

The measurement used real agents over loopback: the leader in a process with one processor, and 255 brokers with modeled groups and 450 gateways in another.
The figures are the leader's CPU time in one yield, on a busy machine.

| Version | All nodes start | All brokers ask for the status | A third of the brokers stop |
|---|---|---|---|
| Before (one run) | 88 ms | 639 ms | 22 ms |
| Slices of 4 ms behind a mutex, and a cached status (three runs) | 40 to 43 ms | 9 to 408 ms | 11 to 22 ms |
| The slices behind a channel (kept; three runs) | 18 to 26 ms | 12 to 15 ms | 14 to 27 ms |

A contended `sync.Mutex` switches to the next waiter within `Unlock`, so all waiters passed the check before any had used time.

The same runs exhausted 20,000 file descriptors once the brokers had stopped. A route search asks three relays, and a relay that could not reach the
destination started its own search, so the searches for a dead broker spread to every broker. Limiting their depth to two took the other nodes from
19,400 dials/s, which was all that their process could make, to 1,600 to 1,700. Only then was the cluster healthy again after 11 s.
