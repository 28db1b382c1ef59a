// Package trunk lets all sessions between two hosts share one connection, so that their frames share packets, and so
// that a fault costs one reconnect per pair of hosts instead of one per pair of nodes (journal/trunks.md).
//
// A trunk is a connection between two owners, one node on each host. Its endpoints are the owners and their
// siblings: the nodes with which they have a ring. An owner tells its siblings which nodes its trunks reach.
//
// A tunnel is the byte stream of one session between two endpoints, and has no socket. Its bytes travel as chunks:
// by ring to the local owner, over the trunk, and by ring to their destination. Owners keep no state for a tunnel.
// Each end keeps the bytes that the other has not acknowledged, and sends them again when it changes trunks. So the
// replacement of a trunk ends no session. Sessions keep their own handshakes, heartbeats and timeouts.
//
// Delay in the network replaces nothing. A trunk is replaced only by a sibling of one of its owners, on the
// evidence of their ring.
//
// The package is sans-I/O and runs on the driver's goroutine.
package trunk

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// checkInterval spaces the timers' checks on a busy node. An idle one checks at its links' tick.
const checkInterval = 25 * time.Millisecond

// maxTrunksPerPoll bounds the part of a check or a plan that one Poll does. With more trunks than that, the links' tick
// and the heartbeats that arrive cause enough Polls for the rest.
const maxTrunksPerPoll = 32

// Config holds the dependencies and the setting of a node's Trunks.
type Config struct {
	Cluster wire.Cluster
	Links   *link.Manager
	Clock   *stream.Clock
	Network stream.Network
	Random  *rand.Rand
	Logger  *slog.Logger
	// TrunkCount is the number of trunks between two hosts, or Automatic. With 0 this node dials none.
	TrunkCount int
	// ExpectsSiblings is set if this node's host runs further nodes. They can join later, and sessions that had got
	// sockets until then would take minutes to move into trunks in a large cluster.
	ExpectsSiblings bool
}

// Statistics are the counters of a node's Trunks.
type Statistics struct {
	// TunnelCount is the number of this node's sessions inside trunks, and OwnedCount that of the trunks that it owns.
	TunnelCount, OwnedCount int
	// TakeoverCount is the number of trunks that this node dialed because their owner had died or stalled.
	TakeoverCount uint64
	// BatchedBytes were sent on the owned trunks, of which compression removed SavedBytes.
	BatchedBytes, SavedBytes uint64
}

// Trunks holds a node's tunnels and the trunks that it owns. It implements link.Transport.
type Trunks struct {
	config Config
	links  *link.Manager
	clock  *stream.Clock
	self   wire.NodeInfo

	owner   ownerState
	table   routeTable
	planner planner

	lastEndID wire.TunnelEndID
	// unflushed holds the tunnels that may have a chunk to send.
	unflushed []*tunnel

	nextCheckAt time.Duration
	statistics  Statistics
}

// New makes itself the transport of config.Links.
func New(config Config) *Trunks {
	t := &Trunks{config: config, links: config.Links, clock: config.Clock, self: config.Links.GetSelf()}
	t.table = routeTable{routesByID: map[wire.TrunkID]*route{}, nodes: map[wire.NodeID]*remoteNode{}}
	t.planner = newPlanner(t.clock.Now)
	t.handleRingFrame(wire.TypeTrunkRoute, t.handleRoute)
	t.handleRingFrame(wire.TypeTrunkClosed, t.handleClosed)
	t.handleRingFrame(wire.TypeTrunkOutput, t.handleOutput)
	t.handleRingFrame(wire.TypeTrunkInput, t.handleInput)
	t.links.Handle(wire.TypeTrunkAdvice, t.handleAdvice)
	t.links.Observe(t)
	t.links.SetTransport(t)
	return t
}

// GetStatistics returns the current counters.
func (t *Trunks) GetStatistics() Statistics { return t.statistics }

// Poll runs after the links' Poll and before the tiers', since it can start and end sessions. It needs no timer
// beside the links' tick.
func (t *Trunks) Poll() {
	t.dialMissingTrunks()
	t.continuePlan()
	if t.clock.Now < t.nextCheckAt {
		t.checkConnections()
		return
	}
	t.nextCheckAt = t.clock.Now + checkInterval
	if t.owner.uncheckedCount == 0 {
		t.owner.uncheckedCount = len(t.owner.connections)
	}
	t.checkConnections()
	t.replaceStalledOwners()
	t.endUnreachableTunnels()
	t.startPlan()
}

// Flush runs after the tiers' Poll, and passes their frames to the trunks.
func (t *Trunks) Flush() {
	for _, tunnel := range t.unflushed {
		tunnel.isListed = false
		tunnel.flush()
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

// HandlePeerUp implements link.Observer.
func (t *Trunks) HandlePeerUp(session link.Session) {
	peer := session.(*link.Peer)
	if !isBroker(&peer.Info) {
		t.planner.hasNewGateways = true
		t.planner.nextPlanAt = t.clock.Now // A new gateway waits for its advice.
	}
	if peer.HasDialedSocket() {
		t.planner.dialedSockets = append(t.planner.dialedSockets, peer)
	}
	if peer.IsLocal() && peer.Info.ID != t.self.ID {
		t.addSibling(peer)
	}
}

// HandlePeerDown implements link.Observer.
func (t *Trunks) HandlePeerDown(session link.Session) {
	p, peer := &t.planner, session.(*link.Peer)
	p.hasNewGateways = p.hasNewGateways || !isBroker(&peer.Info)
	if peer.HasDialedSocket() {
		p.dialedSockets = slices.DeleteFunc(p.dialedSockets, func(other *link.Peer) bool { return other == peer })
	}
	if peer.IsLocal() {
		t.removeSibling(peer)
	}
}
