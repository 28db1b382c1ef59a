package route

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// machineReach counts the machines with brokers, since a count of brokers would let a large host outvote the others.
type machineReach struct {
	// isValid is cleared when a session starts or ends. directory is that of the counts.
	isValid                   bool
	directory                 wire.Directory
	machineCount, linkedCount int
}

// IsIsolated reports whether most shards have no reachable leader and at most half of the machines with brokers are
// reachable. Either those machines are down, or another node would serve this node's clients.
func (t *Table) IsIsolated() bool {
	if 2*t.leaderlessCount <= len(t.leaders) {
		return false
	}
	if !t.reach.isValid || !t.reach.directory.IsCopyOf(t.links.GetDirectory()) {
		t.countLinkedMachines()
	}
	return 2*t.reach.linkedCount <= t.reach.machineCount
}

// HasReachableLeader reports whether any shard has one.
func (t *Table) HasReachableLeader() bool { return t.leaderlessCount < len(t.leaders) }

func (t *Table) countLinkedMachines() {
	directory, machines, linkedMachines := t.links.GetDirectory(), map[string]bool{}, map[string]bool{}
	for _, broker := range directory.Brokers {
		machines[broker.Machine] = true
		if t.links.GetPeer(broker.ID) != nil {
			linkedMachines[broker.Machine] = true
		}
	}
	t.reach = machineReach{
		isValid: true, directory: directory, machineCount: len(machines), linkedCount: len(linkedMachines),
	}
}

// HasUnreachableShard reports whether a shard has no reachable leader, and no linked replica on another machine.
// Such a replica would offer to be a proxy if the shard had a leader.
func (t *Table) HasUnreachableShard() bool {
	if t.leaderlessCount == 0 {
		return false
	}
	machine := t.links.GetSelf().Machine
	isLinkedRemotely := func(id wire.NodeID) bool {
		peer := t.links.GetPeer(id)
		return peer != nil && peer.GetInfo().Machine != machine
	}
	for shard, leader := range t.leaders {
		if leader == nil && !slices.ContainsFunc(t.routes[shard].Replicas, isLinkedRemotely) {
			return true
		}
	}
	return false
}

// IsKnownLeaderless reports whether a shard has no leader that this node or a replica linked with it can reach. Such a
// replica would offer to be a proxy. It is false on an isolated node, whose replicas may be cut off with it.
func (t *Table) IsKnownLeaderless(shard wire.ShardID) bool {
	isLinked := func(id wire.NodeID) bool { return t.links.GetPeer(id) != nil }
	return t.leaders[shard] == nil && slices.ContainsFunc(t.routes[shard].Replicas, isLinked) && !t.IsIsolated()
}

// HasLastSessionTimedOut reports whether the latest session to end did so by silence, not by a reset.
func (t *Table) HasLastSessionTimedOut() bool { return t.hasTimedOut }

// IsBrokerUnlinked reports whether id is a broker with which this node has no session. It says nothing about other
// nodes, since those need none.
func (t *Table) IsBrokerUnlinked(id wire.NodeID) bool {
	isListed := func(broker wire.NodeInfo) bool { return broker.ID == id }
	return t.links.GetPeer(id) == nil && slices.ContainsFunc(t.links.GetDirectory().Brokers, isListed)
}
