# Page faults and garbage collection in the tail

## Problem

At 70 to 100% of capacity, some runs had a p99 of 4 ms and others of 20 to 45 ms, with no steal time. A trace of the longest
step of each loop phase showed stalls of 6 to 11 ms on all six nodes in the same seconds, outside the loop.

They were faults on huge pages. A broker's retention grows by 50 MB/s until the window is full, and another goroutine touched
each new 2 MiB slab ahead of use, on the same core. That takes 0.1 ms if the hypervisor already backs the memory. If not, it took
5.3 ms on average and 16 ms at most, and a fault cannot be interrupted. The benchmark did touch all memory before a run, but
the guest reports free pages to the host every 2 s, which takes them back. An earlier entry had called this "a wrong lead".

## Options

`backend.toml` on 6 cores, on the development VM. The p99 is that of the worst group.

| Option | Result |
|---|---|
| Touch the memory before the run | 0.27: p99 41 ms in a run of 7 s. |
| The benchmark holds it, and frees it 200 ms ahead of the servers | 0.27: 4.7 and 5.0 ms in runs of 4 s, but 21 ms in one of 25 s at 0.28. Each report still takes what is free just then. |
| One slab per offload instead of up to eight | Shortens the stalls during a repair; they remain 6 ms each. |
| Messages on small pages, 32 KiB per fault call, on the loop | 0.28, one run of 14 s each on a busy host: the median second's p99 fell from 5.5 to 4.5 ms, and seconds above 10 ms from four to one. |
| The same with 128 KiB per call | No difference. |

Small pages cost 3.2% of a saturated node while its window grows, against 0.5%, and nothing once expiry frees what publishing
needs. They are the default, because a stall is paid in the tail and on the machines that are easiest to rent. Choosing by the
duration of the last fault would have picked small pages within seconds on every machine that was measured.

The tables are read at random and grow slowly, so they stay on huge pages, now apart from the messages. The benchmark keeps its
reserve: it serves every target alike, and cold small pages cost about 16 µs each.

## Garbage collection

The message path allocates nothing, but subscriptions and catalog reports make about 1 MB/s. With a heap of 40 MB a node
collected every 16 s, for 35 ms, of which 10 ms on the loop's core. Six nodes together spent 1.3% of the time so, which is
inside the p99. A higher `GOGC` would multiply a heap that retained messages can make large, so a broker has an untouched
ballast of 64 MiB instead. Its own effect on the p99 was not separated from the noise.

## Near the capacity

On 6 cores at 405,000 publishes/s, most periods of 97 ms have a p99 of 4 to 8 ms, and up to four in 10 s have 40 to 70. Marking then takes 38 to 61 ms, of which 11 to 17 on the
collector's worker, and the loop's iterations reach 6 to 13 ms. Without the periods above 15 ms, four runs had a p99 of about 6.0, 3.6, 4.1 and 4.8 ms instead of 6.9, 6.3, 4.8 and 5.5.
**This is the largest known loss that is not socket time.** I suspected the pacer of prolonging these episodes; it never acted in them.

| Option | Result | Kept |
|---|---|---|
| A ballast of a sixteenth of the memory limit, up to 256 MiB (48d2c64, reverted by 87a6aa1) | No collection instead of six per run, but at 435,000/s a p99 of 38, 375, 206, 35, 329 and 10 ms against 39, 15, 34, 12, 15 and 11. Probably each burst faults in cold huge pages | No |
| A ballast of 256 MiB, and 128 MiB of the heap resident from the start | A p99.9 of 10 ms instead of 33 and a p99 of 6.8 instead of 7.1, as medians of six | No, and not committed: it only postpones both costs beyond a short run |
| Messages on huge pages until a fault takes 1 ms (2054920, reverted by dafc863) | Median −2, +2 and −1%. Six faults took longer, in three runs of 16 s | No |

Not tried: egress topics and subscriptions without pointers, which would shorten the marking.

## Huge pages after all

At 600,000 publishes/s, faults on small pages took 0.46 µs of a publish's 10, which made them the largest single cost
outside of the sockets. The last option above was therefore measured again, and is now the default
(`retention/page_size.go`). Its earlier runs, at 405,000/s, had not shown a gain; why is not known.

The size of the next slab's pages alternated every 97 ms, at 520,000/s on 6 cores of an idle VM. Each figure is one run.

| | Huge pages | Small pages, against that |
|---|---|---|
| Median period's p50 | 2.5, 1.9, 1.7 ms | +7, +7, +6% |
| Its p99 | 5.8, 4.1, 3.6 ms | +8, +7, +7% |
| A fault of 2 MiB: median; longest | 203, 180, 186; 413, 332, 525 µs | |

- Three pairs of separate runs had not resolved this: their p99 was 7.1, 6.2 and 5.8 ms against 8.2, 6.4 and 5.9.
- The gain ends when the window is full, apart from shorter page walks, which were not measured.
- **The price** is one stall per 2 GiB of growth where the hypervisor backs memory on demand. In a run of 120 s, each of
  the six nodes had one of 5 to 7 ms. The worst second's p99 was 5.9 ms, and the run's 3.2.
- A limit of 0.7 ms was too low: on a busy VM, all six nodes exceeded it within 2 s, with faults of 0.85 to 1.4 ms.
- Linux frees the discarded part of a huge page only under memory pressure, so a cgroup's use can stay above the
  resident size after the load has fallen.
