// Package placement assigns each shard's replicas to brokers.
//
// Compute is a pure function from the brokers and the previous placement to the next placement. The
// replicas of a group are on distinct machines and in as many zones as possible, and on the same lane
// (lanes.go) of those machines. Within a lane, broker pairs share few groups, so a crash redistributes
// load across many machines. Applied to its own result, Compute changes nothing.
package placement

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
)

// ErrTooFewMachines means that no group can be placed on distinct machines.
var ErrTooFewMachines = errors.New("too few machines")

// Broker is one candidate for replicas.
type Broker struct {
	// Name orders the brokers of one machine.
	Name    string
	Machine string
	// Zone is the failure domain of Machine. Brokers without one share the zone "".
	Zone string
	// Excluded brokers receive no replica and no leadership. They keep a replica only when no other
	// machine can take it.
	Excluded bool
	// Down marks an excluded broker whose replicas do not work meanwhile.
	Down bool
}

// Placement lists, for each shard, indexes of brokers in order of leader preference.
type Placement [][]int

// Input is the argument of Compute.
type Input struct {
	Brokers      []Broker
	ShardCount   int
	ReplicaCount int
	// Previous is nil for a new cluster. Otherwise it has ShardCount lists of the brokers to keep, in
	// order of priority; a list may be shorter or longer than ReplicaCount.
	Previous Placement
	// Rebalance also moves replicas between included brokers, to even the load and restore the zone
	// spread, the lanes and the limit on shared groups. Without it, only missing and excluded replicas move.
	Rebalance bool
	// Memory limits the new replicas, unless it is nil.
	Memory *Memory
}

// Compute returns the next placement. It fails only for a new cluster. With a previous placement, a
// group is shorter than ReplicaCount when too few machines with room remain to complete it.
func Compute(input Input) (Placement, error) {
	p := newPlanner(input)
	if input.Previous == nil && p.includedMachineCount < input.ReplicaCount {
		return nil, fmt.Errorf("%w: %d replicas need %d distinct machines, but the brokers are on %d",
			ErrTooFewMachines, input.ReplicaCount, input.ReplicaCount, p.includedMachineCount)
	}
	p.keepPreviousReplicas()
	p.fillGroups()
	p.fillGroupsFromAnyZone()
	for hasAligned := true; hasAligned; {
		p.balanceReplicas(movesToLanes)
		p.balanceReplicas(movesToAnyBroker)
		hasAligned = p.alignReplicas(false) || p.isRealignmentDue() && p.alignReplicas(true)
		hasAligned = hasAligned || (input.Rebalance && (p.staggerReplicas(false) || p.staggerReplicas(true)))
	}
	p.keepExcludedReplicas()
	if input.Previous == nil {
		p.chooseInitialOrders()
	}
	p.balanceLeaders()
	p.balanceSuccessors()
	return p.groups, nil
}

// CountGroupsAboveZoneLimit returns the number of groups with more included brokers in one zone than the zones' machines make necessary.
func CountGroupsAboveZoneLimit(input Input, groups Placement) (groupCount int) {
	p := newPlanner(input)
	for _, group := range groups {
		countsByZone, maxCount := map[int]int{}, 0
		for _, broker := range group {
			if zone := p.zones[broker]; !p.Brokers[broker].Excluded {
				countsByZone[zone]++
				maxCount = max(maxCount, countsByZone[zone])
			}
		}
		if maxCount > p.zoneLimit {
			groupCount++
		}
	}
	return groupCount
}

// planner holds a placement under construction and the counters derived from it.
type planner struct {
	Input
	// machines and zones map a broker index to a dense number.
	machines, zones      []int
	included             []int
	includedMachineCount int
	// zoneLimit is the largest number of one group's replicas that a zone may hold.
	zoneLimit int
	// lanes is indexed by machine.
	lanes []machineLanes

	groups        Placement
	brokerShards  [][]int
	sharedGroups  pairCounter
	machineGroups pairCounter

	// addedBytes is, by broker, the size of the replicas that are not in Memory.Holders.
	addedBytes []int64

	stepCount int
}

// yieldStepCount steps take about 0.3 ms.
const yieldStepCount = 4096

// countStep yields the processor after every yieldStepCount calls. A placement takes up to 100 ms, and a
// broker's event loop shares that processor.
func (p *planner) countStep() {
	p.stepCount++
	if p.stepCount%yieldStepCount == 0 {
		runtime.Gosched()
	}
}

func newPlanner(input Input) *planner {
	brokerCount := len(input.Brokers)
	p := &planner{
		Input:        input,
		groups:       make(Placement, input.ShardCount),
		brokerShards: make([][]int, brokerCount),
		sharedGroups: newPairCounter(brokerCount),
		addedBytes:   make([]int64, brokerCount),
	}
	var machineZones []int
	p.machines, machineZones = NumberFailureDomains(input.Brokers)
	for _, machine := range p.machines {
		p.zones = append(p.zones, machineZones[machine])
	}
	p.machineGroups = newPairCounter(len(machineZones))
	p.assignLanes(len(machineZones))

	isCounted := make([]bool, len(machineZones))
	zoneMachineCounts := make([]int, len(machineZones))
	for index, broker := range input.Brokers {
		if broker.Excluded {
			continue
		}
		p.included = append(p.included, index)
		if !isCounted[p.machines[index]] {
			isCounted[p.machines[index]] = true
			p.includedMachineCount++
			zoneMachineCounts[p.zones[index]]++
		}
	}
	p.zoneLimit = computeZoneLimit(zoneMachineCounts, input.ReplicaCount)

	storage := make([]int, input.ShardCount*input.ReplicaCount)
	for shard := range p.groups {
		start := shard * input.ReplicaCount
		p.groups[shard] = storage[start : start : start+input.ReplicaCount]
	}
	return p
}

// NumberFailureDomains returns each broker's machine and each machine's zone, as dense numbers.
func NumberFailureDomains(brokers []Broker) (machines, machineZones []int) {
	machineNumbers, zoneNumbers := map[string]int{}, map[string]int{}
	for _, broker := range brokers {
		machine := internName(machineNumbers, broker.Machine)
		if machine == len(machineZones) {
			// A machine has one zone even if its brokers disagree; otherwise a group could be left
			// without any valid broker.
			machineZones = append(machineZones, internName(zoneNumbers, broker.Zone))
		}
		machines = append(machines, machine)
	}
	return machines, machineZones
}

func internName(numbers map[string]int, name string) int {
	number, exists := numbers[name]
	if !exists {
		number = len(numbers)
		numbers[name] = number
	}
	return number
}

// computeZoneLimit returns the lowest per-zone replica limit under which a group can be completed.
func computeZoneLimit(zoneMachineCounts []int, replicaCount int) int {
	for limit := 1; limit < replicaCount; limit++ {
		capacity := 0
		for _, machineCount := range zoneMachineCounts {
			capacity += min(limit, machineCount)
		}
		if capacity >= replicaCount {
			return limit
		}
	}
	return replicaCount
}

// canJoin reports whether broker may join the shard's group in exchange for replaced (-1 for none).
func (p *planner) canJoin(shard, broker, replaced, zoneLimit int) bool {
	p.countStep()
	sameZoneCount := 0
	for _, member := range p.groups[shard] {
		if member == replaced {
			continue
		}
		if p.machines[member] == p.machines[broker] {
			return false
		}
		if p.zones[member] == p.zones[broker] {
			sameZoneCount++
		}
	}
	return sameZoneCount < zoneLimit && p.hasRoom(shard, broker)
}

// holdsData reports whether broker had a replica of shard in the previous placement.
func (p *planner) holdsData(shard, broker int) bool {
	return p.Previous != nil && slices.Contains(p.Previous[shard], broker)
}

func (p *planner) addReplica(shard, broker int) {
	p.countPairs(shard, broker, 1)
	p.addedBytes[broker] += p.getRequiredBytes(shard, broker)
	p.groups[shard] = append(p.groups[shard], broker)
	p.brokerShards[broker] = append(p.brokerShards[broker], shard)
}

// removeReplica removes the replica at index in the broker's list of shards.
func (p *planner) removeReplica(broker, index int) {
	shards := p.brokerShards[broker]
	shard := shards[index]
	shards[index] = shards[len(shards)-1]
	p.brokerShards[broker] = shards[:len(shards)-1]
	p.groups[shard] = slices.DeleteFunc(p.groups[shard], func(member int) bool { return member == broker })
	p.countPairs(shard, broker, -1)
	p.addedBytes[broker] -= p.getRequiredBytes(shard, broker)
}

func (p *planner) countPairs(shard, broker, delta int) {
	for _, member := range p.groups[shard] {
		p.sharedGroups.addSymmetric(member, broker, delta)
		p.machineGroups.addSymmetric(p.machines[member], p.machines[broker], delta)
	}
}

// pairCounter is a square matrix of counters.
type pairCounter struct {
	size   int
	counts []int32
}

func newPairCounter(size int) pairCounter {
	return pairCounter{size: size, counts: make([]int32, size*size)}
}

func (c pairCounter) get(row, column int) int { return int(c.counts[row*c.size+column]) }

func (c pairCounter) add(row, column, delta int) { c.counts[row*c.size+column] += int32(delta) }

func (c pairCounter) addSymmetric(first, second, delta int) {
	c.add(first, second, delta)
	c.add(second, first, delta)
}
