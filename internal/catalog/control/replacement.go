package control

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// A replica is faulty if it differs from its leader's, or if a fault of its state machine has halted it. It is replaced by
// a new member on the same broker, which takes the same steps as a restart of that broker.

// isHalted reports whether the member has fenced itself without the catalog's order.
func (v *View) isHalted(id wire.ShardID, member wire.Member) bool {
	replica := v.findLiveReplica(id, member)
	return replica != nil && replica.Fenced && !v.state.Shards[id].Fenced
}

func (v *View) isDiverged(id wire.ShardID, member wire.Member) bool {
	replica := v.findLiveReplica(id, member)
	return replica != nil && replica.IsDiverged
}

// findReplaceableMember returns the index in the shard's target of a faulty member that the group can spare now, or -1.
func (v *View) findReplaceableMember(id wire.ShardID) int {
	shard := &v.state.Shards[id]
	index := slices.IndexFunc(shard.Target, func(member wire.Member) bool { return v.isHalted(id, member) })
	if index < 0 && !slices.ContainsFunc(shard.Target, func(member wire.Member) bool { return v.isDiverged(id, member) }) {
		return -1
	}
	leader := v.findLeader(id)
	if leader == nil || !isConverged(shard, leader) {
		return -1
	}
	if index < 0 {
		index = slices.IndexFunc(shard.Target, func(member wire.Member) bool { return member.ID != leader.Member && v.isDiverged(id, member) })
	}
	for otherIndex, other := range shard.Target {
		// A report from before the final configuration can precede a snapshot, which leaves messages missing.
		isSettled := v.isComplete(id, leader, other) && v.findReplica(id, other).TargetVersion == shard.TargetVersion
		if v.nodes[other.Node].isStopping || otherIndex != index && !isSettled && !v.isHalted(id, other) {
			return -1
		}
	}
	return index
}

// planReplacement replaces the member at index of the shard's target.
func planReplacement(id wire.ShardID, shard assignment.Shard, index int, change *Change) {
	shard.Target, shard.TargetVersion = slices.Clone(shard.Target), change.Version
	shard.Target[index] = change.addMember(shard.Target[index].Node)
	shard.Members, change.HasLoss = shard.Target, true
	change.Shards = append(change.Shards, ShardChange{ID: id, Shard: shard})
}

// describeDivergence adds a problem to status if a replica differs from its leader's.
func (v *View) describeDivergence(status *Status) {
	shards, isAffected := map[wire.ShardID]bool{}, make([]bool, len(v.state.Brokers))
	for id := range v.state.iterateShardIDs() {
		for _, member := range v.state.Shards[id].Members {
			if v.isDiverged(id, member) {
				shards[id], isAffected[v.nodes[member.Node].brokerIndex] = true, true
			}
		}
	}
	if len(shards) > 0 {
		status.Settled = false
		status.Add(problem.New(problem.ShardsUnderReplicated,
			"%d shards have replicas on %s that differ from their leaders', so subscribers can get different messages at one position; "+
				"each is rebuilt once the other replicas of its shard are complete", len(shards), problem.FormatNames(v.state.listBrokerNames(isAffected)),
		).WithMagnitude("diverged", len(shards)))
	}
}
