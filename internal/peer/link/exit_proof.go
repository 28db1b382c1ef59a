package link

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Gateways have no sessions with each other, so one asks a broker whether another's process has ended. The broker
// answers only if it has lost its session with that gateway, and has one of two proofs:
//
//   - The other end closed the session, and no process listens at the gateway's address. Neither fact suffices: a
//     running gateway closes sessions too, and a firewall can refuse the dials to a paused one.
//   - A session with another incarnation of the same name, machine and address exists.
//
// Silence proves nothing, so a paused, slow or unreachable gateway never counts as exited. A broker dials only when it
// is asked, so the sessions that end in an overload cause no further work.

const (
	// exitQueryInterval spaces a gateway's queries about one node, and exitProbeInterval a broker's dials to one.
	exitQueryInterval = 50 * time.Millisecond
	exitProbeInterval = 250 * time.Millisecond
	// exitProofLifetime limits the effect of a firewall that imitates an exit by resetting every connection.
	exitProofLifetime = 30 * time.Second
	// lostGatewayLifetime outlasts the keepalives after which the last clients of a gateway reconnect.
	lostGatewayLifetime = 10 * time.Minute
)

// lostGateway is a broker's record of a gateway with which it no longer has a session.
type lostGateway struct {
	info                          wire.NodeInfo
	lostAt, nextProbeAt           time.Duration
	isClosedByPeer, hasProvenExit bool
	// askers is not empty while a dial is in progress.
	askers []*Peer
}

// exitVerdict is what a gateway knows of another.
type exitVerdict struct{ nextQueryAt, provenUntil time.Duration }

type exitTable struct {
	lostGateways map[wire.NodeID]*lostGateway
	verdicts     map[wire.NodeID]exitVerdict
}

func (m *Manager) initializeExitTable() {
	m.exits = exitTable{make(map[wire.NodeID]*lostGateway), make(map[wire.NodeID]exitVerdict)}
	m.handleLinkFrame(wire.TypeExitQuery, m.handleExitQuery)
	m.handleLinkFrame(wire.TypeExitProof, m.handleExitProof)
}

// HasExited reports whether a broker has proven that the process of a gateway has ended. Otherwise it asks broker,
// whose answer a later call reports.
func (m *Manager) HasExited(gateway, broker wire.NodeID) bool {
	verdict, now := m.exits.verdicts[gateway], m.clock.Now
	if m.peers[gateway] != nil {
		return false
	}
	if now < verdict.provenUntil {
		return true
	}
	if peer := m.peers[broker]; peer != nil && peer.version >= wire.Version7 && now >= verdict.nextQueryAt {
		m.storeExitVerdict(gateway, exitVerdict{nextQueryAt: now + exitQueryInterval})
		peer.Send(&wire.ExitQuery{Node: gateway})
	}
	return false
}

func (m *Manager) storeExitVerdict(gateway wire.NodeID, verdict exitVerdict) {
	if _, isKnown := m.exits.verdicts[gateway]; !isKnown {
		maps.DeleteFunc(m.exits.verdicts, func(_ wire.NodeID, other exitVerdict) bool {
			return m.clock.Now >= max(other.nextQueryAt, other.provenUntil)
		})
	}
	m.exits.verdicts[gateway] = verdict
}

func (m *Manager) handleExitProof(_ *Peer, body []byte) error {
	var proof wire.ExitProof
	if err := proof.Decode(body); err != nil {
		return err
	}
	m.storeExitVerdict(proof.Node, exitVerdict{provenUntil: m.clock.Now + exitProofLifetime})
	return nil
}

// recordLostGateway follows the end of an established session.
func (m *Manager) recordLostGateway(peer *Peer) {
	if !m.config.Self.Roles.Has(wire.RoleBroker) || !peer.Info.Roles.Has(wire.RoleIngress|wire.RoleEgress) {
		return
	}
	maps.DeleteFunc(m.exits.lostGateways, func(_ wire.NodeID, other *lostGateway) bool {
		return m.clock.Now-other.lostAt > lostGatewayLifetime
	})
	m.exits.lostGateways[peer.Info.ID] = &lostGateway{
		info: peer.Info, lostAt: m.clock.Now, isClosedByPeer: peer.isClosedByPeer,
	}
}

func (m *Manager) handleExitQuery(asker *Peer, body []byte) error {
	var query wire.ExitQuery
	if err := query.Decode(body); err != nil {
		return err
	}
	switch lost := m.exits.lostGateways[query.Node]; {
	case lost == nil:
	case lost.hasProvenExit || m.hasSuccessor(&lost.info):
		lost.hasProvenExit = true
		asker.Send(&wire.ExitProof{Node: query.Node})
	case lost.isClosedByPeer && m.clock.Now >= lost.nextProbeAt && !slices.Contains(lost.askers, asker):
		if lost.askers = append(lost.askers, asker); len(lost.askers) == 1 {
			m.probeListener(lost)
		}
	}
	return nil
}

func (m *Manager) hasSuccessor(lost *wire.NodeInfo) bool {
	for peer := range m.ListPeers() {
		if other := &peer.Info; other.Address == lost.Address && other.Name == lost.Name && other.Machine == lost.Machine {
			return true
		}
	}
	return false
}

// probeListener answers lost.askers if no process listens at the gateway's address.
func (m *Manager) probeListener(lost *lostGateway) {
	finish := func(err error) {
		askers := lost.askers
		lost.askers, lost.nextProbeAt = nil, m.clock.Now+exitProbeInterval
		if !errors.Is(err, stream.ErrNoListener) || m.exits.lostGateways[lost.info.ID] != lost {
			return
		}
		lost.hasProvenExit = true
		m.config.Logger.Info("peer has exited", "peer", lost.info.Name, "peer_id", lost.info.ID)
		for _, asker := range askers {
			asker.Send(&wire.ExitProof{Node: lost.info.ID})
		}
	}
	m.config.Network.DialPeer(lost.info.Address, func(conn stream.Conn) stream.Handler {
		conn.Close()
		finish(nil)
		return closedProbe{}
	}, finish)
}

// closedProbe is the stream.Handler of a connection that probeListener has closed.
type closedProbe struct{}

func (closedProbe) HandleData(data []byte) int { return len(data) }
func (closedProbe) HandleDrain()               {}
func (closedProbe) HandleClose(error)          {}
