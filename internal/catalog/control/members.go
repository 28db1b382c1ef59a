package control

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// deletionInterval batches the deletions of a rebalance: each change costs every broker a new table.
const deletionInterval = 200 * time.Millisecond

// planMembers adds fences, ends of inheritances, member deletions and replacements to change. It returns the next generation of each shard
// that can be re-created now.
func (c *Controller) planMembers(view *View, unixSeconds int64, change *Change) map[wire.ShardID]wire.Generation {
	resets := map[wire.ShardID]wire.Generation{}
	canDelete := c.uptime >= c.nextDeletionUptime
	for id := range view.state.iterateShardIDs() {
		shard := view.state.Shards[id]
		switch {
		case view.IsRolledBack() && (view.isTerminated(id) || view.isQuorumImpossible(id)):
			// The record can omit the members that the lost changes have added, and those may be running.
		case view.awaitsRestoredFiles(id):
			c.hasNewEvidence = true
		case view.isTerminated(id) && (view.awaitsAbsentBrokers(id) || c.awaitsFiles(view, id)):
			c.hasNewEvidence = true
		case view.isStopped(id) && c.awaitsReturn(view, id):
			c.hasNewEvidence = true
		case view.isTerminated(id):
			if int64(shard.Generation) == unixSeconds {
				// A generation ahead of the clock could be issued again after the loss of every disk.
				c.hasNewEvidence = true
				continue
			}
			resets[id] = max(shard.Generation+1, wire.Generation(unixSeconds))
		case shard.Fenced:
		case view.isQuorumImpossible(id):
			shard.Fenced = true
			shard.CommittedTerm, shard.CommittedIndex = view.findProvenCommit(id)
			change.Shards = append(change.Shards, ShardChange{ID: id, Shard: shard})
		case view.isInheritanceEndUnrecorded(id) && canDelete:
			if view.hasLostInheritance(id) {
				shard.LossUnixSeconds = unixSeconds
			}
			shard.HasInherited, c.nextDeletionUptime = true, c.uptime+deletionInterval
			change.Shards = append(change.Shards, ShardChange{ID: id, Shard: shard})
		case view.isInheritanceEndUnrecorded(id):
			c.hasNewEvidence = true
		case view.updateArchiveHolders(id, &shard) || view.updateLoadedSurvivors(id, &shard):
			if c.hasNewEvidence = true; canDelete {
				c.nextDeletionUptime = c.uptime + deletionInterval
				change.Shards = append(change.Shards, ShardChange{ID: id, Shard: shard})
			}
		case len(shard.Members) == len(shard.Target):
			// A batch limits the copies that start at once, as it does for new targets.
			if index := view.findReplaceableMember(id); index >= 0 && canDelete && len(change.Shards) < maxBatchShardCount {
				planReplacement(id, shard, index, change)
				c.nextDeletionUptime = c.uptime + deletionInterval
			} else if index >= 0 {
				c.hasNewEvidence = true
			}
		case !canDelete:
			c.hasNewEvidence = true
		default:
			if members := view.listNeededMembers(id); len(members) < len(shard.Members) {
				shard.Members, c.nextDeletionUptime = members, c.uptime+deletionInterval
				// An earlier report can have a configuration that needs the deleted members.
				change.HasLoss = true
				change.Shards = append(change.Shards, ShardChange{ID: id, Shard: shard})
			}
		}
	}
	return resets
}

// isTerminated reports whether every member on record is gone or has confirmed the fence, or the shard is
// stopped. These facts are permanent, so the age of a report does not matter.
func (v *View) isTerminated(id wire.ShardID) bool {
	if v.isStopped(id) {
		return true
	}
	shard := &v.state.Shards[id]
	for _, member := range shard.Members {
		if v.nodes[member.Node].isGone {
			continue
		}
		if !shard.Fenced {
			return false
		}
		if replica := v.findReplica(id, member); replica == nil || !replica.Fenced {
			return false
		}
	}
	return true
}

// isQuorumImpossible reports whether the shard provably can never have a leader again. Each member that
// is not gone must have reported since the last loss; an unreachable one may hold any configuration.
// No gone member need be on record: one can be deleted as a learner just after it became a voter.
func (v *View) isQuorumImpossible(id wire.ShardID) bool {
	shard := &v.state.Shards[id]
	for _, member := range shard.Members {
		node := v.nodes[member.Node]
		if node.isGone {
			continue
		}
		replica := v.findLiveReplica(id, member)
		if replica == nil || node.report.TableVersion < v.state.LossVersion || replica.Leader != 0 || v.isElectable(id, replica) {
			return false
		}
	}
	return true
}

// isElectable reports whether the members that are not gone, and whose logs and vote floors are not more recent than
// the candidate's log, form a quorum of the candidate's configuration.
func (v *View) isElectable(id wire.ShardID, candidate *assignment.ReplicaReport) bool {
	hasReached := func(term, index uint64) bool {
		return term < candidate.LastTerm || term == candidate.LastTerm && index <= candidate.LastIndex
	}
	return hasQuorum(&v.state.Shards[id], candidate, func(member wire.Member) bool {
		if v.nodes[member.Node].isGone {
			return false
		}
		switch voter := v.findReplica(id, member); {
		case voter == nil:
			return true
		case voter.Fenced: // The replica has halted, and never votes again.
			return false
		default:
			return hasReached(voter.LastTerm, voter.LastIndex) && hasReached(voter.FloorTerm, voter.FloorIndex)
		}
	})
}

// findProvenCommit returns the last entry that a quorum has stored in the entry's own term, by the reports of a shard
// without a leader. That term's leader counts although it is gone, since the entry came from its log.
func (v *View) findProvenCommit(id wire.ShardID) (term, index uint64) {
	shard := &v.state.Shards[id]
	for _, member := range shard.Members {
		// The configuration that governs an entry is known only for the last one of a log.
		last := v.findReplica(id, member)
		if last != nil && last.LastTerm == last.Term && last.LastIndex > index && hasQuorum(shard, last, func(voter wire.Member) bool {
			holder := v.findReplica(id, voter)
			return voter.ID == last.LostLeader || holder != nil && holder.Term == last.Term && holder.LastTerm == last.Term && holder.LastIndex >= last.LastIndex
		}) {
			term, index = last.LastTerm, last.LastIndex
		}
	}
	return term, index
}

// isConverged reports whether leader has committed the shard's current target.
func isConverged(shard *assignment.Shard, leader *assignment.ReplicaReport) bool {
	return leader.Converged && leader.TargetVersion == shard.TargetVersion
}

// countSettledMembers counts the target's members that report the final configuration and all stored messages.
// A report from before that configuration can precede a snapshot, which leaves messages missing.
func (v *View) countSettledMembers(id wire.ShardID) int {
	shard := &v.state.Shards[id]
	return countMatches(shard.Target, func(member wire.Member) bool {
		replica := v.findLiveReplica(id, member)
		return v.hasAllMessages(id, member) && replica.TargetVersion == shard.TargetVersion && len(replica.OldVoters) == 0
	})
}

func (v *View) isBackfilling(id wire.ShardID, member wire.Member) bool {
	replica := v.findLiveReplica(id, member)
	return replica != nil && replica.MissingBytes > 0
}

// listNeededMembers returns the members that must stay on record.
func (v *View) listNeededMembers(id wire.ShardID) []wire.Member {
	shard := &v.state.Shards[id]
	leader := v.findLeader(id)
	if leader == nil {
		return shard.Members
	}
	fullCount := v.countSettledMembers(id)
	return slices.DeleteFunc(slices.Clone(shard.Members), func(member wire.Member) bool {
		broker := v.getBrokerOf(member)
		switch {
		case slices.Contains(shard.Target, member):
			return false
		case v.nodes[member.Node].isGone:
			// Without the second condition, a broker that keeps crashing as a learner would grow the record.
			return isConverged(shard, leader) || !slices.Contains(leader.Voters, member.ID) && !slices.Contains(leader.OldVoters, member.ID)
		case broker.Down || broker.Info.ID != member.Node:
			// It may yet return, so it stays until the messages would survive f crashes without it.
			return isConverged(shard, leader) && isMajority(fullCount, len(shard.Target))
		case v.isBackfilling(id, member):
			// It is no complete copy, and its own backfill would compete with its successor's.
			return isConverged(shard, leader) && isMajority(fullCount, len(shard.Target))
		default:
			return isConverged(shard, leader) && fullCount == len(shard.Target)
		}
	})
}
