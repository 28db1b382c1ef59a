package placement

import (
	"math"
	"slices"
)

// Quality describes how evenly a placement spreads load, in steady state and after one crash.
type Quality struct {
	MinReplicaCount int `json:"min_replica_count"`
	MaxReplicaCount int `json:"max_replica_count"`
	MinLeaderCount  int `json:"min_leader_count"`
	MaxLeaderCount  int `json:"max_leader_count"`
	// MaxSharedGroupCount is the most groups that two brokers share.
	MaxSharedGroupCount int `json:"max_shared_group_count"`
	// MaxSharedFraction is the largest part of one broker's groups that it shares with one other broker.
	MaxSharedFraction float64 `json:"max_shared_fraction"`
	// MaxSuccessorCount is the most leaderships that one broker takes over from one crashed broker.
	MaxSuccessorCount int `json:"max_successor_count"`
	// MinScatterWidth is the fewest distinct brokers with which a broker shares groups.
	MinScatterWidth int `json:"min_scatter_width"`
}

// MeasureQuality computes the Quality of a placement over brokerCount brokers. Brokers without a
// replica count toward the minimums.
func MeasureQuality(groups Placement, brokerCount int) Quality {
	replicaCounts, leaderCounts := make([]int, brokerCount), make([]int, brokerCount)
	sharedGroups, successorCounts := newPairCounter(brokerCount), newPairCounter(brokerCount)
	for _, group := range groups {
		for index, broker := range group {
			replicaCounts[broker]++
			for _, other := range group[:index] {
				sharedGroups.addSymmetric(broker, other, 1)
			}
		}
		if len(group) > 0 {
			leaderCounts[group[0]]++
		}
		if len(group) > 1 {
			successorCounts.add(group[0], group[1], 1)
		}
	}
	quality := Quality{
		MinReplicaCount:     slices.Min(replicaCounts),
		MaxReplicaCount:     slices.Max(replicaCounts),
		MinLeaderCount:      slices.Min(leaderCounts),
		MaxLeaderCount:      slices.Max(leaderCounts),
		MaxSharedGroupCount: int(slices.Max(sharedGroups.counts)),
		MaxSuccessorCount:   int(slices.Max(successorCounts.counts)),
		MinScatterWidth:     math.MaxInt,
	}
	for broker, replicaCount := range replicaCounts {
		scatterWidth := 0
		for other := range brokerCount {
			if sharedCount := sharedGroups.get(broker, other); sharedCount > 0 {
				scatterWidth++
				quality.MaxSharedFraction = max(quality.MaxSharedFraction, float64(sharedCount)/float64(replicaCount))
			}
		}
		quality.MinScatterWidth = min(quality.MinScatterWidth, scatterWidth)
	}
	return quality
}

// CountMoves returns the number of replicas in after whose broker does not hold the shard in before.
func CountMoves(before, after Placement) int {
	moveCount := 0
	for shard, group := range after {
		for _, broker := range group {
			if !slices.Contains(before[shard], broker) {
				moveCount++
			}
		}
	}
	return moveCount
}
