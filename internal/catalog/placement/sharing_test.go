package placement

import (
	"fmt"
	"testing"
)

func TestGrowthSharesAtMostTwiceAsManyGroupsAsANewCluster(t *testing.T) {
	for _, test := range []struct{ machineCount, coreCount, zoneCount, replicaCount, stepCount int }{
		{24, 1, 3, 3, 21}, {24, 1, 3, 3, 1}, {60, 1, 3, 3, 57}, {60, 1, 1, 3, 1}, {60, 1, 60, 3, 57}, {60, 1, 5, 5, 55},
		{20, 3, 4, 3, 17}, {20, 3, 1, 3, 1}, {12, 8, 3, 3, 3}, {7, 1, 3, 3, 1},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			var brokers []Broker
			for _, machine := range newFleet(test.machineCount, test.machineCount, test.zoneCount) {
				for core := range test.coreCount {
					machine.Name = fmt.Sprint(machine.Machine, "-", core)
					brokers = append(brokers, machine)
				}
			}
			input := Input{Brokers: brokers, ShardCount: 1024, ReplicaCount: test.replicaCount}
			expected := MeasureQuality(computeChecked(t, input), len(brokers))
			for count := test.replicaCount; count <= test.machineCount; count += test.stepCount {
				input.Brokers = brokers[:count*test.coreCount]
				input.Previous, input.Rebalance = computeChecked(t, input), true
			}
			quality := MeasureQuality(input.Previous, len(brokers))
			t.Logf("%+v, and in a new cluster %+v", quality, expected)
			if quality.MaxSharedGroupCount > 2*expected.MaxSharedGroupCount {
				t.Errorf("two brokers share %d groups, expected at most twice the %d of a new cluster",
					quality.MaxSharedGroupCount, expected.MaxSharedGroupCount)
			}
		})
	}
}

func TestAlignedClusterIsStaggeredByARebalanceOnly(t *testing.T) {
	input := Input{Brokers: newFleet(60, 60, 3), ShardCount: 1024, ReplicaCount: 3, Previous: buildRing(60, 1024)}
	if moveCount := CountMoves(input.Previous, computeChecked(t, input)); moveCount > 0 {
		t.Errorf("%d replicas moved without a rebalance, expected none", moveCount)
	}
	input.Rebalance = true
	groups := computeChecked(t, input)
	quality := MeasureQuality(groups, 60)
	t.Logf("%d moves: %+v", CountMoves(input.Previous, groups), quality)
	if checkBalance(t, quality); quality.MaxSharedFraction > 0.1 {
		t.Errorf("MaxSharedFraction = %.3f, expected at most 0.1", quality.MaxSharedFraction)
	}
}
