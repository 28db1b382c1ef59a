package placement

import (
	"fmt"
	"slices"
	"testing"
)

func countOffLane(brokers []Broker, groups Placement) int {
	p := newPlanner(Input{Brokers: brokers, ShardCount: len(groups)})
	p.groups = groups
	return p.countOffLaneReplicas()
}

// measureFailoverGain returns the largest relative gain of leaderships of one failure domain from the loss of another.
func measureFailoverGain(groups Placement, getDomain func(broker int) int) (gain float64) {
	leaderCounts, successions := map[int]int{}, map[[2]int]int{}
	for _, group := range groups {
		leaderCounts[getDomain(group[0])]++
		successions[[2]int{getDomain(group[0]), getDomain(group[1])}]++
	}
	for pair, count := range successions {
		gain = max(gain, float64(count)/float64(leaderCounts[pair[1]]))
	}
	return gain
}

func TestLanesAreEvenAndStable(t *testing.T) {
	previous := divideShards(1000, 1)
	for laneCount := 2; laneCount <= 40; laneCount++ {
		shardLanes, sizes := divideShards(1000, laneCount), make([]int, laneCount)
		for shard, lane := range shardLanes {
			sizes[lane]++
			if lane != previous[shard] && lane != laneCount-1 {
				t.Fatalf("adding lane %d moved shard %d from lane %d to lane %d", laneCount-1, shard, previous[shard], lane)
			}
		}
		if slices.Max(sizes)-slices.Min(sizes) > 1 {
			t.Fatalf("the lanes have sizes %v, expected a difference of at most 1", sizes)
		}
		previous = shardLanes
	}
}

func TestReplicasShareTheLaneOfTheirNames(t *testing.T) {
	var brokers []Broker
	var lanes []int
	for index := range 36 {
		// The catalog sorts by name, so the input is not in the order of the lanes.
		machine, lane := index/12, index*5%12
		brokers = append(brokers, Broker{Name: fmt.Sprintf("host%d-%d", machine, lane), Machine: fmt.Sprint(machine)})
		lanes = append(lanes, lane)
	}
	shardLanes := divideShards(1024, 12)
	for shard, group := range computeChecked(t, Input{Brokers: brokers, ShardCount: 1024, ReplicaCount: 3}) {
		for _, broker := range group {
			if lanes[broker] != shardLanes[shard] {
				t.Fatalf("shard %d is on %s, expected lane %d", shard, brokers[broker].Name, shardLanes[shard])
			}
		}
	}
}

func TestLanesFormAndSurviveARepair(t *testing.T) {
	for _, test := range []struct{ brokerCount, machineCount int }{{18, 3}, {18, 6}, {60, 20}, {96, 12}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			// The previous release ignored lanes, as Compute does when each broker is a machine.
			input := Input{Brokers: newFleet(test.brokerCount, test.brokerCount, test.machineCount), ShardCount: 1024, ReplicaCount: 3}
			scattered := computeChecked(t, input)
			input.Brokers, input.Previous = newFleet(test.brokerCount, test.machineCount, 1), scattered
			if moveCount := CountMoves(scattered, computeChecked(t, input)); moveCount != 0 {
				t.Fatalf("%d replicas moved without Rebalance, expected 0", moveCount)
			}
			rebalance := func(step string) (moveCount int) {
				groups := computeChecked(t, input)
				// Lanes of unequal size can make one replica per machine leave its lane.
				if count := countOffLane(input.Brokers, groups); count > test.machineCount {
					t.Fatalf("%d replicas are off-lane after %s, expected at most %d", count, step, test.machineCount)
				}
				checkBalance(t, MeasureQuality(groups, test.brokerCount))
				moveCount = CountMoves(input.Previous, groups)
				input.Previous = groups
				return moveCount
			}
			input.Rebalance = true
			rebalance("the upgrade")

			limit := 3072/test.brokerCount + 1
			input.Brokers[4].Excluded = true
			repaired := computeChecked(t, input)
			if moveCount := CountMoves(input.Previous, repaired); moveCount > limit {
				t.Errorf("the repair moved %d replicas, expected at most %d", moveCount, limit)
			}
			input.Brokers[4].Excluded, input.Previous = false, repaired
			if moveCount := rebalance("the return"); moveCount > limit*5/4 {
				t.Errorf("the return moved %d replicas, expected at most %d", moveCount, limit*5/4)
			}
		})
	}
}

func TestCrashAddsAtMostTenPercentOfLeaderships(t *testing.T) {
	for _, test := range []struct {
		brokerCount, machineCount int
		isMachineLoss             bool
	}{{12, 12, true}, {96, 12, true}, {192, 12, true}, {60, 20, true}, {60, 20, false}} {
		groups := computeChecked(t, Input{Brokers: newFleet(test.brokerCount, test.machineCount, 1), ShardCount: 1024, ReplicaCount: 3})
		gain := measureFailoverGain(groups, func(broker int) int {
			if test.isMachineLoss {
				return broker % test.machineCount
			}
			return broker
		})
		t.Logf("%+v: +%.1f%%", test, 100*gain)
		if gain > 0.1 {
			t.Errorf("%+v: a survivor gains %.3f of its leaderships, expected at most 0.1", test, gain)
		}
	}
}
