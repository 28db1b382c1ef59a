# Figures that were not measured again

[docs/performance.md](../docs/performance.md) has only recent figures. These are the earlier ones, with its method. They
describe commit dc16ca5, unless their section names another. The name after a heading is the argument of
`bench/figures/measure`, some of whose loads have changed since. The groups' figures are from between d4d5e483 and 48ff229d.

## Phones (`peak`, `secure_peak`)

`peak.toml` on 20 cores. Scale 0.1 is 337,000 connections and 150,000 publishes/s. The generator drives the phones from
[its own event loops](../docs/benchmark.md#how-the-generator-works).

| Scale and protocol | Product | Small topics, p99 | Surge topics, p99 | Longest pause | Passed |
|---|---|---|---|---|---|
| 0.1, native without TLS | Hivelane (5e4ec99) | 2.3 (1.3 to 2.4) | 32 (28 to 34) | 83 (74 to 152) | 3 of 3 |
| | 4feb343 | 3.4 (0.98 to 2,466\*) | 33 (31 to 267\*) | 192 (169 to 3,390\*) | 2 of 3 |
| 0.055, MQTT 5, QoS 1, TLS and tokens | Hivelane | 1.9 (1.6 to 2.5) | 36 (32 to 37) | 115 (100 to 118) | 3 of 3 |
| | 4feb343 | 2.0 (1.6 to 2.0) | 36 (27 to 43) | 122 (99 to 133) | 3 of 3 |

## Real phones (`real_phones`, `phone_failover`)

`real-phones.toml` adds sessions, wills, a wildcard per phone and 120 consumer groups. On 20 cores, as three hosts with 9 brokers and 11 gateways, at commits d0c561a3 and dcf3cbd7.
The capacity is about 0.035, where the aim was 0.075.

| Scale | Connections; publishes/s | Small topics, p99 | Surge topics, p99 | Runs |
|---|---|---|---|---|
| 0.03 | 101,000; 46,000 | 3.0 | 28 | 1 |
| 0.035 | 118,000; 54,000 | 4.9; and 19 and 201 while the hypervisor paused the machine | 41; 64 and 230 | 3 |
| 0.04 | 135,000; 61,000 | 5.8 for inboxes, and otherwise 2.9 | 53 | 1 |
| 0.075, with 6 brokers and 15 gateways | 253,000; overloaded | 1,070 | 1,141 | 1 |

| Case | Result |
|---|---|
| `real-phones-failover.toml` at 0.02, one run | Nothing lost, and no false or missing will among 4,401. Services paused for 0.35 s, and phones for up to **6.5 s** |
| Its kill of a machine, and then of a gateway, one run each | The last phone is back after **3.4 and 2.0 s**, if the generator spreads them over the other gateways. It took 7.6 and 11.8 s when all phones of a gateway [queued for handshakes on one other core](real-phones.md#the-pause-of-phones-after-a-kill) |
| Log entries/s for three million sessions with a will and three pins, [scaled from a simulation](mqtt-holds.md#measurements) | 705 while idle, and 46,600 with one delivery per 10 s |
| 12,000 phones reconnect to one core, with X25519 and a token | 1,900/s (1,400 to 2,000), and no will |
| A service connects to a core on which 9,000 phones reconnect | 0.3 s (0.2 to 0.4), with the start of `hivelane pub` |
| A node with 9 GB and all roles is killed, one run | Its MQTT clients pause for 1.3 s, with their own wait of 1 s |

The last three are [stress tests](handshakes.md#classes) that are not in this repository.

## Faults and overload (`preemption`, `kill`, `overload`)

`backend.toml` on 6 cores.

| Case | Figure | Hivelane | 4feb343 |
|---|---|---|---|
| One core is preempted for 10 ms of every 100 from the cluster's start on, at 210,000/s | p99 | 1.7 (1.5 to 1.8) | 14 (14 to 15) |
| One of 6 nodes is killed after 4 s at 270,000/s | Longest pause | 68 (60 to 71) | 46 (45 to 52) |
| | p99 of the kill's second | 24 (21 to 31) | 12 (9.7 to 14) |
| | p99 of the worst later second, with the repair | 10 (4.2 to 11) | 9.9 (3.9 to 12) |

The killed node held little data. The pause grows with a node's memory, which Linux frees before it resets the connections.
4feb343 avoided that wait with [a second process](stalls.md#the-pause-after-a-kill).

Commit c8d71f30 alternated with the release d4d5e483, in runs of 4 to 6 s:

| Case | Figure | c8d71f30 | d4d5e483 |
|---|---|---|---|
| 1,050,000/s are offered (`--scale=0.7 --hosts=3`) | Thousand acknowledged publishes/s | 885 (810 to 906) | 711 (710 to 763) |
| | p99 | 3,792 (3,355 to 3,892) | 5,570 (4,396 to 6,006) |
| | Thousand failed requests | 110 (57 to 296) | 893 (785 to 1,104) |
| One of 6 nodes is killed at 270,000/s | Longest pause | 60 (54 to 65) | 83 (58 to 106) |

## Consumer groups

Three hosts of one node each, with 1,024 shards, shared three CPUs with their clients and with other work. Each cell has three runs of
`go run ./journal/experiments/groups FLAGS HIVELANE CASE`, which checks that every group gets every message in order.

| Case | `FLAGS` and `CASE` | Result |
|---|---|---|
| Longest wait after a node's kill: 200 groups of three members, 8,000 deliveries/s | `-rate 1600`, `failover` | 0.23, 0.25 and 0.36 s |
| The same with 1,000 groups | `-groups 1000 -rate 320` | 0.62, 0.91 and 1.1 s |
| 1,000 groups and 40,000 deliveries/s, which saturate the CPUs | `-groups 1000 -rate 1600` | 1.1 to 2.4 s in six runs without other work |
| Longest wait after `hivelane shutdown` and a start: 300 groups | `-groups 300 -rate 400`, `restart` | 0.6 to 1.5 s in six such runs |
| A worker dies with its gateway | `dead-worker` | 1.4, 1.4 and 1.7 s |
| 200 trips/s with calls of 5 s: the wait before a call, p99 | `slow-calls` | 5.2, 5.8 and 6.5 ms |
| The same while a worker is replaced every 3 s | `-deploy` | 8.1, 8.2 and 10 ms |
| The same wait while every trip asks for a retry after 15 s | `retries` | 5.1, 5.3 and 7.0 ms |
| Log entries/s besides the publishes: 120 groups, 30,000 deliveries/s | `-groups 120 -rate 10000`, `entries` | 1,890, 1,894 and 1,900 |
| Messages/s of one member with a concurrency of 64, from a backlog on 100,000 topics | `backlog` | 486,000, 503,000 and 541,000 |

## Clients (`cli`, `sdk`)

The figures of 4feb343 come from the same sections in its own checkout, on another machine. [Side by side](cost-per-publish.md#three-suspected-regressions), one line takes the same time.

| Case | Hivelane | 4feb343 |
|---|---|---|
| `pub`; `sub` of one line, ms | 10 (10 to 11); 13 (13 to 15) | 10 (10 to 10); 11 (10 to 13) |
| A million lines of 32 B, ms | 943 (910 to 961); 304 (297 to 311) | 882 (878 to 890); 258 (234 to 274) |
| 100 lines of 1 MB, ms | 259 (250 to 268); 208 (195 to 226) | 230 (222 to 240); 192 (153 to 205) |
| One SDK connection publishes 200 B to 10,000 topics, µs per message (5e4ec99) | 1.9 (1.8 to 2.0) | 1.9 (1.9 to 2.0) |
| It catches up on them, µs per message (5e4ec99) | 0.59 (0.54 to 0.61) | 0.60 (0.60 to 0.61) |

## Other cases

These and the memory figures are of commit 5e4ec99.

| Section | Case | Result |
|---|---|---|
| `low_load` | 1,500 publishes/s, p50 | 98 µs (93 to 110); five do-nothing hops 80 µs (75 to 85) |
| `hot_topics` | 200,000 subscribers of one topic on 20 cores, p99 | 195 (195 to 213) |
| | A hot topic asks for more writes than 3 gateways can make, p99 | Small topics 0.36 (0.34 to 0.40); the hot one 256 (241 to 267) |
| `reconnects` | A third of 200,000 phones reconnect at once | Caught up in 1,745 (1,728 to 1,770); the others' worst second 6.9 (1.9 to 7.4) |
| `jetstream` | JetStream with 3 replicas on 6 cores, p99 | 3.1 (2.9 to 3.3) at 7,600 publishes/s; 4.7 (3.9 to 4.9) at 15,000 |

These are of commit c8d71f30. A fan-out is limited by the kernel's 12 to 14 µs per loopback write.

| Case | p99 |
|---|---|
| `hot-topic.toml`: 200,000 subscribers on 20 cores, two runs | 197 and 199; d4d5e483 192 and 199 |
| 40 topics publish at one instant to 4,530 phones per core, on 3 cores | 79 (77 to 87); d4d5e483 78 (76 to 78) |
| `large-messages.toml` at 0.25: small topics beside 24 messages of 1 MiB per second | 2.3 (2.2 to 2.3) |
