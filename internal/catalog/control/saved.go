package control

import (
	"slices"
	"sort"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker's next process may have its predecessor's replicas and archives in files. So it takes the predecessor's
// place as a survivor and as a holder of purges. The files of no other broker count.

// returnTimeout is how long after the last registration a stopped shard waits for the members that are still absent.
const returnTimeout = 5 * time.Second

// findSuccessor returns the current process of a gone member's broker, or 0 if that is lost or has no files yet.
func (v *View) findSuccessor(node wire.NodeID) wire.NodeID {
	view, exists := v.nodes[node]
	if !exists || !view.isGone {
		return 0
	}
	if broker := &v.state.Brokers[view.brokerIndex]; !broker.Lost {
		return broker.Info.ID
	}
	return 0
}

// replaceSurvivor adds the shards to change whose survivor previous is, with next in its place.
func (s *State) replaceSurvivor(previous, next wire.NodeID, unixSeconds int64, change *Change) {
	replace := func(survivors []wire.NodeID) (replaced []wire.NodeID) {
		for _, survivor := range survivors {
			if survivor == previous {
				survivor = next
			}
			replaced = append(replaced, survivor)
		}
		return replaced
	}
	for id, shard := range s.Shards {
		isSurvivor := slices.Contains(shard.Survivors, previous) || slices.Contains(shard.EarlierSurvivors, previous)
		absentIndex := slices.Index(shard.AbsentMembers, previous)
		if !isSurvivor && absentIndex < 0 {
			continue
		}
		shard.Survivors, shard.EarlierSurvivors = replace(shard.Survivors), replace(shard.EarlierSurvivors)
		shard.StateOnlySurvivors = replace(shard.StateOnlySurvivors)
		if absentIndex >= 0 {
			shard.AbsentMembers = slices.Delete(slices.Clone(shard.AbsentMembers), absentIndex, absentIndex+1)
		}
		if !isSurvivor && !s.haveArchivesExpired(wire.ShardID(id), unixSeconds) {
			shard.EarlierSurvivors = append(shard.EarlierSurvivors, next)
		}
		change.Shards = append(change.Shards, ShardChange{ID: wire.ShardID(id), Shard: shard})
	}
}

// listAbsentMembers returns assignment.Shard.AbsentMembers for the generation after a stopped one.
func (v *View) listAbsentMembers(id wire.ShardID) []wire.NodeID {
	shard := &v.state.Shards[id]
	absent := slices.Clone(shard.AbsentMembers)
	for _, member := range shard.Members {
		if !slices.Contains(absent, member.Node) {
			absent = append(absent, member.Node)
		}
	}
	return slices.DeleteFunc(absent, v.hasEnded)
}

// listSuccessors returns the later processes of the brokers that had a member of the shard.
func (v *View) listSuccessors(id wire.ShardID) (successors []wire.NodeID) {
	members := v.state.Shards[id].Members
	for _, member := range members {
		if successor := v.findSuccessor(member.Node); successor != 0 {
			successors = append(successors, successor)
		}
	}
	// A catalog that was rebuilt from a summary does not know the members.
	if len(members) == 0 {
		for _, broker := range v.state.Brokers {
			if !broker.Lost {
				successors = append(successors, broker.Info.ID)
			}
		}
	}
	return successors
}

// isStopped reports whether a successor has a file in which the shard's generation has applied a stop. No member can
// have acknowledged anything after that entry, whether it still runs or not.
func (v *View) isStopped(id wire.ShardID) bool {
	return v.hasSavedShards && slices.ContainsFunc(v.listSuccessors(id), func(successor wire.NodeID) bool {
		return v.hasFinalState(id, v.state.Shards[id].Generation, successor)
	})
}

func (v *View) listSavedStates(id wire.ShardID, node wire.NodeID) []assignment.SavedShard {
	states := v.nodes[node].report.SavedShards
	start := sort.Search(len(states), func(index int) bool { return states[index].Shard >= id })
	end := sort.Search(len(states), func(index int) bool { return states[index].Shard > id })
	return states[start:end]
}

func (v *View) hasSavedState(id wire.ShardID) bool {
	return slices.ContainsFunc(v.listSuccessors(id), func(successor wire.NodeID) bool {
		return len(v.listSavedStates(id, successor)) > 0
	})
}

// listSavedSurvivors returns the successors that have a file of the shard, or have stopped before they could tell.
func (v *View) listSavedSurvivors(id wire.ShardID) []wire.NodeID {
	return slices.DeleteFunc(v.listFileHolders(id), v.isLoading)
}

// listStateOnlySurvivors returns assignment.Shard.StateOnlySurvivors for the generation after a terminated one.
func (v *View) listStateOnlySurvivors(id wire.ShardID) []wire.NodeID {
	hasMessages := func(saved assignment.SavedShard) bool { return saved.HasMessages }
	return slices.DeleteFunc(v.listSavedSurvivors(id), func(survivor wire.NodeID) bool {
		return !v.nodes[survivor].report.ListsArchives || len(v.listArchives(id, survivor)) > 0 ||
			slices.ContainsFunc(v.listSavedStates(id, survivor), hasMessages) ||
			slices.Contains(v.listRunningSurvivors(id), survivor)
	})
}

// awaitsReturn reports whether a stopped shard waits for more of its members' brokers. With only a minority of the
// copies, one further failure could lose its messages.
func (c *Controller) awaitsReturn(view *View, id wire.ShardID) bool {
	members := view.state.Shards[id].Members
	goneCount := countMatches(members, func(member wire.Member) bool { return view.nodes[member.Node].isGone })
	return goneCount < len(members) &&
		(!isMajority(goneCount, len(members)) || c.uptime < c.lastRegistrationUptime+returnTimeout)
}
