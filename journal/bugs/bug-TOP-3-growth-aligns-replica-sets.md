# TOP-3: growth from the founders aligned the replica sets

- **State:** fixed
- **Test:** `TestGrowthSharesAtMostTwiceAsManyGroupsAsANewCluster`, `TestAlignedClusterIsStaggeredByARebalanceOnly` in `internal/catalog/placement`

An independent model tester built 24 hosts as the manual says: three founders, then the others. Two brokers shared 95 of their 128 shards, against 17 in a cluster that starts
whole. A crash moved 38 of 43 leaderships to two neighbors. All groups of three founders are equal, sharing was only a greedy cost of each move, and nothing corrected it.

A rebalance now swaps replicas while a pair of brokers shares more than twice the mean. It tries replicas without data first. Every swap lowers the sum of the squares of the
pairs' counts, so the swaps end. The tester's script now gets 25%, at its limit; `placement --brokers 60 --zones 3 --from-brokers 3` prints 9.8% instead of 80%.

A limit of 1.5 times the mean gave 20% at 24 brokers, but growth from 5 to 10 then moved 3.1% more than the new brokers' share, where a test permits 2%.

Cost: an aligned cluster moves replicas at its next rebalance. A ring of 60 brokers, the worst case, moves 1,681 of 3,072.
