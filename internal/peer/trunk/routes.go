package trunk

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/flow"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

var errUnreachable = errors.New("no trunk reaches the node")

// route is a trunk as one of its endpoints sees it.
type route struct {
	wire.TrunkInfo
	remoteOwner wire.NodeInfo
	// Either owner is the ring to the local owner, or this node is the owner and has connection.
	owner      *link.Peer
	connection *connection
	// ownHandle names this node in the trunk.
	ownHandle wire.EndpointHandle
	paths     []*path
	// inFlightBytes is the sum over this node's tunnels that send through the trunk.
	inFlightBytes int
	credit        flow.Window
	// networkDelay is the time that the trunk's latest bytes have waited in queues, as far as the owner has told.
	networkDelay time.Duration
	// nextTakeoverAt spaces this node's dials to replace the trunk. misplacedCount counts the consecutive plans
	// in which this node should have been its owner.
	nextTakeoverAt time.Duration
	misplacedCount int
}

// path is a route to one remote endpoint. It delivers a prefix of its chunks, in order.
type path struct {
	route       *route
	node        *remoteNode
	handle      wire.EndpointHandle
	lastChannel uint64
}

// remoteNode exists while it has a path or a tunnel.
type remoteNode struct {
	id    wire.NodeID
	paths []*path
	// tunnels has one element, except while two dials cross or a redial replaces a session.
	tunnels []*tunnel
	// lastAcceptedEnd keeps a late copy of a tunnel's first chunk from opening it again.
	lastAcceptedEnd wire.TunnelEndID
	// deadline is the running time at which the tunnels end, unless there is a path by then.
	deadline time.Duration
}

type routeTable struct {
	// routes is in the order of creation, which routesByID does not have.
	routes     []*route
	routesByID map[wire.TrunkID]*route
	nodes      map[wire.NodeID]*remoteNode
	// unreachable has the nodes without a path.
	unreachable []*remoteNode
}

func (r *route) findPath(handle wire.EndpointHandle) *path {
	for _, p := range r.paths {
		if p.handle == handle {
			return p
		}
	}
	return nil
}

// isIdle reports whether this node has a session with the path's node, and that is idle.
func (p *path) isIdle() bool { return len(p.node.tunnels) == 1 && p.node.tunnels[0].isIdle() }

// isIdle reports whether all sessions that this node can have in the trunk are idle.
func (r *route) isIdle() bool {
	return !slices.ContainsFunc(r.paths, func(p *path) bool { return !p.isIdle() })
}

// isReplaced reports whether a later trunk of r's slot reaches the node. Both hosts agree on that order.
func (n *remoteNode) isReplaced(r *route) bool {
	return slices.ContainsFunc(n.paths, func(p *path) bool {
		order := cmp.Or(cmp.Compare(p.route.Generation, r.Generation), cmp.Compare(p.route.ID, r.ID))
		return p.route.Slot == r.Slot && order > 0
	})
}

func (t *Trunks) isReplaced(r *route) bool {
	node := t.table.nodes[r.remoteOwner.ID]
	return node == nil || node.isReplaced(r)
}

// selectPath returns the path with the fewest forwarding owners, or nil. Equal ones share the sessions by a hash.
func (t *Trunks) selectPath(node *remoteNode) (best *path) {
	var bestCost uint64
	for _, p := range node.paths {
		if node.isReplaced(p.route) {
			continue
		}
		const forwarderCost = 1 << 32
		cost := rendezvous.ComputeScore(uint64(t.self.ID^node.id), uint64(p.route.Slot)) % forwarderCost
		if p.route.owner != nil {
			cost += forwarderCost
		}
		if p.handle != 0 {
			cost += forwarderCost
		}
		if best == nil || cost < bestCost {
			best, bestCost = p, cost
		}
	}
	return best
}

// updateRoute creates or changes a route. Exactly one of owner and own is set.
func (t *Trunks) updateRoute(frame *wire.TrunkRoute, owner *link.Peer, own *connection) *route {
	r := t.table.routesByID[frame.ID]
	if r == nil {
		r = &route{TrunkInfo: frame.TrunkInfo, remoteOwner: frame.RemoteOwner, owner: owner, connection: own, ownHandle: frame.ReceiverHandle}
		r.credit = flow.NewWindow(&creditPolicy)
		t.table.routes = append(t.table.routes, r)
		t.table.routesByID[r.ID] = r
	}
	for _, endpoint := range frame.RemoteEndpoints {
		if r.findPath(endpoint.Handle) == nil {
			t.addPath(r, endpoint)
		}
	}
	for _, p := range slices.Clone(r.paths) {
		// The remote owner has lost its ring to the node, which is what the reset of a socket would show.
		if !slices.Contains(frame.RemoteEndpoints, wire.Endpoint{Handle: p.handle, Node: p.node.id}) {
			t.removePath(p, 0)
		}
	}
	t.links.DialSoon()
	return r
}

// removeRoute lets the tunnels wait for the trunk's replacement, except those with the node that may have died.
func (t *Trunks) removeRoute(r *route, lostOwner wire.NodeID) {
	// A replacement takes a round trip each for TCP, TLS, the handshake and the endpoints.
	replacementTime := failover.TunnelAllowance + 4*t.links.GetRoundTripMargin()
	for _, p := range slices.Clone(r.paths) {
		switch {
		case p.node.id == lostOwner:
			t.removePath(p, 0)
		case p.isIdle():
			t.removePath(p, max(replacementTime, failover.MaxPause))
		default:
			t.removePath(p, replacementTime)
		}
	}
	if r.inFlightBytes != 0 {
		invariant.Panicf("trunk %016x has inFlightBytes=%d without a path", r.ID, r.inFlightBytes)
	}
	t.table.routes = slices.DeleteFunc(t.table.routes, func(other *route) bool { return other == r })
	delete(t.table.routesByID, r.ID)
}

func (t *Trunks) addPath(r *route, endpoint wire.Endpoint) {
	node := t.table.nodes[endpoint.Node]
	if node == nil {
		node = &remoteNode{id: endpoint.Node}
		t.table.nodes[node.id] = node
	}
	t.table.unreachable = slices.DeleteFunc(t.table.unreachable, func(other *remoteNode) bool { return other == node })
	t.endBackoff(node.id)
	added := &path{route: r, node: node, handle: endpoint.Handle}
	r.paths = append(r.paths, added)
	node.paths = append(node.paths, added)
	t.moveTunnels(node)
}

// removePath ends no tunnel itself, because it also runs inside the end of another session.
func (t *Trunks) removePath(removed *path, gracePeriod time.Duration) {
	r, node := removed.route, removed.node
	if !slices.Contains(r.paths, removed) || !slices.Contains(node.paths, removed) {
		invariant.Panicf("trunk %016x: the path to node %d is removed twice", r.ID, node.id)
	}
	isRemoved := func(p *path) bool { return p == removed }
	r.paths = slices.DeleteFunc(r.paths, isRemoved)
	node.paths = slices.DeleteFunc(node.paths, isRemoved)
	t.moveTunnels(node)
	if len(node.paths) == 0 {
		node.deadline = t.clock.GetRunningTime() + gracePeriod
		t.table.unreachable = append(t.table.unreachable, node)
		t.nextCheckAt = t.clock.Now
	}
}

func (t *Trunks) moveTunnels(node *remoteNode) {
	best := t.selectPath(node)
	for _, tunnel := range node.tunnels {
		tunnel.setPath(best)
	}
}

func (t *Trunks) endUnreachableTunnels() {
	var ended []*tunnel
	t.table.unreachable = slices.DeleteFunc(t.table.unreachable, func(node *remoteNode) bool {
		if t.clock.GetRunningTime() < node.deadline {
			return false
		}
		ended = append(ended, node.tunnels...)
		delete(t.table.nodes, node.id)
		return true
	})
	for _, tunnel := range ended {
		tunnel.fail(errUnreachable)
	}
}

func (p *path) sendChunk(chunk *wire.Chunk, urgency wire.ChunkUrgency) {
	r, sizeHint := p.route, wire.MaxChunkHeaderBytes+len(chunk.Data)
	chunk.Destination, chunk.Source = p.handle, r.ownHandle
	if r.connection != nil {
		r.connection.commit(chunk.Append(r.connection.queue.Buffer(sizeHint)), urgency)
		return
	}
	ringUrgency := stream.Immediate
	if urgency == wire.ChunkDeferred {
		ringUrgency = stream.Deferred
	}
	r.owner.Commit(wire.AppendTrunkOutput(r.owner.Buffer(sizeHint), r.ID, urgency, chunk), ringUrgency)
}
