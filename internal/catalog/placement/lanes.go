package placement

import (
	"cmp"
	"slices"
)

// A machine's brokers are numbered in the order of their names, and a broker's number is its lane. On
// each machine, a shard has one lane broker, which depends only on the machine's broker count. So on
// equal machines the replicas of a group share a lane, and a broker replicates over one link per machine.
//
// Even load comes first: a replica is off-lane if its lane broker is excluded or would have too many.

// maxOffLaneDivisor gives the share of off-lane replicas above which unequal machines are realigned.
const maxOffLaneDivisor = 4

// machineLanes is one machine's brokers by lane, and each shard's lane among them.
type machineLanes struct {
	brokers    []int
	shardLanes []int
}

func (p *planner) assignLanes(machineCount int) {
	p.lanes = make([]machineLanes, machineCount)
	for broker, machine := range p.machines {
		p.lanes[machine].brokers = append(p.lanes[machine].brokers, broker)
	}
	shardLanesByCount := map[int][]int{}
	for machine := range p.lanes {
		brokers := p.lanes[machine].brokers
		// Comparing the lengths first puts "node-10" after "node-9".
		slices.SortStableFunc(brokers, func(a, b int) int {
			first, second := p.Brokers[a].Name, p.Brokers[b].Name
			return cmp.Or(cmp.Compare(len(first), len(second)), cmp.Compare(first, second))
		})
		if shardLanesByCount[len(brokers)] == nil {
			shardLanesByCount[len(brokers)] = divideShards(p.ShardCount, len(brokers))
		}
		p.lanes[machine].shardLanes = shardLanesByCount[len(brokers)]
	}
}

// divideShards returns each shard's lane. The lanes' sizes differ by at most one, and the result for
// laneCount+1 differs only in the shards of the new lane.
func divideShards(shardCount, laneCount int) []int {
	shardLanes, laneShards := make([]int, shardCount), make([][]int, laneCount)
	for shard := range shardCount {
		laneShards[0] = append(laneShards[0], shard)
	}
	for lane := 1; lane < laneCount; lane++ {
		for range shardCount / (lane + 1) {
			largest := 0
			for other := range lane {
				if len(laneShards[other]) >= len(laneShards[largest]) {
					largest = other
				}
			}
			lastIndex := len(laneShards[largest]) - 1
			shard := laneShards[largest][lastIndex]
			laneShards[largest] = laneShards[largest][:lastIndex]
			laneShards[lane] = append(laneShards[lane], shard)
			shardLanes[shard] = lane
		}
	}
	return shardLanes
}

func (l *machineLanes) getLaneBroker(shard int) int { return l.brokers[l.shardLanes[shard]] }

func (p *planner) isOnLane(shard, broker int) bool {
	return p.lanes[p.machines[broker]].getLaneBroker(shard) == broker
}

func (p *planner) countOffLaneReplicas() (count int) {
	for shard, group := range p.groups {
		for _, broker := range group {
			if !p.isOnLane(shard, broker) {
				count++
			}
		}
	}
	return count
}

// isRealignmentDue reports whether replicas with data may move only to reach their lane. While the machines are
// unequal or a broker is excluded, the lanes are likely to change again, so a small share stays off-lane.
func (p *planner) isRealignmentDue() bool {
	isUnequal := func(l machineLanes) bool { return len(l.brokers) != len(p.lanes[0].brokers) }
	isUniform := len(p.included) == len(p.Brokers) && !slices.ContainsFunc(p.lanes, isUnequal)
	return p.Rebalance && (isUniform || maxOffLaneDivisor*p.countOffLaneReplicas() > p.ShardCount*p.ReplicaCount)
}

// alignReplicas moves off-lane replicas to their lanes wherever that keeps the load as even, and reports whether it moved any.
func (p *planner) alignReplicas(mayMoveData bool) (hasMoved bool) {
	for _, source := range p.included {
		for p.alignReplicaFrom(source, mayMoveData) {
			hasMoved = true
		}
	}
	return hasMoved
}

// replicaMove takes shard from the broker source.
type replicaMove struct{ shard, source int }

// alignReplicaFrom finds, breadth first, a chain of moves to lanes that starts with an off-lane replica
// of source, and applies it. The chain ends at source or at a less loaded broker, and those inside keep their counts.
func (p *planner) alignReplicaFrom(source int, mayMoveData bool) bool {
	if len(p.listMovableShards(source, true, mayMoveData)) == 0 {
		return false
	}
	reachedThrough := slices.Repeat([]replicaMove{{shard: -1}}, len(p.Brokers))
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		broker := queue[0]
		for _, shard := range p.listMovableShards(broker, broker == source, mayMoveData) {
			// canJoin judges a move by the present group, so a chain may change each group only once.
			if isShardInChain(shard, broker, source, reachedThrough) {
				continue
			}
			for machine := range p.lanes {
				laneBroker := p.lanes[machine].getLaneBroker(shard)
				if laneBroker == broker || reachedThrough[laneBroker].shard >= 0 || p.Brokers[laneBroker].Excluded || !p.canJoin(shard, laneBroker, broker, p.zoneLimit) {
					continue
				}
				reachedThrough[laneBroker] = replicaMove{shard: shard, source: broker}
				if laneBroker == source || len(p.brokerShards[laneBroker]) < len(p.brokerShards[source]) {
					p.applyChain(source, laneBroker, reachedThrough)
					return true
				}
				queue = append(queue, laneBroker)
			}
		}
	}
	return false
}

// listMovableShards returns the broker's off-lane shards, and then the others unless isOffLaneOnly.
func (p *planner) listMovableShards(broker int, isOffLaneOnly, mayMoveData bool) []int {
	var offLane, onLane []int
	for _, shard := range p.brokerShards[broker] {
		switch {
		case !mayMoveData && p.holdsData(shard, broker):
		case !p.isOnLane(shard, broker):
			offLane = append(offLane, shard)
		case !isOffLaneOnly:
			onLane = append(onLane, shard)
		}
	}
	return append(offLane, onLane...)
}

func isShardInChain(shard, end, source int, reachedThrough []replicaMove) bool {
	for broker := end; broker != source; broker = reachedThrough[broker].source {
		if reachedThrough[broker].shard == shard {
			return true
		}
	}
	return false
}

func (p *planner) applyChain(source, end int, reachedThrough []replicaMove) {
	for destination := end; ; {
		move := reachedThrough[destination]
		p.removeReplica(move.source, slices.Index(p.brokerShards[move.source], move.shard))
		p.addReplica(move.shard, destination)
		if move.source == source {
			return
		}
		destination = move.source
	}
}
