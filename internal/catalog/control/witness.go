package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker process that sends the catalog no reports is still linked while another node has a link to
// it. It is then running and may be acknowledging publishes.

// linkedProcessError refuses to give up a process that is linked. It is an ErrRetry, because the links to a process
// that has just stopped take a moment to time out.
type linkedProcessError struct {
	name      string
	witnesses []string
}

func (e *linkedProcessError) Error() string {
	return fmt.Sprintf("a process of broker %q is running: it sends no reports to the catalog, but %s or their gateways have links to it; stop it first",
		e.name, strings.Join(e.witnesses, ", "))
}

func (e *linkedProcessError) Unwrap() error { return ErrRetry }

// listWitnesses returns the live brokers that hear node, themselves or through a gateway.
func (v *View) listWitnesses(node wire.NodeID) (names []string) {
	// A report is built in parts, so a replica can follow a leader whose session opened after HeardBrokers was listed.
	isFollowed := func(replica assignment.ReplicaReport) bool {
		return int(replica.Shard) < len(v.state.Shards) && slices.Contains(v.state.Shards[replica.Shard].Members, wire.Member{ID: replica.Leader, Node: node})
	}
	for _, broker := range v.state.Brokers {
		witness := v.nodes[broker.Info.ID]
		if witness.isLive && (slices.Contains(witness.report.HeardBrokers, node) || slices.ContainsFunc(witness.report.Replicas, isFollowed)) {
			names = append(names, broker.Info.Name)
		}
	}
	return names
}

// listUnreportedProcesses returns the processes of the named broker that are neither live nor gone.
func (v *View) listUnreportedProcesses(name string) (nodes []wire.NodeID) {
	if broker, exists := v.state.FindBroker(name); exists {
		nodes = append(nodes, broker.Info.ID)
	}
	for _, predecessor := range v.state.Predecessors {
		if predecessor.Name == name {
			nodes = append(nodes, predecessor.Node)
		}
	}
	return slices.DeleteFunc(nodes, func(node wire.NodeID) bool { return v.nodes[node].isLive || v.nodes[node].isGone })
}

// CheckUnlinked returns an error if a process of one of the named brokers sends no reports but is linked.
func (v *View) CheckUnlinked(names ...string) error {
	for _, name := range names {
		for _, node := range v.listUnreportedProcesses(name) {
			if witnesses := v.listWitnesses(node); len(witnesses) > 0 {
				return &linkedProcessError{name: name, witnesses: witnesses}
			}
		}
	}
	return nil
}

// inferLeader returns the report that a leader without a session would send, if it and its live followers
// are a quorum. Otherwise it returns nil. A follower names its leader only while their link is up.
func (v *View) inferLeader(id wire.ShardID) *assignment.ReplicaReport {
	shard := &v.state.Shards[id]
	for _, leader := range shard.Members {
		if node := v.nodes[leader.Node]; node.isLive || node.isGone || shard.Fenced {
			continue
		}
		var inferred assignment.ReplicaReport
		inSync := []wire.MemberID{leader.ID}
		for _, member := range shard.Members {
			if follower := v.findLiveReplica(id, member); follower != nil && follower.Leader == leader.ID && len(follower.Voters) > 0 {
				inferred, inSync = *follower, append(inSync, member.ID)
			}
		}
		inferred.Member, inferred.InSync = leader.ID, inSync
		if hasQuorum(shard, &inferred, func(member wire.Member) bool { return slices.Contains(inSync, member.ID) }) {
			return &inferred
		}
	}
	return nil
}
