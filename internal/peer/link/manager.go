// Package link keeps one session with each peer node: it dials, checks the cluster and the protocol
// version, detects failures and slow hosts, spreads the broker directory, and dispatches frames to the tiers.
//
// A session delivers frames in order and without loss until it ends, and both ends notice its end.
// No frame is dispatched later than wire.MaxLinkAge after it was sent. The package is sans-I/O and
// runs on the driver's goroutine.
package link

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Config holds a Manager's identity and dependencies.
type Config struct {
	Self      wire.NodeInfo
	ClusterID uint64
	// ReplicaCount, 2f+1, is the number of machines whose wall clocks decide the correction of the cluster time.
	ReplicaCount int
	Directory    wire.Directory
	// FinalizedVersion is the cluster's finalized version at the start. 0 stands for wire.PeerProtocolVersion.
	FinalizedVersion int
	// MaxVersion, unless 0, replaces wire.PeerProtocolVersion in the handshake. Tests set it on all nodes or on none.
	MaxVersion int
	// Seeds are broker addresses that a gateway dials while no broker is linked.
	Seeds   []string
	Clock   *stream.Clock
	Network stream.Network
	Random  *rand.Rand
	Logger  *slog.Logger
}

// Observer is told when a session starts and ends. A session ends before its successor starts.
type Observer interface {
	HandlePeerUp(peer Session)
	HandlePeerDown(peer Session)
}

// FrameHandler processes one frame. body is valid only during the call. An error ends the session.
type FrameHandler func(peer Session, body []byte) error

// Statistics are a Manager's counters.
type Statistics struct {
	PeerCount      int
	TimeoutCount   uint64
	RejectionCount uint64
	// QuarantineCount is the number of quarantines so far. QuarantinedMachine names the quarantined host that was slow last, if any.
	QuarantineCount    uint64
	QuarantinedMachine string
	// QueueingDelay is the upper quartile of the time that frames from other nodes wait in queues, and FlushInterval the
	// resulting shortest time between two writes of a link.
	QueueingDelay, FlushInterval time.Duration
}

// Manager owns a node's sessions.
type Manager struct {
	config    Config
	clock     *stream.Clock
	handlers  [256]FrameHandler
	observers []Observer
	prefetch  prefetchState

	finalizedVersion int

	// sessions includes those in their handshake; peers has the established ones.
	sessions []*Peer
	peers    map[wire.NodeID]*Peer
	// recentPeers is a direct-mapped cache of peers, in which each replica looks up the origin of each entry.
	recentPeers [256]*Peer
	loopback    loopback
	// remoteBrokers has the sessions with brokers on other machines. Like sessions, it loses closed ones at a tick.
	remoteBrokers []*Peer
	// watchedBrokers is set by SetWatchedBrokers.
	watchedBrokers map[wire.NodeID]bool
	// overdueObserver is set by ObserveOverdue.
	overdueObserver func(peer Session)
	// isNeeded and lacksFastQuorum are set by SetQuorumPredicates.
	isNeeded, lacksFastQuorum func(broker wire.NodeID) bool
	// servingUntil and isServingKnown are set by SetServing, and idleHeartbeatObservers by ObserveIdleHeartbeat.
	servingUntil           time.Duration
	isServingKnown         bool
	idleHeartbeatObservers []func(peer Session)

	// transport is nil if every session has its own connection.
	transport        Transport
	targets          []*dialTarget
	targetsByAddress map[string]*dialTarget
	isDialDue        bool
	// timedOutTargetCount is the number of listed brokers with a recent timeout, as of the last tick.
	timedOutTargetCount int
	directory           wire.Directory
	// directoryRequestedAt spaces the requests, so that one broker answers rather than all of them.
	directoryRequestedAt time.Duration
	// unlinkedBrokers is the result of ListUnlinkedBrokers while hasUnlinkedBrokersCached is set.
	unlinkedBrokers          []wire.NodeID
	hasUnlinkedBrokersCached bool

	tick       tickState
	hostTable  hostTable
	assessment ownAssessment
	pauses     pauseMeter
	load       loadMeter
	overload   overloadMeter
	congestion congestionMeter
	queueing   queueingMeter
	pacer      pacer
	statistics Statistics

	pauseHistory pauseHistory
	exits        exitTable
	// nextMedianAt is the time of the next measurement of the median wall clock.
	nextMedianAt time.Duration
}

// New returns a Manager that starts to dial in its first Poll.
func New(config Config) *Manager {
	m := &Manager{config: config, clock: config.Clock, peers: make(map[wire.NodeID]*Peer)}
	m.finalizedVersion = cmp.Or(config.FinalizedVersion, wire.PeerProtocolVersion)
	m.directoryRequestedAt = m.clock.Now - directoryRequestInterval
	m.tick = tickState{nextTickAt: m.clock.Now, phase: selectTickPhase(&config.Self), stageIndex: len(tickStages)}
	m.isNeeded = func(wire.NodeID) bool { return false }
	m.lacksFastQuorum = m.isNeeded
	m.targetsByAddress = make(map[string]*dialTarget)
	m.hostTable.byMachine, m.hostTable.byHash = make(map[string]*host), make(map[uint32]*host)
	m.handleLinkFrame(wire.TypeHeartbeat, m.handleHeartbeat)
	m.handleLinkFrame(wire.TypeDirectoryRequest, m.handleDirectoryRequest)
	m.handleLinkFrame(wire.TypeDirectory, m.handleDirectory)
	m.handleLinkFrame(wire.TypeFinalized, m.handleFinalized)
	m.initializeExitTable()
	// A broker gets its directory from the catalog, and would only cross its peers' dials.
	if !config.Self.Roles.Has(wire.RoleBroker) {
		for _, address := range config.Seeds {
			m.ensureTarget(address).isSeed = true
		}
	}
	m.adoptDirectory(config.Directory)
	return m
}

// GetSelf returns this node's description.
func (m *Manager) GetSelf() wire.NodeInfo { return m.config.Self }

// Handle registers the only handler of a frame type. Frames without a handler are skipped, so that a
// later version can add types.
func (m *Manager) Handle(frameType wire.Type, handler FrameHandler) {
	if m.handlers[frameType] != nil {
		invariant.Panicf("frame type %d already has a handler", frameType)
	}
	m.handlers[frameType] = handler
}

// handleLinkFrame registers the handler of one of this package's own frame types.
func (m *Manager) handleLinkFrame(frameType wire.Type, handler func(peer *Peer, body []byte) error) {
	m.Handle(frameType, func(session Session, body []byte) error { return handler(session.(*Peer), body) })
}

// Observe adds an observer. Observers are called in the order in which they were added.
func (m *Manager) Observe(observer Observer) { m.observers = append(m.observers, observer) }

// GetPeer returns the session with a node, or nil.
func (m *Manager) GetPeer(id wire.NodeID) Session {
	recent := &m.recentPeers[id%wire.NodeID(len(m.recentPeers))]
	if *recent == nil || (*recent).Info.ID != id {
		if *recent = m.peers[id]; *recent == nil {
			return nil
		}
	}
	return *recent
}

// GetStatistics returns the current counters.
func (m *Manager) GetStatistics() Statistics {
	statistics := m.statistics
	statistics.PeerCount = len(m.peers)
	statistics.QueueingDelay, statistics.FlushInterval = m.queueing.delay, m.pacer.interval
	if h := m.hostTable.lastSlowHost; h != nil {
		statistics.QuarantinedMachine = h.machine
	}
	return statistics
}

// Accept is the stream.Acceptor for connections that a peer dialed.
func (m *Manager) Accept(conn stream.Conn) stream.Handler { return m.openSession(conn, nil) }

// Poll runs the timers and returns the next deadline.
func (m *Manager) Poll() time.Duration {
	if m.loopback.peer == nil {
		m.openLoopback()
	}
	deadline := m.continueTick()
	if m.isDialDue {
		m.dialTargets()
	}
	return deadline
}

func (m *Manager) addPeer(peer *Peer) {
	peer.state = sessionEstablished
	// A handshake may have waited out a whole fault, which is not jitter.
	peer.liveness.longestSilence, peer.liveness.currentSilence = 0, 0
	peer.liveness.delay.startedAt, peer.liveness.delay.startRunningTime = m.clock.Now, m.clock.GetRunningTime()
	peer.liveness.host = m.findHost(peer)
	if peer.liveness.host != nil {
		m.remoteBrokers = append(m.remoteBrokers, peer)
	}
	m.peers[peer.Info.ID], m.hasUnlinkedBrokersCached = peer, false
	m.forgetLostGateway(peer.Info.ID)
	for _, observer := range m.observers {
		observer.HandlePeerUp(peer)
	}
}

func (m *Manager) removePeer(peer *Peer) {
	delete(m.peers, peer.Info.ID)
	clear(m.recentPeers[:])
	m.hasUnlinkedBrokersCached = false
	m.noteSessionEnd(peer)
	m.recordLostGateway(peer)
	for _, observer := range m.observers {
		observer.HandlePeerDown(peer)
	}
}

// FindPeer is GetPeer for a caller that needs more than a Session.
func (m *Manager) FindPeer(id wire.NodeID) *Peer { return m.peers[id] }
