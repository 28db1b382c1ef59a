package trunk

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file has what passes between a trunk's owner and its siblings.

var errNoRing = errors.New("a frame for a trunk's owner or its sibling arrived on a session that is no ring")

// sibling is a ring session. Its end invalidates its handle, so the chunks of a path never have a gap.
type sibling struct {
	peer    *link.Peer
	handle  wire.EndpointHandle
	addedAt time.Duration
}

// ownerState is what a node needs to own trunks.
type ownerState struct {
	connections []*connection
	// uncheckedCount is the number of connections, from the first, that the current check has yet to visit.
	uncheckedCount int
	// siblings is sorted by handle.
	siblings   []sibling
	lastHandle wire.EndpointHandle
	// compressed and decompressed are scratch space for one batch.
	compressed, decompressed []byte
}

func (t *Trunks) handleRingFrame(frameType wire.Type, handler func(peer *link.Peer, body []byte) error) {
	t.links.Handle(frameType, func(session link.Session, body []byte) error {
		if !session.IsLocal() {
			return errNoRing
		}
		return handler(session.(*link.Peer), body)
	})
}

func (t *Trunks) addSibling(peer *link.Peer) {
	t.owner.lastHandle++
	added := sibling{peer: peer, handle: t.owner.lastHandle, addedAt: t.clock.Now}
	t.owner.siblings = append(t.owner.siblings, added)
	for _, c := range t.owner.connections {
		c.sendEndpoints()
		if c.state == connectionOpen {
			peer.Send(c.describeRoute(added.handle))
		}
	}
}

func (t *Trunks) removeSibling(peer *link.Peer) {
	// Two nodes that dial each other at their start close one of the rings at once, which is no failure.
	hasFailed := slices.ContainsFunc(t.owner.siblings, func(s sibling) bool {
		return s.peer == peer && t.clock.Now-s.addedAt >= failover.BrokerLinkTimeout
	})
	t.owner.siblings = slices.DeleteFunc(t.owner.siblings, func(s sibling) bool { return s.peer == peer })
	for _, c := range t.owner.connections {
		c.sendEndpoints()
	}
	t.replaceLostOwner(peer, hasFailed)
	for _, r := range slices.Clone(t.table.routes) {
		if r.owner == peer {
			t.removeRoute(r, 0)
		}
	}
}

func (t *Trunks) listEndpoints() []wire.Endpoint {
	endpoints := []wire.Endpoint{{Node: t.self.ID}}
	for _, s := range t.owner.siblings {
		endpoints = append(endpoints, wire.Endpoint{Handle: s.handle, Node: s.peer.Info.ID})
	}
	return endpoints
}

func (t *Trunks) handleRoute(peer *link.Peer, body []byte) error {
	var frame wire.TrunkRoute
	if err := frame.Decode(body); err != nil {
		return err
	}
	t.updateRoute(&frame, peer, nil)
	return nil
}

func (t *Trunks) handleClosed(peer *link.Peer, body []byte) error {
	var frame wire.TrunkClosed
	if err := frame.Decode(body); err != nil {
		return err
	}
	if r := t.table.routesByID[frame.Trunk]; r != nil && r.owner == peer {
		t.removeRoute(r, r.remoteOwner.ID)
	}
	return nil
}

// handleOutput passes a sibling's chunk to a trunk. Its queue is bounded by the tunnels' credit.
func (t *Trunks) handleOutput(_ *link.Peer, body []byte) error {
	var frame wire.TrunkOutput
	if err := frame.Decode(body); err != nil {
		return err
	}
	// If the trunk has closed, the sibling learns that soon and sends the bytes again.
	if r := t.table.routesByID[frame.Trunk]; r != nil && r.connection != nil {
		r.connection.commit(append(r.connection.queue.Buffer(len(frame.Chunk)), frame.Chunk...), frame.Urgency)
	}
	return nil
}

// forwardInput passes a chunk from a trunk to a sibling. If that is gone, the sender learns it from the endpoints.
func (t *Trunks) forwardInput(destination wire.EndpointHandle, frame *wire.TrunkInput) {
	index, isFound := slices.BinarySearchFunc(t.owner.siblings, destination, func(s sibling, handle wire.EndpointHandle) int {
		return cmp.Compare(s.handle, handle)
	})
	if isFound {
		peer := t.owner.siblings[index].peer
		peer.Commit(frame.Append(peer.Buffer(len(frame.Chunk))), stream.Immediate)
	}
}

// announceDelay passes a change of the trunk's delay to the siblings, whose next chunks may be at the end of its queue.
func (c *connection) announceDelay() {
	if (c.route.networkDelay - c.announcedDelay).Abs() < failover.TunnelAllowance {
		return
	}
	c.announcedDelay = c.route.networkDelay
	frame := wire.TrunkInput{Trunk: c.info.ID, NetworkDelay: c.announcedDelay, Chunk: appendEmptyChunk(nil)}
	for _, s := range c.trunks.owner.siblings {
		s.peer.Send(&frame)
	}
}

func (t *Trunks) handleInput(_ *link.Peer, body []byte) error {
	var frame wire.TrunkInput
	if err := frame.Decode(body); err != nil {
		return err
	}
	var chunk wire.Chunk
	if _, err := chunk.DecodePrefix(frame.Chunk); err != nil {
		return err
	}
	if r := t.table.routesByID[frame.Trunk]; r != nil {
		r.networkDelay = frame.NetworkDelay
		t.receiveChunk(r, &chunk)
	}
	return nil
}
