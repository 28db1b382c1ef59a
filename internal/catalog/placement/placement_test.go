package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// newFleet assigns brokers to machines, and machines to zones, round-robin.
func newFleet(brokerCount, machineCount, zoneCount int) []Broker {
	brokers := make([]Broker, brokerCount)
	for index := range brokers {
		machine := index % machineCount
		brokers[index] = Broker{Machine: fmt.Sprint("machine-", machine), Zone: fmt.Sprint("zone-", machine%zoneCount)}
	}
	return brokers
}

// computeChecked runs Compute and checks the properties that hold for every input.
func computeChecked(t *testing.T, input Input) Placement {
	t.Helper()
	groups, err := Compute(input)
	if err != nil {
		t.Fatal(err)
	}
	for shard, group := range groups {
		machines := map[string]bool{}
		for _, broker := range group {
			machines[input.Brokers[broker].Machine] = true
		}
		if len(group) != input.ReplicaCount || len(machines) != input.ReplicaCount {
			t.Fatalf("shard %d has group %v on %d machines, expected %d", shard, group, len(machines), input.ReplicaCount)
		}
	}
	input.Previous = groups
	if repeated, _ := Compute(input); !reflect.DeepEqual(repeated, groups) {
		t.Fatalf("Compute changed its own result: %d replicas moved", CountMoves(groups, repeated))
	}
	return groups
}

func checkBalance(t *testing.T, quality Quality) {
	t.Helper()
	if quality.MaxReplicaCount-quality.MinReplicaCount > 1 || quality.MaxLeaderCount-quality.MinLeaderCount > 1 {
		t.Errorf("replica or leader counts differ by more than 1: %+v", quality)
	}
}

func checkZoneLimit(t *testing.T, brokers []Broker, groups Placement, limit int) {
	t.Helper()
	for shard, group := range groups {
		counts := map[string]int{}
		for _, broker := range group {
			zone := brokers[broker].Zone
			if counts[zone]++; counts[zone] > limit {
				t.Fatalf("shard %d has %d replicas in %s, expected at most %d", shard, counts[zone], zone, limit)
			}
		}
	}
}

func TestNewClusterIsBalancedAndStaggered(t *testing.T) {
	for _, test := range []struct {
		brokerCount, machineCount, zoneCount, replicaCount int
		maxSharedFraction                                  float64
	}{
		{3, 3, 1, 3, 1}, {5, 5, 1, 3, 0.51}, {5, 5, 1, 5, 1}, {7, 7, 1, 1, 0},
		// A broker shares its groups with one lane, so the least possible fractions are 2/3, 2/19, 2/15 and 4/19.
		{12, 4, 1, 3, 0.67}, {60, 20, 1, 3, 0.12}, {60, 20, 4, 3, 0.16}, {60, 20, 1, 5, 0.23},
		{60, 60, 3, 3, 0.1}, {100, 100, 5, 3, 0.1}, {300, 100, 1, 3, 0.1},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			brokers := newFleet(test.brokerCount, test.machineCount, test.zoneCount)
			groups := computeChecked(t, Input{Brokers: brokers, ShardCount: 1024, ReplicaCount: test.replicaCount})
			quality := MeasureQuality(groups, len(brokers))
			t.Logf("%+v", quality)
			checkBalance(t, quality)
			checkZoneLimit(t, brokers, groups, (test.replicaCount+test.zoneCount-1)/test.zoneCount)
			if quality.MaxSharedFraction > test.maxSharedFraction {
				t.Errorf("MaxSharedFraction = %.3f, expected at most %.3f", quality.MaxSharedFraction, test.maxSharedFraction)
			}
			if limit := quality.MaxLeaderCount/max(1, quality.MinScatterWidth) + 2; quality.MaxSuccessorCount > limit {
				t.Errorf("MaxSuccessorCount = %d, expected at most %d", quality.MaxSuccessorCount, limit)
			}
			deliveringCounts := make([]int, len(brokers))
			for _, group := range groups {
				deliveringCounts[group[min(1, len(group)-1)]]++
			}
			if count, limit := slices.Max(deliveringCounts), quality.MaxLeaderCount+1; count > limit {
				t.Errorf("a broker is the second member of %d groups, expected at most %d", count, limit)
			}
		})
	}
}

func TestTooFewMachinesIsAnError(t *testing.T) {
	if _, err := Compute(Input{Brokers: newFleet(6, 2, 1), ShardCount: 8, ReplicaCount: 3}); !errors.Is(err, ErrTooFewMachines) {
		t.Fatalf("Compute returned %v, expected ErrTooFewMachines", err)
	}
}

func TestScaleOutMovesCloseToTheMinimum(t *testing.T) {
	for _, test := range []struct {
		before, after, machineCount     int
		maxMoveRatio, maxSharedFraction float64
	}{
		{60, 70, 20, 1.02, 0.14}, {60, 70, 70, 1.02, 0.1}, {3, 4, 4, 1.02, 1}, {5, 10, 10, 1.02, 1},
		{15, 18, 3, 1.02, 1}, {18, 24, 6, 1.02, 1}, {60, 80, 20, 1.02, 0.19},
		// The machines become equal, so replicas also move to their lanes.
		{150, 300, 100, 1.2, 1},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			brokers := newFleet(test.after, test.machineCount, 1)
			before := computeChecked(t, Input{Brokers: brokers[:test.before], ShardCount: 1024, ReplicaCount: 3})
			after := computeChecked(t, Input{Brokers: brokers, ShardCount: 1024, ReplicaCount: 3, Previous: before, Rebalance: true})
			quality := MeasureQuality(after, test.after)
			ratio := float64(CountMoves(before, after)) / (3072 * float64(test.after-test.before) / float64(test.after))
			t.Logf("moved %.3f times the proportional share: %+v", ratio, quality)
			checkBalance(t, quality)
			if ratio > test.maxMoveRatio {
				t.Errorf("moved %.3f times the new brokers' share, expected at most %.2f", ratio, test.maxMoveRatio)
			}
			if quality.MaxSharedFraction > test.maxSharedFraction {
				t.Errorf("MaxSharedFraction = %.3f, expected at most %.2f", quality.MaxSharedFraction, test.maxSharedFraction)
			}
		})
	}
}

func TestRepeatedRepairAndReturnKeepQuality(t *testing.T) {
	t.Run("one broker per machine", func(t *testing.T) { checkRepeatedRepairs(t, 60, 0.1) })
	// Two followers share a crashed broker's work, so this fraction adds 10% to a survivor.
	t.Run("three lanes", func(t *testing.T) { checkRepeatedRepairs(t, 20, 0.2) })
}

func checkRepeatedRepairs(t *testing.T, machineCount int, maxSharedFraction float64) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	input := Input{Brokers: newFleet(60, machineCount, 1), ShardCount: 1024, ReplicaCount: 3}
	input.Previous = computeChecked(t, input)
	for round := range 40 {
		failedBroker := random.IntN(60)
		input.Brokers[failedBroker].Excluded, input.Rebalance = true, false
		repaired := computeChecked(t, input)
		for shard, group := range repaired {
			expectedMoves := 0
			if slices.Contains(input.Previous[shard], failedBroker) {
				expectedMoves = 1
			}
			if slices.Contains(group, failedBroker) || CountMoves(input.Previous[shard:shard+1], Placement{group}) != expectedMoves {
				t.Fatalf("round %d: repair of broker %d changed shard %d from %v to %v", round, failedBroker, shard, input.Previous[shard], group)
			}
		}
		input.Brokers[failedBroker].Excluded, input.Rebalance, input.Previous = false, true, repaired
		input.Previous = computeChecked(t, input)
		quality := MeasureQuality(input.Previous, 60)
		checkBalance(t, quality)
		if quality.MaxSharedFraction > maxSharedFraction {

			t.Fatalf("round %d: MaxSharedFraction = %.3f, expected at most %.1f", round, quality.MaxSharedFraction, maxSharedFraction)
		}
	}
}

func TestExcludedBrokerKeepsReplicasWithoutASpare(t *testing.T) {
	input := Input{Brokers: newFleet(3, 3, 1), ShardCount: 64, ReplicaCount: 3}
	input.Previous = computeChecked(t, input)
	input.Brokers[1].Excluded = true
	for shard, group := range computeChecked(t, input) {
		if group[2] != 1 {
			t.Fatalf("shard %d has group %v, expected broker 1 last", shard, group)
		}
	}
}

func TestZoneSpreadReturnsWithTheZone(t *testing.T) {
	input := Input{Brokers: newFleet(18, 9, 3), ShardCount: 256, ReplicaCount: 3}
	input.Previous = computeChecked(t, input)
	for index := range input.Brokers {
		input.Brokers[index].Excluded = input.Brokers[index].Zone == "zone-0"
	}
	input.Previous = computeChecked(t, input)
	checkZoneLimit(t, input.Brokers, input.Previous, 2)
	input.Brokers, input.Rebalance = newFleet(18, 9, 3), true
	groups := computeChecked(t, input)
	checkZoneLimit(t, input.Brokers, groups, 1)
	checkBalance(t, MeasureQuality(groups, 18))
}

func TestUnevenMachinesAreBalancedWithinTheirLimit(t *testing.T) {
	// One machine has 8 of 12 brokers but can hold only one replica of each group.
	brokers := newFleet(5, 5, 1)
	brokers = append(brokers, slices.Repeat(brokers[:1], 7)...)
	quality := MeasureQuality(computeChecked(t, Input{Brokers: brokers, ShardCount: 1024, ReplicaCount: 3}), len(brokers))
	if quality.MinReplicaCount != 1024/8 || quality.MaxReplicaCount != 2048/4 {
		t.Errorf("replica counts range from %d to %d, expected 128 to 512", quality.MinReplicaCount, quality.MaxReplicaCount)
	}
}

func TestRandomFleetsKeepTheInvariants(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		input := Input{Brokers: newFleet(5, 5, 1+random.IntN(4)), ShardCount: 1 + random.IntN(100), ReplicaCount: 1 + 2*random.IntN(3)}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			for range 12 {
				input.Previous = computeChecked(t, input)
				machine := random.IntN(12)
				input.Brokers = append(input.Brokers, Broker{Machine: fmt.Sprint("machine-", machine), Zone: fmt.Sprint("zone-", machine%3)})
				input.Brokers[random.IntN(len(input.Brokers))].Excluded = random.IntN(2) == 0
				input.Rebalance = random.IntN(2) == 0
			}
		})
	}
}

func BenchmarkCompute(b *testing.B) {
	for _, size := range []struct{ brokerCount, shardCount int }{{5, 1024}, {60, 1024}, {300, 1024}, {300, 16384}} {
		input := Input{Brokers: newFleet(size.brokerCount, max(5, size.brokerCount/3), 1), ShardCount: size.shardCount, ReplicaCount: 3}
		compute := func(b *testing.B) {
			for b.Loop() {
				if _, err := Compute(input); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.Run(fmt.Sprintf("new/%+v", size), compute)
		input.Previous, _ = Compute(input)
		input.Brokers[0].Excluded = true
		b.Run(fmt.Sprintf("repair/%+v", size), compute)
	}
}
