# Filters and checkpoints

A filter needs the guarantees of a topic without a sequence number of its own.

## Spans

The cursor is an offset in each shard's message stream. Everything that a broker sends states "no match between these two offsets,
except this message". That is true whoever sends it and however late it arrives, so egress needs no session state to judge it: a span
that contains the cursor is delivered, and a later one starts a scan. Resume, failover and a slow consumer share that path.

One feed per egress node with all of its filters would send a message once even if several filters match. It was not built: every change
of the filter set would need an offset per shard at which it takes effect.

Subscribing 250, 1,000 and 4,000 filters one after another on 1,024 shards took 1.9, 2.1 and 2.0 ms each; 2.0, 2.1 and 2.5 ms; and 7.5, 6.8 and
5.7 ms (three runs on a loaded VM, `go test -bench SubscribeFilters -benchtime 1x ./client`). Without filters, the message path has one
more integer comparison on the broker, which was not timed.

## Checkpoints

| Option | Why |
|---|---|
| One record per partition | Does not survive another partition count. Not built. |
| One record per name | All instances contend for it, and its shard's outage stops all topics. Not built. |
| One record per shard, in that shard | Chosen. It is independent of the partitioning, and only changed shards are written. |

Wrong at first: a shard without a record, beside shards with one, started at offset 0 so that expired messages would be reported. But a
consumer that exits early has saved only some shards, and would get hundreds of false gaps. Now only a shard of a newer generation than the
others gets a gap notice.

## What the simulator found

`go test ./internal/testing/sim -run TestFiltersUnderFaults -filter-seeds N` runs three services that are redeployed and repartitioned under the
simulator's faults. At first the test forbade a "lost" gap unless the configuration permitted loss; a seed with a real generation
reset showed that the oracle's record is the right condition.

One seed in 2,000 then gave a false "lost" gap. Every replica in the route had the same hole, which backfill was still copying from a former
member. "All replicas lack it" was the wrong test; a broker now reports a loss only once its backfill has given up. After that, 5,000 seeds passed.

| Rule removed | Seeds that failed |
|---|---|
| A span must start at or before the cursor | 19 of 20 |
| A checkpoint's cursor is used instead of the head | 6 of 20 |
| A scan's gap is passed on | 3 of 20 |
| A new generation is a gap | 0 of 20; 8 of 400 |
| A replica closes its filter feeds when it restores a snapshot or stops being live | 0 of 20; 4 of 400 |

## A checkpoint that is missing everywhere

After a restart of the whole cluster, or seven days, a checkpoint counted as new and its consumer skipped messages silently. The
simulator's test had an exemption for exactly that case, which is now removed (2,000 seeds pass).

| Option | Why |
|---|---|
| Record checkpoint names in the catalog, on disk | Exact, but a subscribe would then need the catalog. Not built. |
| Notify only if the shard was re-created or is older than seven days | Misses a consumer that died before its first save, and changes its behavior on day seven. Not built. |
| Notify whenever a shard has no cursor and no longer has its first message | Chosen. A first deployment on an old cluster also gets the notice, so it has its own reason, and one covers all shards. |

The read of an absent record returns the shard's start from the log, so every shard has a cursor from the first moment, and the first save stores them all.

## Quotas

One subject could fill a shard's 50,000 records or 16 MiB of retained messages. A small fixed quota would break fleets whose phones share a
subject, and a large one falls to a few subjects. So a subject gets half, and the last quarter is for subjects below 1/1,024 of the limit: locking
out a new one takes more than 250 subjects. Checkpoints are on every shard and also have a count limit. Not solved: one subject's half of
every shard can still exceed a small broker's memory limit, as four topics at their quota can.

## Many filters

Three brokers, one gateway and 1,024 shards on 14 shared cores; single runs. The SDK subscribes one filter after another
(`go test ./client -run '^$' -bench SubscribeFilters -benchtime 1x`), and `hivelane sub` all at once.

| Filters | 1 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| SDK subscribe, per filter | 3.3 ms | 1.4 ms | 1.1 ms | 1.6 ms |
| SDK resume, per filter, 4 scans per broker | 34 ms | 11.9 ms | 11.4 ms | Refused above 4,096 |
| The same with a window in bytes | 7.0 ms | 1.2 ms | 1.2 ms | 1.7 ms |
| `sub`, until all are confirmed | 0.01 s | 0.05 s | 0.30 s | 4.7 s |
| `sub --checkpoint`, until all are confirmed | 0.02 s | 0.13 s | 1.1 s | Above the quota |

4,000 filters took `sub` 1.03 s, and 0.32 s with `--partition 0/8`. The worst gap was the resume: a filter scans every shard that moved, and
nearly all of those scans are a few bytes long, so round trips set the time. With 1,000 checkpoints, `sub` also failed at exit, because the saves
shared one timeout and most were answered "busy". The client now queues them. They still take 5 s, for a million replicated writes.

Feeds used to spread over both commit points. Once the second one took its entries in batches, a new filter started at its older head and received
messages that had been acknowledged before the subscription. Three MQTT tests showed it. Feeds now open at the first commit point.
