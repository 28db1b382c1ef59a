package sim

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// oracle uses the true state of all processes to decide what the promises cover, and checks the
// invariants that clients cannot see.
type oracle struct {
	sim    *Simulation
	shards []shardFailures
	// These maps hold everything seen so far.
	configurations map[logEnd]assignment.ReplicaReport
	leaders        map[shardTerm]wire.MemberID
	memberNodes    map[wire.MemberID]wire.NodeID
	// isDivergencePermitted is set by a scenario that changes a replica's state itself.
	isDivergencePermitted bool
	// isStopPlanned is set while the processes end after a shutdown.
	isStopPlanned bool
	// wasAnyBrokerDown is set once the catalog has called one down, after which its archives count for no copy.
	wasAnyBrokerDown bool
}

type shardFailures struct {
	// crashCount counts the members that crashed since the shard was last fully repaired.
	crashCount      int
	isLossPermitted bool
}

type shardTerm struct {
	shard      wire.ShardID
	generation wire.Generation
	term       uint64
}

// logEnd identifies a log by its last entry.
type logEnd struct {
	shardTerm
	index uint64
}

func newOracle(s *Simulation) oracle {
	return oracle{
		sim: s, shards: make([]shardFailures, s.config.ShardCount), configurations: map[logEnd]assignment.ReplicaReport{},
		leaders: map[shardTerm]wire.MemberID{}, memberNodes: map[wire.MemberID]wire.NodeID{},
	}
}

// visitReplicas calls visit for each replica of a shard that a live broker holds.
func (s *Simulation) visitReplicas(id wire.ShardID, visit func(n *node, replica *assignment.ReplicaReport)) {
	for _, n := range s.nodes {
		for index := range n.replicas {
			if n.replicas[index].Shard == id {
				visit(n, &n.replicas[index])
			}
		}
	}
}

// findLeader returns the broker that leads the shard in the highest term, or nil.
func (s *Simulation) findLeader(id wire.ShardID) (leader *node) {
	var highest assignment.ReplicaReport
	s.visitReplicas(id, func(n *node, replica *assignment.ReplicaReport) {
		if replica.Leader == replica.Member && (replica.Generation > highest.Generation || replica.Generation == highest.Generation && replica.Term >= highest.Term) {
			leader, highest = n, *replica
		}
	})
	return leader
}

func (o *oracle) countDead(members []wire.Member) (count int) {
	for _, member := range members {
		if o.sim.findLiveNode(member.Node) == nil {
			count++
		}
	}
	return count
}

// isRepaired reports whether a shard has only live members, 2f+1 of which are voters with all its messages.
func (o *oracle) isRepaired(id wire.ShardID) bool {
	return o.countCompleteVoters(id) >= o.sim.config.ReplicaCount && o.countDead(o.sim.catalog.state.Shards[id].Members) == 0
}

// countCompleteVoters counts the live voters that have the shard's final configuration and all its messages.
func (o *oracle) countCompleteVoters(id wire.ShardID) (completeCount int) {
	shard := &o.sim.catalog.state.Shards[id]
	o.sim.visitReplicas(id, func(_ *node, replica *assignment.ReplicaReport) {
		if replica.Generation == shard.Generation && replica.TargetVersion == shard.TargetVersion && replica.MissingBytes == 0 &&
			!replica.Fenced && len(replica.OldVoters) == 0 && slices.Contains(replica.Voters, replica.Member) {
			completeCount++
		}
	})
	return completeCount
}

// haveReplicasConverged reports whether all replicas of each shard retain the same number of bytes.
func (o *oracle) haveReplicasConverged() bool {
	hasConverged := true
	for id := range o.shards {
		var sizes []int64
		o.sim.visitReplicas(wire.ShardID(id), func(_ *node, replica *assignment.ReplicaReport) { sizes = append(sizes, replica.RetainedBytes) })
		hasConverged = hasConverged && len(slices.Compact(sizes)) == 1
	}
	return hasConverged
}

// isCrashTolerated reports whether every group of the broker would still have at most f crashes.
func (o *oracle) isCrashTolerated(broker wire.NodeID) bool {
	isTolerated := true
	for id, shard := range o.sim.catalog.state.Shards {
		failures := &o.shards[id]
		if failures.crashCount > 0 && o.isRepaired(wire.ShardID(id)) {
			failures.crashCount = 0
		}
		isTolerated = isTolerated && (!hasMemberOn(shard.Members, broker) || failures.crashCount < o.sim.config.ReplicaCount/2)
	}
	return isTolerated
}

func hasMemberOn(members []wire.Member, broker wire.NodeID) bool {
	return slices.ContainsFunc(members, func(member wire.Member) bool { return member.Node == broker })
}

func (o *oracle) recordCrash(broker wire.NodeID) {
	for id, shard := range o.sim.catalog.state.Shards {
		if hasMemberOn(shard.Members, broker) && !o.isStopPlanned {
			o.shards[id].crashCount++
			o.reportFailures(wire.ShardID(id), &shard)
		}
	}
}

// reportFailures tells the checker once a shard has had more than f crashes.
func (o *oracle) reportFailures(id wire.ShardID, shard *assignment.Shard) {
	toleratedCount := o.sim.config.ReplicaCount / 2
	if o.shards[id].crashCount <= toleratedCount {
		return
	}
	o.shards[id].isLossPermitted = true
	o.sim.addMQTTFault(mqttmodel.ScopeLoss, "")
	event := history.Event{Kind: history.LossPermitted}
	if len(shard.Members) == o.sim.config.ReplicaCount && o.countDead(shard.Members) > toleratedCount {
		event = history.Event{Kind: history.MajorityLost, Generation: shard.Generation}
	}
	for _, event.Topic = range slices.Concat(o.sim.topics, o.sim.idleTopics, o.sim.registers) {
		if o.sim.findShard([]byte(event.Topic)) == id {
			o.sim.record(event)
		}
	}
}

func (o *oracle) hasPermittedLoss() bool {
	return slices.ContainsFunc(o.shards, func(failures shardFailures) bool { return failures.isLossPermitted })
}

func (o *oracle) checkChange(state *control.State, change *control.Change) {
	for _, broker := range change.Brokers {
		o.wasAnyBrokerDown = o.wasAnyBrokerDown || broker.Down
	}
	for _, shardChange := range change.Shards {
		id, shard := shardChange.ID, &shardChange.Shard
		for _, member := range shard.Members {
			if node, isKnown := o.memberNodes[member.ID]; isKnown && node != member.Node {
				o.sim.failf("invariant: member ID %d names node %s and node %s", member.ID, node, member.Node)
			}
			o.memberNodes[member.ID] = member.Node
		}
		isFirst := len(state.Shards) == 0
		isLoss := !isFirst && (shard.Fenced || (shard.Generation != state.Shards[id].Generation &&
			shard.StoppedGeneration == 0))
		if isLoss && o.shards[id].crashCount <= o.sim.config.ReplicaCount/2 {
			o.sim.failf("invariant: the catalog fenced or re-created shard %d after at most f crashes", id)
		}
		if isFirst || shard.Generation != state.Shards[id].Generation {
			// The controller may not know yet that a founder is dead.
			o.shards[id].crashCount = o.countDead(shard.Members)
			o.reportFailures(id, shard)
		}
	}
}

func (o *oracle) checkReplicas(replicas []assignment.ReplicaReport) {
	for _, replica := range replicas {
		if replica.IsDiverged && !o.isDivergencePermitted {
			o.sim.failf("invariant: a replica differs from its leader's: %s", describeReplica(&replica))
		}
		mayLackSource := o.wasAnyBrokerDown || o.shards[replica.Shard].isLossPermitted
		if replica.HasLostMessages && o.sim.config.ShutdownCount > 0 && !mayLackSource {
			o.sim.failf("invariant: messages are reported lost after at most f crashes: %s", describeReplica(&replica))
		}
		if replica.Leader == 0 {
			o.checkConfiguration(&replica)
			continue
		}
		key := shardTerm{shard: replica.Shard, generation: replica.Generation, term: replica.Term}
		if leader, isKnown := o.leaders[key]; isKnown && leader != replica.Leader {
			o.sim.failf("invariant: members %d and %d both lead shard %d in term %d", leader, replica.Leader, replica.Shard, replica.Term)
		}
		o.leaders[key] = replica.Leader
	}
}

// checkConfiguration requires that equal logs have equal configurations. Only a replica without a
// leader reports the end of its log.
func (o *oracle) checkConfiguration(replica *assignment.ReplicaReport) {
	key := logEnd{shardTerm{shard: replica.Shard, generation: replica.Generation, term: replica.LastTerm}, replica.LastIndex}
	other, isKnown := o.configurations[key]
	if isKnown && (!slices.Equal(replica.Voters, other.Voters) || !slices.Equal(replica.OldVoters, other.OldVoters)) {
		o.sim.failf("invariant: equal logs have different configurations: %s; %s", describeReplica(&other), describeReplica(replica))
	}
	o.configurations[key] = *replica
}
