# Trunks: few connections between two hosts

## Problem

On six 8-core VMs, four nodes per VM were slower than one. Eight nodes per VM have 64 links per pair of hosts, and with more hosts than replicas all of them are busy.
The first design, of peer protocol 3, comes first. [The second](#the-second-design-sessions-without-sockets) is the one in [architecture.md](../docs/architecture.md#trunks).

All figures are from those VMs unless they say otherwise. Their network is a tunnel on their own cores, which adds 3 ms or more per round trip and drifts: **compare only within one table.**
A do-nothing program came first. Each VM offered 100 MB/s to the five others; these are the ranges of the VMs' delays above the minimum, from one run.

| Links per pair; write interval | p50, ms | p99, ms |
|---|---|---|
| 1; 1 ms | 1.3 to 3.8, and 109 on one VM | 490 to 955. This was the first run on new VMs; at 200 MB/s, 21 s later, it was 60 to 190 |
| 8; 1 ms | 2.5 to 5.5 | 25 to 111 |
| 64; 4 ms | 199 to 407 | 2,450 to 3,460 |

## Design

The plan was to open sessions inside a trunk and to end them with it. That makes a hung owner a failure of every session between two hosts, with elections and reopened
feeds. Returning to a trunk would have ended them once more. Instead each session keeps its own connection, and only its bytes move.

| Question | Chosen | Consequence |
|---|---|---|
| What a trunk is | The owners' ordinary session | It has the peer certificate, the version check and the failure detection, and needs no port |
| Credit | End to end, as acknowledgments | Owners keep no state. They queue up to 1 MiB per tunnel for a paused node, which is more than a ring holds, and drop beyond 16 MiB |
| A lost trunk | Resend on the session's own connection | Routes can change at any time. The idle connections remain, so the number of sockets does not fall |
| Who chooses the route | A broker | Gateways need not know their neighbors |

## Options

`backend.toml` at 300,000 publishes/s for 5 s, 8 pinned nodes per VM with `--spin off`, in alternating order. Cells have the worst group's latency in ms, one value per run.
Commit aee495d has the switches of the first two tables, and f895783 removes them.

| Trunks per pair; their flush | p50 | p99 |
|---|---|---|
| bc64e2f with one node per VM | 23, 32, 25 | 259, 125, 120 |
| None (two runs) | 116, 112 | 5,570, 5,537 |
| 1; each iteration | 53, 59, 60 | 275, 217, 210 |
| 1; the links' pacer, at most 1 ms | 51, 49, 60 | 217, 279, 313 |
| 1; 0.5 ms | 40, 58, 50 | 167, 321, 308 |
| 1; 2 ms | 35, 40, 40 | 294, 171, 228 |
| 2; 2 ms | 38, 48, 46 | 144, 234, 234 |
| 8, one per core; the links' pacer | 73, 66, 56 | 317, 208, 177 |
| 1; 2 ms; 7 nodes and a dedicated owner | 44, 37, 27 | 155, 149, 89 |

So trunks end the collapse, but eight nodes were still slower than one. Most of the remaining packets went to clients: a saturated loop batches those by itself, and eight half-idle loops do not.

| One trunk; flush of trunks and of clients | p50 | p99 |
|---|---|---|
| bc64e2f with one node per VM | 24, 26, 25 | 185, 69, 95 |
| 2 ms; each iteration | 32, 46, 39 | 160, 184, 130 |
| 2 ms; 4 ms | 24, 31, 21 | 80, 106, 61 |
| 4 ms; 8 ms | 23, 30, 22 | 53, 129, 63 |
| 2 ms; 4 ms; 7 nodes | 27, 28, 18 | 79, 87, 42 |
| The same with a dedicated owner | 22, 28, 19 | 55, 122, 51 |

The dedicated owner had looked best, but seven nodes without it do as well, so **nodes own the trunks.** A fixed interval would cost a fast network its 5 ms, so **both intervals
follow the links' pacer,** which is 0 until the network queues. A chunk with a heartbeat is never held, or the pacer would measure itself. With that:

| Trunks per pair | p50 | p99 |
|---|---|---|
| One node per VM | 22, 21, 20 | 79, 56, 183 |
| None (one run) | 76 | 2,601 |
| 1 | 22, 22, 22 | 74, 69, 65 |
| 2 | 22, 23, 22 | 47, 52, 77 |
| 8 | 28, 29, 27 | 68, 91, 64 |

At 450,000/s, one trunk had a p99 of 76, 144 and 108 ms, and one node per VM 520, 422 and 263. At 600,000/s it had 1.0 to 4.1 s, while a VM sent 180 to 200 MB/s.

## The default

Forwarding is not free. On one machine, 18 cores as 6 hosts at 600,000/s with 10 to 20% of the CPU time stolen, the p99 was 155, 110 and 91 ms without trunks, 554, 142 and 108 with one per core,
and 2.1 to 3.9 s with one. [Rings were smaller then](rings.md#what-failed). So a small mesh gets no trunks, and a larger one the fewest that give each node a share of the forwarding.
The threshold of 16 links lies between that run's 15 and the 20 of four nodes per VM. No fast network with more than 18 nodes was measured, and no host of gateways alone.

## Faults

| Test | Result |
|---|---|
| A hung owner, simulated, in a ring write | No other session ends, and their frames wait at most 300 ms |
| A killed owner, the same | At most 10 ms |
| Real processes, one run; the owner is also a leader | Delivery paused for 341 ms and 8 ms |

A fallback adds its timeout to a sudden delay of a whole host, so a gateway's sessions can time out where they would have survived. They returned at once, which restarted
the gateway's lag measurement, and one seed paused for 2.08 s. A new session now inherits that measurement (`link/lag.go`).

## The second design: sessions without sockets

On 24 hosts of 8 nodes, the first design collapsed at 1,500,000 publishes/s, and kept a slow host in a reconnect storm without any load. A session whose
acknowledgment was 125 ms late returned to its own socket, which cost 16 times the packets and made all others late.

The plan was to keep the sockets and only to stop that fallback. It was not built, because of a calculation: a host of 6 nodes among 10 has 324 sockets, and
closing and opening them takes about 4,000 packets. A host that is limited to twice its idle rate would need 20 s for that. So sessions lost their sockets at once.

| Question | Chosen | Rejected |
|---|---|---|
| What a trunk is | A connection of its own, which carries only chunks | The owners' session: a replacement would have had to end the session between the two new owners |
| How a sender finds a trunk | Each owner lists the nodes that it has rings with | By machine label: pods on one machine share the label and no ring |
| A hung owner | Its sibling dials a new trunk, on the silence of their ring | A standby trunk doubles the idle packets. A counter in `hoststate` exists neither for plain nodes nor in the simulator |
| The owner of a trunk | The remote machine's index in the directory, or a hash for a host of gateways | A rendezvous hash gave one node of four two of three trunks. An index that counts gateway hosts would move thousands of trunks when one fails |
| A chunk's header | About 5 bytes: two handles, a channel and a length. Only the first chunk on a path has IDs and an offset | The 38 bytes of the first design, about six times per publish |
| Late copies of a first chunk | Each end has an ID, and both must match | One ID: a second acceptor could have continued the first one's bytes |
| Heartbeats | They wait for the pacer, which measures the batches' own clocks | Measuring the heartbeats: the pacer would sustain itself |

**Removing the sockets was not enough.** In network namespaces, one host of 10 was limited to twice its idle packet rate and paused for 2 s. It still
stormed 15 s later: the routes and elections of 324 new sessions left as small packets, and the pacer needs a second to react. A limit of 6 batches in
flight per trunk ended that storm after 8 s. One run each, on a loaded machine.

It returned in one of two later runs, with about 20 new connections per second. That is the rate of the catalog's route searches: each broker without a link to
the leader tried four routes every second, although its session still worked. With such a search every 5 s, six of six runs recovered, within 3 to 6 s.

### What each part gains

`backend.toml` on 24 VMs of 8 cores with 16 for the load, one run of 4 to 8 s per cell. The VMs' tunnel is one thread, which was 75 to 80% busy at 1,500,000/s on
servers and generators alike. Cells have p50; p99 in ms, and Hivelane's CPU time per publish.

| Variant | 30,000/s | 1,500,000/s |
|---|---|---|
| 6a5d33c: the pacer settles at 3.5 and 23 ms | 11.9; 29; 1,013 µs | 46; 111; 56 µs |
| Iterations at least 1 ms apart, a gain of 3 instead of 10, fewer generator processes | 14.5; 33; 706 µs | 45; 113; 38 µs |
| The same with a fixed interval of 5 ms | | 45; 115; 38 µs |
| And with 4 batches in flight, and one generator process per VM | | 44; 98; 35 µs |

- The flush interval hardly matters at full load: whatever it saves, the clients' packets fill. The guess that its 23 ms caused the latency was wrong.
- Eight half-idle nodes spent a third of their time on wake-ups: 28,000/s per host, against 700 with the sleep. A fixed 1 ms costs 2.6 ms at low load,
  so the sleep is a sixteenth of the flush interval.
- S2 removes 18% of a trunk's bytes with random payloads and 51% with JSON, for 8% of the CPU time. Seven copies of a random payload are already 1,460 B of the 1,720 B per publish.

### The idle cost

24 hosts of 8 nodes ran in network namespaces on 12 cores, one run per row. System calls and Go's scheduler took half of the CPU time, for 3,000 wake-ups per second and host.
Most of the rest was cache misses in 15,000 heartbeats. The sorting of owners, which a review had suspected, was below 2%.

| A heartbeat waits for its host's others | Packets/s per host | Cores per host |
|---|---|---|
| 2 ms | 600; 620 | 0.18; 0.19 |
| **8 ms**, in a fleet of this size | 445 | 0.14 |
| 8 ms, and an idle loop sleeps 1 ms before it asks for wake-ups (not committed) | 455 | 0.14 |

One batch and its acknowledgment per trunk and period are 460 packets/s, so fewer would need a slower failure detection. A comparison on VMs was void: it measured during the cluster's start.

`link/pacing.go` now decides every hold: the links' interval, the clients', the loop's, compression and the batches in flight. Each has a gain in the tables above, so none was removed.
