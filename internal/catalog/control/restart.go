package control

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// IsLive reports whether the view has a current report of the broker process.
func (v *View) IsLive(node wire.NodeID) bool { return v.nodes[node].isLive }

// CheckRestart is CheckStop for a routine restart, which also waits until the other brokers' replicas are
// complete. The named brokers' own replicas do not count, since the restart may be what they need.
func (v *View) CheckRestart(names ...string) *StopVerdict {
	verdict := v.CheckStop(names)
	incompleteCount := 0
	for id := range v.state.iterateShardIDs() {
		health := v.getShardHealth(id)
		if health.isFullyReplicated {
			continue
		}
		incompleteCount += countIf(!health.isAvailable || slices.ContainsFunc(health.view.state.Shards[id].Members, func(member wire.Member) bool {
			isVoter := slices.Contains(health.leader.Voters, member.ID) || slices.Contains(health.leader.OldVoters, member.ID)
			return isVoter && !slices.Contains(names, health.view.getBrokerOf(member).Info.Name) && !health.view.isComplete(id, health.leader, member)
		}))
	}
	if incompleteCount > 0 {
		verdict.Safe = false
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%d shards lack a complete replica on another broker", incompleteCount))
	}
	return verdict
}
