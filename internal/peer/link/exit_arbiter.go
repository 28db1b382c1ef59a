package link

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// This is the brokers' side of exit_proof.go. A broker dials and queries only when it is asked, so the sessions that
// end in an overload cause no further work.

const (
	// exitCheckInterval spaces a broker's dials to one gateway, and its queries to other brokers about it.
	exitCheckInterval = 250 * time.Millisecond
	// lostGatewayLifetime outlasts the keepalives after which the last clients of a gateway reconnect.
	lostGatewayLifetime = 10 * time.Minute
)

// lostGateway is a broker's record of a gateway with which it has no session.
type lostGateway struct {
	// info has only the ID if this broker remembers no session with the gateway.
	info                                     wire.NodeInfo
	lostAt, nextProbeAt, nextQueryAt         time.Duration
	isClosedByPeer, isProbing, hasNoListener bool
	// askers wait for a proof, and arbiters for this broker's report.
	askers, arbiters peerSet
	// reporters are the brokers that find the gateway absent, and recipients have this broker's proof or report.
	reporters, recipients peerSet
}

// peerSet keeps the order of insertion, so that the order of frames is deterministic.
type peerSet []*Peer

func (s *peerSet) add(peer *Peer) {
	if !slices.Contains(*s, peer) {
		*s = append(slices.DeleteFunc(*s, (*Peer).IsClosed), peer)
	}
}

// recordLostGateway follows the end of an established session.
func (m *Manager) recordLostGateway(peer *Peer) {
	if m.config.Self.Roles.Has(wire.RoleBroker) && peer.Info.Roles.Has(wire.RoleIngress|wire.RoleEgress) {
		m.addLostGateway(peer.Info).isClosedByPeer = peer.isClosedByPeer
	}
}

func (m *Manager) addLostGateway(info wire.NodeInfo) *lostGateway {
	maps.DeleteFunc(m.exits.lostGateways, func(_ wire.NodeID, other *lostGateway) bool {
		return m.clock.Now-other.lostAt > lostGatewayLifetime
	})
	lost := &lostGateway{info: info, lostAt: m.clock.Now}
	m.exits.lostGateways[info.ID] = lost
	return lost
}

// forgetLostGateway follows the start of a session.
func (m *Manager) forgetLostGateway(node wire.NodeID) {
	if lost := m.exits.lostGateways[node]; lost != nil {
		lost.revokeAnswers()
		delete(m.exits.lostGateways, node)
	}
}

func (l *lostGateway) revokeAnswers() {
	for _, recipient := range l.recipients {
		recipient.Send(&wire.AbsenceReport{Node: l.info.ID, IsRevoked: true})
	}
	l.recipients, l.hasNoListener = nil, false
}

func (m *Manager) handleExitQuery(sender *Peer, body []byte) error {
	var query wire.ExitQuery
	if err := query.Decode(body); err != nil {
		return err
	}
	lost := m.exits.lostGateways[query.Node]
	switch {
	case m.peers[query.Node] != nil:
		return nil
	case query.IsFromArbiter:
		if lost == nil {
			lost = m.addLostGateway(wire.NodeInfo{ID: query.Node})
		}
		lost.arbiters.add(sender)
	case lost != nil && (lost.isClosedByPeer || m.hasSuccessor(&lost.info)):
		lost.askers.add(sender)
	default:
		return nil
	}
	m.answerExitQueries(lost)
	return nil
}

func (m *Manager) handleAbsenceReport(sender *Peer, body []byte) error {
	var report wire.AbsenceReport
	if err := report.Decode(body); err != nil {
		return err
	}
	if report.IsRevoked {
		delete(m.exits.verdicts, report.Node)
	}
	switch lost := m.exits.lostGateways[report.Node]; {
	case lost == nil:
	case report.IsRevoked:
		lost.reporters = slices.DeleteFunc(lost.reporters, func(other *Peer) bool { return other == sender })
		lost.revokeAnswers()
	default:
		lost.reporters.add(sender)
		m.answerExitQueries(lost)
	}
	return nil
}

// answerExitQueries answers those that the evidence permits, and requests what is missing.
func (m *Manager) answerExitQueries(lost *lostGateway) {
	if lost.info.Roles != 0 && !lost.hasNoListener && !m.hasSuccessor(&lost.info) {
		m.probeListener(lost)
		return
	}
	for _, arbiter := range lost.arbiters {
		arbiter.Send(&wire.AbsenceReport{Node: lost.info.ID})
		lost.recipients.add(arbiter)
	}
	lost.arbiters = nil
	if len(lost.askers) == 0 || !m.collectAbsenceReports(lost) {
		return
	}
	for _, asker := range lost.askers {
		asker.Send(&wire.ExitProof{Node: lost.info.ID, UnaskedBrokers: m.ListUnlinkedBrokers()})
		lost.recipients.add(asker)
	}
	lost.askers = nil
}

// collectAbsenceReports reports whether every linked broker finds the gateway absent, and otherwise asks the rest.
// A broker of a version before wire.Version7 cannot answer, so it prevents the proof.
func (m *Manager) collectAbsenceReports(lost *lostGateway) (isComplete bool) {
	isComplete = true
	isQueryDue := m.clock.Now >= lost.nextQueryAt
	for index := range m.directory.Brokers {
		broker := m.peers[m.directory.Brokers[index].ID]
		if broker == nil || broker == m.loopback.peer || slices.Contains(lost.reporters, broker) {
			continue
		}
		if !isQueryDue || broker.version < wire.Version7 {
			return false
		}
		broker.Send(&wire.ExitQuery{Node: lost.info.ID, IsFromArbiter: true})
		isComplete, lost.nextQueryAt = false, m.clock.Now+exitCheckInterval
	}
	return isComplete
}

func (m *Manager) hasSuccessor(lost *wire.NodeInfo) bool {
	for peer := range m.ListPeers() {
		other := &peer.Info
		if other.Address == lost.Address && other.Name == lost.Name && other.Machine == lost.Machine {
			return true
		}
	}
	return false
}

// probeListener continues with answerExitQueries if no process listens at the gateway's address.
func (m *Manager) probeListener(lost *lostGateway) {
	if lost.isProbing || m.clock.Now < lost.nextProbeAt {
		return
	}
	lost.isProbing = true
	finish := func(err error) {
		lost.isProbing, lost.nextProbeAt = false, m.clock.Now+exitCheckInterval
		if errors.Is(err, stream.ErrNoListener) && m.exits.lostGateways[lost.info.ID] == lost {
			lost.hasNoListener = true
			m.config.Logger.Info("lost peer refuses connections", "peer", lost.info.Name, "peer_id", lost.info.ID)
			m.answerExitQueries(lost)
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
