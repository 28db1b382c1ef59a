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

## Where the generator was the limit

This section predates the next three. Quiet 32-core VM. `receive_lag_ms` and `arrival_latency_ms`, from kernel timestamps, were added because send lag looked fine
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

## Phones: an event loop instead of a goroutine each

The figures of this section and the next two are from quiet 32-core VMs with 20 server cores, unless they say "shared VM". The
VMs differ in speed, so compare only within a sentence or a table.

A read of a phone is about 50 cache misses of 0.2 to 0.3 µs, nearly all in series: the socket, the goroutine and its stack, the
`net.Conn`, the SDK's connection, the core, the subscription and the generator's log. A gateway needs 15 to 17 µs for the write, and
there are 17 gateways for 4 to 9 reading cores. CPU time per read on one core with 36,000 sockets (shared VM, `perf`, one run each):

| Client | Total (µs) | Kernel (µs) |
|---|---|---|
| The whole SDK, after the small changes below | 16.9 | 7.0 |
| **The SDK's core on one epoll loop, with a prefetch per batch of 64 events** | 7.8 | 4.5 |

A prefetch instruction instead of loads then gave 5.7 µs against 6.6 µs, in one pair of runs.

I first kept the SDK, so that each product has its own library, and shortened the chain: a cached subscription instead of a map, the
producer inside the core, a 2 KiB read buffer that holds a surge message. I did not time those alone, and the profile afterwards had the same shape. At
`peak.toml` 0.02 the surge p99 was then 5.0 and 5.5 ms, 1.0 to 1.2 ms after the arrival in the kernel. With the loop it was 4.3, 4.6 and, with
steal time, 5.7 ms; 0.1 ms after the arrival in the quiet runs. `--phone-sdk` keeps the other design. Core NATS keeps its library, which is
not its limit: its receipt and arrival have about the same p99 (12 and 12 ms at 0.02, 34 and 34 ms at 0.05).

Not built: a loop beneath `net.Conn` for all libraries. It would leave the goroutine and the library's misses, which are most of them.

## Storms were the generator's own

The p99 of 11 to 16 ms for connected subscribers in a reconnect storm, and the pauses of 1.7 s after a gateway's kill, had four causes,
none in the server. All figures of this table are from the shared VM.

| Cause | Change | Before | After |
|---|---|---|---|
| Thousands of connects ran ahead of the pacer. The phones' publishes were 500 ms late, and their backlog then overloaded the gateways. | Two connects per batch of events | Dispatch p99 in that second: 213 ms | 4.2 ms |
| Processes and servers were both assigned round-robin, so a dead gateway's phones were all in half of the processes. | The order of the servers shifts | 20,000 phones back in 2.6 s, at 260 µs of CPU each | 0.5 s and 95 µs, for both changes together |
| `connect` over loopback takes 45 µs, after which the runtime hands the processor to another thread. | Raw system calls | (as above) | |
| Every handshake took longer than the SDK's delay for a second dial. | A longer delay for phones; see `client.md` | 21,000 phones on 2 cores: 1.6 and 2.3 s | 1.2 and 1.2 s |

Services also got processes of their own. That alone did not help: the first row's 213 ms was measured with it.

## The number of processes

| Workload | Foreground processes | Result |
|---|---|---|
| `backend.toml` 0.3, 6 server cores | 4 | Send lag of seconds |
| | 6 | p99 56 and 5.1 ms |
| | 7 | 6.7 and 4.1 ms |
| | 12 | 9.2 and 4.4 ms |
| `peak.toml` 0.1 | 1 for services, 6 for phones | The services' process saturates: dispatch p50 4 to 5.5 ms |
| | 2 and 6, leaving 4 cores for hot topics | Dispatch p50 1.0 to 1.1 ms |
| | 7 mixed, leaving 5 | 0.6 to 0.9 ms |

I halved the services' weight on the guess that fewer processes are always quieter; the first row is the result. The default for that
row is now 8. A saturated process also fell behind for good, because the pacer had 0.5 ms per turn while the readers took several. It now has 2 ms.

At `peak.toml` 0.1, the surge p99 was then 24 ms to the kernel in almost every run, and between 32 and 119 ms at the receipt. I suspected the release of the memory reserve; without its
setup part the p99 was 32, 65 and 85 ms, and with it 57 and 96 ms. `perf` showed the readers' cores, the only ones that sleep, with few samples for hundreds of milliseconds, and they
had up to 13% of steal time. So the likely cause is the hypervisor. Alternating runs:

| The 15 or 12 reading processes | Surge p99 (ms) | Receive lag p99 (ms) |
|---|---|---|
| Each pinned to one of 5 cores | 119, 72 (under `perf`) | 101, 61 |
| Each pinned to one of 6 cores | 104, 42 | 87, 39 |
| **Free to move among 5 cores** | 26, 28 | 9, 7 |

Not explained: about half of the runs at 0.1 report a pause of 100 to 500 ms that no measured latency shows, so it is in the first second of the warm-up or in the drain.

## Services at a million publishes per second

Nothing showed whether the generator or the servers limited a run on 18 cores, so `--target null` was added: one process that
numbers, acknowledges and delivers. The generator was the limit, at 120,000 publishes/s of `backend.toml` per core. "Services are
no problem" above holds only for the rates of that time.

Each row is one run of 3 s on a 32-core VM. The lags are p99 in ms, and the receive lag is that of the worst group.

| Publishes/s; generator cores | The whole SDK: send lag; receive lag | Event loop: send lag; receive lag |
|---|---|---|
| 750,000; 8 | 4.0; 5.6 | 1.6; 2.4 |
| 1,100,000; 14 | 120; 13 | 6.4; 8.4 (4.5% steal) |
| 1,500,000; 14 | 41; 13 | 4.3; 8.9 |
| 1,100,000; 8 | Saturated at 977,000/s | 14; 27 |
| 1,500,000; 8 | Saturated at 964,000/s | Saturated at 1,389,000/s |

The profile was flat and consisted of cache misses in series, about eight per delivery. The changes were timed only together, so
these are their shares of a saturated process's samples (shared VM, one profile each):

| Change | Samples before | After |
|---|---|---|
| Services on the event loop, without the SDK's `Conn` and `Subscription` | About 8% | |
| Prefetching a batch's subscriptions, pending publishes and logs, one level of pointers per pass | 23% | About 8%, with the prefetches |
| A timing wheel before the pacer's heap, which also prefetches the next publishers | 4.7% in the heap | 1.2% |

The first prefetch gained nothing: a batch was 16 sockets of up to 64 KiB, so a process that was behind prefetched thousands of
messages and evicted them before their use. It helped only while it was not needed. A batch now ends after 16 KiB.

What remains at 107,000 publishes/s per core is 66% kernel: 28% writes, and 37% reads, of which 21% is the TCP acknowledgment that
a read sends over loopback. Delaying those acknowledgments would move their cost into the servers' writes, so I left them. At
saturation, the SDK's core has 6% in its map of subscription IDs and about 16% in the producer's cold entries.

Not built: a client of the wire protocol without the core. It would save about a quarter at saturation, but would have to repeat the
producer's retries, which a real cluster needs.

The null server misled me twice. Its epoll instances were registered with the Go runtime, so a generator's write could wake a thread.
And it read a connection until that was empty before it wrote anything. On a host with 10 to 45% of steal time on its sleeping cores,
one stall then became seconds without output, in 9 of 18 runs. It now reads once per iteration, and spins.

With that server, on a quiet VM (at most 1.4% steal), in runs of 3 s with 14 generator cores, p99 in ms of the worst group:

| Publishes/s | Send lag | Receive lag | Latency |
|---|---|---|---|
| 1,100,000 | 1.6, 1.3, 1.3 | 2.0, 1.4, 1.2 | 6.4, 5.2, 4.7 |
| 1,500,000 | 2.4, 2.1 | 4.1, 3.4 | 7.4, 7.8 |

The null server writes every connection in each iteration, so its latency is not a lower bound. The runs on 8 cores were not repeated.

HdrHistogram replaced the benchmark's own histogram: 10 ns per sample, and under 2% of the profile.

## MQTT and TLS on the loop

`crypto/tls` can repeat a read after a temporary error, but not a handshake, so a handshake is a coroutine of the loop. A PUBACK
costs more than the read before it, so a phone writes it once no other socket waits.

`peak.toml` at 0.07 with MQTT 5, QoS 1, TLS and tokens (236,000 connections on 12 cores, one run of 8 s, 11% steal): send lag p99
1.3 ms; receive lag p99 0.7 to 1.0 ms for the small topics and 12 ms for surge, whose p99 was 37 ms at the kernel and 39 ms at the
receipt. The setup took 26 s. I did not run the old client at that scale. At 0.004 on the shared VM, the two could not be told apart:
6.2 to 8.3 s of CPU time before, and 6.2 to 7.9 s after.

## Garbage

NATS's library copies each delivery into new memory. The generator allowed itself 1 GiB between collections, so only long runs of
NATS had them.

| Option | Verdict |
|---|---|
| An allocation-free NATS client on the loop | Not built: a peer is measured with its own library. |
| Collecting on a second thread | Not built: it needs a free core per process, and allocating goroutines still assist. |
| **No collection, with the estimated garbage made resident before the start** | It needs memory: about 400 B per delivery. |

Allocated and estimated MiB in runs of 7 s: core NATS 224 and 262; JetStream 122 and 210; MQTT with TLS 1 to 2 and 1 to 2 per process.
Core NATS at 435,000 publishes/s for 20 s (18 cores as 3 hosts, one run) had no collection, and lags of 0.9 and 1.5 ms.

## The rule of the capacity search

It repeated a failure and accepted the first pass. A scale that passes half of its runs was then accepted with probability 5/8,
and the printed run was always a good one. The majority of three gives 1/2, and costs a second run at every step.

## Checking every answer across processes

A topic's publishers and subscribers are in different processes or on different machines.

| Option | Why not |
|---|---|
| One process per topic | A service connection carries many topics, and a hot topic needs many processes. |
| Shared memory | Does not reach other machines. |
| A checksum per subscription | Cannot tell a delivered unknown publish from a wrong one, nor compute the pause. |

None of these was built. Each client keeps a delta-encoded log, and the coordinator audits topic by topic after the drain.
The schedule is not logged, because the auditor recomputes it from the seed. The audit is a pure function with a table test.

## Late messages, and payloads

Overloaded runs reported up to 11,638 lost messages, and a run with a long drain none: the drain ended at a fixed time, with a backlog still on its way. A longer fixed drain
would only move that limit. The drain now ends once nothing has arrived for 20 s, and what arrives after `drain_s` is late, which fails a run without making it incorrect.

Random bodies were slices at 65,536 offsets of one pool, so they overlapped, and a compressor could have gained from that. Each body is now generated. With DEFLATE,
1,000 random bodies do not shrink, and JSON ones shrink to less than half.

## The resulting design

- **Open loop.** The file, the seed and the scale fix every send time, and latency counts from that time. So a generator that is behind, as `send_lag_ms` and `receive_lag_ms` show, can only make a result worse.
  A server that stops reading also raises `send_lag_ms`, and `resume_latency_ms` includes the generator's delay in starting many reconnects.
- **Checking.** Each client logs about 3 bytes per publish and 7 per delivery. Afterwards all logs are compared with each other and with the schedule, without sampling.
- **Processes.** Each has one thread and at most 19,000 sockets. Hot topics' phones, and services if cores suffice, have their own, so that a fan-out delays no other client.
  Raise `--generator-processes` for reconnect storms with `--tls`.
- **Clients.** One event loop drives a process's MQTT clients and the SDK's protocol core. A client with a read limit or a pending `disconnect` fault uses the whole SDK, as all do with `--phone-sdk` and `--service-sdk`.
  MQTT phones send a PUBACK after the waiting deliveries of the others, and resume their TLS sessions. NATS clients use NATS's library; compare `arrival_latency_ms` with the latency to see whether it is the limit.
  An MQTT phone whose connection fails dials another address at random, as behind a load balancer or DNS. Its pause after a gateway's failure depends on that spreading, which is the generator's and not the server's.
- **Garbage.** Processes collect, with a warning, only if together they exceed half of the free memory. NATS's library needs about 400 bytes per delivery.
- **Waiting.** Over loopback, a server would pay for waking a reader. So generators poll, every 250 µs on a shared core, and their `cpu_s` is no measure of load.
  They sleep on workers and with fewer than 4 cores, unless `--generator-wait` overrides that.
- **Long delays.** The JSON report lists the slowest acknowledgments and deliveries above 1 s. A message in both lists was delayed before its commit,
  so compare its gateway's `hivelane_throttled_publishers_total` and its socket's `total_retrans`.
- **Virtual machines.** The benchmark touches a run's memory beforehand, so that no target pays for the hypervisor's page faults. Above a `steal_percent` of about 2, the tail latency describes the host.
  Compare only runs that alternate on one machine.

### The default layout of the servers

Hivelane runs as one `hivelane node` process per core. If the workload has no phones and no server faults, every node has all
three roles. Otherwise the cores are divided between brokers and gateways by the workload's traffic,
with at least 3 brokers (5 if brokers fail) and a gateway per 17,000 connections, plus spares for faults. If the cores
are too few for that and no server fails, each gateway takes 18,700 connections and the brokers take the rest. Beyond that,
nodes share cores. These connection counts allow for a low limit on open files, and are no limit of a gateway. Each broker defines a machine, and the gateways are spread over those.
`--brokers`, `--gateways`, `--ingress`, `--egress` and `--combined` set the counts. `--hivelane-binary` selects another
build, such as an older commit.

`--hosts N` divides the server cores among N simulated machines. Each has its own cores and its share of the nodes, and a
shard's replicas are on distinct ones. NATS gets the same hosts, with at least one server on each. The report names the `layout`.
Each Hivelane host is one `hivelane serve`, whose supervisor and admin process count toward the servers' CPU time; `--brokers`
is rounded to the same `--broker-cores` on each. A fault on a role then hits one node, which its host restarts at once, and
`isolate` hits that node's whole host. `--plain-nodes` starts `hivelane node` processes instead, for a build without `serve`.

### Where the generator saturates

The null server only numbers, acknowledges and delivers, so this run shows what the machine and the generator add to any result
at that load. It is one process, and takes at most 17,000 connections. A generator core saturates at about 170,000 publishes/s of
`backend.toml`, and its lag grows well before that. With 14 cores, the p99 of `send_lag_ms` and of `receive_lag_ms` is 1.2 to 2 ms at
1.1 million publishes/s, and 2 to 4 ms at 1.5 million (five runs of 3 s on a quiet 32-core VM).
