package control

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/placement"
	"github.com/hivelane/hivelane/internal/wire"
)

// A generation that follows files does not start empty. Each of its members stores the inheritance, and after a
// shutdown the archives too. A broker that has those states already needs only the rest.

// addEarlierStates completes shardBytes, which has the sizes of the serving replicas, and sets heldBytes. It returns
// the brokers that will keep their pending states, which are those of a shard without a serving replica.
func (m *memoryUse) addEarlierStates(v *View, isServed []bool) (keepers []placement.Replica) {
	heirBytes, copiedBytes := map[wire.ShardID]int64{}, map[wire.ShardID]int64{}
	for index, broker := range v.state.Brokers {
		node, ownCopiedBytes := v.nodes[broker.Info.ID], map[wire.ShardID]int64{}
		for _, earlier := range node.report.EarlierStates {
			id, isPending := earlier.Shard, earlier.PendingBytes > 0
			if !node.isLive || int(id) >= len(isServed) || (isPending && isServed[id]) {
				continue
			}
			replica := placement.Replica{Shard: int(id), Broker: index}
			if isPending {
				m.usedBytes[index] += earlier.PendingBytes
				keepers = append(keepers, replica)
			}
			m.heldBytes[replica] += earlier.CopiedBytes + earlier.StateBytes
			ownCopiedBytes[id] += earlier.CopiedBytes
			copiedBytes[id] = max(copiedBytes[id], ownCopiedBytes[id])
			heirBytes[id] = max(heirBytes[id], earlier.StateBytes+earlier.HeadBytes)
		}
	}
	for id, byteCount := range heirBytes {
		if !isServed[id] || v.isInheriting(id) {
			m.shardBytes[id] = max(m.shardBytes[id], byteCount)
		}
		m.shardBytes[id] += copiedBytes[id]
	}
	return keepers
}

// addKeepers makes each of keepers a holder, whatever its room. Without the replica, it would free nothing.
func (m *memoryUse) addKeepers(keepers []placement.Replica) {
	for _, keeper := range keepers {
		if !slices.Contains(m.holders[keeper.Shard], keeper.Broker) {
			m.addReplica(wire.ShardID(keeper.Shard), keeper.Broker)
		}
	}
}

// exemptShardsWithoutMajority gives a size of 0 to those of resets for which too few brokers have room, since a full
// broker is better than an unavailable shard. It reports whether there was one.
func (m *memoryUse) exemptShardsWithoutMajority(
	state *State, groups placement.Placement, resets map[wire.ShardID]wire.Generation,
) (hasExempted bool) {
	for id := range resets {
		upCount := countMatches(groups[id], func(broker int) bool { return !state.Brokers[broker].Down })
		if m.shardBytes[id] > 0 && !isMajority(upCount, state.Cluster.ReplicaCount) {
			m.shardBytes[id], hasExempted = 0, true
		}
	}
	return hasExempted
}

// awaitsReturningBroker reports whether a broker that has read its states is Down only until it has its links. The
// placement can then use its room, so a shard without a majority waits instead of overfilling the others. A broker may
// never get those links, so the wait ends Options.RepairDelay after the last start or end of a loading.
func (c *Controller) awaitsReturningBroker(view *View) bool {
	isReturning := func(broker Broker) bool {
		return broker.Down && !broker.Lost && view.IsLive(broker.Info.ID) && !view.isLoading(broker.Info.ID)
	}
	isRecent := c.uptime < c.lastRegistrationUptime+c.options.RepairDelay
	return isRecent && slices.ContainsFunc(view.state.Brokers, isReturning)
}

// findFounder returns the process for a slot of a new generation. That of a broker without room is the earlier
// member's, which has ended, so the generation starts without that replica.
func (v *View) findFounder(id wire.ShardID, s slot) wire.NodeID {
	broker := &v.state.Brokers[s.broker]
	if member, exists := v.findMember(id, s); exists && s.isVacant && !broker.Down {
		return member.Node
	}
	return broker.Info.ID
}
