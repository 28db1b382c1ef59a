# Consumer groups

## Problem

Partitions with checkpoints could feed a service but not replace a work queue. With three workers at 100 requests/s, a killed worker's third waited
for its restart, growing from 3 to 5 handled 207 of 1,201 requests twice, a replacement with another subject handled everything again, and only Go could share load.

## Design

Groups run in the gateways (`internal/gateway/group`), on keyed records with compare-and-swap. The brokers did not change, and fair shares,
snapshots and inheritance apply by themselves. Only this design was built; the alternatives below were rejected by reasoning, not by measurement.

| Question | Choice | Rejected |
|---|---|---|
| When does a lease end? | When its holder releases it or is no longer in the membership record | A time to live on each lease: 1,024 renewals per group and interval |
| How does a gateway learn of a change? | A notice on a reserved topic, with the 500 ms heartbeat as the fallback | Polling within the 200 ms limit: 25 log entries/s per gateway and group, forever |
| Who assigns shards? | Every gateway, by rendezvous hashing with equal shares | A coordinator, which needs an election. Plain rendezvous hashing, whose largest of 20 shares is about 25% above the mean |
| How does a member read its shards? | One filter feed with a changing selection | A feed per shard: a broker would match each message against hundreds of feeds |
| Which message crashed the worker? | The gateway logs the range in flight when it releases the lease, and later holders isolate its messages ([group-delivery.md](group-delivery.md)) | Counting on acquisition: it blames the first message after the cursor, whose acknowledgment may have died in the worker's buffer |

A lease stores the revision of the membership record under which it was acquired. Without that, a gateway with an older view takes a new member's
lease for a dead member's. A gateway stops delivering 3 s after it sent its last acknowledged heartbeat, and the others remove its members no sooner.

A failure of the worker together with its gateway counts no attempt, since nobody logs the range.

[group-operations.md](group-operations.md) replaced the heartbeats in the membership record.

## What failed

- The simulator's first 300 seeds had 7 silent losses. The cause, judged from the fix, was that a loss of more than f replicas had taken the membership record too, so the next member
  created the group anew and started at the new generation without a notice. Creation now stores one `no_checkpoint` gap, as a new checkpoint gets; those seeds then passed.
- A hung MQTT member at QoS 0 kept its share, since it never had a delivery in flight. A full send queue now starts the timeout too.
- The first comparison with a 1 ms handler gave 0.72 to 0.82 of partitions. Its handler used `time.Sleep`, whose real length depends on the process's other
  wake-ups. With `nanosleep` it gave the figures below.
- A backlog was delivered shard by shard, and a window sized by delay limited the deliveries in flight. [group-delivery.md](group-delivery.md) replaced both.

## Measurements

Three brokers, two gateways and 1,024 shards on one machine of 32 cores, under a load average of 50 to 75 from other work, so all figures are noisy.

Twenty workers drain a backlog of 100-byte messages on 20,000 topics, alternately as partitions with a checkpoint and as one group. The time includes the
connects, the creation of the group and its 20 rebalances.

| Handler | Backlog | Partitions, messages/s | Group, messages/s | Ratios |
|---|---|---|---|---|
| Empty | 2,000,000 | 1.69 to 2.19 million | 1.38 to 1.96 million | 0.86, 0.92, 0.82, 0.81, 0.70, 0.89 |
| 1 ms | 40,000 | 15,700 to 16,700 | 14,700 to 16,000 | 0.90, 0.99, 0.96 |

Worker processes with a 1 ms handler, at 900 messages/s on 500 topics. The delay is from the publish to the handler's end. No run repeated or skipped a message.

| Event | Longest delay, two runs |
|---|---|
| None | 35 and 23 ms |
| From 3 to 5 workers | 37 and 11 ms |
| Each of 5 workers replaced | 43 and 20 ms |
| SIGKILL | 15 and 35 ms |
| SIGSTOP, with a timeout of 2 s | 2.23 and 2.18 s, which includes the backlog of those 2 s |

JetStream's pull consumers were not measured.
