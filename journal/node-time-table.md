# Where the time of one machine goes

`backend.toml` on 6 cores as 3 hosts, on an otherwise idle 32-core AMD EPYC VM. Every run was correct.

## Method

A temporary build read the clock at each change of phase, which adds about 1% to the row of the loop. The figures are means over six nodes and 10 s, from one run per column.
*Window* is the median p99 of the periods of 149 ms. The VM's speed changes by up to 20% between runs.

## Commit 098370e4

| | 520,000/s | 650,000/s | 650,000/s with `--shards 12` |
|---|---|---|---|
| p50; window; the run's p99, ms | 3.4; 7.4; 8.2 | 6.7; 15; 18 | 3.2; 7.2; 7.7 |
| Go: frames of peers and of the node itself, with page faults | 42.3% | 48.7% | 35.8% |
| Go: frames of clients | 4.6% | 5.3% | 5.4% |
| Go: the loop, the scheduler and the rings | 3.9% | 3.5% | 4.2% |
| **Go in all,** and per publish | **51%, 5.9 µs** | **58%, 5.3 µs** | **45%, 4.2 µs** |
| Writes of deliveries | 23.9% | 19.7% | 26.5% |
| Writes of acknowledgments alone | 3.2% | 3.8% | 3.9% |
| Reads from clients | 10.1% | 9.8% | 11.9% |
| Writes to peers; reads from peers | 6.7%; 2.4% | 4.7%; 2.1% | 6.9%; 2.6% |
| epoll; the runtime and other goroutines | 1.7%; 1.2% | 1.4%; 1.0% | 1.9%; 0.9% |
| Spinning or waiting | 0% | 0% | 0% |
| An iteration; a socket's wait for its write; the linger, ms | 0.40; 1.8; 1.3 | 0.69; 2.8; 1.5 | 0.37; 2.0; 1.3 |
| That wait on the fastest and the slowest node, ms | 1.5; 2.3 | 2.5; 3.5 | 1.4; 3.4 |

| Call | Per publish at 520,000/s; 650,000/s | Messages per call | µs per call | Limit, µs |
|---|---|---|---|---|
| Write of deliveries | 0.31; 0.19 | 6.7; 10.8 | 8.9; 9.5 | 6.4 |
| Write of acknowledgments | 0.035; 0.031 | 29; 32 | 10.7; 11.2 | 6.4 |
| Read from a client | 0.21; 0.15 | 4.8; 6.7 | 5.6; 6.1 | 4.9 |
| Write to a peer | 0.058; 0.027 | 15; 32 KB | 13; 16 | |
| Read from a peer | 0.048; 0.019 | | 5.7; 10 | |

The limits of the calls are those of a C program that does nothing else, on 64 loopback sockets. The limit for Go is 1.15 µs, which a replicated server without failure handling takes.

## Commit b27b2f18

This VM was faster: the same write took 7.3 µs instead of 8.9. So the difference from the first table is mostly the VM's, and no measure of the changes in between.

| | 520,000/s | 650,000/s |
|---|---|---|
| p50; window; the run's p99, ms | 2.2; 5.4; 6.2 | 3.4; 8.4; 10 |
| Go: frames of peers and of the node itself; of clients; the loop | 35.4%; 3.9%; 4.3% | 39.6%; 4.5%; 4.2% |
| **Go in all,** and per publish | **44%, 5.0 µs** | **48%, 4.5 µs** |
| Writes of deliveries: share; µs per call; messages per call | 28.9%; 7.3; 4.5 | 25.7%; 7.8; 6.8 |
| Reads from clients: the same | 11.3%; 4.5; 3.5 | 10.3%; 4.8; 5.1 |
| Writes of acknowledgments alone | 2.9% | 3.6% |
| Writes to peers; reads from peers | 7.6%; 2.5% | 6.7%; 2.6% |
| epoll; the runtime and other goroutines; spinning | 2.1%; 1.1%; 0% | 1.8%; 1.0%; 0% |
| A socket's wait for its write on the fastest and the slowest node, ms | 0.8; 1.4 | 1.3; 2.1 |

## What follows from the first table

No node waits, so the latency is the time of its rounds. A round over sockets takes their fixed cost `K`, divided by its share of the core, and all rounds share what Go leaves.
The sum of the three waits is least if each share is proportional to `√K`, and is then `(√K_read + √K_write + √K_hops)² ÷ (1 − Go's share)`.

| At 650,000/s | `K_read`, 36 sockets | `K_write`, 84 sockets | `K_hops`, 2.5 iterations | Go's share | The sum |
|---|---|---|---|---|---|
| As measured | 220 µs | 800 µs | 160 µs | 58% | 7.4 ms |
| With the limits above | 176 µs | 540 µs | 100 µs | 12% | 2.5 ms |

The measured shares are already near that proportion, which is why no quantum has gained. The p99 is higher than the sum because it belongs to the slowest node of the moment:
a node whose calls take 12.5 µs instead of 10 also has 62% in Go instead of 53, and its sockets wait 6 ms for their writes instead of 3.

[socket-rounds](socket-rounds.md) has the variants that this table suggested.
