package placement

import (
	"slices"
	"testing"
)

func TestRepairUsesAnotherZoneWhileItsOwnHasNoRoom(t *testing.T) {
	// Brokers 0 and 3 are a zone. Each broker has 60 replicas, and room for 85.
	const shardCount, maxReplicaCount = 120, 85
	input := Input{Brokers: newFleet(6, 6, 3), ShardCount: shardCount, ReplicaCount: 3, Rebalance: true}
	groups := computeChecked(t, input)
	countReplicas := func(broker int) int {
		return len(slices.DeleteFunc(slices.Clone(groups), func(group []int) bool { return !slices.Contains(group, broker) }))
	}
	placeAgain := func() {
		input.Previous, input.Memory = groups, &Memory{ShardBytes: slices.Repeat([]int64{1}, shardCount), Holders: groups}
		for broker := range input.Brokers {
			input.Memory.FreeBytes = append(input.Memory.FreeBytes, int64(maxReplicaCount-countReplicas(broker)))
		}
		groups = computeChecked(t, input)
	}

	input.Brokers[0].Excluded = true
	placeAgain()
	checkZoneLimit(t, input.Brokers, groups, 1)

	input.Brokers[0].Down = true
	if placeAgain(); countReplicas(0) > 0 {
		t.Fatalf("the failed broker keeps %d replicas, expected none", countReplicas(0))
	}
	if placeAgain(); !slices.EqualFunc(groups, input.Previous, slices.Equal) {
		t.Error("the next placement differs, expected no change")
	}

	input.Brokers[0].Excluded, input.Brokers[0].Down = false, false
	placeAgain()
	checkZoneLimit(t, input.Brokers, groups, 1)
}
