# The gateway's time per message

## Problem

At 450,000 publishes/s on 6 cores, a publish took 5.8 µs in Go and 7.6 in the kernel. The client protocol, ingress, egress and the loop had 1.7 µs of the
first, and the publishers' reads 2.4 of the second. The goal was 2.5 µs in Go, for 650,000/s within 5 ms. [broker-entry-path](broker-entry-path.md) has the brokers' part.

## Method

`backend.toml` with `--hosts 3`, on a 32-core AMD EPYC VM whose other cores were busy, without an optimization profile. Every run was correct.

- *In-run:* variants alternate every 97 ms. A figure is the median change of a period's p50 and p99. Equal variants differ by about 3 and 10%.
- *Profile:* ns per publish in one `cpu-clock` profile. The machine's speed varies by 15% between two of them.

## The linger

A read costs about 6 µs, of which almost half is the TCP ACK that follows every second segment. [An estimate](node-time-budget.md#rejected-on-paper) had rejected
a linger in the SDK, and reading less often [had gained nothing](cost-per-publish.md#write-policies-near-the-limit), since the segments stay as many.

| Fixed linger on 3 cores, in-run: p50; p99 | 90,000/s | 180,000/s | 255,000/s |
|---|---|---|---|
| p50 without it, ms | 0.2 | 0.8 | 1.6 |
| 0.5 ms | +81; +37% | +8; −2% | −10; −11% |
| 1 ms | +179; +127% | +30; +19% | −15; −11% |
| 1.5 ms | +222; +183% | +43; +32% | −4; −11% |
| 2 ms | +373; +245% | +78; +45% | +8; +1% |

**The first plan was 1 ms whenever the loop is busy, and was wrong.** A loop is busy from a third of its capacity on, where that linger nearly triples the median.
The best one is about the time that a ready socket waits anyway, so the gateway announces that, in steps of 250 µs.

| On 6 cores at 540,000/s, in-run, two runs | p50 | p99 | Kept |
|---|---|---|---|
| **The adaptive linger**, against none | −19, −14% | −15, −16% | Yes |
| 1.5 times as long | +5, +1% | +11, −5% | No |
| Acknowledgments wait up to 20 ms instead of 8 | +1, −3% | −1, −15% | No |
| That, also for a client that is read only every 4 ms | −3, +1% | −10, +3% | No |
| The same up to 40 ms | −4, +4% | −12, +5% | No |
| Peers are read every 100 µs instead of 30 | +8, +4% | −8, +10% | No |
| A quantum that is 50 µs longer; 25 µs shorter | +12, +13%; +1, +3% | −5, +6%; −8, +21% | No |

The reads' kernel time fell from 2.4 to 1.2 µs per publish. A client that waits for each acknowledgment never lingers. With whole SDK connections
(`--service-sdk`) at 150,000 and 210,000/s on 3 cores, the linger changed nothing; at the higher load the generator's 4 cores were full.

## Tables

| Change | Its own gain |
|---|---|
| Egress names its records by slots, and keeps short names inline | The heap that a collection scans fell from 26 to 5 MB, together with the brokers' feed table. A cycle took 15 to 19 ms of CPU time, and now takes 5 |
| One hash per publish, one cache line per shard instead of three, and a prefetch for all publishes of a read | Ingress 430 to 260 ns |
| A connection's hot fields in two cache lines, and a delivery's header in one store | `DeliverMessage` 74 to 37 ns; `Commit` and the queue's `commit` 106 to 45 |
| A sweep prefetches subscriptions and sessions | Egress and the client protocol 1.5 to 0.9 µs per subscriber of a hot topic |

**Subscriptions in a table of their own were slower.** A message then read two cache lines instead of four, but the second had to wait for the first, and egress with its
prefetch took 440 ns instead of 260. The first subscription is now part of its topic's record again.

A model that had not written these changes reviewed their tests. The test of the topic's size is stricter than before: it still requires 256 bytes, and also no pointer. `expectNoState` counts every table.
Nothing checked that a subscription is free of pointers; `TestSubscriptionHasNoPointer` now does.

Not built: one fixed header from ingress to egress. All decoders and encoders of the gateway take about 0.2 µs together, most of it the first access to the bytes.

## Garbage

Each 2 MiB of heap growth is a huge page, and a cold one stalls the loop for 7 ms ([page-faults](page-faults.md)). A node made 4 MB/s of garbage, mostly for its saves, and now makes about 1.

| What remains | MB/s | Why |
|---|---|---|
| `addStreamCharge`, `getWritable` | 0.4 | They grow with the retention window, and stop when it is full |
| `beginReport` | 0.2 | The catalog's agent keeps a report for its next comparison |
| `acquireChunk`, and the logs | 0.25 | Each larger burst raises their high-water marks |

That is less than the ballast in the two minutes between the runtime's forced collections. A heap on small pages had a p99.9 of 20, 13 and 10 ms instead of 17, 16 and 12 at
540,000/s on an idle VM, and a median of 4.7, 2.8 and 2.6 instead of 3.6, 2.7 and 2.2. So the huge pages stay.

**Five minutes at 450,000/s** on 6 cores, with a retention of 40 s, in one run on the busy VM. The median second had a p99 of 3.1 ms, and a node made 0.5 MB/s of garbage once its window was full.

| Seconds | p99, ms |
|---|---|
| Those of the three later rounds of collections | 7.3, 5.2, 7.9 |
| 38 of the 300, nearly all while other programs preempted a node | 10 to 243 |

In the worst two, a backlog made the logs and queues grow by 30 MB per node, and the cold huge pages for that prolonged it. **That feedback is the largest known loss in the tail.**

## What limits a fan-out

40 topics published at one instant to 4,530 phones per core, on 3 cores. A write to a cold socket took 12 to 13.6 µs in the kernel, of which half is the loopback receiver.
That alone is 54 to 62 ms, so 50 ms needs fewer phones per core, or receivers on other machines. The p99 was 67 and 67 ms, against 63 and 61 for d4d5e483 with its optimization profile.
My first runs had 114 ms, because the benchmark had put four nodes on the three cores.

On an idle VM it was 79, 77 and 87 ms against 76, 78 and 78, so the sweep's prefetch shows nothing end to end. One topic with 200,000 subscribers took 197 and 199 ms on 20 cores against
192 and 199, and 193 in one run on 25 cores, which leaves 7 for the generator. **Both goals, 50 and 125 ms, were missed.** `peak.toml` at 0.04 had a p99 of 0.84 and 12 ms against 0.77 and 11, in one run each.

## The p99 at low load

At 1,500 publishes/s it was 0.30, 0.21 and 0.27 ms, against 0.19, 0.24 and 0.20 with `--save off` and 0.23, 0.18 and 0.37 for d4d5e483. The medians were equal.
The stall log shows other goroutines taking the loop's core for 0.4 to 1.1 ms every 500 ms, which is the saver's flush. That is about 0.5% of the time on three nodes, so it
moves the p99 without deciding it. A flush per second would halve it, and make the saved state that much older; it was not changed.
