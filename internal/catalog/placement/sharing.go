package placement

import "slices"

// Balancing moves as few replicas as it can, so it keeps what the groups of a smaller cluster had in common: those of
// three founders are all equal. staggerReplicas corrects that by swaps, which change no broker's load. Each lowers the
// sum of the squares of all pairs' shared groups, so they end.

// minSharingLimit keeps the small counts of a large cluster from causing swaps.
const minSharingLimit = 2

// computeSharingLimits returns, by broker, twice the groups that it would share with each partner if all were equal,
// and at least minSharingLimit. It has one partner on each machine that a group may have beside its own.
func (p *planner) computeSharingLimits() []int {
	isCounted, machineCounts := make([]bool, len(p.lanes)), make([]int, len(p.lanes))
	for _, broker := range p.included {
		if !isCounted[p.machines[broker]] {
			isCounted[p.machines[broker]] = true
			machineCounts[p.zones[broker]]++
		}
	}
	limits := make([]int, len(p.Brokers))
	for _, broker := range p.included {
		partnerCount := p.includedMachineCount - 1
		if p.zoneLimit == 1 {
			partnerCount = p.includedMachineCount - machineCounts[p.zones[broker]]
		}
		limits[broker] = max(2*len(p.brokerShards[broker])*(p.ReplicaCount-1)/max(partnerCount, 1), minSharingLimit)
	}
	return limits
}

// staggerReplicas reports whether it has swapped any replicas. Without movesData, it swaps only new ones.
func (p *planner) staggerReplicas(movesData bool) (hasSwapped bool) {
	limits := p.computeSharingLimits()
	for _, source := range p.included {
		isAboveLimit := func(other int) bool {
			return other != source && p.sharedGroups.get(source, other) > max(limits[source], limits[other])
		}
		for _, shard := range slices.Clone(p.brokerShards[source]) {
			isMovable := movesData || !p.holdsData(shard, source)
			if isMovable && slices.ContainsFunc(p.groups[shard], isAboveLimit) && p.swapReplica(shard, source, movesData) {
				hasSwapped = true
			}
		}
	}
	return hasSwapped
}

// measureMove returns how a move of the shard's replica changes half of the sum of squares, and whether it is valid.
func (p *planner) measureMove(shard, source, destination int) (change int, isValid bool) {
	if p.getLaneCost(shard, destination) > p.getLaneCost(shard, source) || destination == source ||
		!p.canJoin(shard, destination, source, p.zoneLimit) {
		return 0, false
	}
	for _, member := range p.groups[shard] {
		if member != source {
			change += p.sharedGroups.get(member, destination) - p.sharedGroups.get(member, source) + 1
		}
	}
	return change, true
}

func (p *planner) moveReplica(shard, source, destination int) {
	p.removeReplica(source, slices.Index(p.brokerShards[source], shard))
	p.addReplica(shard, destination)
}

// swapReplica moves the shard's replica from source to the broker that shares the least with its group, and one of that
// broker's back. It changes nothing unless both together lower the sum.
func (p *planner) swapReplica(shard, source int, movesData bool) bool {
	destination, firstChange := -1, 0
	for _, broker := range p.included {
		if change, isValid := p.measureMove(shard, source, broker); isValid && change < firstChange {
			destination, firstChange = broker, change
		}
	}
	if destination < 0 {
		return false
	}
	order := slices.Clone(p.groups[shard])
	p.moveReplica(shard, source, destination)
	otherShard, totalChange := -1, 0
	for _, candidate := range p.brokerShards[destination] {
		if !movesData && p.holdsData(candidate, destination) {
			continue
		}
		if change, isValid := p.measureMove(candidate, destination, source); isValid && firstChange+change < totalChange {
			otherShard, totalChange = candidate, firstChange+change
		}
	}
	if otherShard < 0 {
		p.moveReplica(shard, destination, source)
		copy(p.groups[shard], order)
		return false
	}
	p.moveReplica(otherShard, destination, source)
	return true
}
