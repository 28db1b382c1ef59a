# Hot topics: slices on the node, a relay tree between nodes

A socket write costs about 15 µs, so one message to 13,000 local subscribers occupies a node for 200 ms.
Everything else on that node waits unless the fan-out is interruptible.

All figures are from `hivelane-bench` on an otherwise idle 32-core AMD EPYC VM, three alternating runs of 3 to 10 s.
Every run was correct.

## On the node

`bench/workloads/hot-overload.toml` on 3 brokers and 3 gateways asks for 800,000 deliveries/s to 40,000 sockets,
about four times the writes that three cores can make, beside 10,000 small-topic messages/s.

| Design | Small topics p50 (ms) | Small topics p99 (ms) | Hot topic p99 (ms) | Gateway RSS (MiB) |
|---|---|---|---|---|
| No hot topic | 0.08 | 0.19, 0.20, 18 (the generator lagged 16 ms) | | 19 to 20 |
| Queue every copy on arrival | 93 to 100 | 209, 213, 219 | 230 to 242 | 85 to 96 |
| Slices of 16 while under 32 writes are pending | 0.77 to 0.86 | 1.8, 5.9, 82 | 257 to 333 | 34 to 38 |
| **Slices of 4 while under 8 writes are pending** | 0.27 to 0.32 | 0.49, 0.60, 1.8 | 230 to 292 | 30 to 31 |

A hot topic's message is stored once in the cache, and a sweep visits the subscriptions. A visit sends everything
after that subscription's cursor, so a sweep that falls behind puts several messages in one write. That is why all
three designs delivered the full 800,000/s, and why the hot topic's latency settles at about one sweep.

I first chose 32 and 16, expecting shorter slices to lose throughput to loop iterations. They did not measurably.

With 200,000 subscribers on 17 gateways (`hot-topic.toml`), the p99 of arrival in the subscriber's kernel was 230, 192
and 198 ms against 215, 184 and 177 ms for `hivelane-bench floor`: 1.05 to 1.12 times the bare write loop. That run used
the slices of 16. A gateway with 11,800 of those connections peaked at 28 to 32 MiB, against 19 to 20 MiB with a few
connections: about 1 KiB each.

### Mistakes

- **The threshold was 17 subscribers per node.** `backend.toml` has topics with 10 to 30 subscribers per node, on
  connections that are written anyway. They waited for a quiet loop that a busy service node never has, and became the
  worst group. The threshold is now 65, and small topics can starve bulk work for only 250 µs. The two changes were not
  measured separately.
- **The turn that ended a starvation alternated** between sweeps and catch-up even when one had no work.
- **I suspected the sweep for a p99 of 300 ms** in `peak.toml` at scale 0.1 while gateways were half idle. The
  generator's readers had no CPU left. At scale 0.08, receipt had a p99 of 160 to 249 ms, and kernel arrival 20, 22 and
  240 ms. The metric `stage="fan_out"` came from this.

## Between nodes

One topic at 5,000 messages/s with 42 subscribers over 21 gateways, one core each, `--spin off`. A relay takes 16 children.

| Egress nodes that the broker feeds (`--relay-fan-out`) | CPU of the busiest broker | All servers (cores) | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| All 21 | 99 to 100% | 4.3 to 4.6 | 0.61 to 0.66 | 1.0, 1.0, 1.2 |
| **16** | 99 to 100% | 5.6 to 5.8 | 0.52 to 0.55 | 0.84, 0.86, 0.92 |
| 4 | 43 to 47% | 7.8 to 8.3 | 0.40 to 0.46 | 0.58, 0.82, 1.4 |

The broker saturates by writing each message as it comes and then batches, so its CPU says less than the latency does.
The extra hop costs less than the writes that it takes off the broker, even at 21 nodes. A narrow tree nearly doubles
the total CPU, though, because less is batched, and it puts more subscribers behind a relay whose pause takes 1 s to
detect. The default stays 16: a cluster with up to 16 gateways has no relay, and no node makes more than 16 writes
per message for the tree. A wider fleet than 21 nodes was not timed for this comparison.

A node takes a child only while its own feed is open, and a node with children opens only on a broker, so there is no
cycle and no tree protocol. The alternative, closing the whole subtree whenever a relay's feed moves, would rebuild the
tree at each broker failover; I did not build it. The cost of the rule is that the inner nodes under a dead relay attach
to the broker beyond its limit, until their topic closes or their next reopening finds them childless.

## At 337,000 connections

`peak.toml` at 0.1 on 20 server cores of quiet VMs. A gateway takes 18,800 clients under a limit of 20,000 files, so 17 gateways are too few.

| Nodes | Small topics' p99 (ms) | Surge p99 to the client's kernel (ms) |
|---|---|---|
| 3 brokers; 20 gateways share 17 cores | 11 | 41 |
| 3 brokers; 18 gateways share 17 cores (3% steal time) | 6.6 | 40 |
| 17 gateways; 3 brokers that take as many clients as a gateway | 7.8 | 43 |
| **17 gateways; 3 brokers that take 7,000 clients each** | 1.9 to 4.3, and 46 and 179 in two runs with stalls | 22 to 27, and 97 with steal time |

The first and third rows had a saturated generator, which accounts for about 4 ms of their small topics' figure. The last row is the benchmark's default.

With one topic of 200,000 subscribers, the p99 of the receipt was 186 ms against the floor's 184 ms (one run each).

**Storms.** A third of the phones reconnect at once. At scale 0.06 (67,000 phones), the p99 of connected dispatch subscribers in the worst second was 2.5 and 4.2 ms, and
all had caught up after 1.9 and 2.3 s. At 0.1 (100,000 phones) it was 5.7, 5.9 and 15 ms, and catching up took 4.0 to 4.6 s. There the services share their generator processes with the
reconnecting phones, and the brokers take clients. I guessed that admitting requests only below 10 pending writes, instead of 32, would help. It did not: 12 and 163 ms
(with steal time) at 0.1, and 2.7 against 2.5 ms at 0.06.

**Relays.** With `--relay-fan-out 2` on 7 gateways, killing two and then pausing two lost nothing in two runs, while topics became hot and then cold. The pause was 1.4 to 1.5 s. It
also applies to the subscribers below a paused relay, which is the one case in which a stopped egress node delays the clients of others.
Links between gateways now time out after 600 ms (`failure-detection.md`).
