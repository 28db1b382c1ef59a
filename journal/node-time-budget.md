# Where a saturated node's time goes, and what limits the capacity

## Method

Two runs of one binary differ by more than most changes gain, because the host places the virtual CPUs anew. So variants
alternated *within* a run: a throwaway build switched parameters on each second of the wall clock, the benchmark started on a
whole second (`--start-at`), and its per-second p99 was grouped by variant. The same build summed the time between the loop's
phases. `perf` was used only to find lines: at 10 kHz its exits to the hypervisor raised the user share from 30 to 45%.

## The budget

`backend.toml` at 0.3 (450,000 publishes/s), six nodes with all roles, one core each, on an idle VM:

| Phase | Share | Per call |
|---|---|---|
| Writes to subscribers | 34 to 43% | 6 to 7 µs |
| Reads from publishers | 15 to 18% | 5 to 7 µs, of which about half is the TCP ACK |
| Writes to and reads from peers | 11 to 12% | 7 to 12 µs and 3 to 5 µs |
| Acknowledgments | 2 to 4% | 7 to 10 µs |
| Everything in Go: three replicas, ingress, egress, and the page faults | 24 to 33% | 3 to 4.4 µs per publish |

Two thirds is the kernel's TCP stack, and its profile is flat. A dependent load beyond the core's 1 MiB cache takes 170 to 250 ns
here, and independent ones about 10 ns each.

The sockets' share is elastic: the loop is always busy, and an iteration T lasts as long as its fixed system calls divided by the
time that the per-message work leaves. A message waits for one round of reads, three peer hops of up to T each, and one round of
writes of 2 to 3 T. That predicts a median of 5 T and a p99 of 7 T. Measured: 5 T and 9 to 10 T, since the nodes differ by up to
two times in speed and the slowest sets the tail. Core NATS has one peer hop at most, hence its median of 0.6 ms; its capacity
ends in its tail instead.

With N nodes each iteration writes to N - 1 peers, so at a fixed latency the load per node falls as N grows. That is the limit
on 12 and 18 cores.

## Each change

| Change | Own gain | Kept |
|---|---|---|
| [Small pages](page-faults.md) | Removes stalls of 6 to 11 ms; costs 2.7% | Yes |
| Acknowledgments wait up to 8 ms while deliveries are queued and the client keeps sending | 7.8 to 2.3% of the time; median p99 11.7 to 10.9 ms at 0.32 | Yes |
| Connections that were not written for 10 ms take every other turn | p99 4.7 to 3.9 ms at 0.28. The surge subscribers had waited for a whole round without gaining a batch | Yes |
| The same from 3 ms | 4.4 against 3.9 ms | No |
| [Batches for the second follower](secondary-chains.md) | 2 to 2.6% | Yes |
| [Prefetching in stages for all tiers](broker-cache-misses.md#second-pass) | About 3% by the profile | Yes |
| Report slices of 16 KiB instead of 64 | 3.9 to 3.7 ms without the surge group; within the noise | Yes |
| Reports every 40 ms instead of 20 | None | No |
| Refreshing ingress's shard table in the cache each iteration | Saved 0.3%, cost 0.2% | No |
| Reno instead of BBR on every socket | 6.8 against 6.9 µs per write | No |
| Write slices of 120, 150, 200 and 500 µs; read slices of 60 to 150 µs | None better than 250 and 250 | No |
| [Spinning while any message flows](flush-policy.md#spinning-at-low-load) | At 1,500 publishes/s, p99 1.5 and 2.2 to 0.6 ms | Yes |

Together they gained less than their sum. Without the turns for rarely written connections, 0.3 had a p99 of 6.8 and 5.9 ms against 9.6 and 6.6 for
the first version (6ea1b29). In the final series the tag `baseline`, whose tail the benchmark's memory reserve also helps, had
4.8 and 5.5 ms at 0.26 against 3.5 and 5.3.

Dedicated brokers did not help on more cores either (p99 in ms, runs of 4 s):

| Cores and load | All roles on each node | Brokers + gateways |
|---|---|---|
| 12, 750,000/s | 7.4, 6.5 | 4 + 8: 8.6, 13.8. 3 + 9: overloaded |
| 18, 900,000/s | 7.8 | 6 + 12: 6.9. 5 + 13: 14.0 |

## Shorter peer hops

A message waits for a peer read three times, so two changes aimed at that wait (58b7c47, 539938e):

- **A second poll.** The loop read only the peers that had been readable before its slice of client reads. It now polls again after that slice.
- **A write slice of 100 µs plus the time of the peer writes**, instead of 250 µs. Minimizing the sum of the waits gives each kind of
  socket a share of the loop in proportion to the square root of its cost times its waits, which suggested about 100 µs for six nodes.

Variants alternated each second, on a machine whose other cores were busy. Each cell is the median p99 of 12 to 18 seconds, in ms:

| Scale | Neither | Second poll | Slice of 150 µs | Both |
|---|---|---|---|---|
| 0.24 | 3.23 | 3.23 | 3.01 | 2.97 |
| 0.25 | 3.39 | 3.29 | 3.13 | 3.10 |
| 0.27 | 3.42 | 3.26 | 2.93 | 2.90 |
| 0.28 | 5.41 | 5.21 | 5.60 | 4.92 |
| 0.29 | 3.85 | 3.62 | 3.46 | 3.26 |

The poll gains 0 to 6%, the slice up to 14%, and both 8 to 15%. The committed code gained 11% in one such run (7.41 to 6.62 ms, on a
slow host). The earlier test of the slices, in the table above, had found nothing; why is not known.

| Also tried, at 0.28 and 0.31 | Median p99 |
|---|---|
| Neither change | 3.90, 5.34 |
| Both, with the slice as committed | 3.00, 4.98 |
| 60 µs instead of 100 | 3.08, 5.05 |
| That, and publishers read at most every 400 µs | 3.18, 5.41 |
| Both, and the connection whose message has the oldest ingress timestamp is written first | 3.21, 4.75 |

I expected 15% from the last, since it trades the waits of fast messages for those of slow ones. It showed nothing, and would have made the
write order depend on other machines' clocks. An earlier prototype starved its own queue at each switch of variants, which spoiled
three series.

The short slice hurt phones. On `peak.toml` at 0.022, the upper quartile of the small topics' p99 was 1.6 to 2.1 ms against 1.1 to 1.4 in three
runs. The likely cause is that a fan-out adds 16 writes whenever the queue has stayed long for 250 µs, which short slices make more
frequent. The slice therefore stays long while a rarely written connection waits; the quartiles were then 1.5 against 1.3 ms, in one run.

## Rejected on paper

- **Fewer TCP ACKs for publishers**, by leaving a byte unread. ACKs are about half of a read's cost, but a sender of small messages would fill its
  congestion window between them.
- **Unix sockets between the nodes of one host.** They would speed up the benchmark, whose replicas stand for separate machines, and little else.
- **A linger in the SDK.** With publishers that batched (an overloaded generator), reads took 3% instead of 15%. But at
  2,800 publishes/s per connection, the linger must exceed 1 ms to halve the segments, which is more than it saves.
- **Applying the leader's and the secondary's entries after the peer writes.** About 6% of the latency, for a second
  entry point into the broker and a commit index that lags the known one.

[Two threads per node](threads.md) looked best on paper, and lost when it was built.
