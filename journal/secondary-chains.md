# Batches for the second follower

## Problem

With three replicas, the leader sent each entry to both followers at once, and either could deliver it. But a majority needs
only one of them, and all egress nodes already took a shard's feeds from the same one. The other paid the full price of an
unbatched append (a frame, about 12 cache lines of per-shard state, and in a large fleet a packet) for nothing that waited.

## Design

The first chain commits, acknowledges and delivers. The other gets what has accumulated when the leader applies the entries,
every 20 ms or 32 KiB, while they are in the leader's cache anyway. The batch is `Deferred`, so it joins another write.

- **Safety is unchanged**: a late append is a slow network. A lost batch is rejected at the next append and probed.
- **A follower with a reader is not batched.** Its reports say so. That covers an egress node that cannot reach the first
  commit point, and the seconds in which feeds move after a change of order.
- **The first follower is the preferred successor**, so the election normally goes to the longest log at once. The new leader
  starts its followers from its log's base instead of its end, which otherwise cost a reject and a probe in every failover.
- **The price:** if the leader and the first follower fail together, which is more than f, the survivor lacks up to 20 ms
  more. An egress node no longer prefers its own broker when that is the secondary.

## Measured

`backend.toml`, six nodes with all roles, the two designs alternating each second within one run
([method](node-time-budget.md#method)). Shares of a node's time:

| Run | Handling peers' frames | Poll | Mean iteration (µs) | Median p99 of a second (ms) |
|---|---|---|---|---|
| 0.30, busy host: both at once; batches | 26.4%; 25.2% | 3.4%; 2.9% | 626; 589 | 10.4; 8.4 |
| 0.32, idle host: both at once; batches | 29.0%; 27.0% | 3.5%; 2.9% | 773; 732 | 11.7; 10.9 |

I expected 5% of a node and got 2 to 2.6%: the topic lookups and the copies, which no batch saves, are most of an append.
I also expected fewer packets in a large fleet. On 18 brokers there were 1.12 writes per publish before and 1.15 after, with other
commits in between: at that size every link is written in each iteration anyway. A larger fleet was not compared.

## What went wrong

- The first measurement showed 1%. Routes sorted their commit points by node ID, so in half the groups the feeds went to the
  secondary, which then had readers. No test saw it, since it was only slow.
- Filter feeds had their own choice of a source, which three MQTT tests revealed.
- Flushing at every supervision sent 170 batches in one iteration, every 100 ms. It now does so only when commits have stalled.
- Flushing on every progress report would have answered the secondary's own report with another batch, one per round trip.
