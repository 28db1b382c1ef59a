# Traffic that the benchmark does not have

A model that wrote none of the code looked for valid traffic that the cluster handles badly. `bench/hardtraffic` has the cases.

## Method

Three hosts of one core each, with all roles and 1,024 shards, and a fourth core for all clients. Every payload, sequence and order is checked.
A **light client** in its own process publishes 200 messages/s on 64 topics through one host, and receives them through another. Its own stalls stayed under 70 ms.
A **kill** is a SIGKILL of one host during the phase, and a restart 2 s later.

Other work shared the machine, at a load average of 20 to 110 on 32 CPUs, so times differ by a factor of two between runs. A figure is from one run unless three are given.
The clients' core was the bottleneck of most cases, so their rates are lower bounds. Where it was, its CPU time is the **limit** below. Other limits are estimates, not measurements.
Builds are 46cb61ad, 7cc2713f, and that with the changes below.

## What held

No case lost or reordered a message, or gave a wrong payload.

| Case | Result, and growth | Limit | Light client's longest delay | Kill |
|---|---|---|---|---|
| `uniform`, as the control | 0.5, 2 and 8 million publishes: 2.3, 6.5 and 22 s; 238, 426 and 1,125 MiB | Clients: 1.9, 5.6 and 20 s | 74 to 156 ms | |
| `hot-topic`, `hot-key` | 415,000 and 405,000 publishes/s on one shard | Clients: 670,000 and 530,000/s | 56 and 113 ms | 48 ms, on the topic |
| `single-use` | 0.25, 1 and 4 million topics: 1.5, 6.8 and 23 s; 211, 551 and 1,701 MiB | Clients: 1.1, 5.5 and 20 s | 195 to 391 ms | |
| `single-use-hot-key` | 4 million topics on one shard: 19 s; 2,224 MiB | Clients: 15 s | 313 ms; 745 ms in one run of `expiry-hot-key` | 221 ms, in a replay |
| `expiry` | 2 million topics expire, with 5 s of CPU time per host in 25 s | | 38 ms; 319 ms for 4 million on one shard | |
| `rejoin`, `rejoin-hot-key` | 2 GB return to a host in 9.7 and 11.3 s | 8 s at the backfill's 256 MB/s | 42 and 22 ms | 385 ms |
| `resume` | 1,000, 4,000 and 16,000 clients read 600 messages each: 0.7, 1.8 and 8.0 s | Clients: 0.4, 1.4 and 6.4 s | 27 to 70 ms | 151 ms |
| `resume-hot-topic` | 2,000 clients read 6,000 messages each: 3.1 s | Clients: 2.8 s | 27 ms | |
| `churn` | 60,000 topics/s and 38,000 confined filters/s, each with one stored message | Clients: 67,000 and 42,000/s | 25 ms | 27 ms |
| `subscriptions` | 480,000 on one connection: 7.4 s | Clients: 5.7 s | 61 ms | 213 ms |
| `mixed-sizes` | 1 byte and 1 MiB: 130 MB/s, with one host at 90% | | 153 ms | 225 ms |
| `conditional` | 120 clients race: 43,000 attempts/s, and one winner per position | Clients: 48,000/s | 4 ms | 89 ms, with 480 clients |
| `slow-readers`, `slow-filters` | 400 and 800 readers get 99% and 96% of what they can take | 100% | 175 and 47 ms | 97 ms |
| `group`, `group-hot-key` | 200,000 single-use topics: 0.4 and 0.6 s | Clients: 0.3 and 0.4 s | 11 ms | 54 ms |
| `latest-only` | 30 filters read the newest of 100,000 topics: 7.3 s | Clients: 5.1 s | 20 ms | |
| `browser` | Chromium behind nginx: 10,000 messages, 10 of them of 1 MiB, in 2.3 s with `EventSource` and 4.5 s with MQTT.js | | 38 ms | Both resume, with no gap |

nginx must pass `Host` for a WebSocket to a loopback listener, which otherwise refuses the upstream's name.

## What was fixed

Old and new ran alternately. The first four changes below were measured only together.

| Case | Before | After | Limit |
|---|---|---|---|
| `retained-readers`: 400 wide filters read 20,000 retained messages each | 36, 25 and 30 s | 16, 11 and 11 s | Clients: 10 to 12 s |
| Its light client: longest delay; failed publishes | **32, 17 and 9.3 s; 2,378, 548 and 1,490** | 1.3, 0.23 and 0.17 s; none | |
| `retained`, with 500,000 messages: 30 reads of `t/+/N/#` | 4.3, 3.7 and 3.8 s | 0.38, 0.31 and 0.22 s | 0.1 s for 30,720 log entries at 3 µs |
| Its light client | 1.8, 1.6 and 1.9 s; 8.8 s with a million | 100, 47 and 36 ms | |
| 30 reads of `t/x/+/alarm`, which must compare every name | 4.2, 7.7 and 7.2 s | 3.1, 3.5 and 2.3 s | 0.25 s for 5 million names per host at 50 ns |
| Its light client | 2.8, 2.5 and 3.7 s | 68, 70 and 63 ms | |
| The first read of all 500,000 | 11, 9.8 and 8.2 s | 7.4, 4.5 and 3.5 s | Clients: 3 to 7 s |
| 300 reads of `t/x/N/#`, with one match each | 2.5, 2.7 and 2.0 s | 3.9, 2.0 and 2.9 s: no gain | 0.9 s for 307,200 log entries |
| `sparse`: 30 filters resume over 1.6 million messages of 400,000 topics | 10, 7.0 and 8.3 s | 1.6, 2.4 and 1.3 s | Clients: 0.6 to 0.8 s |
| The same over 6.4 million | 25 s | 1.0 s | Clients: 0.6 s |
| `BenchmarkDenseScan`, per message of 500 B | 2.0, 1.7 and 2.3 µs | 0.65, 0.71 and 0.79 µs | |
| `large-reads`: 2,000 `WithLatest` on a retained message of 1 MiB | 3.0 and 4.2 s; light client 1.2 and 2.5 s | 0.6 and 0.7 s; 62 and 230 ms | Clients: 0.6 s |

With 25, 100 and 400 readers, `retained-readers` now takes 0.6, 2.5 and 11 s. With 1,600 and a kill it took 44 s, and the light client 442 ms.

- **One window of pages per gateway.** A page of retained messages is a log entry, so publishes wait behind it. Each subscription had up to 256 in flight, and a read left that window after 50 ms,
  so slow brokers got more reads. In `TestRetainedReadsKeepTheBrokersQueueShort`, 1,555 to 24,599 waited. Wide subscriptions now divide 1 MiB, and the timeout follows the reads' latency.
- **A page reports the topics that it has skipped,** since an empty page can be the most expensive.
- **Only the answering replica builds a page.** All three did.
- **A page skips the subtrees that its filter excludes.** `driver/1/#` also compared `driver/1000`.
- **A sparse filter walks the shard's topics** instead of its stream, if those are at most 4,096 and cheaper than the stream. The index gave up at 256 topics under a prefix, which the design's 400,000 topics exceed.
- **A dense filter reads on,** instead of asking each topic for its next message.
- **A head lookup omits the retained message.**

Two options for the pages were dropped by reasoning. A broker's job could build them, but ingress takes a late result for a queue or a lost proposal.
A token bucket that answers "busy" would make each subscription ask all shards again every 50 ms.

## What stands in the way of the rest

[catch-up.md](catch-up.md) has the later work on the first five rows, and corrects the cause of the fifth.

| Case | Measurement | Cause, and what a fix needs |
|---|---|---|
| `wide-filters` with a kill, while publishers saturate the cluster | A million publishes reach 1,000 filters in 22 s, and did not in 34 s before the changes. 4,000 filters did not finish in 56 s. Without a kill, 2,000 need 4.3 s. The light client waits 290 ms at most | By reading, not by a profile: a moved filter without a prefix scans every shard that has advanced, with a request and a progress frame for each. The manual's 2 ms per filter do not hold under this load. Scans would have to be batched by broker. |
| `full-window`: one wide filter beside publishers that saturate the cluster, with a window of 10 s | Once behind, it gets 20 to 54% of the publish rate, and an `expired` gap in four of five runs. With 16 times the scan windows it got 86%, in one run | The windows follow the shortest round trip, so under queueing a catch-up yields to the publishers for as long as they saturate. A window that follows the feed's rate would fix that, but would grow with its own queue on a slow link. |
| `large-reads`: 2,000 `GetRetained` of 1 MiB at once | 6 to 8 s. The light client waits 0.5 to **3.1 s** | Each read is a log entry with its own copy on the link, and copying takes 60% of a gateway's time. Concurrent reads of a topic could share an entry, with a job for the answers. |
| `sparse-hot-key`: 100 filters, 100,000 topics and 2 million messages on one shard | 36 s on one replica, before the changes. The light client is not delayed | A walk of over 4,096 topics needs several steps, and so a state between scans. |
| `dead-letters`: 20,000 topics fail while 300 messages/s succeed | No dead letter in 28 s, at a quarter of each core | The retries outnumber the successes, so each counts as a part of an outage. That errs toward keeping valid messages, but the group then gives up one per two minutes. |
| The first publish of a million retained messages | 82,000 to 89,000/s, with the hosts saturated. The light client waits up to 0.6 s | 10 µs per replica, spread over the cache misses of five indexes. |
| More wide readers of retained messages than the window has slots | The light client's median is 20 to 110 ms beside 400 | Each keeps one read in flight, and confined filters are outside the window. |
