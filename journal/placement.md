# Placement

## Problem

When a broker dies, the other members of its groups take its work. If those are always the same few brokers, they overload and
the failure spreads. The placement must also respect machines and zones, and move little when the fleet changes.

## Options

These figures precede [lanes](lanes.md), which narrow the width to one broker per machine and choose the first leaders by annealing.

All rows are 60 brokers, 1,024 shards and 3 replicas, from `go test -v -run TestStaggeringSpreadsACrashThinly ./internal/catalog/placement`.
"Cells" narrow the scatter width by staggering only inside disjoint sets of brokers. The last column is a model, not a load
test: equal traffic per shard, with the dead replica's share split between the two survivors.

| Placement | Scatter width | Most groups shared by a pair | Leaderships gained in a crash (a broker has 17 or 18) | Load added to the worst survivor |
|---|---|---|---|---|
| Ring (three adjacent brokers) | 4 | 36 (68%) | 18 | 34.0% |
| Cells of 3 | 2 | 52 (100%) | 9 | 50.0% |
| Cells of 6 | 5 | 22 (42%) | 4 | 21.2% |
| Cells of 12 | 11 | 10 (20%) | 3 | 9.8% |
| Cells of 20 | 19 | 6 (12%) | 2 | 5.9% |
| Cells of 30 | 28 | 5 (9.8%) | 2 | 4.9% |
| One cell (chosen) | 57 | 3 (5.9%) | 2 | 2.9% |

A ring doubles one survivor's leaderships, so it must run below half load. The limit of 10% shared groups needs a width of about 30.

Width has two costs. First, two simultaneous crashes hit a common group with probability width/59: 97% here, 47% in cells of 30
and 7% in a ring. The expected number of shards lost is the same for all, so wide placement loses a few shards often and narrow
placement many shards rarely. Second, a broker has more links, with fewer messages per packet on each. Wide was chosen because single crashes are the common case, and it
also spreads the repair over the whole fleet.

## Measured on real processes

60 brokers on 20 simulated machines and 2 gateways ran on one shared 32-core VM, at 10,000 publishes/s and 20,000 deliveries/s
spread evenly over 20,000 topics. Every answer was correct. Repair was off, so the figures are the peak before it. Each crash
compares 6 s before with 6 s after, in one run per placement.

```sh
git checkout "$(git log --format=%H --grep='^Add ring and cell placements')" -- internal/catalog/placement    # and rebuild
HIVELANE_EXPERIMENT_PLACEMENT=ring python3 journal/experiments/survivor_load.py bin/hivelane bin/hivelane-bench    # or 12, or unset
```

| Placement | Socket bytes added to the worst survivor, two crashes | The same without a crash | Socket calls per broker and second |
|---|---|---|---|
| Staggered (chosen) | +2.4%, +1.4% | +0.2% | 3,195 |
| Cells of 12 | +4.1%, +4.9% | +19%, void: the load was still starting | 2,870 |
| Ring | +11.2%, +9.6% | +1.4% | 2,804 |

- The order is the model's, but the ring's increase is a third of the 34% that I expected. The model hands all of the dead
  replica's work to the survivors. Presumably much of it vanishes, since a group of two sends one copy less.
- Full width costs about 14% more socket calls than a ring here. Batching depends on the host's load, so this is rough.
- CPU time could not be resolved. The host's load average was 30 to 86, and a broker's busy time moved by up to 48% between two
  windows without any crash. A third crash in the first two runs is left out, because its window ran past the end of the load.
- No cascade was shown here. That needs 60 brokers near saturation, which this host cannot hold; see the next section.

Ten brokers then joined a cluster of 60, 0.2 s apart, under `hivelane verify --server ADDRS --duration 30s` (`hivelane dev
--brokers 60 --machines 20`, and `hivelane node --join` for each new one). The catalog's log shows one rebalance, of 432 replicas in
388 shards; the minimum is 430. It finished 6.9 s after the first start, with 43 or 44 replicas and 14 or 15 leaderships on every
broker. After two further crashes the checker passed, with 63,324 publishes acknowledged and none refused or unknown.

## The cascade, in the simulator

The production code ran as 60 brokers on 20 machines and 24 gateways. Each of the 1,024 shards had 5 messages/s of 2 KB and two
subscribers, and repair was off. Load is the bytes that a broker sends. The only limit is each broker's outgoing bandwidth, set so
that the busiest one uses 80% or 92% of it before one random broker crashes; CPU time is not modelled. Each cell has five seeds and
covers the 19 s after the crash.

```sh
git checkout e19e391        # d6dc216 removes the experiment
HIVELANE_EXPERIMENT_PLACEMENT=ring go test ./internal/testing/sim -run TestCrashLoad -v -seed 1 -utilization 0.92    # or 6, 12, 30, or unset
```

| Placement | Load added to the worst survivor, no limit | At 80%: saturated brokers, longest pause | At 92% |
|---|---|---|---|
| Ring | 44 to 47% | 1; 1.7 to 2.7 s | 2 or 3; 6.5 to 8.1 s |
| Cells of 6 | 7.8 to 14.3% | 0; 0.16 s | 1 in one seed; 0.31 s |
| Cells of 12 | 3.9 to 12.3% | 0; 0.15 s | Not run |
| Cells of 30 | 6.7 to 8.2% | 0; 0.16 s | Not run |
| One cell (chosen) | 5.4 to 5.5% | 0; 0.16 s | 0; 0.17 s |

In the ring the crash saturates one neighbour. At 92%, the leaders bypass it (8 to 19 times), and its deliveries saturate the next
brokers. No saturated broker was taken for dead, since any received byte counts as a heartbeat. The ring's increase is larger
than on real processes above, because one follower now delivers all of a group's messages.

Narrow cells send fewer packets (`fleet.md`), but miss the limit of 10% in some seeds, so the width stays.

This experiment found two faults, both from the change that made a group's second member its only delivering one:

- The leader sorted the commit points in its route by node ID, so brokers with low IDs sent 2.7 times as much as others (463a93e).
- The placement balanced second members only per leader. Over all leaders, a broker had 9 to 27 such groups; now it has 16 to 18. The
  price is that a survivor can gain 2 leaderships instead of 1. The first version of this fix made the catalog alternate between
  two orders while a leaderless shard's change was deferred, so a change of order alone now waits for those shards.

## Algorithm

Greedy filling by load and shared groups, then moves from the fullest broker to the emptiest, then augmenting paths for the
leaders, then successors. A local search over pairs was planned and turned out to be unnecessary: the greedy pass reaches 3
shared groups at 60 brokers, where the mean is 1.8, and 1 at 300. After 40 rounds of repair and return, sharing is still under 10%.

| Change | Moved, as a multiple of the new brokers' proportional share |
|---|---|
| 3 to 4; 5 to 10 | 1.000; 0.999 |
| 60 to 70 | 0.984 (432 replicas; below 1 because new brokers stop at the lower of the two counts) |
| 150 to 300 | 0.977 |

| `BenchmarkCompute`, 5 iterations | New cluster | Repair of one broker |
|---|---|---|
| 5 brokers, 1,024 shards | 0.3 ms | 0.2 ms |
| 60 brokers | 2.2 ms | 0.3 ms |
| 300 brokers | 4.6 ms | 1.1 ms |
| 300 brokers, 16,384 shards | 151 ms | 8 ms |

## Wrong guess

I expected balanced leaders and a pass over the successors to spread a crash evenly. With 5 brokers, one survivor gained 69 of a
dead broker's 205 leaderships, where 52 is the optimum; with 12 brokers, 14 against 10. The first broker that the greedy pass
picks is correlated with the ones that it picks next, so some brokers seldom follow a given leader and cannot succeed it.
Choosing the first leaders by (leader, follower) counts gave 52 and 10. A rebalance does not repeat that choice, because it
would move many leaderships: after growing from 3 to 4 brokers the figure is 128 where 86 is possible.

## The resulting rules

- A machine's brokers form [lanes](../docs/architecture.md#lanes) in the order of their names, shorter names first. On machines with equally many brokers, a shard's
  replicas share a lane. Add and remove a machine's brokers at the end of that order, since any other change renumbers its lanes and moves their replicas.
- Within a lane, two brokers share few shards, so a crash adds a little load to many machines and not a lot to a few. In a new cluster of 12 machines, the loss of
  one adds under 10% to another's leaderships. Rebalances keep the leaders, and so this evenness only roughly.
- A repair moves only the failed broker's replicas. A rebalance moves replicas straight from the fullest brokers to the emptiest, and back to their lanes once the
  machines are equal and all brokers are up, or when a quarter of the replicas are off their lanes.

`hivelane placement --brokers N --machines M` computes the figures for a fleet. With the defaults, two of 60 brokers on 20 machines share at most 6 shards,
and growing to 70 brokers moves 432 of the 3,072 replicas, where 430 is the minimum.
