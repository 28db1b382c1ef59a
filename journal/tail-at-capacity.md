# The p99 near the capacity

## Problem

The time in Go per publish fell by a quarter, but the capacity of `backend.toml` on 6 cores at a p99 of 5 ms [did not move](broker-entry-path.md#result).
The p99 seemed constant from 440,000 to 590,000/s. There are three causes:

1. **The benchmark scraped the brokers' metrics inside the measurement.** d4d5e483's benchmark does not, and NATS is never scraped. This is fixed.
2. **A message waits in three queues of about 1 ms each** at 520,000/s, all of which grow with a node's round over its sockets.
3. **A virtual CPU is slower at times,** also on an idle VM, and that node's queue of deliveries then sets the p99.

## Method

`backend.toml` with `--hosts 3` on an idle 32-core AMD EPYC VM, at 520,000/s unless stated. Every run was correct. Times are in ms, with one figure per run.

A temporary build, which is not in the history, stamped one message in 32 at its publish frame's read, at its entry into a subscriber's queue, and at its receipt.
It also recorded each iteration above 1.5 ms and each node's counters. Its own cost was not measured. *Window* is the median p99 of the periods of 100 ms.

## The scrape

In 15 runs of 4 s, the first 100 ms had 23 to 91% of the messages above the p99. A node stalled there for 5 to 16 ms, mostly without a CPU, probably because the
admin process shares the nodes' cores. The first scrape now precedes the measurement by 500 ms, and the last follows it by 50. Alternating runs with one server build, without probes:

| Load | Scrape | p99 | p99.9 | First second's p99 |
|---|---|---|---|---|
| 442,000/s | Inside | 4.7, 4.0, 5.2 | 16, 10, 14 | 10, 6.9, 9.4 |
| | Outside | 3.9, 4.5, 4.8 | 5.6, 7.7, 7.2 | 3.9, 4.9, 6.2 |
| 487,000/s | Inside | 5.9, 10, 8.7 | 8.7, 30, 20 | 6.1, 20, 19 |
| | Outside | 5.1, 5.8, 5.8 | 8.0, 8.4, 7.7 | 6.4, 6.0, 5.8 |

So the capacity is between those two loads. Its search was not repeated, nor were those of d4d5e483 and NATS.
**The product is no faster for this.** A monitored cluster near its capacity has that episode at every scrape, which at an interval of 15 s is under 1% of the time.

## The queues

| Stage, in three runs with default settings | Mean | p99 |
|---|---|---|
| From the schedule to the gateway's read, with the linger | 1.0, 0.9, 1.1 | 2.6, 2.2, 3.1 |
| From there to the subscriber's queue: all peer hops | 1.0, 0.8, 1.1 | 2.9, 2.4, 3.3 |
| From there to the receipt | 1.3, 1.0, 1.3 | 3.8, 3.6, 4.4 |

At 420,000/s each mean is 0.6 to 0.9. An iteration takes 0.24 to 0.64 ms, and a write to a client 7 to 11 µs.

| Separate runs, with the scrape inside | p50 | p99 | Window |
|---|---|---|---|
| Default | 3.0, 2.5, 3.2 | 8.6, 13, 12 | 6.4, 5.5, 7.1 |
| `--save off` | 2.8, 2.3, 3.3 | 7.4, 7.9, 7.3 | 6.4, 5.2, 6.5 |
| 256 MiB of the heap touched at the start, and no collections | 3.0, 2.9, 3.4 | 10, 7.5, 8.7 | 6.4, 6.1, 7.2 |
| 20 generator processes instead of 9 | 3.3, 3.6, 4.0 | 11, 8.7, 13 | 6.7, 7.3, 8.3 |
| Default at 420,000/s | 1.9, 2.3, 2.1 | 4.4, 6.9, 4.7 | 4.0, 4.8, 3.9 |

The default's 13 and 12 are those of `surge_gateways`, whose p99 is decided by two of its 160 publishes. The other groups had at most 6.6 and 8.2.

In the next table, variants alternate every 149 ms within a run. A figure is the median period's p99. Equal variants differ by up to 7%.

| Variant | p99 | Unchanged, in the same runs |
|---|---|---|
| No linger | 6.0, 9.6, 8.1 | 4.7, 6.7, 7.0 |
| A fixed linger of 0.5; 1; 1.5 ms | 5.6, 7.7, 7.6; 5.0, 6.8, 7.3; 5.2, 6.8, 6.7 | The same |
| A fixed quantum of 250; 500 µs | 5.4, 7.1, 6.7; 6.6, 8.4, 8.4 | The same |
| A read slice of 100 µs | 5.5, 7.2, 7.3 | The same |
| No spacing of batches by the producer's latency | 5.2, 7.1, 7.0 | The same |
| A fixed quantum of 40; 100 µs | 13, 4.7, 9.8; 9.2, 5.0, 6.6 | 6.8, 4.3, 6.5 |
| Peers are read every 10; 100 µs | 7.8, 4.7, 6.3; 7.1, 4.3, 6.0 | The same |
| A read slice of 500 µs | 6.8, 5.1, 6.8 | The same |
| Acknowledgments wait 2.5 times as long, without that spacing | 7.0, 4.0, 5.6 | The same |

None gains beyond the noise in all three runs. A longer quantum only moves the wait from the deliveries to the peer hops. The threshold of the linger's announcement was not varied.

## The slow core

Each node timed a loop of register operations every 5 ms, in three runs of 10 s with the scrape outside. The rows are quartiles of that time, over all nodes' periods of 20 ms.

| Quartile | The loop, µs | p50 of that node's last stage | Its p99 |
|---|---|---|---|
| Fastest | 1.90, 1.90, 1.90 | 0.7, 0.7, 0.7 | 2.8, 1.8, 2.1 |
| Slowest | 2.73, 2.16, 2.58 | 1.7, 0.8, 1.5 | 15, 4.1, 5.7 |
| The whole run's p99, end to end | | | 34, 5.7, 9.0 |

There was no steal time. Another thread on the same physical core is the likely reason, which a guest cannot verify. The nodes had 114 to 116 connections and 14 to 20% of the deliveries each.

## Wrong guesses

- **The linger,** which was the first suspect. The generator's clients use it, and without it the p99 is 16 to 44% higher.
- **The saver and cold huge pages.** Neither moves the window's p99 beyond the noise. Runs this short have few collections and do not fill the retention window.
- **The generator.** The p99 of its send lag and of its receive lag is about 0.15 ms. More processes spin on more cores and make the servers slower.
- **The links' pacer.** It acted in less than 1% of any node's samples.
- **A constant p99.** The window's p99 rises from about 4 to 6.4 ms between 420,000 and 520,000/s. The scrape and the slow cores hid that in runs of 4 s.

## What to build next

In this order. No gain below is measured.

1. Repeat the capacity's search beside d4d5e483 and NATS, with runs of at least 20 s, and report the window's p99 too.
2. Make a scrape cheap for a busy node: find which process takes the core, and give it a lower priority or less work.
3. Make fewer or cheaper socket calls, since every stage waits for them. A node makes about 30,000 client writes, 25,000 reads and 14,000 peer writes per second.
4. Let a slow node favor its deliveries: a quantum that grows only while their queue is old. A fixed one of 250 µs cut that stage by 30%, but cost more elsewhere.
5. Vary the acknowledgments' wait in longer runs. It gained 6 and 13% in two runs of three, which is near the noise.
