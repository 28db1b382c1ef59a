package placement

import (
	"fmt"
	"slices"
	"testing"
)

// buildRing is the aligned placement of consistent hashing: each group is a run of adjacent brokers.
func buildRing(brokerCount, shardCount int) Placement {
	groups := make(Placement, shardCount)
	for shard := range groups {
		groups[shard] = []int{shard % brokerCount, (shard + 1) % brokerCount, (shard + 2) % brokerCount}
	}
	return groups
}

// buildCells narrows the scatter width by staggering only inside disjoint cells of cellSize brokers.
func buildCells(t *testing.T, brokerCount, cellSize, shardCount int) Placement {
	t.Helper()
	var groups Placement
	for cell, cellCount := 0, brokerCount/cellSize; cell < cellCount; cell++ {
		input := Input{Brokers: newFleet(cellSize, min(cellSize, 20), 1), ShardCount: (shardCount + cell) / cellCount, ReplicaCount: 3}
		for _, group := range computeChecked(t, input) {
			groups = append(groups, []int{cell*cellSize + group[0], cell*cellSize + group[1], cell*cellSize + group[2]})
		}
	}
	return groups
}

// measureCrashLoad returns the largest relative load increase on any survivor of any one crash, before
// repair. Every shard has the same traffic and one unit of work per replica; the live replicas share it.
func measureCrashLoad(groups Placement, brokerCount int) float64 {
	worst := 0.0
	for crashed := range brokerCount {
		before, added := make([]float64, brokerCount), make([]float64, brokerCount)
		for _, group := range groups {
			for _, broker := range group {
				before[broker]++
				if broker != crashed && slices.Contains(group, crashed) {
					added[broker] += 1 / float64(len(group)-1)
				}
			}
		}
		for broker := range before {
			worst = max(worst, added[broker]/before[broker])
		}
	}
	return worst
}

// TestStaggeringSpreadsACrashThinly logs, with -v, the table in journal/placement.md.
func TestStaggeringSpreadsACrashThinly(t *testing.T) {
	const brokerCount, shardCount = 60, 1024
	report := func(name string, groups Placement) float64 {
		quality, load := MeasureQuality(groups, brokerCount), measureCrashLoad(groups, brokerCount)
		t.Logf("%-12s scatter width %2d, shared groups %2d (%5.1f%%), leaderships gained %2d of %d, load +%.1f%%", name, quality.MinScatterWidth,
			quality.MaxSharedGroupCount, 100*quality.MaxSharedFraction, quality.MaxSuccessorCount, quality.MaxLeaderCount, 100*load)
		return load
	}
	ringLoad := report("ring", buildRing(brokerCount, shardCount))
	var staggeredLoad float64
	for _, cellSize := range []int{3, 6, 12, 20, 30, brokerCount} {
		staggeredLoad = report(fmt.Sprint("cells of ", cellSize), buildCells(t, brokerCount, cellSize, shardCount))
	}
	if staggeredLoad > 0.1 || ringLoad < 0.3 {
		t.Errorf("a crash adds %.3f to a survivor's load, and %.3f in a ring; expected at most 0.1 and at least 0.3", staggeredLoad, ringLoad)
	}
}
