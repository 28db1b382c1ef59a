package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// Status summarizes the cluster.
type Status struct {
	problem.Summary
	// Settled means that the catalog has a leader, every shard has all its replicas, no broker is stopping, and no
	// replica or leadership is left to move.
	Settled      bool   `json:"settled"`
	ClusterID    string `json:"cluster_id"`
	Version      uint64 `json:"version"`
	ShardCount   int    `json:"shard_count"`
	ReplicaCount int    `json:"replica_count"`
	// Retention is the retention window in the format of --retention.
	Retention string `json:"retention"`
	// UnderReplicatedShardCount counts the shards with fewer complete, in-sync voters than
	// ReplicaCount, which includes the unavailable ones.
	UnderReplicatedShardCount int `json:"under_replicated_shard_count"`
	// UnavailableShardCount counts the shards that refuse publishes.
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// NoRoomShardCount counts the shards whose repair or drain waits because no broker has the memory for a replica.
	NoRoomShardCount int `json:"no_room_shard_count"`
	// MovingShardCount counts the shards whose members or leader differ from the placement, except for a leader
	// that stands in for a quarantined broker.
	MovingShardCount int           `json:"moving_shard_count"`
	Catalog          CatalogStatus `json:"catalog"`
	// FinalizedVersion is the peer protocol version whose formats the cluster uses.
	FinalizedVersion int          `json:"finalized_version"`
	Nodes            []NodeStatus `json:"nodes"`
	// Events has the oldest first.
	Events []Event `json:"events,omitempty"`
	// recreationTimes has the results of View.findLossTime that are not 0, for History.CompleteStatus.
	recreationTimes []int64
}

// CatalogStatus describes the catalog's Raft group. Leader and Voters are empty unless it is Available.
type CatalogStatus struct {
	Available bool     `json:"available"`
	Leader    string   `json:"leader,omitempty"`
	Voters    []string `json:"voters,omitempty"`
}

// The values of NodeStatus.State.
const (
	NodeUp          = "up"
	NodeLoading     = "loading"
	NodeDraining    = "draining"
	NodeDrained     = "drained"
	NodeUnreachable = "unreachable"
	NodeDown        = "down"
	NodePartitioned = "partitioned"
	NodeLost        = "lost"
)

// NodeStatus describes one node. The counters are zero for a node without the broker role.
type NodeStatus struct {
	Name         string   `json:"name"`
	Roles        []string `json:"roles"`
	Machine      string   `json:"machine"`
	Zone         string   `json:"zone,omitempty"`
	Address      string   `json:"address"`
	AdminAddress string   `json:"admin_address"`
	State        string   `json:"state"`
	// Version and StartedAt are zero if the node is not running, or runs a release that does not report them.
	Version   string    `json:"version,omitempty"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// Reachable is set for the states up, loading, partitioned, draining and drained.
	Reachable bool `json:"reachable"`
	// IsStopping is set for a running broker whose stop has been admitted or has begun.
	IsStopping       bool  `json:"stopping,omitempty"`
	ReplicaCount     int   `json:"replica_count"`
	LeaderCount      int   `json:"leader_count"`
	MemoryBytes      int64 `json:"memory_bytes"`
	MemoryLimitBytes int64 `json:"memory_limit_bytes"`
	// ProjectedMemoryBytes is what the broker would hold after a complete repair of the loss of any one machine.
	ProjectedMemoryBytes int64 `json:"projected_memory_bytes"`
	// MissingBytes is the stored data that the broker has yet to copy.
	MissingBytes int64 `json:"missing_bytes"`
	// LoadingBytes is the size of the saved messages that the broker has yet to read from its files.
	LoadingBytes int64 `json:"loading_bytes,omitempty"`
	// DiskError is the reason why the broker cannot use its data directory. It then has no catalog vote.
	DiskError string `json:"disk_error,omitempty"`
}

// HasRole reports whether the node has the single role.
func (n *NodeStatus) HasRole(role wire.Roles) bool {
	return slices.Contains(n.Roles, role.ListNames()[0])
}

// HasFailed reports whether the node is unreachable or partitioned from its peers.
func (n *NodeStatus) HasFailed() bool { return !n.Reachable || n.State == NodePartitioned }

// NewNodeStatus returns the status of a running node without its counters.
func NewNodeStatus(info wire.NodeInfo) NodeStatus {
	return NodeStatus{
		Name: info.Name, Machine: info.Machine, Zone: info.Zone, Address: info.Address, AdminAddress: info.AdminAddress,
		Roles: info.Roles.ListNames(), State: NodeUp, Reachable: true,
	}
}

// BuildStatus is NewView followed by View.BuildStatus.
func (c *Controller) BuildStatus(now time.Duration, state *State) *Status {
	return c.NewView(now, state).BuildStatus()
}

// BuildStatus summarizes the brokers and the shards. History.CompleteStatus adds the rest.
func (v *View) BuildStatus() *Status {
	state := v.state
	status := &Status{
		ClusterID: fmt.Sprintf("%016x", state.Cluster.ID), Version: state.Version, FinalizedVersion: state.GetFinalizedVersion(),
		ShardCount: state.Cluster.ShardCount, ReplicaCount: state.Cluster.ReplicaCount, Retention: state.Cluster.Retention.String(),
		Catalog: v.buildCatalogStatus(), Summary: problem.NewSummary(), Nodes: make([]NodeStatus, len(state.Brokers)),
	}
	memory := v.measureMemory()
	for index, projectedBytes := range v.newLossProjector(memory).projectMachineLoss() {
		status.Nodes[index] = NewNodeStatus(state.Brokers[index].Info)
		status.Nodes[index].ProjectedMemoryBytes = projectedBytes
	}
	if len(state.Shards) == 0 {
		status.UnavailableShardCount, status.UnderReplicatedShardCount = status.ShardCount, status.ShardCount
	}
	isBlocking, isIncomplete := make([]bool, len(state.Brokers)), make([]bool, len(state.Brokers))
	for id := range state.iterateShardIDs() {
		health := v.getShardHealth(id)
		status.UnavailableShardCount += countIf(!health.isAvailable)
		status.UnderReplicatedShardCount += countIf(!health.isFullyReplicated)
		status.NoRoomShardCount += countIf(v.noRoomShards[id] || !health.isFullyReplicated && memory.isCopyBlocked(id, health))
		status.MovingShardCount += countIf(health.isMoving)
		if lossUnixSeconds := v.findLossTime(id); lossUnixSeconds != 0 {
			status.recreationTimes = append(status.recreationTimes, lossUnixSeconds)
		}
		survivors := append(v.listNeededSurvivors(id), v.listLastArchiveHolders(id, func(broker *Broker) bool { return broker.Draining })...)
		survivors = append(survivors, v.listNeededFileHolders(id)...)
		slices.Sort(survivors)
		for _, survivor := range slices.Compact(survivors) {
			// An archive or a file that is still needed counts as a replica, so that a drain waits for it.
			isMember := slices.ContainsFunc(state.Shards[id].Members, func(member wire.Member) bool { return member.Node == survivor })
			index := v.nodes[survivor].brokerIndex
			status.Nodes[index].ReplicaCount += countIf(!isMember && state.Brokers[index].Info.ID == survivor)
		}
		for _, holder := range v.listAwaitedFileHolders(id) {
			isBlocking[v.nodes[holder].brokerIndex] = true
		}
		for _, survivor := range slices.DeleteFunc(v.listNeededSurvivors(id), v.IsLive) {
			isBlocking[v.nodes[survivor].brokerIndex] = true
		}
		for _, member := range state.Shards[id].Members {
			node := v.nodes[member.Node]
			status.Nodes[node.brokerIndex].ReplicaCount += countIf(state.Brokers[node.brokerIndex].Info.ID == member.Node)
			status.Nodes[node.brokerIndex].LeaderCount += countIf(health.leader != nil && health.leader.Member == member.ID)
			if !health.isAvailable && !node.isLive && !node.isGone {
				isBlocking[node.brokerIndex] = true
			}
			if health.isAvailable && !health.isFullyReplicated && !health.view.isComplete(id, health.leader, member) {
				isIncomplete[node.brokerIndex] = true
			}
		}
	}
	var linkedNames []string
	for index := range state.Brokers {
		v.fillBrokerStatus(&state.Brokers[index], &status.Nodes[index])
		if name := state.Brokers[index].Info.Name; v.CheckUnlinked(name) != nil {
			linkedNames, isBlocking[index] = append(linkedNames, name), false
		}
	}
	status.Settled = status.UnderReplicatedShardCount == 0 && status.MovingShardCount == 0 && status.NoRoomShardCount == 0 && !v.hasPendingTargets &&
		len(v.describeStoppingBrokers(nil)) == 0
	v.describeRollback(status)
	v.describeProblems(status, state.listBrokerNames(isBlocking), state.listBrokerNames(isIncomplete))
	v.describePacedRepair(status)
	v.describeAwaitedBrokers(status)
	v.describeUnlinkedSurvivors(status)
	v.describeAwaitedRestore(status)
	v.describeLoading(status)
	v.describeDivergence(status)
	v.describeLostMessages(status)
	if len(linkedNames) > 0 {
		status.Add(problem.New(problem.BrokerUnreported, "other nodes have links to %s, from which the catalog has no report; "+
			"check the log and the peer port's network there", strings.Join(linkedNames, ", ")))
	}
	status.Add(problem.NewList(problem.DiskFailed, v.describeFailedDisks())...)
	status.Add(problem.NewList(problem.DiskSlow, v.describeSlowDisks())...)
	status.Add(problem.NewList(problem.Configuration, state.listZoneProblems())...)
	if !v.HasLeader() {
		// Only a leader knows voters. It still leads, so most of them have answered it within Raft's lease.
		status.MarkCatalogUnavailable(len(v.voters) > 0)
	}
	return status
}

// MarkCatalogUnavailable records, as the first problem, that the catalog has no leader that can commit.
// hasVoterMajority means that most of its voters are running.
func (s *Status) MarkCatalogUnavailable(hasVoterMajority bool) {
	s.Settled, s.Catalog = false, CatalogStatus{}
	advice := "restart its voters, and only if most of them have lost their data directories, use `hivelane recover --catalog`"
	if slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.DiskError != "" }) {
		advice = "repair the failed disks or make room on them, and their brokers vote again without a restart"
	} else if hasVoterMajority {
		advice = "most of its voters are running, so they elect one within seconds if they reach each other"
	}
	isReplaced := func(listed problem.Problem) bool { return listed.Reason == problem.CatalogUnavailable }
	others := slices.DeleteFunc(s.ProblemDetails, isReplaced)
	s.Summary = problem.NewSummary(
		problem.New(problem.CatalogUnavailable, "the catalog has no reachable leader, so repairs and rebalancing wait; %s", advice))
	s.Add(others...)
}

func (s *State) listBrokerNames(isSelected []bool) (names []string) {
	for index, broker := range s.Brokers {
		if isSelected[index] {
			names = append(names, broker.Info.Name)
		}
	}
	return names
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (v *View) buildCatalogStatus() CatalogStatus {
	status := CatalogStatus{Available: true}
	for _, voter := range v.voters {
		name := fmt.Sprintf("directory %016x", voter)
		if broker := v.state.FindBrokerByDirectory(voter); broker != nil {
			name = broker.Info.Name
		}
		status.Voters = append(status.Voters, name)
		if voter == v.leader {
			status.Leader = name
		}
	}
	slices.Sort(status.Voters)
	return status
}

func (v *View) fillBrokerStatus(broker *Broker, status *NodeStatus) {
	node := v.nodes[broker.Info.ID]
	status.Reachable, status.IsStopping = node.isLive, node.isStopping
	switch {
	case broker.Lost:
		status.State = NodeLost
	case node.isSlowToLoad:
		status.State = NodeLoading
	case broker.Down && (!node.isLive || node.hasJustReturned):
		status.State, status.Reachable = NodeDown, false
	case !node.isLive:
		status.State = NodeUnreachable
	case broker.Down:
		status.State = NodePartitioned
	case broker.Draining && status.ReplicaCount > 0:
		status.State = NodeDraining
	case broker.Draining:
		status.State = NodeDrained
	}
	if node.isLive {
		status.DiskError, status.LoadingBytes = node.report.DiskError, node.report.LoadingBytes
		status.MemoryBytes, status.MemoryLimitBytes = node.report.MemoryBytes, node.report.MemoryLimitBytes
		for index := range node.report.Replicas {
			status.MissingBytes += node.report.Replicas[index].MissingBytes
		}
	}
}

func (v *View) describeProblems(status *Status, blockingNames, incompleteNames []string) {
	state := v.state
	addProblem := func(reason problem.Reason, magnitude int, format string, values ...any) {
		status.Add(problem.New(reason, format, values...).WithMagnitude("", magnitude))
	}
	if machineCount := state.countIncludedMachines(); machineCount < status.ReplicaCount {
		addProblem(problem.TooFewMachines, 1,
			"too few machines: shards of %d replicas need brokers on %d distinct machines, but only %d can take replicas",
			status.ReplicaCount, status.ReplicaCount, machineCount)
	}
	if len(state.Shards) == 0 {
		addProblem(problem.ShardsUnavailable, status.ShardCount,
			"the shards are not placed yet, so publishes are refused; "+
				"the catalog waits for its %d founders and for any other broker that is joining (%d brokers so far)",
			state.FounderCount, len(state.Brokers))
		return
	}
	switch {
	case status.UnavailableShardCount == 0:
	case v.IsRolledBack():
		// The brokers in blockingNames may be running witnesses, with the last copies of acknowledged messages.
		addProblem(problem.ShardsUnavailable, status.UnavailableShardCount,
			"%d shards are unavailable or have no report until the catalog is rebuilt", status.UnavailableShardCount)
	case len(blockingNames) > 0:
		addProblem(problem.ShardsUnavailable, status.UnavailableShardCount,
			"%d shards are unavailable and have unreachable replicas on %s; %s",
			status.UnavailableShardCount, strings.Join(blockingNames, ", "),
			state.adviseOnBlockingBrokers(blockingNames))
	default:
		addProblem(problem.ShardsUnavailable, status.UnavailableShardCount,
			"%d shards are unavailable until they elect a leader, or are re-created and have copied their survivors' state", status.UnavailableShardCount)
	}
	if status.NoRoomShardCount > 0 {
		addProblem(problem.NoRoom, status.NoRoomShardCount,
			"%d shards cannot be repaired or drained: no broker has room for a replica below %d%% of its --memory-limit, "+
				"and a missing replica counts as a failure; add brokers or memory, or see `hivelane usage`",
			status.NoRoomShardCount, assignment.PlacementPercent)
	}
	if count := v.misplacedShardCount; count > 0 {
		status.Add(problem.New(problem.NoRoom, "%d shards have too many replicas in one zone, since another zone has no room below %d%% "+
			"of its --memory-limit; add brokers or memory there", count, assignment.PlacementPercent).WithMagnitude("zones", count))
	}
	if count := status.UnderReplicatedShardCount - status.UnavailableShardCount; count > 0 {
		addProblem(problem.ShardsUnderReplicated, count,
			"%d available shards have fewer than %d complete replicas; those on %s are unreachable, behind or still copying",
			count, status.ReplicaCount, problem.FormatNames(incompleteNames))
	}
}

// adviseOnBlockingBrokers offers no recovery for a broker that has exited in a shutdown, whose files have all its data.
func (s *State) adviseOnBlockingBrokers(names []string) string {
	var savedNames, failedNames, advice []string
	for _, name := range names {
		if broker, _ := s.FindBroker(name); broker.Shutdown == ShutdownExiting {
			savedNames = append(savedNames, name)
		} else {
			failedNames = append(failedNames, name)
		}
	}
	if len(savedNames) > 0 {
		advice = append(advice, fmt.Sprintf("a shutdown has saved the replicas of %s, so start those brokers with "+
			"their data directories", problem.FormatNames(savedNames)))
	}
	if len(failedNames) > 0 {
		advice = append(advice, fmt.Sprintf("restore those processes, restart them with their data directories, "+
			"or give up their replicas with `hivelane recover %s`", strings.Join(failedNames, " ")))
	}
	return strings.Join(advice, "; otherwise ")
}

// TopicStatus describes the group that holds a topic.
type TopicStatus struct {
	Topic string       `json:"topic"`
	Shard wire.ShardID `json:"shard"`
	// ShardKey is the key that selects Shard, or empty if the whole name does.
	ShardKey   string          `json:"shard_key,omitempty"`
	Generation wire.Generation `json:"generation"`
	Available  bool            `json:"available"`
	// Leader is empty while the group has none.
	Leader string `json:"leader"`
	// Replicas are the voters, in order of leader preference. Without a leader they are the target.
	Replicas []string `json:"replicas"`
	InSync   []string `json:"in_sync"`
	// Target is the placement that the group is moving to, or has reached.
	Target []string `json:"target"`
}

// BuildTopicStatus describes the group of a valid topic name.
func (v *View) BuildTopicStatus(topic string) *TopicStatus {
	id := v.state.Cluster.FindShard([]byte(topic))
	status := &TopicStatus{Topic: topic, Shard: id, Replicas: []string{}, InSync: []string{}, Target: []string{}}
	status.ShardKey, _ = v.state.Cluster.ShardKeys.Match([]byte(topic))
	if len(v.state.Shards) == 0 {
		return status
	}
	health := v.getShardHealth(id)
	v = health.view
	shard := &v.state.Shards[id]
	status.Generation, status.Available = shard.Generation, health.isAvailable
	for _, member := range shard.Target {
		status.Target = append(status.Target, v.getBrokerOf(member).Info.Name)
	}
	if health.leader == nil {
		status.Replicas = status.Target
		return status
	}
	outgoing := slices.DeleteFunc(slices.Clone(shard.Members), func(member wire.Member) bool { return slices.Contains(shard.Target, member) })
	for _, member := range slices.Concat(shard.Target, outgoing) {
		name := v.getBrokerOf(member).Info.Name
		if member.ID == health.leader.Member {
			status.Leader = name
		}
		if slices.Contains(health.leader.Voters, member.ID) {
			status.Replicas = append(status.Replicas, name)
		}
		if v.isInSync(id, health.leader, member) {
			status.InSync = append(status.InSync, name)
		}
	}
	return status
}

// describeLostMessages adds a problem to status if a shard has lost stored messages although it kept its majority.
func (v *View) describeLostMessages(status *Status) {
	shardCount := 0
	for id := range v.state.iterateShardIDs() {
		shardCount += countIf(slices.ContainsFunc(v.state.Shards[id].Members, func(member wire.Member) bool {
			replica := v.findLiveReplica(id, member)
			return replica != nil && replica.HasLostMessages
		}))
	}
	if shardCount > 0 {
		status.Add(problem.New(problem.MessagesLost,
			"%d shards lost their last complete replica during a repair or a restart, and with it stored messages; "+
				"subscribers that miss some get a gap notice", shardCount).WithMagnitude("repair", shardCount))
	}
}
