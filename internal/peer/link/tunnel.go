package link

import (
	"iter"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// This file is the interface to package trunk, which carries sessions without a socket of their own.

// sessionConn is the part of a stream.Conn that a session needs.
type sessionConn interface {
	SendQueue
	Close()
	GetRemoteAddress() string
}

// Tunnel is the byte stream of a session inside a trunk. No HandleClose follows its Close.
type Tunnel interface {
	sessionConn
	// CommitHeartbeat is Commit for a heartbeat, which may wait for those of the host's other nodes.
	CommitHeartbeat(buffer []byte)
	// GetNetworkDelay returns how long the bytes being dispatched have waited in the network, without the pacer's wait.
	GetNetworkDelay() time.Duration
	// GetDelayIncrease returns how much longer the trunk's latest bytes have waited than the tunnel's latest bytes.
	GetDelayIncrease() time.Duration
}

// TunnelAcceptor creates the session of a new Tunnel. It may write to tunnel.
type TunnelAcceptor func(tunnel Tunnel) stream.Handler

// Transport opens tunnels.
type Transport interface {
	// OpenTunnel calls accept if a trunk reaches node. Otherwise the caller dials a socket if needsSocket is set, or
	// asks again at its next tick.
	OpenTunnel(node wire.NodeID, accept TunnelAcceptor) (needsSocket bool)
}

// SetTransport must precede the first Poll.
func (m *Manager) SetTransport(transport Transport) { m.transport = transport }

// AcceptTunnel is the TunnelAcceptor for tunnels that a peer opened.
func (m *Manager) AcceptTunnel(tunnel Tunnel) stream.Handler { return m.openSession(tunnel, nil) }

// DialSoon makes the next Poll dial the missing sessions without waiting for the tick.
func (m *Manager) DialSoon() { m.isDialDue = true }

// ListPeers yields the established sessions with other nodes, in a deterministic order.
func (m *Manager) ListPeers() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for _, peer := range m.sessions {
			if peer.state == sessionEstablished && !yield(peer) {
				return
			}
		}
	}
}

// samplePeers yields at most maxSampleCount established sessions, spread evenly over peers. Their median stands for
// that of all, at a cost that does not grow with the cluster.
func samplePeers(peers []*Peer) iter.Seq[*Peer] {
	const maxSampleCount = 128
	return func(yield func(*Peer) bool) {
		for index := 0; index < len(peers); index += (len(peers) + maxSampleCount - 1) / maxSampleCount {
			if peers[index].state == sessionEstablished && !yield(peers[index]) {
				return
			}
		}
	}
}

// ReleaseConn ends an accepted session that has received nothing, and leaves its connection open.
func (p *Peer) ReleaseConn() { p.state, p.manager.tick.hasClosedSessions = sessionClosed, true }

func (p *Peer) hasSocket() bool { return !p.isLocal && p.tunnel == nil }

// HasDialedSocket reports whether this node has dialed a TCP connection for the session.
func (p *Peer) HasDialedSocket() bool { return p.isDialer && p.hasSocket() }

// GetSilence returns the running time of this node since the session's last bytes arrived. It leaves out the time in
// which a trunk has delivered the backlog of other sessions, since no later heartbeat can overtake that.
func (p *Peer) GetSilence() time.Duration {
	silence := p.clock.GetRunningTime() - p.liveness.lastReceivedAt
	if p.tunnel != nil {
		silence -= min(p.tunnel.GetDelayIncrease(), silence, wire.MaxLinkAge)
	}
	return silence
}
