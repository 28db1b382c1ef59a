package control

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// View joins a State with the reports at one instant. It shares nothing mutable with its Controller, and
// is safe for concurrent use after Include.
type View struct {
	// IsSavedSummary is set if state is only a broker's summary. The catalog may then still return with its members.
	IsSavedSummary bool

	state *State
	nodes map[wire.NodeID]nodeView
	// voters and leader are the catalog's; voters is empty if the caller manages no Raft group.
	voters              []uint64
	leader              uint64
	hasPendingTargets   bool
	noRoomShards        map[wire.ShardID]bool
	misplacedShardCount int
	// pacedShardCount and queueingNames are from the repairPacer.
	pacedShardCount int
	queueingNames   []string
	unixSeconds     int64
	uptime          time.Duration
	// awaitedNames is the result of Controller.listAwaitedBrokers.
	awaitedNames   []string
	hasSavedShards bool
	// earlier is set by Include.
	earlier *View
	// These results are computed once, because hundreds of starting brokers ask for them.
	isInconclusive    func() bool
	checkClusterReady func() error
}

// nodeView describes one incarnation. The zero value is neither live nor gone.
type nodeView struct {
	// brokerIndex locates the record of the incarnation's name in State.Brokers.
	brokerIndex int
	isLive      bool
	// hasJustReturned is set while a process that was silent may still be dialing its peers.
	hasJustReturned bool
	// isSlowToLoad is set for a live process that has been reading its states for longer than ReportInterval.
	isSlowToLoad bool
	// isStopping is set for a live process that is about to exit.
	isStopping bool
	// isGone means provably gone or declared lost.
	isGone bool
	// report is the latest one, however old.
	report      assignment.Report
	voterDigest uint64
}

// NewView returns the controller's knowledge of state. The brokers in unresponsive count as not live,
// whatever they reported earlier.
func (c *Controller) NewView(now time.Duration, state *State, unresponsive ...wire.NodeID) *View {
	view := &View{
		state:               state,
		nodes:               make(map[wire.NodeID]nodeView, len(state.Brokers)+len(state.Predecessors)),
		voters:              c.voters,
		leader:              c.leader,
		hasPendingTargets:   c.hasPendingTargets(state),
		noRoomShards:        c.noRoomShards,
		misplacedShardCount: c.misplacedShardCount,
		pacedShardCount:     len(c.pacer.shards),
		queueingNames:       c.pacer.queueingNames,
		unixSeconds:         c.unixSeconds,
		uptime:              c.uptime,
	}
	view.isInconclusive, view.checkClusterReady = sync.OnceValue(view.findInconclusiveShard), sync.OnceValue(view.checkFailureTolerance)
	for index, broker := range state.Brokers {
		id := broker.Info.ID
		node := nodeView{brokerIndex: index, isGone: broker.Lost, isLive: !broker.Lost && c.isLive(now, id) && !slices.Contains(unresponsive, id)}
		if o := c.observations[id]; o != nil {
			node.report, node.voterDigest = o.report, o.voterDigest
			view.hasSavedShards = view.hasSavedShards || len(o.report.SavedShards) > 0
			node.isStopping = node.isLive && o.report.IsStopping
			node.isSlowToLoad = node.isLive && !o.report.ListsArchives && now-o.liveSince > ReportInterval
			node.hasJustReturned = o.liveSince > 0 && now-o.liveSince < SilenceTimeout
			if now-o.contactAt > state.Cluster.Retention {
				node.report.Archives = nil // Their messages have expired since.
			}
		}
		view.nodes[id] = node
	}
	for _, predecessor := range state.Predecessors {
		// A name cannot be removed while it has a predecessor.
		index, _ := state.findBrokerIndex(predecessor.Name)
		view.nodes[predecessor.Node] = nodeView{brokerIndex: index, isGone: predecessor.Gone}
	}
	view.awaitedNames = c.listAwaitedBrokers(view)
	return view
}

// hasPendingTargets reports whether Plan may yet change targets for the current set of brokers.
func (c *Controller) hasPendingTargets(state *State) bool {
	return c.isRebalancePending || c.isPlacementStale || len(c.deferredShards)+len(c.pacer.shards) > 0 ||
		c.plannedState == nil || !slices.Equal(c.plannedState.Brokers, state.Brokers)
}

func (v *View) getBrokerOf(member wire.Member) *Broker {
	return &v.state.Brokers[v.nodes[member.Node].brokerIndex]
}

// findReplica returns the member's latest report, however old, or nil.
func (v *View) findReplica(id wire.ShardID, member wire.Member) *assignment.ReplicaReport {
	replicas := v.nodes[member.Node].report.Replicas
	index := sort.Search(len(replicas), func(index int) bool { return replicas[index].Shard >= id })
	if index == len(replicas) {
		return nil
	}
	if replica := &replicas[index]; replica.Shard == id && replica.Member == member.ID && replica.Generation == v.state.Shards[id].Generation {
		return replica
	}
	return nil
}

// findLiveReplica is findReplica for live brokers only.
func (v *View) findLiveReplica(id wire.ShardID, member wire.Member) *assignment.ReplicaReport {
	if !v.nodes[member.Node].isLive {
		return nil
	}
	return v.findReplica(id, member)
}

// findLeader returns the report of the shard's live leader with the highest term, or nil.
func (v *View) findLeader(id wire.ShardID) *assignment.ReplicaReport {
	shard := &v.state.Shards[id]
	if shard.Fenced {
		return nil
	}
	var leader *assignment.ReplicaReport
	for _, member := range shard.Members {
		replica := v.findLiveReplica(id, member)
		if replica != nil && replica.Leader == member.ID && (leader == nil || replica.Term > leader.Term) {
			leader = replica
		}
	}
	return leader
}

// hasAllMessages reports whether the member is live and holds all stored messages.
func (v *View) hasAllMessages(id wire.ShardID, member wire.Member) bool {
	replica := v.findLiveReplica(id, member)
	return replica != nil && len(replica.Voters) > 0 && replica.MissingBytes == 0
}

// hasQuorum reports whether the members that satisfy isAvailable are a majority of both halves of the
// replica's configuration. A voter that is no longer on record is never available.
func hasQuorum(shard *assignment.Shard, replica *assignment.ReplicaReport, isAvailable func(wire.Member) bool) bool {
	voterCount, oldVoterCount := 0, 0
	for _, member := range shard.Members {
		if !isAvailable(member) {
			continue
		}
		if slices.Contains(replica.Voters, member.ID) {
			voterCount++
		}
		if slices.Contains(replica.OldVoters, member.ID) {
			oldVoterCount++
		}
	}
	return isMajority(voterCount, len(replica.Voters)) && (len(replica.OldVoters) == 0 || isMajority(oldVoterCount, len(replica.OldVoters)))
}

func isMajority(count, total int) bool { return 2*count > total }

func countMatches[T any](values []T, matches func(T) bool) int {
	count := 0
	for _, value := range values {
		if matches(value) {
			count++
		}
	}
	return count
}
