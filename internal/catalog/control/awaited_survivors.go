package control

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// A shard waits for a survivor that may have its latest state: the catalog before the re-creation, and the new leader
// afterwards. Only that broker's return with its directory, or a declaration of loss, may end the wait. An
// empty directory ends it too, but only for files that checkReplaceable finds dispensable.

// checkUnawaited returns an error if a shard waits for the state of the named broker's current process, as a survivor
// or as one of the result of listFileHolders.
func (v *View) checkUnawaited(name string, listFileHolders func(wire.ShardID) []wire.NodeID) error {
	isNamed, shardCount := func(broker *Broker) bool { return broker.Info.Name == name }, 0
	for id := range v.state.iterateShardIDs() {
		awaited := append(v.listNeededSurvivors(id), listFileHolders(id)...)
		shardCount += countIf(v.hasNamedSurvivor(awaited, isNamed))
	}
	if shardCount == 0 {
		return nil
	}
	return fmt.Errorf("%d shards wait for broker %q, which may have their latest state; %s",
		shardCount, name, adviseOnHolder(name))
}

// checkReplaceable is checkUnawaited for a process with an empty directory, which may be a volume that is not mounted.
// It ignores the files that the process would delete anyway, and those of a shard that most members have saved too.
func (v *View) checkReplaceable(registration *Registration) error {
	return v.checkUnawaited(registration.Info.Name, func(id wire.ShardID) []wire.NodeID {
		if registration.IsSaveOff || v.hasSavedMajority(id) {
			return nil
		}
		return v.listAwaitedFileHolders(id)
	})
}

// hasSavedMajority reports whether most members of the shard have a live successor with a file of its generation.
func (v *View) hasSavedMajority(id wire.ShardID) bool {
	shard := &v.state.Shards[id]
	isCurrent := func(saved assignment.SavedShard) bool { return saved.Generation == shard.Generation }
	// Two members on record can have the same successor.
	successors := slices.Compact(slices.Sorted(slices.Values(v.listSuccessors(id))))
	savedCount := countMatches(successors, func(successor wire.NodeID) bool {
		return v.IsLive(successor) && slices.ContainsFunc(v.listSavedStates(id, successor), isCurrent)
	})
	// A catalog that was rebuilt from a summary does not know the members.
	return len(shard.Members) > 0 && isMajority(savedCount, len(shard.Members))
}

// checkRemovable is checkUnawaited for the archived messages too.
func (v *View) checkRemovable(name string) error {
	if err := v.checkUnawaited(name, v.listAwaitedFileHolders); err != nil {
		return err
	}
	if reasons := v.ListArchiveReasons([]string{name}); len(reasons) > 0 {
		return fmt.Errorf("without broker %q, %s; %s", name, reasons[0], adviseOnHolder(name))
	}
	return nil
}

func adviseOnHolder(name string) string {
	return fmt.Sprintf("restart it with its data directory, or give up its data with `hivelane recover %s`", name)
}

// hasFinalState reports whether the live broker process has the state in which a shutdown has stopped generation.
func (v *View) hasFinalState(id wire.ShardID, generation wire.Generation, node wire.NodeID) bool {
	isFinal := func(saved assignment.SavedShard) bool { return saved.IsStopped && saved.Generation == generation }
	return v.IsLive(node) && slices.ContainsFunc(v.listSavedStates(id, node), isFinal)
}

// isPartitioned reports whether a live broker process is Down for a link that is still broken.
func (v *View) isPartitioned(node wire.NodeID) bool {
	isUnlinked := func(other Broker) bool { return v.IsLive(other.Info.ID) && v.isLinkBroken(node, other.Info.ID) }
	return v.state.Brokers[v.nodes[node].brokerIndex].Down && slices.ContainsFunc(v.state.Brokers, isUnlinked)
}

// listBlockingSurvivors returns the unreachable or partitioned survivors for which a leader waits, unless another one
// has the final state of stoppedGeneration.
func (v *View) listBlockingSurvivors(
	id wire.ShardID, stoppedGeneration wire.Generation, survivors []wire.NodeID,
) (blocking []wire.NodeID) {
	for _, survivor := range survivors {
		if !v.IsLive(survivor) || v.isPartitioned(survivor) {
			blocking = append(blocking, survivor)
		} else if v.hasFinalState(id, stoppedGeneration, survivor) {
			return nil
		}
	}
	return blocking
}

// hasLostSurvivor reports whether an inheriting shard has given up a survivor whose state may be the latest.
func (v *View) hasLostSurvivor(id wire.ShardID) bool {
	shard := &v.state.Shards[id]
	hasFinalState := func(survivor wire.NodeID) bool { return v.hasFinalState(id, shard.StoppedGeneration, survivor) }
	return slices.ContainsFunc(shard.Survivors, v.hasEnded) && !slices.ContainsFunc(shard.Survivors, hasFinalState)
}

// hasLostInheritance reports whether the shard's inheritance has ended with less than its re-creation expected.
func (v *View) hasLostInheritance(id wire.ShardID) bool {
	shard := &v.state.Shards[id]
	if shard.StoppedGeneration == 0 {
		return v.hasLostSurvivor(id)
	}
	return slices.ContainsFunc(shard.Members, func(member wire.Member) bool {
		replica := v.findReplica(id, member)
		return replica != nil && replica.HasMissedStop
	})
}

// findLossTime returns the Unix seconds at which the shard's generation may have lost acknowledged writes, or 0.
func (v *View) findLossTime(id wire.ShardID) int64 {
	shard := &v.state.Shards[id]
	if shard.Recreated && (shard.StoppedGeneration == 0 || v.hasLostInheritance(id)) {
		return max(shard.LossUnixSeconds, int64(shard.Generation))
	}
	return shard.LossUnixSeconds
}

// describeUnlinkedSurvivors names the running survivors to which the leaders of inheriting shards have no link.
func (v *View) describeUnlinkedSurvivors(status *Status) {
	shardCount, isSurvivor, isLeader := 0, make([]bool, len(v.state.Brokers)), make([]bool, len(v.state.Brokers))
	for id := range v.state.iterateShardIDs() {
		isWaiting := false
		for _, survivor := range v.listNeededSurvivors(id) {
			for _, member := range v.state.Shards[id].Members {
				replica := v.findLiveReplica(id, member)
				if replica != nil && replica.Leader == member.ID && v.IsLive(survivor) && v.isLinkBroken(member.Node, survivor) {
					isSurvivor[v.nodes[survivor].brokerIndex], isLeader[v.nodes[member.Node].brokerIndex] = true, true
					isWaiting = true
				}
			}
		}
		shardCount += countIf(isWaiting)
	}
	if shardCount > 0 {
		status.Add(problem.New(problem.ShardsUnavailable, "%d re-created shards wait for the state on %s, to which "+
			"their leaders on %s have no link; restore the network between them", shardCount,
			problem.FormatNames(v.state.listBrokerNames(isSurvivor)), problem.FormatNames(v.state.listBrokerNames(isLeader)),
		).WithMagnitude("unlinked survivors", shardCount))
	}
}
