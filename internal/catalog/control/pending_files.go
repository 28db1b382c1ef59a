package control

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A file is pending from its broker's restart until the shard is re-created, or has repaired that broker's replica. The
// process that holds it is then neither a member nor a survivor. This file decides which of those holders are needed,
// for the stop checks, the drain, the estimate of a loss and the re-creation.

// listFileHolders returns the successors that have a file of the shard, or have not listed their files.
func (v *View) listFileHolders(id wire.ShardID) []wire.NodeID {
	return slices.DeleteFunc(v.listSuccessors(id), func(successor wire.NodeID) bool {
		return v.nodes[successor].report.ListsArchives && len(v.listSavedStates(id, successor)) == 0
	})
}

// listNeededFileHolders is listFileHolders unless the shard is available and a member has all of its messages. Each
// holder counts, since any one may have the newest file.
func (v *View) listNeededFileHolders(id wire.ShardID) []wire.NodeID {
	holders := v.listFileHolders(id)
	if len(holders) == 0 {
		return nil
	}
	health := v.getShardHealth(id)
	hasAllMessages := func(member wire.Member) bool { return health.view.hasAllMessages(id, member) }
	if health.isAvailable && slices.ContainsFunc(health.view.state.Shards[id].Members, hasAllMessages) {
		return nil
	}
	return holders
}

// listLiveFileHolders is listNeededFileHolders for a restart. A hung holder serves nothing, and keeps its files.
func (v *View) listLiveFileHolders(id wire.ShardID) []wire.NodeID {
	return slices.DeleteFunc(v.listNeededFileHolders(id), func(holder wire.NodeID) bool { return !v.IsLive(holder) })
}

// listAwaitedFileHolders returns the unreachable holders for which the shard's re-creation waits, until they return or
// are declared lost. It waits for none if a live broker has the final state, or a replica with a state still runs.
func (v *View) listAwaitedFileHolders(id wire.ShardID) []wire.NodeID {
	holders := slices.DeleteFunc(v.listNeededFileHolders(id), v.IsLive)
	hasLiveState := func(member wire.Member) bool {
		replica := v.findLiveReplica(id, member)
		return replica != nil && len(replica.Voters) > 0
	}
	if len(holders) == 0 || v.isStopped(id) || slices.ContainsFunc(v.state.Shards[id].Members, hasLiveState) {
		return nil
	}
	return holders
}
