// Package diversion has the trunks of peer protocol 3, which package trunk replaces. It serves only the sessions with
// the previous release: without it, a rolling upgrade would put a loaded fleet's sessions on their own sockets.
// It is deleted with that version.
//
// A trunk is the ordinary session between two owners, one node on each host. A tunnel carries the bytes of
// another session as chunks: by ring to the local owner, over the trunk, and by ring to their destination.
// Owners keep no state for a tunnel and never wait for a destination.
//
// A tunnel only replaces the path. The session keeps its own connection, idle, whose end is still the
// session's end, and its heartbeats travel in the tunnel, in order with its other frames. Each end keeps
// the bytes that the other has not acknowledged. If an owner dies or hangs, it sends them again on the
// session's own connection, so the loss of a trunk ends no session.
//
//  1. One end, always a broker, sends TunnelOffer.
//  2. The other end sends an empty chunk through the trunk, as a probe.
//  3. An end that receives a chunk through the trunk sends TunnelBegin, and diverts its frames.
//  4. Either end may send its unacknowledged chunks and TunnelEnd. The other answers in the same way, and
//     only then can there be another offer.
//
// The package is sans-I/O and runs on the driver's goroutine.
package diversion

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// checkInterval spaces the checks of all tunnels on a busy node. An idle one checks at its links' tick.
	checkInterval = 25 * time.Millisecond
	// maxForwardedBytes limits an owner's send queue. It drops further chunks, which ends their tunnels.
	maxForwardedBytes = 16 * windowBytes
)

var (
	errNoTunnel     = errors.New("the session has no tunnel")
	errNestedTunnel = errors.New("a tunnel carries a frame of a trunk")
)

// Config holds the dependencies and the setting of a node's Trunks.
type Config struct {
	Links  *link.Manager
	Clock  *stream.Clock
	Random *rand.Rand
	Logger *slog.Logger
	// TrunkCount is the number of trunks between two hosts, or Automatic. With 0 this node offers no tunnel.
	TrunkCount   int
	ReplicaCount int
}

// Statistics are the counters of a node's Trunks.
type Statistics struct {
	// TunnelCount is the number of this node's sessions that send through a trunk.
	TunnelCount int
	// FallbackCount is the number of times that this node found a tunnel broken.
	FallbackCount  uint64
	ForwardedBytes uint64
}

// Trunks holds the tunnels of a node's sessions, and forwards the chunks of other nodes.
type Trunks struct {
	config Config
	links  *link.Manager
	clock  *stream.Clock
	self   wire.NodeID

	// tunnels is in the order of creation, which the two maps do not have.
	tunnels       []*tunnel
	tunnelsByID   map[wire.TunnelID]*tunnel
	tunnelsByPeer map[link.Session]*tunnel
	// unflushed holds the tunnels that may have a chunk to send.
	unflushed []*tunnel
	// isDispatching is set while the frames from a tunnel are dispatched.
	isDispatching bool

	planner     planner
	nextCheckAt time.Duration
	statistics  Statistics
}

// New registers the handlers of the trunk frames. It must precede the tiers, which may send when a session ends.
func New(config Config) *Trunks {
	t := &Trunks{
		config: config, links: config.Links, clock: config.Clock, self: config.Links.GetSelf().ID,
		tunnelsByID: map[wire.TunnelID]*tunnel{}, tunnelsByPeer: map[link.Session]*tunnel{},
		planner: planner{retries: map[link.Session]retry{}},
	}
	t.handle(wire.TypeTunnelOffer, t.handleOffer)
	t.handle(wire.TypeTunnelBegin, t.handleBegin)
	t.handle(wire.TypeTunnelEnd, t.handleEnd)
	t.handle(wire.TypeDivertedChunk, t.handleChunk)
	t.links.Observe(t)
	return t
}

func (t *Trunks) handle(frameType wire.Type, handler func(peer *link.Peer, body []byte) error) {
	t.links.Handle(frameType, func(session link.Session, body []byte) error {
		if t.isDispatching {
			return errNestedTunnel
		}
		return handler(session.(*link.Peer), body)
	})
}

// GetStatistics returns the current counters.
func (t *Trunks) GetStatistics() Statistics {
	statistics := t.statistics
	for _, tunnel := range t.tunnels {
		if tunnel.state == tunnelSending {
			statistics.TunnelCount++
		}
	}
	return statistics
}

// Poll runs after the tiers' Poll, and passes their frames to the trunks. It needs no timer beside the links' tick.
func (t *Trunks) Poll() {
	if t.clock.Now >= t.nextCheckAt {
		t.nextCheckAt = t.clock.Now + checkInterval
		t.planTunnels()
		for _, tunnel := range t.tunnels {
			tunnel.check()
		}
	}
	for _, tunnel := range t.unflushed {
		tunnel.flush()
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

// HandlePeerUp implements link.Observer.
func (t *Trunks) HandlePeerUp(link.Session) {}

// HandlePeerDown implements link.Observer. The node may be an owner on either host.
func (t *Trunks) HandlePeerDown(peer link.Session) {
	if own := t.tunnelsByPeer[peer]; own != nil {
		t.removeTunnel(own)
	}
	delete(t.planner.retries, peer)
	for _, tunnel := range t.tunnels {
		if id := peer.GetInfo().ID; tunnel.route.localOwner == id || tunnel.route.remoteOwner == id {
			tunnel.fallBack("an owner was lost")
		}
	}
}

func (t *Trunks) addTunnel(peer *link.Peer, id wire.TunnelID, route route) *tunnel {
	added := &tunnel{trunks: t, peer: peer, id: id, route: route, createdAt: t.clock.GetRunningTime(), deadline: stream.Never}
	t.tunnels = append(t.tunnels, added)
	t.tunnelsByID[id], t.tunnelsByPeer[peer] = added, added
	return added
}

func (t *Trunks) removeTunnel(removed *tunnel) {
	removed.state = tunnelEnded
	removed.peer.Divert(nil)
	t.tunnels = slices.DeleteFunc(t.tunnels, func(other *tunnel) bool { return other == removed })
	delete(t.tunnelsByID, removed.id)
	delete(t.tunnelsByPeer, removed.peer)
}

func (t *Trunks) handleOffer(peer *link.Peer, body []byte) error {
	var offer wire.TunnelOffer
	if err := offer.Decode(body); err != nil {
		return err
	}
	if t.tunnelsByPeer[peer] != nil || t.tunnelsByID[offer.Tunnel] != nil {
		return errors.New("a tunnel was offered before the previous one had ended")
	}
	added := t.addTunnel(peer, offer.Tunnel, route{localOwner: offer.ReceiverOwner, remoteOwner: offer.SenderOwner})
	added.ownerAddress = offer.ReceiverOwnerAddress
	added.check()
	return nil
}

func (t *Trunks) handleBegin(peer *link.Peer, _ []byte) error {
	tunnel := t.tunnelsByPeer[peer]
	if tunnel == nil {
		return errNoTunnel
	}
	tunnel.hasPeerBegun = true
	tunnel.dispatch(nil)
	return nil
}

func (t *Trunks) handleEnd(peer *link.Peer, body []byte) error {
	var end wire.TunnelEnd
	if err := end.Decode(body); err != nil {
		return err
	}
	tunnel := t.tunnelsByPeer[peer]
	if tunnel == nil {
		return errNoTunnel
	}
	if err := tunnel.checkComplete(end.Offset); err != nil {
		return err
	}
	tunnel.end()
	t.removeTunnel(tunnel)
	t.planner.recordEnd(tunnel)
	return nil
}

func (t *Trunks) handleChunk(sender *link.Peer, body []byte) error {
	var chunk wire.DivertedChunk
	if err := chunk.Decode(body); err != nil {
		return err
	}
	sender.DiscountTraffic(wire.HeaderBytes + len(body))
	if chunk.Destination != t.self {
		t.forwardChunk(sender, &chunk)
		return nil
	}
	// A chunk of a tunnel that has ended is a late copy.
	if tunnel := t.tunnelsByID[chunk.Tunnel]; tunnel != nil {
		tunnel.receive(&chunk, sender != tunnel.peer)
	}
	return nil
}

// forwardChunk passes a chunk from a ring to the trunk, or from the trunk to a ring.
func (t *Trunks) forwardChunk(sender *link.Peer, chunk *wire.DivertedChunk) {
	nextHop := chunk.Owner
	if nextHop == t.self {
		nextHop = chunk.Destination
	}
	peer := t.links.FindPeer(nextHop)
	if peer == nil || peer.IsLocal() == sender.IsLocal() || peer.GetConnQueue().CountQueuedBytes() > maxForwardedBytes {
		return
	}
	t.statistics.ForwardedBytes += uint64(len(chunk.Data))
	sendChunk(peer, chunk)
}

func sendChunk(peer *link.Peer, chunk *wire.DivertedChunk) {
	urgency := stream.Immediate
	if chunk.IsDeferred {
		urgency = stream.Deferred
	}
	queue := peer.GetConnQueue()
	// The wait of a heartbeat would pass for congestion, and lengthen the next wait.
	if chunk.HasHeartbeat {
		queue = peer.FlushToConn()
	}
	queue.Commit(chunk.Append(queue.Buffer(wire.DivertedChunkHeaderBytes+len(chunk.Data))), urgency)
}

func sendControlFrame(peer *link.Peer, appendFrame func(buffer []byte) []byte) {
	conn := peer.FlushToConn()
	conn.Commit(appendFrame(conn.Buffer(0)), stream.Immediate)
}
