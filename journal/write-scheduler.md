# One scheduler for writes and background work

## Problem

Several mechanisms decided what a gateway wrote next, and no test ran them together:

- The event loop had a queue per urgency, and a `sparse` queue that alternated with one of them and overrode the slice's length.
- Hot topics and catch-up, admission of new clients, and MQTT's tasks each watched the count of pending writes. Their thresholds were 8, 32 and 16,
  and each had a bypass against starvation that ignored the backlog.
- The simulator had its own write queues, in which a write took no time.

The hot topics' bypass allowed 16 more writes whenever 250 µs had passed without bulk work. With a backlog, the write slice alone took
250 µs, so every iteration added 16 writes. From about 15 µs per write the queue grew until it held every subscriber. On `hot-overload.toml`
and shared cores it reached 13,314, 13,331, 5,210 and 13,065 connections, and small topics had a p99 of 944, 2,089, 12 and 472 ms.
`TestHotTopicIsNotStarved` required that growth: it never drained a write, and expected 100 more.

Filters had no limit at all. One connection with 1,776 subscriptions to `#` gave the gateway's other clients a median of 3.1 s.

## Design

Each traffic class has a queue of connections and a turn per iteration ([architecture.md](../docs/architecture.md#writes-and-congestion)). Three choices removed most of the constants.

**The scheduler pulls background work.** A tier registers a job and no longer asks how many writes are pending. The scheduler runs steps only when the
class's queue is empty, and until it has 8 connections. The bound is thus a property of the scheduler, and a starved class needs no bypass, since it has a turn.

**The cost is measured time,** of steps and writes alike. The tiers had estimated work in units of 50 ns. A limit on writes alone would not do: 2,000
subscriptions on one connection cause one pending write, and any amount of copying.

**Bytes take the class of the job that commits them.** A sink, native or MQTT, does not know why it is called, and no call of `Commit` changed.

Rejected without building them:

| Option | Why not |
|---|---|
| A cap of 64 on the old limit | It was measured to prove the cause (p99 4.6, 146 and 11 ms), but starves hot topics once small topics alone exceed it |
| Carrying an overrun into the next round, as deficit round robin does | Measured time includes preemption. After 10 ms without the CPU, deliveries would skip 40 rounds. A step or write is bounded, so the overrun is too |
| Admission as a job | Its step only resumes a connection, and the work follows in the next read, outside the turn. Putting a connection's first two reads in the class needs no code in the protocols, and also keeps a storm out of the publishers' read queue |
| Delivering scan results on arrival, and pacing only the requests | Their writes would join the live deliveries: up to 256 connections per broker and round trip |

Deleted for lack of a measurement of their own: writing a quarter of the due acknowledgments per iteration (each connection now has its own deadline),
the long slice while a sparse connection waits, and visits in groups of four.

### Filters

A feed with more than 64 subscriptions collects its frames in a batch, and a job passes each batch to one subscription per step. Past 256 KiB, frames are dropped and
the subscriptions scan for them. That alone would have moved the stall: 2,000 subscriptions that are behind in 1,024 shards had 2 million scan objects. A scan is now
created in its turn, each subscription has at most one waiting for a broker, and results are delivered by the job. The price is that a subscription whose next
shard is on a stalled broker waits with its other scans until the stall check moves it; its live messages do not wait.

## Measurements

The commit before 2bff2e1 and the new code alternated on a 32-core AMD EPYC VM, with 6 server cores and 3 to 7 s of measurement. Every run was correct.
Figures are the p99 of the worst small-topic group, in ms.

**First series:** a quiet host, and 2bff2e1, which has no class for sparse connections.

| Workload | Before | After |
|---|---|---|
| `hot-overload.toml` | 0.67, 0.63, 0.67 | 0.39, 0.36, 0.35 |
| Its hot topic | 244, 233, 232 | 240, 238, 247 |
| `peak.toml` at 0.022 | 1.2, 1.1, 1.1 | 0.58, 0.51, 0.55 |
| Its surge topics | 21, 21, 22 | 23, 20, 24 |
| `backend.toml` at 0.26, without `surge_gateways` | 5.5, 4.9, 5.4 | 6.1, 4.5, 5.0 |
| `surge_gateways` | 4.9, 4.8, 5.2 | **14, 5.8, 7.4** |

The old fault did not show on this host. I had expected the fan-out class to make the `sparse` queue unnecessary, and was wrong: `surge_gateways` has 13 subscribers
per topic and node, so it is no job, and its rarely written connections waited for a whole pass over the busy ones. With a class for them that was switched on in every other
second, that group had 4.7, 6.1 and 3.3 ms against 4.9, 6.6 and 3.4 for the others. It is back as an ordinary class.

**Second series:** with that class (8d80061), on a host so loaded that the old code had up to 168 ms on `backend.toml`. A star marks 1% or more of steal time.

| Workload | Before | After |
|---|---|---|
| `hot-overload.toml`, 12 runs | Not run | 16\*, 4.3\*, 5.2\*, 4.4\*, 8.1\*, 6.9\*, 4.8\*, 1.0\*, 0.79, 2.1\*, 3.6\*, 0.39 |
| `peak.toml` at 0.022 | 24\*, 14, 3.1 | 27\*, 0.69, 0.51 |
| `backend.toml` at 0.26 | 168\*, 66\*, 4.1, 12, 78, 47 | 160\*, 58\*, 1,158, 8.9, 146, 15 |
| `reconnect-storm.toml` at 0.018, worst second of `dispatch` | 604\*, 3.0, 3.2 | 352\*, 3.4, 63 |
| Its time until all had caught up | 2,164\*, 721, 633 | 1,359\*, 671, 1,250 |

The hot topic got its 800,000 deliveries/s in all 12 runs. The last three rows settle nothing, and need a quiet host.

**2,000 subscriptions to `#` on one connection** at 20,000 publishes/s, with 5 brokers, 2 gateways and the clients on 8 CPUs: in 12 runs of that series, another client of the gateway waited at most
12 to 20 ms, or 84 to 111 ms in the four runs whose p99 exceeded 30 ms before the first subscription. In the four quietest, its p99 per 5 s rose from 1.4 ms to between 3.1 and 9.3 ms, which misses the target of 5 ms.
A client of the *other* gateway had 3.0 to 9.5 ms, so the remaining delay is not in this gateway's loop. The likely causes, not separated, are the brokers, which serve scans on arrival, and the shared CPUs.

**In the simulator,** `TestSmallTopicOvertakesAnOverloadedHotTopic` has 600 phones and a write cost of 50 µs. With the old rule put back into the scheduler, its first small message misses 5 ms.

## Size

The tuning constants of these mechanisms fell from 20 to 12. The code without tests grew by about 400 lines, against the goal of fewer: 237 in `filterfeed`, which had no
mechanism to replace, 39 in the simulator, and 121 for the scheduler and its interface less what they replace.

The listeners stay in `eventloop`. A handshake passes its descriptor between the loop and a goroutine at each step, and the TLS and WebSocket codec writes into the
connection's pooled send queue, so a separate package would need the poller, the connection and the queue exported.

## A fan-out on a busy loop

With `real-phones.toml`, the largest hot topic needs about 17 ms of each node. The loop's other work takes two thirds of its time, so the fan-out took three to five times that ([PRF-5](bugs/bug-PRF-5-acknowledgments-delay-a-fan-out.md)).
The runs had three nodes with all roles at scale 0.012, for 30 s, and four of them ran side by side on a machine of 32 cores. All were correct. Each row but the first includes the second.

| Change | Hot topics' p99 of each run, ms | Their p99 in the median second | The trips' p99 in the median second |
|---|---|---|---|
| None | 71, 79, 90, 92, 127, 422 | 37 to 49 | 2.6 to 3.5 |
| **A sparse client's acknowledgment waits up to 30 ms** | 63, 74, 371 | 32 to 63 | 2.4 to 4.4 |
| Twice the turn | 56, 71, 83 | 29 to 32 | 2.8 to 3.3 |
| Four times | 48, 49, 60 | 21 to 27 | 3.1 to 3.8 |
| Eight times | 39, 41, 43 | 19 to 23 | 4.5 to 4.9 |
| **A turn of 0.5 ms once the fan-out is 10 ms old** | 43, 43, 60 | 21 to 28 | 3.0 to 3.1 |
| 1 ms once it is 15 ms old | 51, 66, 113 | 22 to 32 | 3.4 to 4.5 |

The first guess was that the acknowledgments matter most. Their gain alone is within the noise. A longer turn works because the other classes then batch, and it costs them its length at each hop.
The age confines that cost to the largest fan-outs. The trips' p99 of a whole run varied from 3.4 to 114 ms without any change, so these runs cannot show a cost there; it was 3.5, 5.1 and 10 ms with the chosen rule.

Holding all acknowledgments would limit a client that waits for each to 33 publishes/s beside a standing fan-out. So only a client without a write in the last 10 ms waits, and no peer.

With `backend.toml` at 90,000 publishes/s on two cores, an instrumented build never used either rule. At 300,000/s on six cores, a publish took 18.6 to 19.8 µs of CPU time, against 19.2 to 19.9 µs before, in three runs each and with other changes.
Those runs cannot compare the latency: their p99 was 12 to 37 ms against 3.4 to 29 ms, but the host withheld CPU time, and only the new build ran beside another test.
