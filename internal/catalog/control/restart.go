package control

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// IsLive reports whether the view has a current report of the broker process.
func (v *View) IsLive(node wire.NodeID) bool { return v.nodes[node].isLive }

// isStopping reports whether the latest report of the broker process has announced its exit.
func (c *Controller) isStopping(node wire.NodeID) bool {
	o := c.observations[node]
	return o != nil && o.report.IsStopping
}

// describeStoppingBrokers returns a sentence for each stopping broker that is not among exceptNames.
func (v *View) describeStoppingBrokers(exceptNames []string) (sentences []string) {
	for _, broker := range v.state.Brokers {
		if v.nodes[broker.Info.ID].isStopping && !slices.Contains(exceptNames, broker.Info.Name) {
			sentences = append(sentences, fmt.Sprintf("broker %q is stopping", broker.Info.Name))
		}
	}
	return sentences
}

// CheckRestart is CheckStop for a routine restart, which also waits until no other broker is stopping and the other machines'
// replicas are complete. Those on the named brokers' machines do not count: the restart may be what they need.
func (v *View) CheckRestart(names ...string) *StopVerdict {
	verdict := v.checkStop(names, v.listLiveFileHolders)
	if stopping := v.describeStoppingBrokers(names); verdict.Safe && len(stopping) > 0 {
		verdict.Safe, verdict.Reasons = false, stopping
	}
	isOwnMachine := map[string]bool{}
	for _, name := range names {
		if broker, exists := v.state.FindBroker(name); exists {
			isOwnMachine[broker.Info.Machine] = true
		}
	}
	incompleteCount := 0
	for id := range v.state.iterateShardIDs() {
		health := v.getShardHealth(id)
		if health.isFullyReplicated {
			continue
		}
		incompleteCount += countIf(!health.isAvailable || slices.ContainsFunc(health.view.state.Shards[id].Members, func(member wire.Member) bool {
			isVoter := slices.Contains(health.leader.Voters, member.ID) || slices.Contains(health.leader.OldVoters, member.ID)
			return isVoter && !isOwnMachine[health.view.getBrokerOf(member).Info.Machine] && !health.view.isComplete(id, health.leader, member)
		}))
	}
	if incompleteCount > 0 {
		verdict.Safe = false
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%d shards lack a complete replica on another broker", incompleteCount))
	}
	return verdict
}

// HoldNothing reports whether the named brokers have no member on record, and no archive or file that may be needed.
// A drained broker may never return, so it must have no catalog vote either.
func (v *View) HoldNothing(names []string) bool {
	isNamed := func(broker *Broker) bool { return slices.Contains(names, broker.Info.Name) }
	isHolding := func(broker Broker) bool {
		isDrainedVoter := broker.Draining && slices.Contains(v.voters, broker.DirectoryID)
		return isNamed(&broker) && (isDrainedVoter || len(v.nodes[broker.Info.ID].report.Archives) > 0)
	}
	for id := range v.state.iterateShardIDs() {
		nodes := append(v.listNeededSurvivors(id), v.listLiveFileHolders(id)...)
		for _, member := range v.state.Shards[id].Members {
			nodes = append(nodes, member.Node)
		}
		if v.hasNamedSurvivor(nodes, isNamed) {
			return false
		}
	}
	return !slices.ContainsFunc(v.state.Brokers, isHolding)
}
