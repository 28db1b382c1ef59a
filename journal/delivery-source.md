# Which commit point feeds an egress node

With three replicas both followers learn of a commit at the same time. An egress node can take a topic from one of them,
or from both and drop the second copy.

Commit 8bb9562 has the second design and the next commit removes it. Both columns below were built from that commit.
Three alternating runs on an otherwise idle 32-core AMD EPYC VM; every run was correct.

| | One commit point | Both |
|---|---|---|
| `backend.toml`, scale 0.1, 6 cores: p99 of `cell_dispatch` (ms) | 2.70, 1.24, 1.11 | 1.58, 1.27, 1.52 |
| The same: broker CPU | 90 to 94% | 93 to 96% |
| 20,000 topics, one of 5 brokers paused for 2 s of 5 s: p99 of `dispatch` (ms) | 186, 186, 184 | 99, 53, 66 |
| The same: longest pause (ms) | 342, 336, 328 | 418, 328, 347 |
| The same: server cores | 3.07, 2.79, 2.83 | 3.21, 3.03, 3.22 |

I expected two feeds to remove the pause. They do not: a paused broker also leads a fifth of the shards, and those
wait for the election whatever egress does. Fewer messages are delayed, but the longest pause, which is what the
guarantee bounds, is the same. Steady latency is within the noise. Two feeds cost 5 to 14% more CPU here, and double the
feed bytes and the brokers' feed tables, which on a fleet with unbatched links means twice the delivery packets.

**One commit point.** It is the node's own broker if that is one, and otherwise chosen by a hash of the shard and the
broker that all egress nodes share, so that one broker sends all copies of a message.

Later the first commit point became the source for everyone: see [secondary-chains.md](secondary-chains.md). Hosts with several nodes now use their own replica: see [lanes.md](lanes.md).

## Moving a feed

A feed moves at once if its source's link ends, if the source closes it, or if the leader drops the source from the
commit points, which is how a gateway learns of a silent follower 700 ms before its own link times out. A move that is
only a preference waits for 1 s without a change and is paced.

`subscribe-failover.toml` at scale 1 (100,000 topics, 50,000 subscribes/s, 5 brokers and 3 gateways), one fault per run:
the longest pause was 25, 24 and 28 ms after SIGKILL, and 350, 374 and 368 ms after SIGSTOP. No subscribe failed.

## The cost of a delivery

`BenchmarkDelivery` with 400,000 topics of two subscribers, on a busy host, alternating builds. With 1,000 topics a
delivery takes 59 ns, so the rest is cache misses and page walks.

| Step | ns per delivery |
|---|---|
| Topics in blocks, addressed by the feed's ID; subscriptions as separate objects | 571 to 649 |
| The first two subscriptions inside the topic | 510 to 529 |
| A pass over each read that loads its topics first | 319 to 394 |
| That pass in batches of 32, apart from the parsing | 260 to 345 |
| The topic cut from 280 to 256 bytes, and the pass limited to 16 KiB ahead | 135 to 282 |
