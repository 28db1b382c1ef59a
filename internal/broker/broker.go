// Package broker is the tier that stores and orders messages. It holds a replica of each shard that
// the catalog assigns to it, answers proposals, serves feeds and fetches, and announces routes.
//
// Subscriptions are not replicated. In exchange, a feed never loses a message silently: whatever
// would skip one closes the feed, and egress opens it again from its cursor.
//
// The package is sans-I/O and runs on the driver's goroutine.
package broker

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/replica"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// Config holds a broker's settings. A zero field selects its default.
type Config struct {
	// MemoryLimitBytes bounds messages, tables, logs, feeds, snapshots and send queues. The default is 1 GiB.
	MemoryLimitBytes int64
	// TopicQuotaBytes bounds one topic's stored messages. The default is a quarter of the smallest
	// memory limit in the topic's group.
	TopicQuotaBytes int64
	// RelayFanOut is the number of egress nodes from which a topic is hot, and the number of other hosts
	// that the broker then feeds itself. The default is 16.
	RelayFanOut int
	Save        SaveConfig
	// OnHeap keeps stored messages on the Go heap, for simulations that never close their brokers.
	OnHeap bool
	// IgnoresAbsentBrokers lets no unreachable member limit its groups, so that a simulation can fill them.
	IgnoresAbsentBrokers bool
	// LimitHeap, if set, receives the part of MemoryLimitBytes that is left for the Go heap whenever that changes.
	LimitHeap func(limitBytes int64)
	// ReadRealTime, if set, times the page faults of stored messages, which may then use huge pages.
	ReadRealTime func() time.Time
}

// Dependencies are what a broker uses of its node.
type Dependencies struct {
	Cluster wire.Cluster
	Clock   *stream.Clock
	Network stream.Network
	Links   *link.Manager
	Random  *rand.Rand
	Logger  *slog.Logger
}

// Statistics are a broker's counters.
type Statistics struct {
	replica.Statistics
	ReplicaCount, TopicCount, FeedCount int
	MemoryBytes, MemoryLimitBytes       int64
	RetainedBytes, MissingBytes         int64
	MessageCount, FetchCount            uint64
	BackfilledBytes                     uint64
	// WideSessionBytes is the size of the stored MQTT sessions that have a wide filter.
	WideSessionBytes int64
}

// Broker is one node's broker tier.
type Broker struct {
	config  Config
	cluster wire.Cluster
	self    wire.NodeID
	clock   *stream.Clock
	network stream.Network
	links   *link.Manager
	random  *rand.Rand
	logger  *slog.Logger

	pool   *retention.Pool
	groups *replica.Set
	// shards and archives are indexed by shard ID, and nil where this broker has none.
	shards   []*shard
	archives [][]*archive
	// changedShards awaits the next Poll, because a group must not be re-entered from its callback.
	changedShards []*shard
	tableVersion  uint64
	// purges and isShuttingDown are from the table.
	purges         []assignment.Purge
	isShuttingDown bool
	// laterBrokers are the processes that have registered since this one's shutdown began.
	laterBrokers []wire.NodeID
	downtime     downtime

	// gateways and brokers are the open sessions by role.
	gateways, brokers []link.Session
	// unlinkedBrokers has, by gateway, the leaders for which it needs a proxy.
	unlinkedBrokers map[link.Session][]wire.NodeID
	witness         witness
	routeLog        routeLog
	// groupPeers has the other brokers that share a group with this one.
	groupPeers  map[wire.NodeID]bool
	slowReports slowReports
	// isCreditStale is set when gateways changes. The sweep announces it, so that a storm sends few frames.
	isCreditStale bool

	feeds         feedTable
	filters       filterTable
	confirmations confirmations
	erasure       erasure
	backlog       backlogAccount
	backfill      backfill
	load          loadMeter
	copies        archiveCopies
	inheritances  inheritances
	saver         saver
	loading       loading
	sweep         sweep
	// contents is scratch space for reads.
	contents [][]byte
	// appliedMessage is the topic.Config.MessageStorage of all replicas.
	appliedMessage topic.Message

	statistics Statistics
	// memory is last because its ledger is large.
	memory memoryAccount
}

// New returns a broker without replicas and registers its frame handlers.
func New(dependencies Dependencies, config Config) *Broker {
	if config.MemoryLimitBytes == 0 {
		config.MemoryLimitBytes = 1 << 30
	}
	if config.RelayFanOut == 0 {
		config.RelayFanOut = 16
	}
	cluster, links := dependencies.Cluster, dependencies.Links
	b := &Broker{
		config: config, cluster: cluster, self: links.GetSelf().ID, clock: dependencies.Clock, links: links,
		random: dependencies.Random, logger: dependencies.Logger, network: dependencies.Network,
		pool:   retention.NewPool(!config.OnHeap),
		groups: replica.NewSet(cluster.ShardCount, dependencies.Clock, dependencies.Random, dependencies.Logger),
		shards: make([]*shard, cluster.ShardCount), archives: make([][]*archive, cluster.ShardCount),
		unlinkedBrokers: make(map[link.Session][]wire.NodeID),
		witness:         witness{unlinkedGatewayCounts: make(map[wire.NodeID]int)},
		routeLog:        routeLog{firstUnsent: make(map[link.Session]uint64)},
		slowReports:     slowReports{byGateway: make(map[link.Session][]wire.NodeID)},
		confirmations:   confirmations{feeds: make(map[feedKey]*confirmation)},
		memory:          memoryAccount{credits: make(map[wire.NodeID]wire.Credit)},
		sweep:           sweep{refreshInterval: topic.GetRefreshInterval(cluster.Retention)},
	}
	b.memory.absent = absentCredits{sizes: make([]announcedSize, cluster.ShardCount), relayed: make(map[wire.NodeID]relayedCredit)}
	b.updateBacklog()
	if config.LimitHeap != nil {
		config.LimitHeap(config.MemoryLimitBytes)
	}
	if !config.OnHeap {
		b.pool.SetOffload(dependencies.Network.Offload)
		if config.ReadRealTime != nil {
			b.pool.UseHugePages(config.ReadRealTime)
		}
	}
	for _, frameType := range replica.FrameTypes {
		links.Handle(frameType, func(peer link.Session, body []byte) error {
			return b.groups.HandleFrame(peer.GetInfo().ID, frameType, body)
		})
	}
	links.Handle(wire.TypePropose, b.handlePropose)
	links.Handle(wire.TypeProxiedPropose, b.handleProxiedPropose)
	links.Handle(wire.TypeUnlinkedBrokers, b.handleUnlinkedBrokers)
	links.Handle(wire.TypeSlowBrokers, b.handleSlowBrokers)
	links.Handle(wire.TypeRelayedResult, b.handleRelayedResult)
	links.Handle(wire.TypeOpenFeed, b.handleOpenFeed)
	links.Handle(wire.TypeCloseFeed, b.handleCloseFeed)
	links.Handle(wire.TypeFetch, b.handleFetch)
	links.Handle(wire.TypeCredit, b.handleCredit)
	links.Handle(wire.TypeReplicaSizes, b.handleReplicaSizes)
	links.Handle(wire.TypeRelayedCredit, b.handleRelayedCredit)
	links.Handle(wire.TypeArchiveSummary, b.handleArchiveSummary)
	links.Handle(wire.TypeArchiveAge, b.handleArchiveAge)
	links.Handle(wire.TypeArchiveStateRequest, b.handleArchiveStateRequest)
	links.Handle(wire.TypeArchiveStateReply, b.handleArchiveStateReply)
	links.Handle(wire.TypeArchiveRangeRequest, b.handleArchiveRangeRequest)
	links.Handle(wire.TypeArchiveRemovals, b.handleArchiveRemovals)
	links.Handle(wire.TypeArchiveLoad, b.handleArchiveLoad)
	links.Handle(wire.TypeGatewayRunning, b.handleGatewayRunning)
	links.Handle(wire.TypeGatewayAwaited, b.handleGatewayAwaited)
	links.Handle(wire.TypeBackfillRequest, b.handleBackfillRequest)
	links.Handle(wire.TypeBackfillReply, b.handleBackfillReply)
	links.Handle(wire.TypeInheritanceRequest, b.handleInheritanceRequest)
	links.Handle(wire.TypeInheritanceReply, b.handleInheritanceReply)
	b.registerFilterHandlers()
	links.SetWatchedBrokers(map[wire.NodeID]bool{}) // A broker has no group before its first table.
	links.Observe(b)
	links.ObserveQuarantine(b.groups.HandleQuarantineChange)
	links.SetQuorumPredicates(b.groups.NeedsBroker, b.groups.LacksFastQuorumWithout)
	b.groups.SetMemoryLimit(b.config.MemoryLimitBytes)
	links.ObserveOverdue(func(peer link.Session) { b.groups.HandleOverdueLink(peer) })
	links.ObserveIdleHeartbeat(b.sendUnsentRoutes)
	b.registerPrefetcher()
	b.loadFiles()
	return b
}

// HandlePeerUp implements link.Observer.
func (b *Broker) HandlePeerUp(peer link.Session) {
	if peer.GetInfo().ID != b.self {
		b.witness.addLinkedNode(peer.GetInfo())
	}
	if peer.GetInfo().Roles.Has(wire.RoleBroker) && peer.GetInfo().ID != b.self {
		b.brokers = append(b.brokers, peer)
		b.sendCredit(peer)
		b.groups.HandlePeerUp(peer.GetInfo().ID, peer)
		b.announceServicePhase(peer)
	}
	if peer.GetInfo().Roles.Has(wire.RoleIngress | wire.RoleEgress) {
		b.gateways, b.isCreditStale = append(b.gateways, peer), true
		b.endGatewayWait()
		if len(b.gateways) == 1 {
			b.announceServicePhase(b.brokers...)
		}
		b.sendRoutes(peer, 0)
		b.sendReachedFilterLimit(peer)
		b.announceStoredPurges(peer)
		b.awaitSlowReport(peer)
	}
}

// HandlePeerDown implements link.Observer. The session's feeds are removed by the next sweeps.
func (b *Broker) HandlePeerDown(peer link.Session) {
	isPeer := func(other link.Session) bool { return other == peer }
	b.gateways, b.isCreditStale = slices.DeleteFunc(b.gateways, isPeer), true
	b.witness.removeLinkedNode(peer.GetInfo())
	b.announceLostGateway(peer)
	b.setUnlinkedBrokers(peer, nil)
	b.setSlowReport(peer, nil)
	delete(b.routeLog.firstUnsent, peer)
	if peer.GetInfo().Roles.Has(wire.RoleBroker) {
		b.brokers = slices.DeleteFunc(b.brokers, isPeer)
		b.downtime.servingBrokers = slices.DeleteFunc(b.downtime.servingBrokers, isPeer)
		b.addAbsentBroker(peer.GetInfo().ID, b.memory.credits[peer.GetInfo().ID].LimitBytes)
		b.groups.HandlePeerDown(peer.GetInfo().ID)
	}
}

// TransferLeaderships transfers every leadership permanently and lets the feeds move to other replicas.
// Statistics.LeaderCount falls to 0, except for groups that have no other member to lead them.
func (b *Broker) TransferLeaderships() { b.groups.Leave() }

// Poll runs the timers, sends what has accumulated, and returns the next deadline.
func (b *Broker) Poll() time.Duration {
	b.groups.SetRoundTripMargin(b.links.GetRoundTripMargin())
	b.updateCredit()
	b.updateHeapLimit()
	sweepDeadline := b.continueSweep()
	b.continueInheritances()
	b.continueTransfers()
	deadline := min(sweepDeadline, b.continueLoading(), b.continueSaving())
	deadline = min(deadline, b.startWatermarks(), b.continueBackfill(), b.continueErasure(), b.groups.Poll())
	if len(b.changedShards) == 0 {
		return deadline
	}
	for index := 0; index < len(b.changedShards); index++ { //nolint:intrange // The list can grow during the loop.
		b.changedShards[index].reconcile()
	}
	b.changedShards = b.changedShards[:0]
	return b.clock.Now
}

// CountMessages returns the number of messages applied so far.
func (b *Broker) CountMessages() uint64 { return b.statistics.MessageCount }

// GetStatistics returns the current counters.
func (b *Broker) GetStatistics() Statistics {
	statistics := b.statistics
	statistics.Statistics = b.groups.GetStatistics()
	statistics.MemoryBytes, statistics.MemoryLimitBytes = b.getMemoryBytes(), b.config.MemoryLimitBytes
	statistics.WideSessionBytes = b.memory.ledger.WideSessionBytes
	for _, s := range b.shards {
		if s != nil {
			statistics.TopicCount += s.state.CountTopics()
			statistics.RetainedBytes += s.state.CountStreamBytes()
			statistics.MissingBytes += s.state.CountMissingBytes()
		}
	}
	return statistics
}

// findShard returns this broker's replica of a shard's generation, or nil.
func (b *Broker) findShard(id wire.ShardID, generation wire.Generation) *shard {
	if int(id) >= len(b.shards) || b.shards[id] == nil || b.shards[id].generation != generation {
		return nil
	}
	return b.shards[id]
}

// Close returns the stored messages' memory to the operating system. The broker is unusable afterwards.
func (b *Broker) Close() { b.pool.Close() }
