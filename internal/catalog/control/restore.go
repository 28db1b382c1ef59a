package control

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// isFromSummary reports whether the catalog was rebuilt from a saved summary, and has not re-created the shard since.
// Any broker may then have its files, and nothing proves that those are from the cluster's last run.
func (v *View) isFromSummary(id wire.ShardID) bool { return len(v.state.Shards[id].Members) == 0 }

// listUnreportedBrokers returns the names of the brokers that are not lost, and have not listed their files.
func (v *View) listUnreportedBrokers() (names []string) {
	for _, broker := range v.state.Brokers {
		if !broker.Lost && !v.nodes[broker.Info.ID].report.ListsArchives {
			names = append(names, broker.Info.Name)
		}
	}
	return names
}

// awaitsRestoredFiles has no timeout: a broker that reports after the re-creation discards its files.
func (v *View) awaitsRestoredFiles(id wire.ShardID) bool {
	return v.isFromSummary(id) && len(v.listUnreportedBrokers()) > 0
}

// hasRestoredFiles reports whether a broker's backup has a current generation. The other brokers' files of that
// generation, and the catalog, are then from the same time, even if those were started without --restored.
func (v *View) hasRestoredFiles() bool {
	isCurrent := func(saved assignment.SavedShard) bool {
		return int(saved.Shard) < len(v.state.Shards) && saved.Generation == v.state.Shards[saved.Shard].Generation
	}
	return slices.ContainsFunc(v.state.Brokers, func(broker Broker) bool {
		node := v.nodes[broker.Info.ID]
		return node.report.IsRestored && slices.ContainsFunc(node.report.SavedShards, isCurrent)
	})
}

func (v *View) describeAwaitedRestore(status *Status) {
	shardCount := 0
	for id := range v.state.iterateShardIDs() {
		shardCount += countIf(v.isFromSummary(id))
	}
	if names := v.listUnreportedBrokers(); shardCount > 0 && len(names) > 0 && !v.IsSavedSummary {
		waiting := problem.New(problem.ShardsUnavailable, "%d shards are re-created once %s have read their saved files; "+
			"name a broker that will not return in `hivelane recover`", shardCount, problem.FormatNames(names))
		status.Add(waiting.WithMagnitude("saved files", shardCount))
	}
}
