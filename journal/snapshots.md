# Snapshots in parts

## Problem

A snapshot was encoded and decoded in one call, so one large shard stopped every other shard of both brokers.

## Options

| Option | Verdict |
|---|---|
| Encode on another goroutine | The state would need a copy first, and a node has one core. |
| Copy-on-write pages | It adds a check to every publish, for a rare event. |
| Stop applying that shard on the leader, and encode one part per step (chosen) | The leader is not a commit point, so the followers go on delivering and acknowledging. |

The leader encodes at the pace of the transfer queue, not of the link, so a slow link does not prolong the stop. Feeds on the leader
itself wait meanwhile, at least 2 ms per MiB. The receiver decodes each chunk into a second state and swaps at the end. The bytes of
a snapshot are unchanged; a hash of a full shard's snapshot is equal before and after.

`go test ./internal/broker/topic -run xxx -bench 'SnapshotOfTopics|FullShard' -benchtime 3x`, on shared cores, in ms:

| Shard | Encode, whole | Decode, whole | Longest encoding step | Longest decoding step |
|---|---|---|---|---|
| 100,000 topics | 6.7 | 23 | 0.4 | 1.9 |
| Full of 1 B records and retained messages | 74 | 41 | 2.9 | 5.9 |
| The same with 1,000 B | 166 | 46 | 1.2 | 3.6 |
| The same with 64 KiB | 101 | 22 | 0.8 | 0.7 |

## Repeated snapshots

The leader kept at most 16 MiB of log for a follower. If a shard appended more during the transfer, the follower needed another
snapshot, for ever. If the link is faster than the shard, the log grows by less than the snapshot's size meanwhile, so the limit is now
16 MiB plus that size. With a 24 MiB snapshot on a link 25% faster than the shard, the old limit started a second snapshot and the new one
needs one. On a link that is slower than the shard, no transfer can end; the publishers are not slowed down for it, and the shard stays
under-replicated.

## Send queues

Each gateway could hold 64 MiB of a broker's memory outside its limit. A fixed share per gateway was rejected: with 1,000 gateways it is
about one largest message. The long queues now divide what the short ones leave of a sixteenth of the limit, recomputed every 50 ms, and
all queues count as used memory. A snapshot in transfer is still not counted, and a gateway has limits per queue but none in total.
