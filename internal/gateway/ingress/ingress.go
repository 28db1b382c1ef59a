// Package ingress forwards publishes and other commands to the leaders of their shards.
//
// Every accepted proposal gets exactly one result. The proposer owns the payload and the retries:
// ingress keeps only a small record of a forwarded proposal, and answers StatusRetry once its result
// may have been lost. Proposals for one shard are forwarded in the order of their acceptance.
//
// The package is sans-I/O and runs on the driver's goroutine.
package ingress

import (
	"log/slog"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

// proposalsPerPoll bounds the retries and the held proposals that one Poll handles to about 100 µs.
const proposalsPerPoll = 512

// Config holds the dependencies of an Ingress.
type Config struct {
	Clock  *stream.Clock
	Links  *link.Manager
	Routes *route.Table
	Logger *slog.Logger
}

// Tag is returned with a proposal's result. Ingress does not interpret it.
type Tag struct {
	Counter uint64
	Attempt uint16
}

// Sink is a proposer. Its methods may call Publish and Propose, and may run after its connection
// has closed.
type Sink interface {
	// HandleResult answers one proposal; a refusal can arrive before Publish or Propose returns.
	// value is the answer to a CommandRecord or the text of a refusal, valid only during the call.
	HandleResult(tag Tag, status wire.Status, position wire.Position, value []byte)
	// ResumeProposals is called once for each call of Publish or Propose that returned false.
	ResumeProposals()
}

// Statistics are the counters of an Ingress.
type Statistics struct {
	// PublishCount counts the valid attempts.
	PublishCount uint64
	// ResultCounts is indexed by wire.Status.
	ResultCounts [256]uint64
	PendingCount int
	HeldBytes    int
	// BackpressureCount is the number of times that a proposer was told to wait.
	BackpressureCount uint64
	// AcknowledgmentLatency has one in latencySampleInterval of the times from forwarding to acknowledgment.
	AcknowledgmentLatency telemetry.Histogram
}

// shardState fills two cache lines. A proposal and its result need only the first.
type shardState struct {
	pending pendingList
	// leader and isAnsweredLocally are copies from the route table. leader is nil if the shard has no reachable one.
	leader link.Session
	// window is that of the shard's leader, or nil. It includes pendingCost.
	window      *Window
	pendingCost int64
	// acknowledgedCookie and acknowledgedAt describe the shard's latest acknowledgment.
	acknowledgedCookie uint64
	acknowledgedAt     time.Duration
	generation         wire.Generation
	// timeoutCount is the number of timeouts since the last timely acknowledgment.
	timeoutCount      uint8
	isAnsweredLocally bool
	isAbandoning      bool

	// Pending proposals up to abandonedCookie are about to be answered StatusRetry.
	abandonedCookie uint64
	leaderlessSince time.Duration
	// generationSince is the time at which this node learned of generation.
	generationSince time.Duration
	// held is nil unless proposals wait for the leader.
	held *holdQueue
	_    [32]byte
}

// Ingress is a node's publishing tier.
type Ingress struct {
	clock  *stream.Clock
	links  *link.Manager
	routes *route.Table
	logger *slog.Logger

	shards  []shardState
	pending pendingTable
	// latestGenerationSince is the maximum over shards.
	latestGenerationSince time.Duration
	// abandoning lists the shards with isAbandoning, and holding those with a holdQueue.
	abandoning     fifo.Queue[wire.ShardID]
	holding        []wire.ShardID
	timeoutCheckAt time.Duration
	heldLimitBytes int
	// stampedHeaders is scratch space for the headers of a message with an expiry.
	stampedHeaders wire.Headers
	watches        []*RefusalWatch

	windows windowTable

	congestedLinks []congestedLink
	// pendingWaiters wait for the pending table to have room.
	pendingWaiters fifo.Queue[Sink]

	statistics Statistics
}

// New returns an Ingress and registers its frame handler.
func New(config Config) *Ingress {
	i := &Ingress{
		clock: config.Clock, links: config.Links, routes: config.Routes, logger: config.Logger,
		shards: make([]shardState, config.Routes.GetCluster().ShardCount), pending: newPendingTable(), heldLimitBytes: maxHeldBytes,
		windows: windowTable{byLeader: make(map[wire.NodeID]*Window)},
	}
	for shard := range i.shards {
		i.shards[shard].leaderlessSince = i.clock.Now
	}
	config.Links.Handle(wire.TypeResult, i.handleResult)
	config.Links.AddPrefetcher(i.prefetchResults)
	config.Routes.Observe(i)
	return i
}

// FindShard returns the shard that holds a topic. A record's key needs wire.HashToShard.
func (i *Ingress) FindShard(name []byte) wire.ShardID { return i.routes.FindShard(name) }

// CountMessages returns the number of valid publish attempts so far.
func (i *Ingress) CountMessages() uint64 { return i.statistics.PublishCount }

// HasPendingProposals reports whether any proposal awaits its result.
func (i *Ingress) HasPendingProposals() bool { return i.pending.count > 0 }

// GetStatistics returns the current counters.
func (i *Ingress) GetStatistics() Statistics {
	statistics := i.statistics
	statistics.PendingCount = i.pending.count
	return statistics
}

// HandleRouteChange implements route.Observer.
func (i *Ingress) HandleRouteChange(change route.Change) {
	state := &i.shards[change.Shard]
	if state.leader != nil {
		state.leaderlessSince = i.clock.Now
	}
	if state.leader = i.routes.GetLeader(change.Shard); state.leader != nil {
		state.isAnsweredLocally = i.routes.IsAnsweredLocally(change.Shard)
		i.windows.assignShard(i.clock.Now, state, i.routes.GetRoute(change.Shard).Leader)
	} else {
		i.windows.assignShard(i.clock.Now, state, 0)
	}
	if generation := i.routes.GetRoute(change.Shard).Generation; generation != state.generation {
		state.generation, state.generationSince, i.latestGenerationSince = generation, i.clock.Now, i.clock.Now
	}
	// A silent link can cause a timeout just before its session ends. That says nothing about the shard's speed.
	if change.IsNewTerm || change.IsSessionEnd || state.leader == nil {
		state.timeoutCount = 0
	}
	// A shard that times out is too slow for the extra load of a retry. If its leader stays, the
	// results will most likely still come, and the timeout covers the others.
	if change.IsInterruption && state.timeoutCount == 0 {
		i.abandonProposals(change.Shard, i.pending.lastCookie)
	}
}

// Poll answers interrupted proposals, forwards held ones and ends backpressure. It returns the next deadline.
func (i *Ingress) Poll() time.Duration {
	if i.pending.count > 0 && i.clock.Now >= i.timeoutCheckAt {
		i.checkTimeouts()
	}
	i.answerAbandonedProposals()
	i.resumeWaiters()
	deadline := i.releaseHeldProposals()
	switch {
	case i.abandoning.Len() > 0 || i.canResumePendingWaiter():
		return i.clock.Now
	case len(i.congestedLinks) > 0:
		return min(deadline, i.clock.Now+congestionCheckInterval)
	case i.pending.count > 0:
		return min(deadline, i.timeoutCheckAt)
	}
	return deadline
}

func (i *Ingress) answer(sink Sink, tag Tag, status wire.Status, position wire.Position, value []byte) {
	i.statistics.ResultCounts[status]++
	sink.HandleResult(tag, status, position, value)
}
