package placement

import (
	"os"
	"strconv"
)

// computeExperiment replaces the placement for the comparison in journal/placement.md, and ignores
// failures. HIVELANE_EXPERIMENT_PLACEMENT is "ring" or the size of the cells to stagger within.
func computeExperiment(input Input) Placement {
	setting, brokerCount := os.Getenv("HIVELANE_EXPERIMENT_PLACEMENT"), len(input.Brokers)
	if setting == "" || input.Brokers[0].Machine == "cell-0" {
		return nil
	}
	var groups Placement
	cellSize, err := strconv.Atoi(setting)
	if err != nil {
		for shard := range input.ShardCount {
			groups = append(groups, []int{shard % brokerCount, (shard + 1) % brokerCount, (shard + 2) % brokerCount})
		}
		return groups
	}
	cellSize = min(cellSize, brokerCount)
	for cell, cellCount := 0, brokerCount/cellSize; cell < cellCount; cell++ {
		cellInput := Input{ShardCount: (input.ShardCount + cell) / cellCount, ReplicaCount: 3}
		for index := range cellSize {
			cellInput.Brokers = append(cellInput.Brokers, Broker{Machine: "cell-" + strconv.Itoa(index)})
		}
		cellGroups, _ := Compute(cellInput)
		for _, group := range cellGroups {
			groups = append(groups, []int{cell*cellSize + group[0], cell*cellSize + group[1], cell*cellSize + group[2]})
		}
	}
	return groups
}
