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

`go test ./internal/sim -run TestFiltersUnderFaults -filter-seeds N` runs three services that are redeployed and repartitioned under the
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
