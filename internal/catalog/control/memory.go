package control

import (
	"cmp"
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/placement"
	"github.com/hivelane/hivelane/internal/wire"
)

// memoryUse is the brokers' memory once all members on record are complete. Brokers are indexed as in State.Brokers.
type memoryUse struct {
	// shardBytes is the size of one replica with its archives, or 0 if no live broker reports it.
	shardBytes []int64
	// heldBytes is the part of that which a broker has in earlier states (start_memory.go).
	heldBytes map[placement.Replica]int64
	// holders lists, for each shard, the brokers whose latest incarnation has a member on record.
	holders [][]int
	// limitBytes is 0 for a broker that has not reported.
	usedBytes, limitBytes []int64
}

func (v *View) measureMemory() *memoryUse {
	state := v.state
	m := &memoryUse{
		shardBytes: make([]int64, len(state.Shards)), holders: make([][]int, len(state.Shards)),
		usedBytes: make([]int64, len(state.Brokers)), limitBytes: make([]int64, len(state.Brokers)),
		heldBytes: map[placement.Replica]int64{},
	}
	isServed := make([]bool, len(state.Shards))
	for index, broker := range state.Brokers {
		node := v.nodes[broker.Info.ID]
		m.usedBytes[index], m.limitBytes[index] = node.report.CompleteBytes, node.report.MemoryLimitBytes
		for replicaIndex := range min(len(node.report.Replicas), len(node.report.ReplicaBytes)) {
			replica, replicaBytes := &node.report.Replicas[replicaIndex], node.report.ReplicaBytes[replicaIndex]
			// The members on record are added below, since the report can be of an earlier table.
			m.usedBytes[index] -= replicaBytes
			if node.isLive && state.isServing(replica) {
				m.shardBytes[replica.Shard] = max(m.shardBytes[replica.Shard], replicaBytes)
				isServed[replica.Shard] = true
			}
		}
	}
	keepers := m.addEarlierStates(v, isServed)
	for id := range state.iterateShardIDs() {
		for _, member := range state.Shards[id].Members {
			if v.getBrokerOf(member).Info.ID == member.Node {
				m.addReplica(id, v.nodes[member.Node].brokerIndex)
			}
		}
	}
	m.addKeepers(keepers)
	return m
}

// isServing reports whether a new member of the replica's shard would copy the replica.
func (s *State) isServing(replica *assignment.ReplicaReport) bool {
	return int(replica.Shard) < len(s.Shards) &&
		s.Shards[replica.Shard].Generation == replica.Generation && !s.Shards[replica.Shard].Fenced
}

func (m *memoryUse) addReplica(id wire.ShardID, broker int) {
	m.holders[id] = append(m.holders[id], broker)
	m.usedBytes[broker] += m.getRequiredBytes(id, broker)
}

// getRequiredBytes returns the memory that a replica adds to the broker.
func (m *memoryUse) getRequiredBytes(id wire.ShardID, broker int) int64 {
	return max(m.shardBytes[id]-m.heldBytes[placement.Replica{Shard: int(id), Broker: broker}], 0)
}

// getFreeBytes returns the broker's room below a percentage of its limit. A broker that has not reported has any
// room: see isRoomUnknown.
func (m *memoryUse) getFreeBytes(broker int, percent int64) int64 {
	if m.limitBytes[broker] == 0 {
		return math.MaxInt64
	}
	return m.limitBytes[broker]/100*percent - m.usedBytes[broker]
}

// isRoomUnknown reports whether group needs memory on a broker that has yet to send its first report.
func (m *memoryUse) isRoomUnknown(id wire.ShardID, group []slot) bool {
	return m.shardBytes[id] > 0 && slices.ContainsFunc(group, func(s slot) bool {
		return !s.isVacant && m.limitBytes[s.broker] == 0 && !slices.Contains(m.holders[id], s.broker)
	})
}

// restoreReplicas adds the replicas that previous has on each restarted broker. If they do not all fit there or on its host,
// as when the broker is smaller than the others and they were filled without it, it takes only as many as any other broker may.
func (m *memoryUse) restoreReplicas(state *State, previous placement.Placement) {
	shardsByBroker, missingBytes := make([][]wire.ShardID, len(state.Brokers)), make([]int64, len(state.Brokers))
	for id := range state.iterateShardIDs() {
		for _, broker := range previous[id] {
			if m.limitBytes[broker] > 0 && !slices.Contains(m.holders[id], broker) {
				shardsByBroker[broker] = append(shardsByBroker[broker], id)
				missingBytes[broker] += m.getRequiredBytes(id, broker)
			}
		}
	}
	for broker, shards := range shardsByBroker {
		if missingBytes[broker] <= m.getFreeBytes(broker, assignment.RestartPercent) {
			for _, id := range shards {
				m.addReplica(id, broker)
			}
			shardsByBroker[broker] = nil
		}
	}
	for broker, shards := range shardsByBroker {
		if len(shards) == 0 || m.restoreOnHost(state, broker, shards) {
			continue
		}
		for _, id := range shards {
			if m.getRequiredBytes(id, broker) <= m.getFreeBytes(broker, assignment.PlacementPercent) {
				m.addReplica(id, broker)
			}
		}
	}
}

// restoreOnHost divides shards among the brokers of the restarted broker's host, if they all fit there. A host that restarts
// with more cores has divided its memory limit among more brokers.
func (m *memoryUse) restoreOnHost(state *State, restarted int, shards []wire.ShardID) bool {
	type sibling struct {
		broker    int
		freeBytes int64
		shards    []wire.ShardID
	}
	var siblings []*sibling
	own := state.Brokers[restarted].Info
	for index, broker := range state.Brokers {
		// The nodes of one `hivelane serve` share their admin port.
		if broker.Info.Machine == own.Machine && broker.Info.AdminAddress == own.AdminAddress && !broker.isExcluded() && m.limitBytes[index] > 0 {
			siblings = append(siblings, &sibling{broker: index, freeBytes: m.getFreeBytes(index, assignment.RestartPercent)})
		}
	}
	if len(siblings) == 0 {
		return false
	}
	for _, id := range slices.SortedStableFunc(slices.Values(shards), func(a, b wire.ShardID) int { return cmp.Compare(m.shardBytes[b], m.shardBytes[a]) }) {
		if slices.ContainsFunc(siblings, func(s *sibling) bool { return slices.Contains(m.holders[id], s.broker) }) {
			continue
		}
		emptiest := slices.MaxFunc(siblings, func(a, b *sibling) int { return cmp.Compare(a.freeBytes, b.freeBytes) })
		if emptiest.freeBytes -= m.getRequiredBytes(id, emptiest.broker); emptiest.freeBytes < 0 {
			return false
		}
		emptiest.shards = append(emptiest.shards, id)
	}
	for _, s := range siblings {
		for _, id := range s.shards {
			m.addReplica(id, s.broker)
		}
	}
	return true
}

func (m *memoryUse) buildPlacementMemory() *placement.Memory {
	freeBytes := make([]int64, len(m.usedBytes))
	for broker := range freeBytes {
		freeBytes[broker] = m.getFreeBytes(broker, assignment.PlacementPercent)
	}
	return &placement.Memory{ShardBytes: m.shardBytes, FreeBytes: freeBytes, Holders: m.holders, HeldBytes: m.heldBytes}
}

// isCopyBlocked reports whether the shard has an incomplete member on a broker whose replicas exceed its memory.
// They grew while that broker was unreachable, and the others have more memory per replica.
func (m *memoryUse) isCopyBlocked(id wire.ShardID, health shardHealth) bool {
	v := health.view
	return health.isAvailable && slices.ContainsFunc(v.state.Shards[id].Target, func(member wire.Member) bool {
		node := v.nodes[member.Node]
		isOverfull := node.isLive && m.getFreeBytes(node.brokerIndex, assignment.RestartPercent) < 0
		return isOverfull && !v.isComplete(id, health.leader, member)
	})
}
