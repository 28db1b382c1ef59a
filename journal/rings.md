# Rings: links in shared memory

## Problem

A TCP packet of 250 bytes costs its two ends 10 to 17 µs, even between two nodes of one machine. A do-nothing ring cost 0.4 µs, the same between processes as
between threads. So nodes stay processes, and the link changes. [architecture.md](../docs/architecture.md#rings) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How nodes find each other | An abstract Unix socket, named after the user, the machine label and the peer address | A shared directory needs a flag, and stale files. Socket pairs from the supervisor leave out plain nodes |
| Who may connect | The same user, and with credentials mutual TLS on that socket, bound to the dialer's socket name | The user alone: a container on the host's network can have the same user ID and no credentials |
| Memory | A sealed `memfd` per session, passed by the dialer | A file can be truncated, which raises SIGBUS in the other process |
| The flag that says "asleep" | One per ring | With one per node, a writer that is paused between clearing it and sending would lose the others' wake-ups |
| Which rings are polled | Those active since the loop last slept | Declaring sleep on all 63 costs 63 shared cache lines per sleep |
| Copies | One into the ring per iteration, and one out | Parsing in place would let the other process change a frame after its validation. Encoding in place was not built: it saves one copy within the cache |
| Place in the event loop | Beneath the ordinary connection, as a socket that makes no system call | A second connection type would repeat the scheduling and the close logic |

## Measurements

`go test -bench LinkRoundTrip ./internal/driver/eventloop`: 250 bytes there and back between two loops, three runs on the shared development VM.

| Loops | Ring, µs | TCP on loopback, µs |
|---|---|---|
| Busy | 2.8, 3.1, 3.5 | 20.6, 14.3, 16.0 |
| Asleep between messages | 15.6, 16.0, 16.9 | 25.7, 26.1, 25.3 |

A whole cluster, `backend.toml` at 120,000 publishes/s on 3 hosts of 2 cores with `--spin off`: medians and ranges of nine alternating runs of 4 s on three 8-core VMs.
`--rings=false` also turns off the routing through the local replica. With only one ring per node, the latency does not differ beyond the noise. A run on 18 cores had 17 to 32% of its
CPU time stolen, and compares nothing.

| | Packets per publish | CPU µs per publish | p99, ms |
|---|---|---|---|
| TCP | 4.0 (3.4 to 5.1) | 46.8 (44.9 to 48.6) | 4.0 (2.5 to 9.4) |
| Rings | 3.2 (2.8 to 3.9) | 44.7 (42.3 to 46.6) | 4.8 (2.9 to 18.5) |

Idle CPU time per broker, as the median over 6 s with `GOMAXPROCS=1`, one run each on the shared VM at a load average of 58:

| Hosts × brokers | Rings | TCP | Shared memory per node |
|---|---|---|---|
| 3 × 6 | 1.3% | | 76 KiB |
| 3 × 16 | 2.3% | | 320 KiB |
| 6 × 8 | 2.0%; 1.6% with trunks | | 540 KiB |
| 1 × 63 | 2.2% | 2.3% | 1.2 MiB |

The cost follows the number of brokers, whatever the transport: each sends ten heartbeats per second to every other, and each wakes its receiver.

## What failed

- **Rings of 64 KiB** were chosen for the memory of a 64-node host. A ring passes at most its capacity per iteration of the slower end, where a socket passes
  256 KiB. With 10 to 20% of the CPU time stolen, six hosts with one trunk per pair had a p99 of 2 to 4 s, against 0.1 s without trunks. The rings are the suspected
  cause, and the run was not repeated. They now have 512 KiB, and an empty ring starts again at offset 0, so an idle one touches less than before.
- **Lost wake-ups under the race detector only.** Its atomic `Store` on memory outside the Go heap lets a later load pass it. In a store-buffering test, both threads
  missed the other's store in 28,005 of 200,000 rounds with `-race`, and in none without it or with `Swap`. The model could not show this, since it assumes sequential consistency.
- **Two rules of the wake-up protocol had no test:** the check after declaring sleep, and polling again when a write blocks. Removing each rule in turn showed that.

## The model

`testdata/wakeup.pml` has two ends that write, block, sleep and may die at any statement. The test checks it with a capacity of 1, and that five variants which each lack a rule
fail. With `-DCAPACITY=2`, Spin found no error in 7.5 million states, and in 16.6 million with a crash.
