# Between ingress and egress

## Problem

The target for `backend.toml` on 6 cores as 3 hosts is 650,000 publishes/s at a p99 under 5 ms. On three hosts, a
message crosses TCP up to three times: to its leader, to the followers, and as a receipt back to the leader.
[The brokers' instructions](broker-entry-path.md) had been cut by a fifth. This entry asks whether those hops wait
needlessly, and what else is left to remove.

**The target was missed.** [Huge pages](page-faults.md#huge-pages-after-all) cut the latency by 7%, and nothing else
below gains more than 3%. Commit 48ff229d carries 472,000/s (390,000 to 520,000), and 989,000 on 18 cores against a
target of 1,300,000. Its goodput in an overload is 958,000/s, against 1,000,000.

## Method

Temporary builds, which are not in the history, switched between variants every 97 ms. A figure is the median change
against the unchanged period of the same cycle, in one run on an idle 32-core AMD EPYC VM unless stated. Every run was
correct.

## The hops

The builds sampled a message's age since ingress. This is one run at 450,000/s on a busy VM, in µs.

| The leader appends | A follower applies | The leader applies | Egress receives | A loop's iteration |
|---|---|---|---|---|
| 270 | 500 | 650 | 635 | 200 |

Those are medians. So a hop takes about one iteration. On the idle VM at 520,000/s, egress received a message after
0.6 to 1.0 ms, of a median of 2.1 to 3.1 ms from end to end. The rest is the wait for the clients' sockets.

An iteration reads its peers, applies what they have committed, and only then writes to them. So appends and receipts
wait for work that they do not need. A prototype stored and forwarded the entries first, and applied them after the
writes. Changes in percent, in six runs at 520,000/s:

| Variant | p50 | p99 |
|---|---|---|
| Postpone what the iteration's last read commits | +1, +1, −1, −1, 0, −5 | +2, +5, 0, +1, −2, −4 |
| Postpone all of it | +1, −1, −3, −1, −6, −3 | +3, 0, −6, +1, −7, +1 |
| That, but apply at once between the clients' writes | −2, +1, −2, 0, −6, −2 | 0, −1, +2, −2, −10, −1 |

It shortened the hops by 7%, which is 2% of the whole. **It was rejected:** each replica would have a further state
between "stored" and "applied", and a node with remote gateways would write to its peers twice per iteration. A first
run on the busy VM had shown −9 and −12%, which two further runs there did not repeat.

## The cost

ns of core time per publish, from one `cpu-clock` profile each, before the huge pages. The first is from the busy VM,
and the second had no optimization profile.

| | 600,000/s on 6 cores | 1,095,000/s on 18 |
|---|---|---|
| All | 10,000 | 16,400 |
| Socket writes; reads | 3,400; 1,000 | 5,800; 1,800 |
| Replication frames, with the apply | 2,000 | 2,800 |
| The prefetch pass, without that of receipts | 900 | 1,200 |
| Ring copies | About 100 | 400 |
| Page faults, which are part of the apply | 460 | Not separated |

- On 6 cores, the peers' sockets take 9% of a node, and the clients' 39%.
- No function in Go has more than 75 ns, except the prefetch instructions (670) and the copies (330).
- **18 cores scale badly because each is slower,** and not because of their rings. A replication frame takes 1.4 times
  as long there, although a node has a third of the shards.

## An overload

1,050,000/s were offered to 6 cores, in three alternating rounds without an optimization profile.

| Build | Thousand publishes/s | Thousand failed requests |
|---|---|---|
| 3e0852f1 | 816, 989, 871 | 329, 112, 197 |
| With huge pages, and hints in batches of 48 | 821, 995, 955 | 169, 41, 81 |
| That, and a fixed window of 2,048 publishes per gateway | 860, 885, 999 | 0, 0, 157 |

The goodput follows the VM's speed more than any of these.

| Option | Result | Kept |
|---|---|---|
| The leader finishes its hints after 48 proposals, while their entries are in the cache | 50 ns less in a profile | Yes |
| `hasBackloggedMember` looks at no member unless the network is slow | It had taken 190 ns; not measured again | Yes |
| A linear search in a producer's history, with a prefetch of both ends | 1.4% of a node instead of 1.3 | No |

## Garbage

At 330,000/s with expiry running, the catalog's leader allocated 1.4 MB/s, and no source had more than a tenth of that.
`beginReport` and `acquireChunk` had 5 and 8%. A collection marks for 3 to 5 ms. In 120 s at 360,000/s with a retention
of 50 s, the worst second had a p99 of 5.9 ms. So nothing was changed. A full window of 10 minutes was not run.

## The p99 at low load

At 1,500 publishes/s, the worst group's p99 had risen from 0.24 to 0.30 ms to 0.35 to 0.48. A trace of the scheduler
showed the saver's flush taking about 1 ms of a loop's CPU twice per second: 0.6 ms to create the file on a busy file
system (0.1 to 0.2 on an idle one), and the rest in two `fsync` calls. The table has the largest group in µs, from three
alternating runs of 8 s without an optimization profile.

| Variant | p99 | p99.9 |
|---|---|---|
| d4d5e483, which saves nothing | 268, 315, 217 | 545, 618, 301 |
| `--save off` | 276, 230, 242 | 412, 315, 377 |
| **A flush every 0.5 s, as before** | 255, 262, 252 | 659, 623, 659 |
| All brokers flush at the same instants (000e768a, since reverted) | 243, 255, 264 | 4,719, 627, 885 |
| A flush every 1.5 s | 276, 241, 226 | 774, 537, 422 |

So the flush moves the p99.9 of a large group, and not its p99. The smallest group has 320 publishes in such a run, so
its p99 is its fourth-slowest message, which a flush can decide. **Nothing was changed.** Rarer flushes would need a third
more saves to keep the state's age. A time slice of 100 µs for the writer (`sched_setattr`) had no effect in a probe.

## What stands in the way

- **The clients' sockets.** Two thirds of the latency is the wait for them, and time that is saved elsewhere only
  shortens their round. The huge pages saved 0.4 µs and gained 7%. At 650,000/s the p99 is about three times its limit.
- **One log per shard.** With 12 shards, a publish takes [1.1 µs less](node-time-table.md). 96 shards already
  gain 0.45 µs, by fewer cache misses. The rest is probably the work per frame, which has about one entry. Only a log for
  many shards would remove both, and that needs a protocol to split logs.
