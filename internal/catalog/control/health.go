package control

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// shardHealth is the condition of one shard.
type shardHealth struct {
	// view is the one that was measured.
	view *View
	// leader is nil if no live broker reports that it leads, and no quorum follows another broker.
	leader                                   *assignment.ReplicaReport
	isAvailable, isFullyReplicated, isMoving bool
}

// isInSync reports whether both the leader and the member itself say that the member follows the log.
func (v *View) isInSync(id wire.ShardID, leader *assignment.ReplicaReport, member wire.Member) bool {
	replica := v.findLiveReplica(id, member)
	return replica != nil && replica.Term == leader.Term && slices.Contains(leader.InSync, member.ID)
}

// isComplete is false on a partitioned broker, which can be in sync with this leader and unable to elect another.
func (v *View) isComplete(id wire.ShardID, leader *assignment.ReplicaReport, member wire.Member) bool {
	return v.isInSync(id, leader, member) && v.hasAllMessages(id, member) && !v.getBrokerOf(member).Down
}

func (v *View) measureShardHealth(id wire.ShardID) shardHealth {
	shard, leader := &v.state.Shards[id], v.findLeader(id)
	if v.isInheriting(id) {
		return shardHealth{view: v, leader: leader}
	}
	if leader == nil {
		leader = v.inferLeader(id)
		return shardHealth{view: v, leader: leader, isAvailable: leader != nil}
	}
	health := shardHealth{view: v, leader: leader}
	health.isAvailable = hasQuorum(shard, leader, func(member wire.Member) bool { return v.isInSync(id, leader, member) })
	// The old half of a joint configuration counts too: a dead member there is one failure already.
	isComplete := func(voter wire.MemberID) bool {
		index := slices.IndexFunc(shard.Members, func(member wire.Member) bool { return member.ID == voter })
		return index >= 0 && v.isComplete(id, leader, shard.Members[index])
	}
	health.isFullyReplicated = health.isAvailable && countMatches(leader.Voters, isComplete) >= v.state.Cluster.ReplicaCount &&
		countMatches(leader.OldVoters, isComplete) == len(leader.OldVoters)
	isLeaderMoving := leader.Member != shard.Target[0].ID && !leader.KeepsLeadership
	health.isMoving = !isConverged(shard, leader) || len(shard.Members) > len(shard.Target) || isLeaderMoving
	return health
}

// getShardHealth returns the shard's best condition in this view and the earlier ones that it includes.
func (v *View) getShardHealth(id wire.ShardID) shardHealth {
	best := v.measureShardHealth(id)
	for earlier := v.earlier; earlier != nil && !best.isFullyReplicated; earlier = earlier.earlier {
		if health := earlier.measureShardHealth(id); health.isFullyReplicated || health.isAvailable && !best.isAvailable {
			best = health
			best.isMoving = true
		}
	}
	return best
}

// IsInconclusive reports whether a shard looks worse than its live members explain. Brokers build their
// reports at different instants, so those of a group that is passing on its leadership disagree.
func (v *View) IsInconclusive() bool { return v.isInconclusive() }

func (v *View) findInconclusiveShard() bool {
	for id := range v.state.iterateShardIDs() {
		shard := &v.state.Shards[id]
		health := v.getShardHealth(id)
		if health.isFullyReplicated || shard.Fenced || v.isInheriting(id) {
			continue
		}
		liveCount := countMatches(shard.Members, func(member wire.Member) bool { return v.nodes[member.Node].isLive })
		fullCount := countMatches(shard.Target, func(member wire.Member) bool { return v.hasAllMessages(id, member) && !v.getBrokerOf(member).Down })
		if !health.isAvailable && isMajority(liveCount, len(shard.Target)) || fullCount == len(shard.Target) {
			return true
		}
	}
	return false
}

// Include lets each shard count with its better condition in v and in a view from a moment earlier. It
// does nothing if a broker has failed or returned in between. It must precede every other call on v.
func (v *View) Include(earlier *View) {
	hasSameLiveness := !slices.ContainsFunc(v.state.Brokers, func(broker Broker) bool {
		return earlier.nodes[broker.Info.ID].isLive != v.nodes[broker.Info.ID].isLive
	})
	if hasSameLiveness && len(earlier.state.Shards) == len(v.state.Shards) && slices.Equal(earlier.state.Brokers, v.state.Brokers) {
		v.earlier = earlier
	}
}
