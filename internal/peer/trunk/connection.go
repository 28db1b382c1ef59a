package trunk

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// silenceTimeout closes a trunk once all of its sessions have timed out, or have moved to its replacement.
	silenceTimeout = max(failover.MaxGatewayLinkTimeout, failover.MaxExcusedSilence)
	// openingTimeout is longer, because each step of the opening takes a round trip.
	openingTimeout = 3 * time.Second
	// keepaliveInterval keeps a trunk open that has no session but is the only one of its slot.
	keepaliveInterval = silenceTimeout * 9 / 20
)

var errNoTrunkSupport = errors.New("the node accepts no trunk")

type connectionState uint8

const (
	// connectionDialed waits for the Handshake with which a node greets every connection.
	connectionDialed connectionState = iota
	// connectionAccepted waits for TrunkOpen.
	connectionAccepted
	// connectionIdentified waits for the first TrunkEndpoints.
	connectionIdentified
	connectionOpen
	connectionClosed
)

// connection is a trunk as its owner sees it. It implements stream.Handler.
type connection struct {
	trunks *Trunks
	conn   stream.Conn
	state  connectionState
	info   wire.TrunkInfo
	// remoteOwner is the node that was dialed, until it has named itself.
	remoteOwner     wire.NodeInfo
	remoteEndpoints []wire.Endpoint
	// route is set while the state is connectionOpen.
	route *route

	// queue holds the chunks of the next batch.
	queue  *link.PacedQueue
	window batchWindow
	delay  link.OneWayDelay
	// remoteClock is the latest TrunkBatch.Clock.
	remoteClock time.Duration
	// announcedDelay is the route's networkDelay as all siblings have received it.
	announcedDelay time.Duration
	// receivedAt and sentAt are running times.
	receivedAt, sentAt time.Duration
	// idleAt is the running time at which hasIdleOwnersSession last excused a silence in both directions.
	idleAt          time.Duration
	hasPartialFrame bool
	// hasSessionTimedOut is set if one of the owner's sessions in the trunk has timed out since receivedAt.
	hasSessionTimedOut bool
}

func (t *Trunks) addConnection(conn stream.Conn, state connectionState) *connection {
	c := &connection{trunks: t, conn: conn, state: state, receivedAt: t.clock.GetRunningTime()}
	c.queue = t.links.NewPacedQueue(c.sendBatch)
	t.owner.connections = append(t.owner.connections, c)
	return c
}

// setState keeps Statistics.OwnedCount.
func (c *connection) setState(next connectionState) {
	if next <= c.state || next == connectionOpen && c.state != connectionIdentified {
		invariant.Panicf("trunk %016x: state %d cannot follow state %d", c.info.ID, next, c.state)
	}
	if next == connectionOpen {
		c.trunks.statistics.OwnedCount++
	} else if c.state == connectionOpen {
		c.trunks.statistics.OwnedCount--
	}
	c.state = next
}

// dialTrunk does nothing while an earlier dial of that address waits for its answer, or during the backoff after
// a refusal.
func (t *Trunks) dialTrunk(node wire.NodeInfo, slot uint16, generation uint32) {
	if t.planner.isDialing[node.Address] || t.clock.Now < t.planner.refusals[node.ID].nextDialAt {
		return
	}
	t.planner.isDialing[node.Address] = true
	accept := func(conn stream.Conn) stream.Handler {
		c := t.addConnection(conn, connectionDialed)
		c.info = wire.TrunkInfo{ID: wire.TrunkID(t.config.Random.Uint64()), Slot: slot, Generation: generation}
		c.remoteOwner = node
		return c
	}
	t.config.Network.DialPeer(node.Address, accept, func(err error) {
		t.config.Logger.Debug("dial failed", "address", node.Address, "error", err)
		delete(t.planner.isDialing, node.Address)
		if errors.Is(err, stream.ErrRefused) {
			t.recordRefusal(node, errors.Is(err, stream.ErrNoListener))
		}
	})
}

// Accept is the stream.Acceptor for connections that a peer dialed.
func (t *Trunks) Accept(conn stream.Conn) stream.Handler {
	session := t.links.Accept(conn)
	return &acceptedConn{Handler: session, trunks: t, conn: conn, undecided: session.(*link.Peer)}
}

// acceptedConn is a session, unless its first frame makes it a trunk.
type acceptedConn struct {
	stream.Handler
	trunks *Trunks
	conn   stream.Conn
	// undecided is the session until the first byte arrives.
	undecided *link.Peer
}

func (a *acceptedConn) HandleData(data []byte) int {
	if a.undecided != nil && len(data) > 0 {
		if wire.Type(data[0]) == wire.TypeTrunkOpen {
			a.undecided.ReleaseConn()
			a.Handler = a.trunks.addConnection(a.conn, connectionAccepted)
		}
		a.undecided = nil
	}
	return a.Handler.HandleData(data)
}

func (c *connection) HandleData(data []byte) (consumedBytes int) {
	now := c.trunks.clock.GetRunningTime()
	if c.hasPartialFrame && c.state == connectionOpen {
		// On a slow network, the transfer of one batch can outlast a session's timeout.
		c.route.networkDelay += now - c.receivedAt
	}
	c.receivedAt, c.hasSessionTimedOut = now, false
	for c.state != connectionClosed {
		frameType, body, frameBytes, err := wire.SplitFrame(data[consumedBytes:], maxBatchBytes)
		if err == nil && frameBytes == 0 {
			c.hasPartialFrame = consumedBytes < len(data)
			return consumedBytes
		}
		if err == nil {
			err = c.handleFrame(frameType, body)
		}
		if err != nil {
			c.close(err)
		}
		consumedBytes += frameBytes
	}
	return len(data)
}

func (c *connection) HandleDrain() {}

func (c *connection) HandleClose(err error) { c.close(err) }

func (c *connection) handleFrame(frameType wire.Type, body []byte) error {
	switch {
	case c.state == connectionOpen && frameType == wire.TypeTrunkBatch:
		return c.handleBatch(body)
	case c.state == connectionDialed && frameType == wire.TypeHandshake:
		return c.handleHandshake(body)
	case c.state == connectionAccepted && frameType == wire.TypeTrunkOpen:
		return c.handleOpen(body)
	case c.state >= connectionIdentified && frameType == wire.TypeTrunkEndpoints:
		return c.handleEndpoints(body)
	}
	return fmt.Errorf("a frame of type %d arrived on a trunk in state %d", frameType, c.state)
}

func (c *connection) handleHandshake(body []byte) error {
	t := c.trunks
	var handshake wire.Handshake
	if err := handshake.Decode(body); err != nil {
		return err
	}
	if !t.checkAnswer(&c.remoteOwner, &handshake) {
		return errNoTrunkSupport
	}
	delete(t.planner.isDialing, c.remoteOwner.Address)
	c.setState(connectionIdentified)
	c.remoteOwner = handshake.Node
	c.sendFrame(&wire.TrunkOpen{TrunkInfo: c.info, ClusterID: t.config.Cluster.ID, Sender: t.self})
	c.sendEndpoints()
	return nil
}

func (c *connection) handleOpen(body []byte) error {
	var open wire.TrunkOpen
	if err := open.Decode(body); err != nil {
		return err
	}
	if expected := c.trunks.config.Cluster.ID; open.ClusterID != expected {
		return fmt.Errorf("the trunk belongs to cluster %016x, and this node to cluster %016x", open.ClusterID, expected)
	}
	c.setState(connectionIdentified)
	c.info, c.remoteOwner = open.TrunkInfo, open.Sender
	c.sendEndpoints()
	return nil
}

func (c *connection) handleEndpoints(body []byte) error {
	t := c.trunks
	var frame wire.TrunkEndpoints
	if err := frame.Decode(body); err != nil {
		return err
	}
	switch {
	case c.state == connectionOpen && slices.Equal(frame.Endpoints, c.remoteEndpoints):
		return nil
	case c.state == connectionOpen:
	case t.table.routesByID[c.info.ID] != nil:
		return fmt.Errorf("this host has trunk %016x already", c.info.ID)
	default:
		c.setState(connectionOpen)
		t.config.Logger.Debug("trunk opened", "peer", c.remoteOwner.Name, "slot", c.info.Slot, "generation", c.info.Generation)
	}
	c.remoteEndpoints = frame.Endpoints
	for _, s := range t.owner.siblings {
		s.peer.Send(c.describeRoute(s.handle))
	}
	c.route = t.updateRoute(c.describeRoute(0), nil, c)
	return nil
}

func (c *connection) describeRoute(receiver wire.EndpointHandle) *wire.TrunkRoute {
	return &wire.TrunkRoute{TrunkInfo: c.info, RemoteOwner: c.remoteOwner, ReceiverHandle: receiver, RemoteEndpoints: c.remoteEndpoints}
}

func (c *connection) sendEndpoints() {
	if c.state >= connectionIdentified {
		c.sendFrame(&wire.TrunkEndpoints{Endpoints: c.trunks.listEndpoints()})
	}
}

// sendFrame keeps frame behind the queued chunks.
func (c *connection) sendFrame(frame link.Frame) {
	c.queue.Flush()
	c.conn.Commit(frame.Append(c.conn.Buffer(0)), stream.Immediate)
	c.sentAt = c.trunks.clock.GetRunningTime()
}

// checkConnections continues the current check of all connections.
func (t *Trunks) checkConnections() {
	now, end := t.clock.GetRunningTime(), min(t.owner.uncheckedCount, len(t.owner.connections))
	t.owner.uncheckedCount = max(end-maxTrunksPerPoll, 0)
	// close removes only its own connection, so the lower indexes stay valid.
	for _, c := range slices.Backward(t.owner.connections[t.owner.uncheckedCount:end]) {
		timeout := openingTimeout
		if c.state == connectionOpen {
			timeout = silenceTimeout
		}
		if now-max(min(c.receivedAt, c.sentAt), c.idleAt) > keepaliveInterval && c.hasIdleOwnersSession() {
			c.idleAt = now
		}
		switch silence := now - max(c.receivedAt, c.idleAt); {
		case silence > max(timeout, t.links.GetCongestedSilence()), silence >= failover.BrokerLinkTimeout && c.haveAllSessionsTimedOut():
			// If the remote host's output is delayed, the ends of the tunnels wait in the socket for its acknowledgments.
			stream.ResetOnClose(c.conn)
			c.close(link.AddSocketState(c.conn, fmt.Errorf("nothing received for %s", silence)))
		case c.state == connectionOpen && now-max(c.sentAt, c.idleAt) > keepaliveInterval && !t.isReplaced(c.route):
			c.sendEndpoints()
		case c.state == connectionOpen:
			c.announceDelay()
		}
	}
}

// hasIdleOwnersSession reports whether the session between the two owners is idle, and uses this trunk in both
// directions. Its heartbeats and its timeout then stand for the trunk's.
func (c *connection) hasIdleOwnersSession() bool {
	node := c.trunks.table.nodes[c.remoteOwner.ID]
	return c.state == connectionOpen && node != nil && slices.ContainsFunc(node.tunnels, func(t *tunnel) bool {
		return t.path != nil && t.path.route == c.route && t.input.path == t.path && t.isIdle()
	})
}

// haveAllSessionsTimedOut judges by the owner's sessions, whose timeouts allow for jitter and queues. A redial that has
// received nothing does not count.
func (c *connection) haveAllSessionsTimedOut() bool {
	return c.hasSessionTimedOut && !slices.ContainsFunc(c.route.paths, func(p *path) bool {
		return slices.ContainsFunc(p.node.tunnels, func(t *tunnel) bool { return t.remoteEnd != 0 })
	})
}

func (c *connection) close(cause error) {
	t, previousState := c.trunks, c.state
	if previousState == connectionClosed {
		return
	}
	c.setState(connectionClosed)
	c.conn.Close()
	t.owner.connections = slices.DeleteFunc(t.owner.connections, func(other *connection) bool { return other == c })
	if previousState == connectionDialed {
		delete(t.planner.isDialing, c.remoteOwner.Address)
	}
	if previousState != connectionOpen {
		t.config.Logger.Debug("trunk not opened", "address", c.conn.GetRemoteAddress(), "cause", cause)
		return
	}
	if !t.isReplaced(c.route) {
		t.config.Logger.Info("trunk lost", "peer", c.remoteOwner.Name, "machine", c.remoteOwner.Machine, "cause", cause)
	}
	for _, s := range t.owner.siblings {
		s.peer.Send(&wire.TrunkClosed{Trunk: c.info.ID})
	}
	t.removeRoute(c.route, c.remoteOwner.ID)
}
