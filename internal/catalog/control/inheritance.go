package control

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// isInheriting reports whether the shard may still need the archives of its survivors: no member has reported the end of
// the inheritance. That end is permanent, so the age of a report does not matter.
func (v *View) isInheriting(id wire.ShardID) bool {
	shard := &v.state.Shards[id]
	return shard.Inherits && !shard.HasInherited && !slices.ContainsFunc(shard.Members, func(member wire.Member) bool {
		replica := v.findReplica(id, member)
		return replica != nil && len(replica.Voters) > 0 && !replica.IsInheriting
	})
}

// isInheritanceEndUnrecorded reports whether assignment.Shard.HasInherited is due.
func (v *View) isInheritanceEndUnrecorded(id wire.ShardID) bool {
	shard := &v.state.Shards[id]
	return shard.Inherits && !shard.HasInherited && !v.isInheriting(id)
}

// listNeededSurvivors returns the survivors from which the shard may still inherit, unless they were restarted or declared lost.
func (v *View) listNeededSurvivors(id wire.ShardID) []wire.NodeID {
	if !v.isInheriting(id) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.state.Shards[id].Survivors), v.hasEnded)
}

// hasEnded reports whether the process is gone, or no longer on record.
func (v *View) hasEnded(id wire.NodeID) bool {
	node, exists := v.nodes[id]
	return !exists || node.isGone
}

// listEarlierSurvivors returns assignment.Shard.EarlierSurvivors for next, the generation after the shard's current one.
func (v *View) listEarlierSurvivors(id wire.ShardID, next *assignment.Shard) []wire.NodeID {
	current := &v.state.Shards[id]
	// The two generations can come from different wall clocks, so a survivor's own report prevails.
	haveExpired := v.state.haveArchivesExpired(id, int64(next.Generation))
	return slices.DeleteFunc(current.ListArchiveHolders(), func(holder wire.NodeID) bool {
		// Without one, only this controller's own uptime proves that a window has passed.
		isKnown := v.nodes[holder].report.ListsArchives || v.uptime > v.state.Cluster.Retention+archivingMargin
		hasNoMessages := v.hasEnded(holder) || slices.Contains(current.StateOnlySurvivors, holder) ||
			(haveExpired && isKnown && len(v.listArchives(id, holder)) == 0)
		return hasNoMessages || slices.Contains(next.Survivors, holder)
	})
}

// hasNamedSurvivor reports whether one of survivors is the current process of a broker that satisfies isNamed.
func (v *View) hasNamedSurvivor(survivors []wire.NodeID, isNamed func(*Broker) bool) bool {
	return slices.ContainsFunc(survivors, func(survivor wire.NodeID) bool {
		broker := &v.state.Brokers[v.nodes[survivor].brokerIndex]
		return broker.Info.ID == survivor && isNamed(broker)
	})
}
