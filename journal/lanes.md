# Lanes: few busy links per node

## Problem

Each node had a busy TCP link to each other node, and a packet costs 10 to 17 µs whatever it carries. With 18 nodes, one loop iteration
wrote to 17 peers, so at a fixed latency the load per node fell as the cluster grew ([node-time-budget.md](node-time-budget.md)).

## Design

[architecture.md](../docs/architecture.md#lanes) describes the path. These are the choices behind it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A broker's lane | Its rank by name on its machine | A flag or a field of the handshake needs the version gate, and could disagree with the other brokers |
| A shard's lane on unequal machines | A consistent function of the shard and the machine's broker count | `shard mod count` aligns 5 and 6 brokers on a sixth of the shards, and moves most of them when a core is added |
| Which follower is a proxy | A commit point of the route | Offers from every follower need more frames, and a silent one would be noticed only by the gateway's own timeout of 1 s |
| Who answers | The local replica, told by a flag in the cookie | A rule from the membership alone loses the answers while the local member is a learner or bypassed. A relayed result costs a frame and a hop |
| A secondary or a leader that answers | Counts as having readers for 10 s | A flag per append would have been a second mechanism for the same wait |

## Placement

Lanes narrow the scatter width: 60 brokers on 20 machines share groups with 19 brokers instead of 57, and a pair shares up to 6 groups instead of 3.
By the model in [placement.md](placement.md), a crash then adds 5.9% to the worst survivor instead of 2.9%.

A broker there has 17 or 18 leaderships, so a gain of at most 10% means that all of them have different successors, out of 19.

| Choice of leaders and successors | Most leaderships gained |
|---|---|
| Greedy, without lanes | 2 (11.8%) |
| Greedy, with lanes | 3 |
| Annealing, with equal weights for a leader's successors and for all successors | 2 |
| Annealing, with three times the weight for a leader's successors (chosen) | 1 (5.9%) |

The loss of one of 12 machines adds 9.4 to 9.6% to another, with 1, 8 or 16 brokers on each; 9.1% is the least possible. Only a new cluster
is annealed, since it would move most leaderships of a running one. After growing from 60 to 70 brokers the gain is 2 again.

Moving every replica home at once would break minimal movement while machines are unequal, so that waits until they are equal. Growing from 150 to 300 brokers
on 100 machines, which ends in that state, moves 1.19 times the new brokers' share instead of 0.98.

## Each option's own gain

`hivelane-bench run bench/workloads/backend.toml --scale 0.6 --server-cores 18 --hosts 3`, which is 900,000 publishes/s, on an otherwise idle 32-core VM.
A throwaway build switched the parts off. Each cell is one run of 4 s, as the median and the p99 of the class `cell`, in ms. Every run was correct.

| Variant | Rings of 64 KiB | Another VM; rings of 512 KiB, profile-guided build |
|---|---|---|
| TCP only | 3.42, 5.5 | |
| Rings | 3.16, 5.8 | 2.74, 5.2 |
| Rings and placement | 2.83, 5.3 | |
| Those and publishing through the host; deliveries from the first commit point | 3.41, 5.8 | 2.88, 5.5 |
| Those and deliveries from the host; publishing straight to the leader | 2.87, 5.1 | 2.39, 4.8 |
| All of it (chosen) | 2.64, 7.2 (0.6% steal) | 1.72, 3.7 and 1.67, 3.2 |
| All of it, with `--shards 144` | | 1.51, 3.3 |

Half of the path gains little or nothing, since the other half keeps every link busy and the half adds a hop. So the source is the subscriber's host.
The first column's gain is far smaller than I expected; which of the later changes raised it was not separated.

### Roles

| Publishes/s | All roles on each core (chosen) | 3 brokers + 3 gateways per host | 2 + 4 |
|---|---|---|---|
| 900,000 | 1.67, 3.2 | 1.20, 2.9 | 1.79, 3.6 (against 2.64, 7.2 on its VM) |
| 1,100,000 | 3.36, 8.4 and 2.69, 6.7 | 2.54, 7.3 and 2.38, 6.4 | Saturated at 850,000 to 880,000/s |
| 1,100,000 with 144 shards | 2.72, 6.1 | 2.23, 8.5 | 2.24, 7.3 |

Dedicated brokers shorten the median, because a hop waits for no client socket, but not reliably the p99, and a wrong ratio collapses. `serve --broker-cores` keeps the option.
Lanes cost a broker time: a publish has about ten frames instead of five, as every replica needs each entry and commit at once. Six dedicated brokers carried
1,100,000/s without lanes (p99 60 ms) and 850,000/s with them, with rings of 64 KiB.

### What did not help

Variants alternated each second at 1,100,000/s with 144 shards; each list has the p99 of four seconds.

| Variant | p99 (ms) |
|---|---|
| As committed | 3.6, 3.7, 3.7, 4.7 |
| Read slices of 100 µs, write quantum from 50 µs | 3.3, 3.4, 4.5, 9.3 |
| 50 and 25 µs | 3.5, 3.5, 4.9, 5.0 |
| Both slices at 30 µs plus twice the peer writes | 3.4, 3.7, 3.7, 7.3 |
| No immediate report from the secondary follower | 3.5, 3.9, 4.1, 9.5 |

## What limits it now

At 1,100,000/s a node spends 57% of its time in system calls, mostly for its 80 client sockets, 11% prefetching and 12% applying; no other part is large. It stalls for
more than 2 ms during 0.2 to 0.4% of the time, in every phase, and a message passes four or five nodes. The do-nothing server had a p99 of 5.0 ms at that rate,
because 14 generator cores are near their limit too.

| Load | Runs of 60 s: worst p99 of a group or class (ms) |
|---|---|
| 900,000/s, defaults | 4.9; 5.4; 121 with 5% steal |
| 1,100,000/s, 144 shards | 166 with 5% steal. A run of 20 s on a quiet VM had 4.7 |
| The same as 2 + 4 | Three runs failed, with two thirds of the publishes refused or unknown. The brokers' memory limit is the likely cause, and was not checked |

## Shorter waits at each hop

At 900,000/s on 18 cores an iteration takes about 0.4 ms, and the median latency is five of them. About three are the two to five hops of a lane: a frame waits
for the next read of its peer, and its successor for the end of all reads. The two hops through rings paid that although they need no system call.

Switching variants each second left 10% of noise, since a core's speed changes within seconds. A throwaway build instead switched every 97 ms of the wall clock, and the
generator kept a histogram per variant, without the first 15 ms of each period. Medians then mostly agree within 3%; a p99 still belongs to the variant that a stall hit.
Each figure is the change of the median in one run of 14 to 19 s, at 375,000 to 390,000/s on 6 cores and 825,000/s on 18. Two runs with 15% or more of steal time are left out.

| Change | 6 cores as 3 hosts | 18 cores as 3 hosts | Kept |
|---|---|---|---|
| Write the rings after the client reads and after each peer read | −8%, −7% | −9%, −9% | Yes |
| Prefetch 4 KiB of frames instead of 16, and no log for a proposal that a follower forwards | −4%, −6% | +2%, +1% | Yes |
| A quantum from 50 µs instead of 100 | +1%, −1%, −10%, −1% | −11%, −12%, −7% | Yes, while only deliveries wait, so that no class loses its share |
| From 25 µs instead of 50 | +5%, −2% | −1% | No |
| Read the rings and the ready peers after each 30 µs of client I/O | −3%, −4% (−14% as 6 hosts) | −9% | Yes |
| That after each 40 µs, with a poll of the sockets | −4%, −5%, +3%, −8% | −6%, −5%, −8% | No: no better, for a system call |
| Read the clients in every other iteration | +15%, +12% | +8%, +7% | No |
| Acknowledgments wait 8 ms for any client that keeps publishing | 0%, +1% | +1%, −2% | No |
| Three of four client reads use `MSG_PEEK`, to save TCP ACKs | +2%, −1% | 0%, −3% | No |
| No immediate report from the secondary follower | +4%, +1% | −1%, −3% | No |
| Prefetch the frames' own bytes | −1%, 0% | +3%, 0% | No |

The rejected variants were a few lines each, and were not committed. Hosts of two cores were also run without lanes, at 510,000/s: the p99 was 7.7, 7.6 and 6.7 ms
against 6.9, 7.9 and 7.5, so they keep the path that sends fewer bytes.

**The median fell by 15 to 25% against 4feb343, and the capacity did not rise** ([cost-per-publish.md](cost-per-publish.md#against-4feb343)). I chose by the median because
only it could be measured, and assumed that the p99 would follow. It did at 900,000/s on 18 cores, and not on 6. A trace of the iterations above 1.3 ms there showed
no periodic task, but episodes of 5 to 100 ms in which one node's reads take twice as long, probably because its virtual CPU is slower then. Shorter waits do not help a saturated node.
