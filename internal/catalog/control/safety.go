package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// CheckReady returns nil if the broker process has its share of the replicas, complete and in sync,
// and the cluster tolerates the stop of any one broker. Otherwise the error gives the reason.
func (v *View) CheckReady(id wire.NodeID) error {
	node := v.nodes[id]
	if !node.isLive {
		return errors.New("the catalog leader has no current report from this broker")
	}
	if v.state.Brokers[node.brokerIndex].Down {
		return errors.New("this broker is not linked to all other brokers")
	}
	if err := v.checkClusterReady(); err != nil {
		return err
	}
	if stopping := v.describeStoppingBrokers(nil); len(stopping) > 0 {
		return errors.New(stopping[0])
	}
	pendingCount := 0
	for index := range v.state.Shards {
		shard := &v.state.Shards[index]
		if slices.ContainsFunc(shard.Target, func(member wire.Member) bool { return member.Node == id }) {
			health := v.getShardHealth(wire.ShardID(index))
			pendingCount += countIf(!isConverged(shard, health.leader) || health.view.countSettledMembers(wire.ShardID(index)) < len(shard.Target))
		}
	}
	if pendingCount > 0 {
		return fmt.Errorf("%d of this broker's shards are moving", pendingCount)
	}
	return nil
}

// checkFailureTolerance returns nil if the shards and the catalog tolerate the stop of any one broker,
// and the placement is final.
func (v *View) checkFailureTolerance() error {
	status := v.BuildStatus()
	if !status.Healthy {
		return errors.New(status.Problems[0])
	}
	if v.hasPendingTargets {
		return errors.New("a rebalance is about to start")
	}
	// No wait repairs a disk, and an unready host gets no clients. CheckStop refuses the next stop instead.
	liveCount := v.countLiveVoters(func(*Broker) bool { return false }) + countMatches(v.voters, func(voter uint64) bool {
		broker := v.state.FindBrokerByDirectory(voter)
		return broker != nil && v.IsLive(broker.Info.ID) && !v.canVote(broker)
	})
	canTolerateFailure := len(v.voters) >= minVoterCount || v.state.countIncludedMachines() >= minVoterCount
	if len(v.voters) > 0 && canTolerateFailure && !isMajority(liveCount-1, len(v.voters)) {
		return fmt.Errorf("the catalog has %d voters, of which %d are running and up to date, so it cannot lose one", len(v.voters), liveCount)
	}
	return nil
}

// StopVerdict says whether a set of nodes can be stopped together.
type StopVerdict struct {
	Safe  bool     `json:"safe"`
	Nodes []string `json:"nodes"`
	// Reasons is empty if Safe.
	Reasons []string `json:"reasons"`
	// Warnings are the risks of a long stop. They do not affect Safe, since a restarted broker gets its replicas back.
	Warnings []string `json:"warnings,omitempty"`
}

// HasState reports whether the view was built from state.
func (v *View) HasState(state *State) bool { return v.state == state }

// CheckStop decides whether every shard keeps a quorum and a complete copy of its stored messages,
// and the catalog its majority, without the named brokers and those that are stopping.
func (v *View) CheckStop(names []string) *StopVerdict {
	return v.checkStop(names, v.listNeededFileHolders)
}

func (v *View) checkStop(names []string, listFileHolders func(wire.ShardID) []wire.NodeID) *StopVerdict {
	isNamed := func(broker *Broker) bool { return slices.Contains(names, broker.Info.Name) }
	isStopped := func(broker *Broker) bool { return isNamed(broker) || v.nodes[broker.Info.ID].isStopping }
	quorumLossCount, dataLossCount, inheritingCount, pendingFileCount := 0, 0, 0, 0
	for id := range v.state.iterateShardIDs() {
		health := v.getShardHealth(id)
		losesQuorum, losesData := health.view.checkShardStop(id, health.leader, isNamed, isStopped)
		quorumLossCount += countIf(losesQuorum)
		dataLossCount += countIf(losesData)
		inheritingCount += countIf(v.hasNamedSurvivor(v.listNeededSurvivors(id), isNamed))
		pendingFileCount += countIf(v.hasNamedSurvivor(listFileHolders(id), isNamed))
	}
	verdict := &StopVerdict{Nodes: names, Reasons: []string{}, Warnings: v.listStopWarnings(names)}
	if quorumLossCount > 0 {
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%d shards would be without a majority of in-sync replicas", quorumLossCount))
	}
	if dataLossCount > 0 {
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%d shards would lose their last complete copy of the stored messages", dataLossCount))
	}
	if inheritingCount > 0 {
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("%d re-created shards have yet to copy retained messages and sessions from there", inheritingCount))
	}
	if pendingFileCount > 0 {
		verdict.Reasons = append(verdict.Reasons,
			fmt.Sprintf("%d shards have yet to resume from the saved files there", pendingFileCount))
	}
	verdict.Reasons = append(verdict.Reasons, v.ListArchiveReasons(names)...)
	if liveCount := v.countLiveVoters(isStopped); len(v.voters) > 0 && !isMajority(liveCount, len(v.voters)) {
		verdict.Reasons = append(verdict.Reasons, fmt.Sprintf("the catalog would have %d of its %d voters running", liveCount, len(v.voters)))
		verdict.Reasons = append(verdict.Reasons, v.describeFailedDisks()...)
	}
	if verdict.Safe = len(verdict.Reasons) == 0; !verdict.Safe {
		verdict.Reasons = append(verdict.Reasons, v.describeStoppingBrokers(names)...)
	}
	return verdict
}

func (v *View) checkShardStop(id wire.ShardID, leader *assignment.ReplicaReport, isNamed, isStopped func(*Broker) bool) (losesQuorum, losesData bool) {
	shard := &v.state.Shards[id]
	isMemberNamed := func(member wire.Member) bool {
		broker := v.getBrokerOf(member)
		return broker.Info.ID == member.Node && isNamed(broker)
	}
	if !slices.ContainsFunc(shard.Members, isMemberNamed) {
		return false, false
	}
	isMemberStopped := func(member wire.Member) bool { return isStopped(v.getBrokerOf(member)) }
	// The leader may adopt the target at any moment, so the target needs a majority too.
	remainingTargetCount := countMatches(shard.Target, func(member wire.Member) bool { return v.nodes[member.Node].isLive && !isMemberStopped(member) })
	if leader == nil {
		return true, false
	}
	// Two followers can be in sync without a link between them, but only one of them counts in an election.
	remaining := v.omitUnlinkedMembers(slices.DeleteFunc(slices.Clone(shard.Members), func(member wire.Member) bool {
		return isMemberStopped(member) || !v.isInSync(id, leader, member)
	}))
	remains := func(member wire.Member) bool { return slices.Contains(remaining, member) }
	if !hasQuorum(shard, leader, remains) || !isMajority(remainingTargetCount, len(shard.Target)) {
		return true, false
	}
	return false, !slices.ContainsFunc(shard.Members, func(member wire.Member) bool { return remains(member) && v.hasAllMessages(id, member) })
}

// omitUnlinkedMembers deletes the member with the most broken links until all are linked. It modifies members.
func (v *View) omitUnlinkedMembers(members []wire.Member) []wire.Member {
	for {
		worstIndex, maxCount := 0, 0
		for index, member := range members {
			if count := countMatches(members, func(other wire.Member) bool { return other != member && v.isLinkBroken(member.Node, other.Node) }); count > maxCount {
				worstIndex, maxCount = index, count
			}
		}
		if maxCount == 0 {
			return members
		}
		members = slices.Delete(members, worstIndex, worstIndex+1)
	}
}

// isLinkBroken takes two live brokers.
func (v *View) isLinkBroken(first, second wire.NodeID) bool {
	return slices.Contains(v.nodes[first].report.UnlinkedBrokers, second) || slices.Contains(v.nodes[second].report.UnlinkedBrokers, first)
}

// LossImpact describes the shards that have members on incarnations which are gone or declared lost.
type LossImpact struct {
	// RepairedShardCount counts the shards that keep a quorum and lose nothing.
	RepairedShardCount int `json:"repaired_shard_count"`
	// IncompleteShardCount counts the shards that keep a quorum, and lose their last complete copy of the stored messages.
	IncompleteShardCount int `json:"incomplete_shard_count"`
	// RecreatedShardCount counts the shards that get a new generation: their subscribers receive a gap
	// notice, and acknowledged messages that no survivor knows to be committed are lost.
	RecreatedShardCount int `json:"recreated_shard_count"`
	// ErasedShardCount counts those among them that have neither a surviving replica nor a saved one.
	ErasedShardCount int `json:"erased_shard_count"`
	// BlockedShardCount counts the shards that stay unavailable because of the unreachable BlockingNodes.
	BlockedShardCount int      `json:"blocked_shard_count"`
	BlockingNodes     []string `json:"blocking_nodes"`
}

// EstimateLossImpact predicts what the controller will do in a state that includes a declaration of loss.
// unregisteredFiles are those of restarted brokers that can register only afterwards.
func (v *View) EstimateLossImpact(unregisteredFiles ...assignment.SavedShard) LossImpact {
	impact, hasFile := LossImpact{BlockingNodes: []string{}}, make(map[wire.ShardID]bool)
	for _, saved := range unregisteredFiles {
		hasFile[saved.Shard] = true
	}
	for id := range v.state.iterateShardIDs() {
		shard := &v.state.Shards[id]
		goneCount, hasElectable := 0, false
		var blockingNames []string
		for _, member := range shard.Members {
			if node := v.nodes[member.Node]; node.isGone {
				goneCount++
			} else if !node.isLive {
				blockingNames = append(blockingNames, v.getBrokerOf(member).Info.Name)
			} else if replica := v.findReplica(id, member); replica != nil && !shard.Fenced {
				hasElectable = hasElectable || hasQuorum(shard, replica, func(voter wire.Member) bool { return v.nodes[voter.Node].isLive })
			}
		}
		if v.isStopped(id) && isMajority(goneCount, len(shard.Members)) {
			blockingNames = nil // awaitsReturn ends after returnTimeout.
		}
		isInheriting, holders := hasElectable && v.isInheriting(id), v.listAwaitedFileHolders(id)
		if isInheriting {
			blockingNames, holders = nil, v.listBlockingSurvivors(id, shard.StoppedGeneration, v.listNeededSurvivors(id))
		} else if !hasElectable {
			holders = append(holders, v.listBlockingSurvivors(id, shard.Generation, v.listSurvivors(id))...)
		}
		for _, holder := range holders {
			blockingNames = append(blockingNames, v.state.Brokers[v.nodes[holder].brokerIndex].Info.Name)
		}
		hasCompleteCopy := slices.ContainsFunc(shard.Members, func(member wire.Member) bool { return v.hasAllMessages(id, member) })
		switch {
		case isInheriting && len(blockingNames) > 0:
			impact.BlockedShardCount++
			impact.BlockingNodes = append(impact.BlockingNodes, blockingNames...)
		case isInheriting && v.hasLostSurvivor(id):
			// The re-creation that has waited for that survivor ends with another one's state, or with none.
			impact.RecreatedShardCount++
			impact.ErasedShardCount += countIf(len(v.listNeededSurvivors(id)) == 0)
		// The shards of a saved summary have no members, since all of them are gone.
		case goneCount == 0 && len(shard.Members) > 0:
		case hasElectable && hasCompleteCopy:
			impact.RepairedShardCount++
		case hasElectable:
			impact.IncompleteShardCount++
		case len(blockingNames) > 0:
			impact.BlockedShardCount++
			impact.BlockingNodes = append(impact.BlockingNodes, blockingNames...)
		default:
			impact.RecreatedShardCount++
			impact.ErasedShardCount += countIf(goneCount == len(shard.Members) && !hasFile[id] && !v.hasSavedState(id))
		}
	}
	slices.Sort(impact.BlockingNodes)
	impact.BlockingNodes = slices.Compact(impact.BlockingNodes)
	return impact
}
