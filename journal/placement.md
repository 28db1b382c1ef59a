# Placement

## Problem

When a broker dies, the other members of its groups take its work. If those are always the same few brokers, they overload and
the failure spreads. The placement must also respect machines and zones, and move little when the fleet changes.

## Options

All rows are 60 brokers, 1,024 shards and 3 replicas, from `go test -v -run TestStaggeringSpreadsACrashThinly ./internal/placement`.
"Cells" narrow the scatter width by staggering only inside disjoint sets of brokers. The last column is a model, not a load
test: equal traffic per shard, with the dead replica's share split between the two survivors.

| Placement | Scatter width | Most groups shared by a pair | Leaderships gained in a crash (a broker has 17 or 18) | Load added to the worst survivor |
|---|---|---|---|---|
| Ring (three adjacent brokers) | 4 | 36 (68%) | 18 | 34.0% |
| Cells of 3 | 2 | 52 (100%) | 9 | 50.0% |
| Cells of 6 | 5 | 22 (42%) | 4 | 21.2% |
| Cells of 12 | 11 | 10 (20%) | 2 | 9.8% |
| Cells of 20 | 19 | 6 (12%) | 2 | 5.9% |
| Cells of 30 | 28 | 5 (9.8%) | 2 | 4.9% |
| One cell (chosen) | 57 | 3 (5.9%) | 1 | 2.9% |

A ring doubles one survivor's leaderships, so it must run below half load. The limit of 10% shared groups needs a width of about 30.

Width has two costs. First, two simultaneous crashes hit a common group with probability width/59: 97% here, 47% in cells of 30
and 7% in a ring. The expected number of shards lost is the same for all, so wide placement loses a few shards often and narrow
placement many shards rarely. Second, a broker has more links, with fewer messages per packet on each. That effect on CPU time,
and the cascade of a ring under real load, were not measured. Wide was chosen because single crashes are the common case, and it
also spreads the repair over the whole fleet.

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
