# The rounds over sockets: what a schedule can still gain

## Problem

Near the capacity a message waits for a round of reads, for the peer hops and for a round of writes ([the table](node-time-table.md)). The goal was a p99 of 5 ms at 650,000 publishes/s on 6 cores,
from fewer socket calls or a better order of them. **It was missed, and no variant of the loop gained more than the noise.** Two changes beside that goal were kept.

## Method

`backend.toml` with `--hosts 3` on an otherwise idle 32-core AMD EPYC VM. Every run was correct. A temporary build, which is not in the history, alternated the variants every 149 ms.
A figure is the change of a period's p99 in one run of 18 to 35 s. Equal variants differ by up to 3%. The VM's speed differs by 30% between runs.

## A model of the queues

`go run ./journal/experiments/queue_model` simulates the six loops, and has only the table's costs per call and per message. Each core's speed is drawn anew every 150 ms, within ±20%. Nothing else was fitted.

| Publishes/s | Measured: p50; p99, ms | The model |
|---|---|---|
| 420,000 | 1.6 to 2.3; 3.7 to 4.7 | 2.2; 4.2 |
| 520,000 | 3.4; 7.4 | 3.4; 7.1 |
| 650,000 | 6.7; 15 | 7.0; 15 |
| 780,000, with a quarter of the time in Go | The server without failure handling: a p99 of 5.2 to 7.6 | 2.7; 5.4 |

| In the model, at 520,000/s | p99 |
|---|---|
| A tenth less time in Go, which is 5% of a core; a fifth less | −15%; −25% |
| Equal cores | −25% |
| The best of about 30 quanta, lingers and orders | −6% |
| Two stalls of 1.1 ms per node and second, as the saver causes (at 480,000/s) | +3% |

The last two rows are from a draft of the model with more switches. So 1% of a core is worth about 3% of the p99, and 1% of the capacity.

## Variants

| Variant | 480,000/s unless stated | Why |
|---|---|---|
| The connection with the oldest ingress timestamp is written first | +1% | Each socket gets 2.7 messages per ms, so all have an old one |
| The same by the true time of the publish, which no gateway knows | −5% | This bounds any order of the writes |
| All publishers write at the same instants, every 1.2 or 1.6 ms, and the nodes read, replicate and write in phases | +5 to +7% at 520,000/s; −3 to +12% at 650,000/s | The slowest node stretches each phase beyond the period |
| A quantum of a fifteenth or a tenth of the deliveries' wait | −2, −1%; +5% at 555,000/s | |
| A linger of three quarters of the announced one; a fixed 1.5 ms with that quantum | +1%; 0% | |
| No extra reads of peers between the clients' calls | −5, −3, −5%; +7% on 18 cores | |
| Other goroutines run once per ms instead of per iteration | −2% | It would slow handshakes |
| The last two with that quantum | −9, −3%; +8% at 555,000/s; +1% on 18 cores | |
| One `epoll_wait` per iteration, with the rarer yield | 0%, and +9% in the median | |
| Prefetches of the send queue, of the next socket's bytes, and of a session before its read | +2% | They saved under 0.4% of a core |
| Reads leave the bytes in the socket until the next write, or always leave one byte, so that fewer TCP ACKs are sent | 0%; +4% | See below |
| Acknowledgments wait up to 16 ms instead of 8 | −6%; 24 ms had +3% at 520,000/s | It saves 0.7% of a core, and doubles a publish's longest wait |

**TCP ACKs looked like 5% of a core.** Most of that is the sender's work per acknowledged segment, which loopback runs on the acknowledging core. With fewer ACKs a read took 4.1 to 4.5 µs instead of 4.7,
and the write that then carried the ACK 11.6 to 12.4 instead of 9.2. Only fewer segments save it, and the linger already trades those against its wait.

**One broker and one gateway per host** (`--broker-cores 1`) had a p99 of 5.0 ms against 5.3 at 480,000/s, and 4.7 if the gateway uses its host's broker for everything. The model gives that layout no gain, so the likely cause
is that sockets and shards no longer share a cache. At 570,000/s a slow broker core saturated: 105 and 952 ms against 8.3. One run each. The default stays.

## What stands in the way

Go takes 58% of a core at 650,000/s, and the model needs two fifths of that for 5 ms (`-rate 650000 -go 0.4`). The gateway and the driver have about 18% in a profile on a busy VM, in which no function has more than 1.3% and no line more than 0.4%.
A write's 8 to 9.5 µs are within 1.5 times a program's that does nothing else, and the workload fixes the number of sockets.

## A scrape of the metrics

The admin process shares the nodes' cores. It decoded, checked, encoded and compressed each series, and a node gathered its own without yielding. The admin process now merges lines of text, without compression,
and a node yields between its collectors. At 420,000/s one host was scraped in every third period, in alternating runs of 8 s:

| | Median p99 of the periods with a scrape, ms | Of the others | Longest iteration with a scrape |
|---|---|---|---|
| Before | 7.6, 9.3 | 3.8, 4.7 | 5.4, 6.2 |
| After | 5.1, 4.4 | 4.1, 3.7 | 1.9, 1.8 |

A node still spends about 2 ms per scrape, a third of it reading `/proc`.

## Acknowledgments of a client with a window

A loop that was half busy let every acknowledgment wait for 2 ms. A client with a fixed number of publishes in flight thus held its gateway at that half. Without deliveries, the wait now follows the number of clients that wait.

One gateway and three brokers had a core each, without spinning, on an otherwise idle VM. A cell has three alternating runs of 1 s, with persistent MQTT sessions and 200 B.

| Thousand publishes/s | Before | After |
|---|---|---|
| One connection, QoS 2, 1,000 in flight | 188, 156, 137 | 219, 160, 175 |
| The same with 20 in flight | 9.0, 8.7, 7.9 | 13, 10, 11 |
| QoS 1, 1,000 in flight | 328, 312, 282 | 424, 314, 388 |
| The same with 20 in flight | 28, 27, 27 | 54, 35, 42 |
| Four such connections | 78, 70, 68 | 89, 65, 82 |
| 64 connections with one each | 32, 26, 26 | 37, 24, 26 |

The gain is clear with 20 in flight. With 1,000 the ranges overlap. QoS 2 meets its target of 150,000/s, and was near it before.

A gateway that also delivers gains nothing. A first version also shortened the wait of the links' deferred frames, and did so while the network queued. Both were unintended and are now excluded:
three tests of the simulator failed with the first. With the second, `TestRestartedHostCatchesUpUnderALastingCap` failed, which it does in a tenth of its seeds anyway ([K45](bugs/bug-K45-pauses-under-a-cap.md)).

The same rule beside deliveries raised the median by 7% at 60,000/s and by 4% at 150,000/s, and changed nothing above. Writing at once from 8 queued acknowledgments gained nothing that a busy VM could show.
