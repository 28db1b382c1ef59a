package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/flow"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxHandshakeBytes keeps a connection that has not named its cluster from holding a large buffer.
const maxHandshakeBytes = 8 << 10

var (
	errDuplicateSession = errors.New("the node has another session")
	errAbandonedDial    = errors.New("the dialer has closed the connection")
	errUnusedSession    = errors.New("the link is no longer used")
)

type sessionState uint8

const (
	sessionHandshaking sessionState = iota
	sessionEstablished
	sessionClosed
)

// SendQueue is the part of a stream.Conn that the in-memory session also has.
type SendQueue interface {
	Buffer(sizeHint int) []byte
	Commit(buffer []byte, urgency stream.Urgency)
	CountQueuedBytes() int
}

// Peer implements Session over a stream.Conn or a Tunnel, or in memory for the session of a node with itself.
type Peer struct {
	queue SendQueue
	clock *stream.Clock
	// trafficBytes were sent or received since the last tick. The other two are what the last Buffer
	// and the last HandleData have counted already.
	trafficBytes, bufferedBytes, unconsumedBytes int
	// largestCommitBytes is the maximum since the last tick.
	largestCommitBytes int
	state              sessionState
	idle               idleState

	// skip is beside state, so that a tick reads one cache line of an idle session.
	skip tickSkip

	// Info describes the node.
	Info wire.NodeInfo
	// version is the negotiated peer protocol version.
	version int

	manager *Manager
	conn    sessionConn
	// tunnel is conn if the session is inside a trunk, and otherwise nil.
	tunnel   Tunnel
	isDialer bool
	isLocal  bool
	// isDown is set by SetDownBrokers.
	isDown bool
	// isClosedByPeer is set if the transport has ended the session, and no decision of this node.
	isClosedByPeer bool
	// target is set if this node dialed, unless checkAnswer has released it.
	target   *dialTarget
	liveness liveness
	rate     heartbeatRate
	window   sendWindow
	paced    pacedSocket
}

// GetInfo implements Session.
func (p *Peer) GetInfo() *wire.NodeInfo { return &p.Info }

// Buffer implements Session.
func (p *Peer) Buffer(sizeHint int) []byte {
	buffer := p.queue.Buffer(sizeHint)
	p.bufferedBytes = len(buffer)
	return buffer
}

// Commit implements Session.
func (p *Peer) Commit(buffer []byte, urgency stream.Urgency) {
	p.trafficBytes += len(buffer) - p.bufferedBytes
	p.largestCommitBytes = max(p.largestCommitBytes, len(buffer)-p.bufferedBytes)
	p.window.sent.allBytes += int64(len(buffer) - p.bufferedBytes)
	p.queue.Commit(buffer, urgency)
}

// Send implements Session.
func (p *Peer) Send(frame Frame) { p.Commit(frame.Append(p.Buffer(0)), stream.Immediate) }

// CountQueuedBytes implements Session.
func (p *Peer) CountQueuedBytes() int { return p.queue.CountQueuedBytes() }

// GetMaxFrameAge implements Session.
func (p *Peer) GetMaxFrameAge() time.Duration {
	if p.conn == nil {
		return 0
	}
	return p.clock.Now - p.liveness.echoedAt
}

// IsClosed implements Session.
func (p *Peer) IsClosed() bool { return p.state == sessionClosed }

// IsLocal implements Session.
func (p *Peer) IsLocal() bool { return p.isLocal }

func (m *Manager) openSession(conn sessionConn, target *dialTarget) *Peer {
	peer := &Peer{queue: conn, conn: conn, clock: m.clock, manager: m, target: target, isDialer: target != nil}
	switch conn := conn.(type) {
	case Tunnel:
		peer.tunnel = conn
	case stream.Conn:
		peer.isLocal = stream.IsLocal(conn)
	}
	peer.liveness.lastReceivedAt, peer.liveness.echoedAt = m.clock.GetRunningTime(), m.clock.Now
	peer.paced = pacedSocket{PacedQueue: PacedQueue{manager: m, write: peer.paced.writeToConn}, conn: conn}
	peer.window.size = flow.NewWindow(&windowPolicy)
	m.sessions = append(m.sessions, peer)
	if target == nil || !target.isMisdirected {
		peer.sendHandshake()
	}
	return peer
}

func (p *Peer) sendHandshake() {
	m := p.manager
	p.Send(&wire.Handshake{
		MinVersion: uint16(m.finalizedVersion), MaxVersion: uint16(cmp.Or(m.config.MaxVersion, wire.PeerProtocolVersion)),
		ClusterID: m.config.ClusterID, Node: m.config.Self,
	})
}

// HandleData implements stream.Handler.
func (p *Peer) HandleData(data []byte) int {
	// A large frame counts while it arrives, since it delays the heartbeats behind it meanwhile.
	p.trafficBytes += len(data) - p.unconsumedBytes
	consumedBytes := p.dispatchFrames(data)
	p.unconsumedBytes = len(data) - consumedBytes
	return consumedBytes
}

// dispatchFrames returns the size of the whole frames at the start of data.
func (p *Peer) dispatchFrames(data []byte) int {
	p.liveness.lastReceivedAt = p.clock.GetRunningTime()
	if age := p.GetMaxFrameAge(); age > wire.MaxLinkAge {
		p.close(fmt.Errorf("frames may be %s old, above the limit of %s", age, wire.MaxLinkAge))
	}
	consumedBytes, unprefetchedBytes := 0, len(data)
	if p.tunnel != nil && len(data) < minTunnelPrefetchBytes {
		unprefetchedBytes = -1
	}
	for p.state != sessionClosed {
		if len(data)-consumedBytes <= unprefetchedBytes {
			unprefetchedBytes = p.manager.prefetchFrames(data[consumedBytes:])
		}
		frameType, body, frameBytes, err := wire.SplitFrame(data[consumedBytes:], p.getMaxBodyBytes())
		if err == nil && frameBytes == 0 {
			return consumedBytes
		}
		if err == nil {
			err = p.dispatchFrame(frameType, body)
		}
		if err != nil {
			p.reject(err)
		}
		consumedBytes += frameBytes
	}
	return len(data)
}

func (p *Peer) getMaxBodyBytes() int {
	switch {
	case p.state == sessionHandshaking:
		return maxHandshakeBytes
	case p.version < wire.Version7:
		// The previous release sends an inherited entry of any size in one frame.
		return wire.MaxEncodableBodyBytes
	}
	return wire.MaxPeerBodyBytes
}

func (p *Peer) dispatchFrame(frameType wire.Type, body []byte) error {
	if p.state == sessionHandshaking {
		return p.handleHandshake(frameType, body)
	}
	if handler := p.manager.handlers[frameType]; handler != nil {
		return handler(p, body)
	}
	if frameType == wire.TypeOversized && len(body) > 0 {
		p.manager.config.Logger.Error("peer dropped a frame above the size limit",
			"peer", p.Info.Name, "frame_type", body[0], "limit_bytes", wire.MaxPeerBodyBytes)
	}
	return nil
}

// HandleDrain implements stream.Handler.
func (p *Peer) HandleDrain() {}

// HandleClose implements stream.Handler.
func (p *Peer) HandleClose(err error) {
	p.isClosedByPeer = true
	p.noteEndByPeer()
	p.close(err)
}

func (p *Peer) handleHandshake(frameType wire.Type, body []byte) error {
	m := p.manager
	if frameType != wire.TypeHandshake {
		return fmt.Errorf("first frame has type %d, expected a handshake (%d)", frameType, wire.TypeHandshake)
	}
	var handshake wire.Handshake
	if err := handshake.Decode(body); err != nil {
		return err
	}
	p.Info = handshake.Node
	if p.isDialer {
		isHandshakeWithheld := p.target.isMisdirected
		// A node of another cluster goes on to the rejection, which both ends log.
		if handshake.ClusterID == m.config.ClusterID && !m.checkAnswer(p) {
			p.close(errOtherNode)
			return nil
		}
		if isHandshakeWithheld {
			p.sendHandshake()
		}
	}
	p.isDown = slices.Contains(m.hostTable.downBrokers, p.Info.ID)
	version, err := wire.NegotiateVersion(m.finalizedVersion, int(handshake.MinVersion), int(handshake.MaxVersion))
	switch {
	case err != nil:
		return err
	case handshake.ClusterID != m.config.ClusterID:
		return fmt.Errorf("the node belongs to cluster %016x, and this node to cluster %016x", handshake.ClusterID, m.config.ClusterID)
	case p.Info.ID == 0:
		return errors.New("the node's ID is 0")
	}
	if socket, isSocket := p.conn.(stream.Conn); isSocket && !p.isDialer && stream.HasPeerClosed(socket) {
		// A node that has fallen behind finds several of these per dialer, and their sessions would keep it behind.
		p.close(errAbandonedDial)
		return nil
	}
	p.version = version
	if existing := m.peers[p.Info.ID]; existing != nil {
		if !p.supersedes(existing) {
			p.close(errDuplicateSession)
			return nil
		}
		existing.close(errDuplicateSession)
	}
	m.config.Logger.Debug("peer linked", "peer", p.Info.Name, "peer_id", p.Info.ID)
	p.initializeRate()
	m.sendHeartbeat(p)
	p.sendFinalized()
	m.addPeer(p)
	return nil
}

// supersedes decides between two sessions with one node, alike at both ends: a ring wins over TCP, a redial
// replaces the dialer's earlier session, and of two crossed dials the one by the lower NodeID stays.
func (p *Peer) supersedes(existing *Peer) bool {
	self := p.manager.config.Self.ID
	if p.Info.ID == self {
		return false
	}
	if p.isLocal != existing.isLocal {
		return p.isLocal // A seed can be another name of a broker on this host.
	}
	return p.isDialer == existing.isDialer || p.isDialer == (self < p.Info.ID)
}

func (p *Peer) reject(err error) {
	p.manager.statistics.RejectionCount++
	p.manager.config.Logger.Error("peer rejected", "peer", p.Info.Name, "address", p.conn.GetRemoteAddress(), "error", err)
	p.close(err)
}

func (p *Peer) close(cause error) {
	previousState := p.state
	if previousState == sessionClosed {
		return
	}
	p.state, p.manager.tick.hasClosedSessions = sessionClosed, true
	if previousState == sessionEstablished {
		cause = AddSocketState(p.conn, cause)
	}
	p.conn.Close()
	if p.target != nil {
		p.manager.endDial(p.target, previousState == sessionEstablished)
	}
	if previousState == sessionEstablished {
		p.manager.config.Logger.Info("peer lost", "peer", p.Info.Name, "peer_id", p.Info.ID, "cause", cause)
		p.manager.removePeer(p)
	}
}

// AddSocketState appends to cause what shows where the bytes of a silent connection were. If the other end has
// closed the socket, the driver has done so already.
func AddSocketState(conn SendQueue, cause error) error {
	describer, hasSocket := conn.(stream.SocketDescriber)
	if !hasSocket {
		return cause
	}
	if description := describer.DescribeSocket(); description != "" {
		return fmt.Errorf("%w [%s]", cause, description)
	}
	return cause
}
