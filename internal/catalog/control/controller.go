package control

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// ReportInterval is the longest time between two reports of a running broker.
	ReportInterval = time.Second
	// SilenceTimeout is the age at which a report no longer counts as evidence of anything.
	SilenceTimeout = 5 * ReportInterval / 2
	// PlanInterval is the longest time between two Plan calls.
	PlanInterval = 250 * time.Millisecond
	// DefaultRepairDelay outlasts an ordinary process restart, so that one moves no data to other brokers.
	DefaultRepairDelay = 4 * time.Second
	// maxUptimeStep is the most that one gap between calls adds to the controller's uptime. A paused
	// controller has heard nobody, which says nothing about the brokers.
	maxUptimeStep = 2 * PlanInterval
)

// Options are the controller's delays, and its hook for long computations.
type Options struct {
	// RepairDelay is how long a broker must be unreachable before its replicas are rebuilt elsewhere.
	// Half of it is how long a reporting broker may lack a session that no congestion explains.
	RepairDelay time.Duration
	// MassFailureDelay replaces a shorter RepairDelay when congestion or a network fault is more likely than
	// a crash: half of the brokers or more are unreachable, or most of a zone, or the broker still has slow sessions
	// to most machines.
	MassFailureDelay time.Duration
	// RebalanceDelay is how long no broker must have joined before a rebalance, so that a batch of new
	// brokers causes only one. MaxRebalanceDelay bounds the total wait.
	RebalanceDelay    time.Duration
	MaxRebalanceDelay time.Duration
	// RunUnlocked, if set, calls compute, which takes up to a second in a large cluster and does not use the Controller.
	// The caller of Plan may pass reports and build views meanwhile, so that no live broker looks silent.
	RunUnlocked func(compute func())
}

// NewDefaultOptions returns the production delays.
func NewDefaultOptions() Options {
	return Options{
		RepairDelay:       DefaultRepairDelay,
		MassFailureDelay:  30 * time.Second,
		RebalanceDelay:    2 * time.Second,
		MaxRebalanceDelay: 20 * time.Second,
	}
}

// Controller plans changes during one term of one catalog leader. All that it holds is rebuilt from
// reports, so a new leader starts with a new Controller. The caller must commit each returned Change
// before the next call that returns one, or discard the Controller.
type Controller struct {
	options          Options
	startUnixSeconds int64
	// unixSeconds is the wall clock at the last call of Plan, or at the start.
	unixSeconds int64
	// uptime is the time that the controller has been running, without its pauses.
	uptime, lastCallAt time.Duration
	// lastRegistrationUptime is that of the last registration, or of the last end of a broker's loading (loading.go).
	lastRegistrationUptime time.Duration
	observations           map[wire.NodeID]*observation
	// partitionedSince has the uptime from which each broker that lacks links has been a candidate for Down.
	partitionedSince map[wire.NodeID]time.Duration
	// brokenSince has the uptime at which both ends reported each link as broken, until neither does.
	brokenSince map[[2]wire.NodeID]time.Duration
	// linkedUptimes has the last uptime at which most machines had a session to each candidate for Down.
	linkedUptimes map[wire.NodeID]time.Duration
	// zoneLossUptimes has the last uptime at which each zone was lost (recordLostZones).
	zoneLossUptimes map[string]time.Duration
	// voters and leader are the data directories in the catalog's Raft configuration.
	voters []uint64
	leader uint64

	// plannedState is the state that Plan saw last, and hasNewEvidence is set until Plan has examined
	// the latest reports.
	plannedState   *State
	hasNewEvidence bool
	// nextDeletionUptime is the earliest uptime for the next deletion of members.
	nextDeletionUptime time.Duration
	hasArrivingBroker  bool
	// isPlacementStale is set from a change of the brokers until the targets reflect it.
	isPlacementStale bool
	// pendingShards get their targets from groups, a batch at a time from nextBatchUptime on.
	pendingShards   []wire.ShardID
	groups          [][]slot
	nextBatchUptime time.Duration
	pacer           repairPacer
	// deferredShards need a new target but have no leader to adopt it, or await the first report or the exit of its broker.
	deferredShards []wire.ShardID
	// noRoomShards need a replica for which no broker has the memory. Views share the map, so it is never modified.
	noRoomShards map[wire.ShardID]bool
	// misplacedShardCount counts the shards with a replica that is outside its zone for lack of memory.
	misplacedShardCount int
	// isLimitedByMemory makes the placement try again at nextRoomRetryUptime.
	isLimitedByMemory   bool
	nextRoomRetryUptime time.Duration
	// isRebalancePending is set while a rebalance waits for its delay, which began at rebalancePendingSince.
	isRebalancePending                bool
	rebalancePendingSince, lastJoinAt time.Duration
}

// observation is what the controller knows first hand about one incarnation.
type observation struct {
	isConnected   bool
	contactAt     time.Duration
	contactUptime time.Duration
	// liveSince is the time of the first contact after the latest silence.
	liveSince time.Duration
	report    assignment.Report
	// slowLinksUptime is the uptime of the last report without HasFastLinks.
	slowLinksUptime time.Duration
	queues          queueHistory
	// stepUptime is the uptime at which the broker last got paced members.
	stepUptime time.Duration
	// voterDigest identifies the catalog configuration in the broker's own Raft log.
	voterDigest uint64
}

// NewController returns a controller that has heard from no broker. unixSeconds is the wall clock at
// or after the start of the process.
func NewController(options Options, now time.Duration, unixSeconds int64) *Controller {
	if options.RunUnlocked == nil {
		options.RunUnlocked = func(compute func()) { compute() }
	}
	return &Controller{
		options:          options,
		startUnixSeconds: unixSeconds,
		unixSeconds:      unixSeconds,
		lastCallAt:       now,
		lastJoinAt:       now,
		observations:     map[wire.NodeID]*observation{},
		brokenSince:      map[[2]wire.NodeID]time.Duration{},
		zoneLossUptimes:  map[string]time.Duration{},
		linkedUptimes:    map[wire.NodeID]time.Duration{},
	}
}

func (c *Controller) advanceUptime(now time.Duration) {
	c.uptime += min(now-c.lastCallAt, maxUptimeStep)
	c.lastCallAt = now
}

// recordContact notes that node has just been heard on an open session.
func (c *Controller) recordContact(now time.Duration, node wire.NodeID) *observation {
	c.advanceUptime(now)
	c.hasNewEvidence = c.hasNewEvidence || !c.isLive(now, node)
	o := c.observations[node]
	if o == nil {
		o = &observation{}
		c.observations[node] = o
	}
	if !c.isLive(now, node) {
		o.liveSince = now
	}
	o.isConnected, o.contactAt, o.contactUptime = true, now, c.uptime
	return o
}

// HandleReport records a broker's latest report, which also serves as its heartbeat. It returns whether
// Plan has something new to examine.
func (c *Controller) HandleReport(now time.Duration, report assignment.Report) bool {
	o := c.recordContact(now, report.Node)
	if report.TableVersion != o.report.TableVersion || report.IsStopping != o.report.IsStopping || !slices.EqualFunc(report.Replicas, o.report.Replicas, AreReplicasEquivalent) {
		c.hasNewEvidence = true
	}
	if report.PurgedVersion != o.report.PurgedVersion || report.UnsavedPurgeVersion != o.report.UnsavedPurgeVersion {
		c.hasNewEvidence = true
	}
	if report.ListsArchives && !o.report.ListsArchives {
		c.lastRegistrationUptime = c.uptime
	}
	c.hasNewEvidence = c.hasNewEvidence || (report.LoadingBytes == 0 && o.report.LoadingBytes > 0)
	if !report.HasFastLinks {
		o.slowLinksUptime = c.uptime
	}
	o.queues.addReport(c.uptime, &report, c.pacer.isActive)
	o.report = report
	return c.hasNewEvidence
}

// HandleDisconnect records that a broker's session has closed.
func (c *Controller) HandleDisconnect(node wire.NodeID) {
	if o := c.observations[node]; o != nil {
		o.isConnected = false
	}
}

// AreReplicasEquivalent compares the fields that the controller reads. RetainedBytes changes with every
// message and is left out.
func AreReplicasEquivalent(a, b assignment.ReplicaReport) bool {
	return a.Shard == b.Shard && a.Generation == b.Generation && a.Member == b.Member && a.Term == b.Term &&
		a.Leader == b.Leader && a.LastTerm == b.LastTerm && a.LastIndex == b.LastIndex && a.FloorTerm == b.FloorTerm && a.FloorIndex == b.FloorIndex &&
		a.TargetVersion == b.TargetVersion && a.Converged == b.Converged && a.Fenced == b.Fenced && a.MissingBytes == b.MissingBytes &&
		a.IsDiverged == b.IsDiverged && a.IsInheriting == b.IsInheriting && a.HasLostMessages == b.HasLostMessages && a.LostLeader == b.LostLeader &&
		a.HasArchivedMessages == b.HasArchivedMessages && a.HasAllArchives == b.HasAllArchives &&
		a.ArchiveDelaySeconds == b.ArchiveDelaySeconds && a.HasMissedStop == b.HasMissedStop &&
		a.KeepsLeadership == b.KeepsLeadership && slices.Equal(a.Voters, b.Voters) && slices.Equal(a.OldVoters, b.OldVoters) && slices.Equal(a.InSync, b.InSync)
}

func (c *Controller) isLive(now time.Duration, node wire.NodeID) bool {
	o := c.observations[node]
	return o != nil && o.isConnected && now-o.contactAt <= SilenceTimeout
}

// getSilence returns for how long the running controller has not heard from node.
func (c *Controller) getSilence(node wire.NodeID) time.Duration {
	if o := c.observations[node]; o != nil {
		return c.uptime - o.contactUptime
	}
	return c.uptime
}

// Plan returns the next change, or nil. After committing a change, the caller calls Plan again.
func (c *Controller) Plan(now time.Duration, unixSeconds int64, state *State) *Change {
	c.advanceUptime(now)
	c.unixSeconds = unixSeconds
	c.observeState(now, state)
	if c.isShuttingDown(now, state) {
		return nil
	}
	if change := c.planFinalization(state); change != nil {
		return change
	}
	if change := c.planLiveness(now, state); change != nil {
		return change
	}
	if len(state.Shards) == 0 {
		return c.planFirstPlacement(now, unixSeconds, state)
	}
	isRebalanceDue := c.isRebalancePending && c.canRebalance(now, state)
	// The room that the placement found for a paced shard may be gone by its step.
	isRoomRetryDue := (c.isLimitedByMemory || len(c.pacer.shards) > 0) && c.uptime >= c.nextRoomRetryUptime
	isPlacementDue := c.isPlacementStale || isRebalanceDue || isRoomRetryDue
	isStepDue := len(c.pacer.shards) > 0 && c.uptime >= c.pacer.nextCheckUptime
	if !c.hasNewEvidence && !isPlacementDue && !isStepDue {
		return nil
	}
	c.hasNewEvidence = false
	view := c.NewView(now, state)
	change := state.newChange()
	if change.EndedPurges = view.listEndedPurges(); len(change.EndedPurges) > 0 {
		return change
	}
	resets := c.planMembers(view, unixSeconds, change)
	if len(change.Shards) > 0 {
		return change
	}
	hasDeferredLeader := slices.ContainsFunc(c.deferredShards, func(id wire.ShardID) bool { return view.findLeader(id) != nil })
	if len(resets) > 0 || len(c.pendingShards) == 0 && (isPlacementDue || hasDeferredLeader) {
		c.planPlacement(now, view, resets, change)
	}
	c.planTargetBatch(view, change)
	// Until the last change has committed, a status must not take the old targets for final.
	c.isPlacementStale = len(change.Shards)+len(c.pendingShards) > 0
	if !c.isPlacementStale {
		c.planPacedTargets(view, change)
		c.isPlacementStale = len(change.Shards) > 0 && len(c.pacer.shards) == 0
	}
	if len(change.Shards) > 0 {
		return change
	}
	return nil
}

// observeState notes what has changed since the last call.
func (c *Controller) observeState(now time.Duration, state *State) {
	previous := c.plannedState
	if previous == state {
		return
	}
	c.plannedState, c.hasNewEvidence = state, true
	if previous != nil && slices.Equal(previous.Brokers, state.Brokers) {
		return
	}
	c.isPlacementStale, c.pendingShards = true, nil
	observations := make(map[wire.NodeID]*observation, len(state.Brokers))
	for _, broker := range state.Brokers {
		if o := c.observations[broker.Info.ID]; o != nil {
			observations[broker.Info.ID] = o
		}
		if previous != nil {
			if old, exists := previous.FindBroker(broker.Info.Name); !broker.isExcluded() && (!exists || old.isExcluded()) {
				c.lastJoinAt = now
			}
		}
	}
	c.observations = observations
}

func (b *Broker) isExcluded() bool { return b.Down || b.Draining }
