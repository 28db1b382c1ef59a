package control

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

// AbsentBrokerTimeout is how long a new leader waits for the brokers that it has not heard, before it re-creates a
// shard without a survivor. Its voters may be old ones whose catalog was rebuilt or rolled back, which only another
// broker can tell them. Without a limit, one host that fails to boot after a power cut would block every shard.
const AbsentBrokerTimeout = 30 * time.Second

// listAwaitedBrokers returns the names of the brokers for which AbsentBrokerTimeout is running.
func (c *Controller) listAwaitedBrokers(view *View) []string {
	if c.uptime >= AbsentBrokerTimeout {
		return nil
	}
	isAwaited := make([]bool, len(view.state.Brokers))
	isUnheard := func(broker Broker) bool { return !broker.Lost && c.observations[broker.Info.ID] == nil }
	if slices.ContainsFunc(view.state.Brokers, isUnheard) {
		for node := range view.state.collectMemberNodes() {
			index := view.nodes[node].brokerIndex
			isAwaited[index] = isUnheard(view.state.Brokers[index])
		}
	}
	return view.state.listBrokerNames(isAwaited)
}

// awaitsAbsentBrokers reports whether a terminated shard's re-creation waits for View.awaitedNames. A survivor has
// confirmed the fence of this catalog, and so knows of no other.
func (v *View) awaitsAbsentBrokers(id wire.ShardID) bool {
	return len(v.awaitedNames) > 0 && len(v.listRunningSurvivors(id)) == 0 && !v.isStopped(id)
}

// listRunningSurvivors returns the members of a terminated generation that have confirmed its fence.
func (v *View) listRunningSurvivors(id wire.ShardID) (survivors []wire.NodeID) {
	for _, member := range v.state.Shards[id].Members {
		if replica := v.findReplica(id, member); !v.nodes[member.Node].isGone && replica != nil && replica.Fenced {
			survivors = append(survivors, member.Node)
		}
	}
	return survivors
}

// listSurvivors returns assignment.Shard.Survivors for the generation after a terminated one.
func (v *View) listSurvivors(id wire.ShardID) (survivors []wire.NodeID) {
	candidates := slices.Concat(v.listRunningSurvivors(id), v.listSavedSurvivors(id))
	if !v.isStopped(id) {
		candidates = append(candidates, v.listNeededSurvivors(id)...)
	}
	for _, survivor := range candidates {
		if !slices.Contains(survivors, survivor) {
			survivors = append(survivors, survivor)
		}
	}
	return survivors
}

func (v *View) describeAwaitedBrokers(status *Status) {
	if len(v.awaitedNames) == 0 {
		return
	}
	shardCount := 0
	for id := range v.state.iterateShardIDs() {
		shardCount += countIf(v.isTerminated(id) && v.awaitsAbsentBrokers(id))
	}
	if shardCount > 0 {
		waiting := problem.New(problem.ShardsUnavailable, "%d shards without a survivor are re-created once %s "+
			"return, or after %s", shardCount, problem.FormatNames(v.awaitedNames), AbsentBrokerTimeout)
		status.Add(waiting.WithMagnitude("absent brokers", shardCount))
	}
}
