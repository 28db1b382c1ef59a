package placement

import (
	"cmp"
	"math"
	"slices"
)

// Weights of the greedy cost. Load outweighs one shared group only at a difference of two replicas,
// because balanceReplicas corrects load afterwards exactly, and staggerReplicas corrects only gross sharing.
const (
	loadWeight        = 8
	brokerPairWeight  = 12
	machinePairWeight = 1
	// offLaneCost makes any lane broker cheaper than any other broker.
	offLaneCost = 1 << 20
	// dataMoveCost makes any move of a replica without data cheaper than any move of one with data.
	dataMoveCost = 1 << 24
	// maxMoveCandidates bounds the replicas compared for one move, which keeps time linear in the
	// shard count.
	maxMoveCandidates = 64
)

// moveScope limits the destinations of balanceReplicas.
type moveScope uint8

const (
	movesToLanes moveScope = iota
	movesToAnyBroker
)

func (p *planner) keepPreviousReplicas() {
	zoneLimit := p.ReplicaCount
	if p.Rebalance {
		zoneLimit = p.zoneLimit
	}
	for shard, group := range p.Previous {
		for _, broker := range group {
			if len(p.groups[shard]) < p.ReplicaCount && !p.Brokers[broker].Excluded && p.canJoin(shard, broker, -1, zoneLimit) {
				p.addReplica(shard, broker)
			}
		}
	}
}

// keepExcludedReplicas completes the groups for which no included broker was found.
func (p *planner) keepExcludedReplicas() {
	for shard, group := range p.Previous {
		for _, broker := range group {
			if len(p.groups[shard]) < p.ReplicaCount && p.canJoin(shard, broker, -1, p.ReplicaCount) {
				p.addReplica(shard, broker)
			}
		}
	}
}

// getSharingCost measures how much broker already shares with the group's members other than replaced.
func (p *planner) getSharingCost(shard, broker, replaced int) int {
	cost := 0
	for _, member := range p.groups[shard] {
		if member != replaced {
			cost += brokerPairWeight*p.sharedGroups.get(member, broker) +
				machinePairWeight*p.machineGroups.get(p.machines[member], p.machines[broker])
		}
	}
	return cost
}

func (p *planner) getLaneCost(shard, broker int) int {
	if p.isOnLane(shard, broker) {
		return 0
	}
	return offLaneCost
}

func (p *planner) fillGroups() {
	for shard := range p.groups {
		p.fillGroup(shard, p.included, p.zoneLimit)
	}
}

// fillGroupsFromAnyZone completes the groups whose zone has no room. A second replica in another zone survives no
// more zone failures than a missing one, but one more failure of a machine.
func (p *planner) fillGroupsFromAnyZone() {
	for shard, previous := range p.Previous {
		if len(p.groups[shard]) == p.ReplicaCount {
			continue
		}
		// A rebalance has removed such a replica in vain.
		kept := slices.DeleteFunc(slices.Clone(previous), func(broker int) bool { return p.Brokers[broker].Excluded })
		p.fillGroup(shard, kept, p.ReplicaCount)
		slices.SortStableFunc(p.groups[shard], func(a, b int) int {
			return cmp.Compare(uint(slices.Index(kept, a)), uint(slices.Index(kept, b))) // A new broker has -1, and stays last.
		})
		isDraining := func(broker int) bool { return p.Brokers[broker].Excluded && !p.Brokers[broker].Down }
		if !slices.ContainsFunc(previous, isDraining) {
			p.fillGroup(shard, p.included, p.zoneLimit+1)
		}
	}
}

// fillGroup gives each unassigned replica of shard to the valid candidate with the lowest cost.
func (p *planner) fillGroup(shard int, candidates []int, zoneLimit int) {
	for len(p.groups[shard]) < p.ReplicaCount {
		best, bestCost := -1, math.MaxInt
		for _, broker := range candidates {
			cost := loadWeight * len(p.brokerShards[broker])
			if cost < bestCost {
				cost += p.getLaneCost(shard, broker)
			}
			if cost >= bestCost || !p.canJoin(shard, broker, -1, zoneLimit) {
				continue
			}
			cost += p.getSharingCost(shard, broker, -1)
			if cost < bestCost {
				best, bestCost = broker, cost
			}
		}
		if best < 0 {
			return
		}
		p.addReplica(shard, best)
	}
}

// balanceReplicas moves replicas from the most loaded broker to the least loaded one until no valid
// move reduces a difference. No replica passes through a broker in between, so the number of moves
// is close to the minimum.
func (p *planner) balanceReplicas(scope moveScope) {
	for hasMoved := true; hasMoved; {
		hasMoved = false
		isExhausted := make([]bool, len(p.Brokers))
		for {
			source := p.findMaximum(isExhausted, func(broker int) int { return len(p.brokerShards[broker]) })
			if source < 0 {
				break
			}
			if p.moveReplicaFrom(source, scope) {
				hasMoved = true
			} else {
				isExhausted[source] = true
			}
		}
	}
}

// findMaximum returns the included broker with the highest value that is not skipped, or -1.
func (p *planner) findMaximum(isSkipped []bool, getValue func(broker int) int) int {
	best, bestValue := -1, math.MinInt
	for _, broker := range p.included {
		if value := getValue(broker); !isSkipped[broker] && value > bestValue {
			best, bestValue = broker, value
		}
	}
	return best
}

// moveReplicaFrom moves one replica from source to the least loaded broker that can take one.
func (p *planner) moveReplicaFrom(source int, scope moveScope) bool {
	isTried := make([]bool, len(p.Brokers))
	for {
		destination := p.findMaximum(isTried, func(broker int) int { return -len(p.brokerShards[broker]) })
		if destination < 0 || len(p.brokerShards[destination])+2 > len(p.brokerShards[source]) {
			return false
		}
		if index := p.chooseReplicaToMove(source, destination, scope); index >= 0 {
			shard := p.brokerShards[source][index]
			p.removeReplica(source, index)
			p.addReplica(shard, destination)
			return true
		}
		isTried[destination] = true
	}
}

// chooseReplicaToMove returns the index, among the shards of source, of the cheapest valid move, or -1.
func (p *planner) chooseReplicaToMove(source, destination int, scope moveScope) int {
	shards := p.brokerShards[source]
	best, bestCost, candidateCount := -1, math.MaxInt, 0
	// Replicas without data were appended last.
	for index := len(shards) - 1; index >= 0 && candidateCount < maxMoveCandidates; index-- {
		shard := shards[index]
		if scope == movesToLanes && !p.isOnLane(shard, destination) {
			continue
		}
		holdsData := p.holdsData(shard, source)
		if holdsData && !p.Rebalance || !p.canJoin(shard, destination, source, p.zoneLimit) {
			continue
		}
		candidateCount++
		cost := 2*p.getSharingCost(shard, destination, source) - p.getSharingCost(shard, source, source)
		cost += p.getLaneCost(shard, destination) - p.getLaneCost(shard, source)
		if holdsData {
			cost += dataMoveCost
		}
		if cost < bestCost {
			best, bestCost = index, cost
		}
	}
	return best
}
