# MQTT against the native protocol

## Problem

The target is plain MQTT at QoS 0 within 20% of the native dispatch capacity. MQTT runs had a p99 of about 10 ms on small topics, and nobody knew whose fault that was.

## Changes

| Change | Gain |
|---|---|
| The generator decodes and publishes with the server's codec instead of Paho's, and sets no read deadline per packet | Not timed by itself. Its receive lag is now 0.1 to 0.3 ms at p99, as with the SDK. The tests still check our codec against Paho's. |
| No map for up to 8 subscriptions; a topic's cursor is inside its subscription | 1,843 to 1,499 bytes of heap per idle connection (`BenchmarkIdleConnection`) |
| CONNECT and the first SUBSCRIBE wait for admission | Not timed by itself, and not enough: dispatch p99 in the storm's second was 7.6 to 11.3 ms, against 2.0 to 3.4 ms native |
| Few deferred tasks run while writes wait | 4.1 to 5.0 ms, against 2.2 to 2.5 ms native in that later series. On a busy host, alternating: 37 and 29 ms before, 7.2 and 8.8 ms after |

Admission watches the pending writes, but an MQTT answer is written later, from a task, after a replicated write. The garbage collector was a wrong guess for
the storm: `GOGC=off` did not help. In a gateway's profile at scale 0.01, 80% is system calls and MQTT adds about 7%, so the message path was left alone.

## Capacity

The open-file limit, not CPU, bounds `peak.toml` itself: with four gateway cores, native, QoS 0 and QoS 1 all passed scale 0.02 in the one quiet run, which is
four gateways at their 17,000 sockets. Above that, gateways share cores and all three failed, on a noisy host. To compare CPU, one gateway therefore keeps its
16,868 connections (scale 0.005, `--server-cores 4 --p99-limit surge_phones=50`), and every publish rate is multiplied.

p99 of the trips in ms, which decides the verdict at 5 ms. Commit 7f4281a, 32 AMD EPYC cores, 4 s runs; the three protocols ran at the same time and changed
cores in each of three rounds. All runs were correct.

| Rate | Native | QoS 0 | QoS 1 |
|---|---|---|---|
| 2x | 2.0, 1.2, 0.5 | 1.3, 0.8, 0.4 | 3.9, 3.7, 5.7 |
| 2.5x | 2.5, 1.5, 1.5 | 2.9, 2.4, 1.3 | 5.2, 3.4, 3.2 |
| 3x | 5.4, 1.7, 5.7 | 7.2, 2.3, 4.3 | 11.6, 15.7, 14.5 |
| 3.5x | 9.1, 8.5, 17.2 | 4.4, 3.7, 1.1 | 21.6, 29.2, 12.3 |
| 4x | 25.3, 19.5, 7.2 | 10.2, 10.8, 9.0 | 213, 88, 38 |

QoS 0 reaches 3.5x and native 2.5 to 3x. That is no merit of MQTT: a QoS 0 publish has no acknowledgment to write. QoS 1 also reads a PUBACK per delivery and
reaches 2 to 2.5x. QoS 0 with TLS passed 2x and failed 3x in single earlier runs.

## Beside Mosquitto

The same load at 1x, three alternating runs at c13eaad on cores that other work shared. Mosquitto has one core and no replication; Hivelane has a gateway and three brokers.

| | Dispatch p99, ms | Surge p99, ms | KiB of resident memory per connection |
|---|---|---|---|
| Hivelane, QoS 0 | 0.6, 1.0, 0.8 | 20, 16, 21 | 2.2 (native: 0.7) |
| Mosquitto, QoS 0 | 5.3, 7.6, 21.9 | 16, 17, 19 | 0.9 |
| Hivelane, QoS 1 | 0.7, 0.8, 1.1 | 22, 21, 31 | 2.2 |
| Mosquitto, QoS 1 | 8.5, 13.0, 18.5 | 14, 15, 16 | 1.0 |
| Hivelane, QoS 0 with TLS | 1.1, 71.8, 0.7 | 25, 223, 16 | 16 |
| Mosquitto, QoS 0 with TLS | 22.9, 40.1, 18.0 | 21, 35, 19 | 15 |

Memory is the process's peak less that of a run with a fiftieth of the connections. In the slow TLS run the gateway got only 3.4 of its 4 s of CPU.
Mosquitto finishes a fan-out sooner and needs less than half the memory without TLS; its small topics wait behind that fan-out.

## Reconnect storms

`reconnect-storm.toml --scale 0.01 --server-cores 6 --brokers 3`: 11,000 phones return to three gateways. Same commit and machine as the capacity.

| | Dispatch p99 of the worst second, ms | Resume p99, s |
|---|---|---|
| Native | 2.2, 2.5, 2.5 | 0.28, 0.32, 0.34 |
| MQTT | 4.2, 5.0, 4.1 | 0.34, 0.36, 0.30 |
| Native with TLS | 12.5, 4.9, 6.1 | 2.6, 2.5, 2.7 |
| MQTT with TLS | 10.6, 10.0, 9.9 | 2.9, 3.3, 2.8 |

TLS handshakes do not stall delivery, but it exceeds 5 ms while they last.

## Cost to the main job

A publish of `backend.toml` with its two deliveries takes about 20 µs of server CPU at scale 0.1 on three cores. That figure cannot show 3%, since batching
grows until the cores are full: it was 19.7 µs without TLS and 19.9 µs with it. `BenchmarkNativeOverhead` times one node without system calls instead.

| Also in use | ns per message, three runs | Added, of 20 µs |
|---|---|---|
| Nothing | 772, 745, 787 | |
| Tokens | 818, 788, 829 | 0.2% |
| 100 idle MQTT sessions | 782, 750, 788 | Under 0.1% |
| A filter that matches two levels of every topic and no message | 856, 829, 864 | 0.4% |

Tokens come only with TLS, and **TLS misses the 3%**: it is 12% of a node's profile on `backend.toml`, half of that AES-GCM itself.

## Phones with TLS and tokens

The profile of one gateway on `peak.toml` at 0.004, with MQTT 5, QoS 1, TLS and tokens (db25167, shared VM), has no large item of ours:

| Share | |
|---|---|
| 60% | System calls: 43% writes, 10% waits, 7% reads |
| 11% | `crypto/tls` records, of which AES-GCM itself is 2% and most of the rest appears to be cache misses |
| 9% | MQTT packets and deliveries |
| 2% | Handshakes of reconnecting phones |
| About 1% | MQTT's tasks, including session saves |

A publish costs a read and a write, and so does a delivery at QoS 1, which is the minimum. I suspected that a driver's PUBACK and its own copy of the message took two writes where one would do.
They are on different connections in this workload, so there was nothing to merge.

The gap was garbage, since a gateway's collection stalls it for up to 10 ms at a time ([handshakes.md](handshakes.md#storms)). It fell from 2.2 to 1.1 MB/s at scale 0.0032; the shares are from the allocation profile before.

| Change | Share of the garbage |
|---|---|
| The map of a phone's deliveries in flight goes back to a list of spares with the last PUBACK. It was freed at each session check and allocated again. | 27% |
| Records are put into the buffer of `crypto/tls`, which allocated for each read from beneath it, and the read that finds no input is skipped. | 20% |

The CPU time of these two changes was not measured; their functions were under 3% of the profile.

### Results

`peak.toml` on 20 server cores of a quiet 32-core VM, **one run** of 10 s each. The build was 3440123 with the changes of 15ed1f2 and the backlog pauses of ac365d4. Every run was correct.

| Phones | Scale | Per core | Small topics' p99, ms | Surge p99, ms |
|---|---|---|---|---|
| MQTT 5, QoS 1, TLS, tokens | 0.055 | 0.00275 | 2.3 | 33 |
| The same at QoS 0 | 0.07 | 0.0035 | 3.6 | 30 |
| Native without TLS | 0.02 | 0.001 | 0.37 | 4.8 |

No higher scale was tried. Five runs at 0.02 on the shared VM, beside 25 to 120 runnable threads, were correct and all failed, with 22 to 185 ms; they say nothing about the target.

The peers with TLS on one core, one run each. A star marks the shared VM, where a pass counts and a failure may be the host's.

| Peer | Passed at | Failed at |
|---|---|---|
| Mosquitto, QoS 1 | 0.002, with 2.1 ms; no higher scale ran on the quiet VM | 0.0028\* (17 ms) |
| Mosquitto, QoS 0 | Not found | 0.0035\* (6.7 ms) |
| NATS's MQTT listener, QoS 1 | 0.0001\* | 0.0003\* (5.6 ms), and 0.001\* with a saturated core |
| NATS's MQTT listener, QoS 0 | 0.00175\*, with 4.4 ms | Not found |

On 20 cores at 0.0275 and QoS 1, NATS refused subscriptions during the setup. Twice the capacity per core therefore holds against NATS at QoS 1, is not shown at QoS 0, and is **missed**
against Mosquitto, where the scales that passed differ by 1.4 times. Mosquitto makes the same socket calls per message, which are most of the cost, and does not replicate.
