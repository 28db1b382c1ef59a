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
