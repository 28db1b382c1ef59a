package control

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker's process reports to the catalog from its start, but has neither links nor replicas until it has read the
// states in its files. Such a broker is loading. On a frozen disk that never ends, so it must block nothing that the
// others have:
//
//	After            The catalog waits for it
//	a crash          for Options.RepairDelay, and then rebuilds its replicas elsewhere
//	a shutdown       for returnTimeout, if most members of the shard have reported
//	a power cut      for AbsentBrokerTimeout, if most members have reported and one of them has a state
//
// Each time counts from the last start or end of any broker's loading, so that a cluster whose disks are all slow waits
// for them. A broker that has missed a re-creation becomes one of the shard's EarlierSurvivors.

// isLoading reports whether the broker process is live, and has yet to read its states.
func (c *Controller) isLoading(now time.Duration, node wire.NodeID) bool {
	return c.isLive(now, node) && !c.observations[node].report.ListsArchives
}

func (v *View) isLoading(node wire.NodeID) bool {
	return v.nodes[node].isLive && !v.nodes[node].report.ListsArchives
}

// findStalledBrokers returns the loading brokers that become Down. Half of the brokers never do, since the others
// could not take their replicas.
func (c *Controller) findStalledBrokers(now time.Duration, state *State) (stalled []Broker) {
	if len(state.Shards) == 0 || c.uptime < c.lastRegistrationUptime+c.options.RepairDelay {
		return nil
	}
	upCount := 0
	for _, broker := range state.Brokers {
		upCount += countIf(!broker.Down)
		if !broker.Down && c.isLoading(now, broker.Info.ID) {
			broker.Down = true
			stalled = append(stalled, broker)
		}
	}
	if !isMajority(upCount-len(stalled), upCount) {
		return nil
	}
	return stalled
}

// awaitsFiles reports whether a terminated shard waits for a successor that has yet to read its files, or has stopped
// with them.
func (c *Controller) awaitsFiles(view *View, id wire.ShardID) bool {
	if len(view.listAwaitedFileHolders(id)) > 0 {
		return true
	}
	reportedCount, isAnyUnread := len(view.listRunningSurvivors(id)), false
	hasState := reportedCount > 0 || view.hasSavedState(id)
	for _, successor := range view.listSuccessors(id) {
		switch node := view.nodes[successor]; {
		case node.report.ListsArchives:
			reportedCount++
		case node.isLive:
			isAnyUnread = true
		case !view.state.Brokers[node.brokerIndex].Down:
			return true
		}
	}
	timeout, memberCount := AbsentBrokerTimeout, len(view.state.Shards[id].Members)
	if view.isStopped(id) {
		timeout = returnTimeout
	}
	// A catalog that was rebuilt from a summary does not know the members.
	hasMajority := hasState && memberCount > 0 && isMajority(reportedCount, memberCount)
	return isAnyUnread && (!hasMajority || c.uptime < c.lastRegistrationUptime+timeout)
}

// addLoadingSurvivors lets the successors that are still loading serve their messages in the generation next.
func (v *View) addLoadingSurvivors(id wire.ShardID, next *assignment.Shard) {
	for _, successor := range v.listSuccessors(id) {
		if v.isLoading(successor) && !slices.Contains(next.ListArchiveHolders(), successor) {
			next.EarlierSurvivors = append(next.EarlierSurvivors, successor)
			if !v.isStopped(id) {
				// The readers of a lost generation would wait for it, while the others' messages age.
				next.StateOnlySurvivors = append(next.StateOnlySurvivors, successor)
			}
		}
	}
}

// updateLoadedSurvivors removes the brokers that have loaded messages of the shard from its StateOnlySurvivors, and
// records the delay of its archives. It reports whether it has changed shard.
func (v *View) updateLoadedSurvivors(id wire.ShardID, shard *assignment.Shard) bool {
	hasLoaded := func(survivor wire.NodeID) bool {
		return v.nodes[survivor].report.LoadingBytes == 0 && len(v.listArchives(id, survivor)) > 0
	}
	delaySeconds := v.findArchiveDelay(id)
	if delaySeconds <= shard.ArchiveDelaySeconds && !slices.ContainsFunc(shard.StateOnlySurvivors, hasLoaded) {
		return false
	}
	shard.ArchiveDelaySeconds = max(shard.ArchiveDelaySeconds, delaySeconds)
	shard.StateOnlySurvivors = slices.DeleteFunc(slices.Clone(shard.StateOnlySurvivors), hasLoaded)
	return true
}

// findArchiveDelay returns the leader's assignment.ReplicaReport.ArchiveDelaySeconds, or 0.
func (v *View) findArchiveDelay(id wire.ShardID) int64 {
	if !v.state.Shards[id].Inherits {
		return 0
	}
	if leader := v.findLeader(id); leader != nil {
		return leader.ArchiveDelaySeconds
	}
	return 0
}

// describeLoading names the brokers that are reading their files. It requires status.Nodes.
func (v *View) describeLoading(status *Status) {
	var stateNames, messageNames []string
	var loadingBytes int64
	for _, node := range status.Nodes {
		if node.State == NodeLoading {
			stateNames = append(stateNames, node.Name)
		} else if node.LoadingBytes > 0 {
			messageNames, loadingBytes = append(messageNames, node.Name), loadingBytes+node.LoadingBytes
		}
	}
	if len(stateNames) > 0 {
		status.Add(problem.New(problem.Loading,
			"the saved state is being read on %s; if this lasts, check the disk there",
			problem.FormatNames(stateNames)).WithMagnitude("states", len(stateNames)))
	}
	if len(messageNames) > 0 {
		status.Settled = false
		status.Add(problem.New(problem.Loading, "%s of saved messages have yet to be read on %s; "+
			"subscribers wait for those that no broker has read", humanize.IBytes(uint64(loadingBytes)),
			problem.FormatNames(messageNames)).WithMagnitude("messages", len(messageNames)))
	}
}
