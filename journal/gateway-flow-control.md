# Flow control and timeouts in a gateway

Each rule below replaced one that a fault test or a run on separate machines showed to be wrong.

## Pending proposals

Ingress keeps a 64-byte entry per forwarded proposal in a table with a free list, and a list per shard. I rejected a ring
indexed by cookie without building it: one stalled shard would block the ring for all. A publish and its result take
127 ns in `BenchmarkPublish`, including the mock leader, with no allocation.

A full link pauses the clients that write to it. After 50 ms its proposals are held instead, because one service
connection publishes to every leader, and pausing it for a stopped broker would stop all shards.

## The result timeout

A retry adds load exactly when a shard is slow, so a proposal times out only if a later one was acknowledged or the shard
has acknowledged nothing for the whole timeout. The timeout doubles.

That was not enough. On simulated links of 150 KB/s, a commit took over 1 s, the leader kept changing its commit points,
and each change reset the timeout and asked for a retry. One seed had no acknowledgment for 60 s. The timeout now
survives such changes, returns to 1 s only after a timely acknowledgment, and a shard that has timed out is not asked to
retry for a mere change of commit points.

## Old copies

A copy's age was limited only by `MaxTransitAge`. The simulator found a paused gateway that forwarded a first attempt
into a new generation, after the old one had acknowledged the retry. Ingress now also refuses a copy that was sent before
this node learned of the generation.

## The fetch window

Catch-up reads were limited to 512 KiB of estimated results in flight, to keep live messages from queueing behind them.
That is a rate per round trip. On 100 VMs with round trips of 50 to 100 ms, subscriptions resumed one after another for
up to 3.4 s. In the simulator at 100 ms, 500 subscriptions that had each missed 60 messages took 2.86 s.

| Window | Time to catch up |
|---|---|
| 512 KiB | 2.86 s |
| Scaled by the shortest round trip to any broker, up to 16 times | 0.35 s |
| **The same per broker** | under 0.5 s, the limit in `TestCatchUpOnADistantNetwork` |

The second form would not widen on a node whose nearest broker is local. The shortest round trip is used, not the mean,
so that a slow broker does not attract more reads. One topic still catches up at no more than 128 KiB per round trip.

## A gateway that is cut off

A gateway without brokers kept answering pings, so its clients stayed for the whole partition. It cannot tell a partition
from dead brokers, and in the second case clients must get refusals rather than reconnect forever. So it asks its clients to
move once, rejects each producer for 500 ms, and admits one that comes back. It answers held publishes with a transient
status first, which keeps their outcome from becoming unknown. The cost is one reconnect per client when most brokers
really are down.

Waiting 200 ms for redials before that request took one pause to 2,013 ms. The wait now applies only after resets.

## A route without a leader

Routes were ordered by term, whoever sent them. A removed member that had been a candidate announced a term that its group
never reached, and every gateway then ignored the real leader for good. The term of a leaderless route now orders nothing.

## Reconnect storms

Catch-up yielded to live traffic, but the answers to hellos and subscribes did not, and a request is read faster than its
answer is written. A connection's hello and first subscribe now wait while 32 writes are pending. MQTT connections are not paced this way.

`reconnect-storm.toml` with only its `surge_phones` fault, scale 0.012, 3 brokers and 3 gateways: 9,000 phones reconnect at
once. Three alternating 8 s runs on an otherwise idle 32-core AMD EPYC VM, all correct.

| | Not paced | **Paced** |
|---|---|---|
| `dispatch` p99 in the second of the storm (ms) | 86, 73, 74 | 11, 12, 16 |
| `dispatch` p99 over the run (ms) | 50, 42, 42 | 2.6, 2.9, 3.2 |
| Last phone caught up (ms) | 362, 298, 324 | 322, 305, 354 |

The storm's second is still above 5 ms, and I have not found why. With all three faults at scale 0.02 the publishers'
own processes reconnect too, their send lag reaches 106 to 131 ms, and both builds show 101 to 119 ms in that second.
