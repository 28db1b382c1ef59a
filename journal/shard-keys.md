# Shard keys

## The problem

`phone/ID/#` is the usual way to use MQTT, and each such filter had a feed, a cursor and a pin on all 1,024 shards. At d4d5e483 one such session took
about 420 KB against 20 KB for an exact topic, and with 9,000 of them one killed node stopped unrelated topics for 27 to 39 s.
[wildcards](wildcards.md) makes those filters safe, but their cost stays proportional to the shard count, so their number must stay limited.

## The design

A key such as `phone/+` makes a topic hash by the levels that it matches. The one invariant is that every match of a filter is in
`Cluster.NarrowPartition` of that filter; a property test checks it. A `wire.Partition` could already name a single shard, so feeds, scans,
retained pages, checkpoints and pins needed no second code path. Only MQTT indexed its cursors by shard, and now has `findCursor`.

| Option | Why not (by argument; none was built) |
|---|---|
| Always hash the first two levels | All of `city/7/#` would be on one core. For the same reason there is no default key. |
| Add a key to a running cluster | An open feed, a saved position and a pending will stay on the old shard, and miss messages silently. |
| Split shards online, or have more of them | Neither makes a wildcard cheaper. More shards make it dearer. |
| Let the longest of several matching keys win | `trip/42/#` would not be confined by `trip/+` once `trip/+/leg/+` exists. Overlaps are refused instead. |
| Apply keys to every name | `+/+` would put all MQTT sessions on one shard, since their record keys start with `mqtt/session`. Record keys use `HashToShard`, and the function that served both was removed so that each caller had to choose. |
| Let the `subscribe` permission include confined filters | It would widen existing tokens: a filter reveals names that its holder otherwise has to know. |
| Stop a node whose keys differ | One edited file would keep every broker down after a power failure. It uses the cluster's keys and reports the error, as for `--shards`. |

A partition that excludes a confined filter's shard is empty. Reading its first shard instead would have been simpler, but gives gap notices for losses that cannot concern it.

**Earlier nodes** would ignore the keys and hash whole names. A cluster with keys is therefore finalized at version 6 when it is created, and a node
takes the settings and that version in one step. Earlier SDKs use the hash only to pick a publish that may bypass a full window, so they stay correct.

**The warning.** A key cannot be changed, so `hot_shard` must appear in a small load test. It needs a shard with ten times the bytes of the median and
1 MiB, of which one prefix has more than half without its largest topic. One hot topic is no fault of a key. Bytes stand in for the rate, which brokers do not count per shard.

## Measurements

100,002 connected persistent MQTT 5 sessions at QoS 1, without TLS or wills, in a cluster with `--shard-key 'phone/+'`. They subscribe to `phone/N/#` or
to `phone/N/in`. Three hosts with three nodes each, and the seven checking processes, all shared **three CPUs** of a busy machine; the build had no PGO. So only
the ratios mean something. The load was 1,000 unrelated publishes/s, and 600/s to the phones. The two cases alternated, three runs each, and no run missed or reordered a message.

| | `phone/N/#` | `phone/N/in` | Ratio of the medians |
|---|---|---|---|
| Nodes' CPU at 2,400 connects/s, % of a core | 170, 172, 172 | 156, 154, 157 | 1.1 |
| CONNACK to SUBACK at that rate, p50, ms | 5.0, 6.2, 4.8 | 2.1, 1.6, 2.5 | **2.4** |
| The same, p99, ms | 43, 61, 54 | 25, 17, 24 | **2.3** |
| The same with 7,200 sessions at 600 connects/s, p50, ms | 0.88, 1.05, 1.05 | 0.68, 0.74, 0.77 | 1.4 |
| Resident memory when idle, MiB (360 without sessions) | 1,405, 1,426, 1,396 | 1,337, 1,320, 1,336 | 1.1 |
| The same after the kill | 1,745, 1,753, 1,749 | 1,452, 1,550, 1,465 | 1.2 |
| Nodes' CPU when idle, % | 130, 122, 125 | 101, 92, 93 | 1.3 |
| 4,998 sessions drop and resume at once: the last, s | 1.22, 0.92, 0.85 | 0.79, 0.75, 0.59 | 1.2 |
| One node is killed, and about 11,000 sessions resume: their longest pause, s | 1.7, 3.0, 3.0 | 2.0, 2.6, 2.2 | 1.4 |
| The longest pause of unrelated topics in that kill, s | 0.41, 0.53, 0.49 | 1.08, 0.96, 0.95 | 0.5 |

The target was a ratio of 2. **The latency of a first SUBSCRIBE misses it once the CPUs are busy.** A topic's lookup, retained message and pin are one log entry; a wildcard
needs two, and one more save when its retained messages have ended. At 7,200 connects/s that overloads the three CPUs: the p99 was 3.9 to 4.5 s, against 0.2 to 0.9 s
(a fourth run with exact topics replaced one in which the checker crashed). Merging the pin into the first retained page was not tried.
The sessions' pause in the kill is above 2 s in both cases; it is the time for 11,000 reconnects on those CPUs.

## What was wrong at first

- **Watermarks saved every idle session.** Each moved the cursor, so each session was saved every 10 s instead of every 60 s. In one pair of runs
  the idle CPU was 162% against 86%, the memory 1,688 against 1,325 MiB, and the resume took 1.8 against 0.8 s. A confined and pinned filter now leaves a watermark to the next renewal.
  A wide one still saves, since an older cursor would cost its resume more scans.
- **Keys were separated by line feeds,** and searching for those took about 20 ns per key on each publish. With a size before each key, four keys take 25 to 39 ns
  instead of 81 to 112, and no key takes 7 to 23, on a loaded machine.
- **A purge of `dead-letter/NAME/...` went to the shard of that name,** while a dead letter is stored on its message's shard. Such a purge now reaches all shards.
- A QoS 2 receipt derived its topic's shard from the hash of the whole name. Session format 6 stores the shard.

## Checks

| Check | Result |
|---|---|
| All MQTT tests with the key `+`, with and without the narrowing of filters | About 20 fail either way, as expected where a test places its topics by their whole names. Two differ: one stores a message by the whole name too, and a known bug of wide pins vanished. |
| 600 MQTT seeds, and 100 seeds each of partitions, groups, and joins with purges and rules, in the simulator with keys | No failure. |
| `hivelane verify --shard-key 'verify/+/+/+' --narrow-filters` for 90 s | 135,730 acknowledged, no violation and no gap; longest pause 1.05 s. |
