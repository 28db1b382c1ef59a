# A load generator that does not distort the result

The generator shares a kernel with the servers. Its first version was correct, and changed the servers' cost severalfold.

## Waking the generator was the server's largest cost

The first version ran one process on each of 26 cores, asleep in `epoll_wait` between messages. Core NATS then could not
deliver 150,000 publishes/s on 6 cores. In the server's profile, 26% of the samples were in the unlock that ends a wake-up:
over loopback the writer runs the reader's wake-up, and an interrupt to a halted virtual CPU is an exit to the hypervisor.
The halted CPUs also came back late, as steal time.

Core NATS with its default subject cache, `backend.toml` at scale 0.06, two rounds of 3 s on a host that other work loaded
heavily:

| Generator | p50 (ms) | Generator cores used | Send lag p99 (ms) |
|---|---|---|---|
| 26 processes, sleeping | 338; 413 | 8.0; 7.4 | 3.8; 3.7 |
| the same with raw system calls | 177; 667 | 6.3; 5.9 | 5.4; 4.3 |
| 6 processes, sleeping | 7.1; 200 | 4.5; 3.2 | 5.9; 24.8 |
| 26 processes, polling every 100 µs | 18; 2.1 | 8.0; 7.8 | 3.5; 3.5 |
| 6 processes, polling | 1.4; 6.7 | 3.6; 3.6 | 1.0; 5.1 |
| 6 processes, spinning | 1.9; 10.6 | 6.0; 5.9 | 0.2; 3.0 |

The same question on a quiet VM, with the cache off, at scale 0.1, one run each:

| Generator | p50 | p99 | Server cores busy | Send lag p99 |
|---|---|---|---|---|
| 26 processes, sleeping | 0.51 | 2.57 | 100% | 0.12 |
| 13, sleeping | 0.40 | 3.16 | 95% | 0.13 |
| 13, polling | 0.29 | 2.47 | 83% | 0.11 |
| 13, spinning | 0.23 | 2.97 | 89% | 0.06 |

So the effect is dramatic on an oversubscribed host and moderate on a quiet one, where it moves p50 and not p99. The generator
now uses as few processes as the load needs, spins when each has a core, and polls otherwise. `--generator-wait` keeps all
three modes.

Two wrong guesses came first: page faults (1% of the profile) and the kernel's packing of unpinned tasks (pinning took the
generator from 14.6 to 10.3 cores and left the latency as it was).

## Too many spinning processes

At first a process was added per 50,000 messages/s, whatever the client. `backend.toml` at scale 0.28 then had 26 spinning
cores, and Hivelane on the other 6 had a p99 of 10.9, 11.5 and 27 ms. With 9 processes, on another VM of the same type, it had
5.7, 6.9 and 7.9 ms. The likely cause is that virtual CPUs share physical cores. Core NATS at 0.15 went from 5.3, 5.9 and 5.9
to 2.9, 4.5 and 6.5 ms. A service's message now counts a quarter. Send lag p99 rose from under 0.1 to 0.3 ms.

## The Go runtime

- An ordinary system call after an idle period wakes the runtime's monitor thread. The wake-up and the thread were about 30% of
  the generator's samples. Raw calls on the non-blocking sockets saved 21% of its CPU time (first table, rows 1 and 2).
- An idle Go scheduler sleeps in whole milliseconds, so the pacer uses a timerfd or `clock_nanosleep`.
- One thread per process lets one mutex guard everything, and lets a library hand work to its writer without a wake-up.

## Where the generator is the limit

Quiet 32-core VM. `receive_lag_ms` and `arrival_latency_ms`, from kernel timestamps, were added because send lag looked fine
while the readers of hot topics were hundreds of milliseconds behind.

| Load | Generator cores | Send lag p99 (ms) | Receive lag p99 (ms) |
|---|---|---|---|
| Floor client, 1.5 million publishes/s and 3 million deliveries/s | 26 | 0.46 | 0.70 |
| SDK, `backend.toml` at 0.4 (600,000 publishes/s) | 14 | 0.3 to 0.4 | 0.4 to 0.6 |
| SDK, `peak.toml` at 0.02, surge phones | 12 | 0.1 | 3.6 to 7.6 |
| SDK, `peak.toml` at 0.06, surge phones | 12 | 0.5 to 0.9 | 29 to 35 |

Services are no problem. Hot topics are: 17 gateways write to sockets faster than 9 to 12 generator cores read them, because a
read meets a cold socket, goroutine and connection. The profile is flat, and almost half of it is the kernel. The verdict still
uses the receipt, so it understates the servers there.

| Change | Surge p99 (ms) before | After |
|---|---|---|
| Heap on huge pages, scale 0.02 | 9.8, 6.8, 5.7 | 5.5, 5.4, 6.3 |
| Waking every 250 µs instead of at each event on shared cores, scale 0.06 | 122 | 40 |

The second change costs the small topics: their p99 went from 1.9 and 3.2 ms to 5.3 and 8.0 ms (one run each). Idle priority
for the hot readers on cores of their own was a mistake: unrelated programs starved them.

## Checking every answer across processes

A topic's publishers and subscribers are in different processes or on different machines.

| Option | Why not |
|---|---|
| One process per topic | A service connection carries many topics, and a hot topic needs many processes. |
| Shared memory | Does not reach other machines. |
| A checksum per subscription | Cannot tell a delivered unknown publish from a wrong one, nor compute the pause. |

None of these was built. Each client keeps a delta-encoded log, and the coordinator audits topic by topic after the drain.
The schedule is not logged, because the auditor recomputes it from the seed. The audit is a pure function with a table test.
