package link

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
)

// Gateways have no sessions with each other, so one asks a broker, the arbiter, whether another's process has ended.
// A broker finds a gateway absent if it has no session with it, and one of these holds:
//
//   - No process listens at the gateway's address.
//   - A session with another incarnation of the same name, machine and address exists.
//
// A firewall can imitate the first for some brokers. So the arbiter sends a proof only if it and every broker that it
// is linked with find the gateway absent (exit_arbiter.go). Without another incarnation, the gateway must also have
// closed its session with the arbiter, since a wrong advertised address refuses the dials to a paused one.
//
// Invariants:
//   - Silence proves nothing, so a paused, slow or unreachable gateway never counts as exited.
//   - A broker that links with the gateway again revokes its report, and the arbiter then revokes its proofs.
//   - A proof is void while its holder could miss that revocation: after its session with the arbiter has ended, or
//     while it is linked with a broker that the arbiter could not ask.

const (
	// exitQueryInterval spaces a gateway's queries about one node.
	exitQueryInterval = 50 * time.Millisecond
	// exitProofLifetime limits the size of exitTable.verdicts, and the effect of a revocation that a fault has lost.
	exitProofLifetime = 30 * time.Second
	// arbiterTerm is the time after which the queries go to another broker, since a new one has no record of a gateway.
	arbiterTerm = time.Second
)

// exitVerdict is what a gateway knows of another.
type exitVerdict struct {
	nextQueryAt, provenUntil time.Duration
	arbiter                  *Peer
	unaskedBrokers           []wire.NodeID
}

type exitTable struct {
	lostGateways map[wire.NodeID]*lostGateway
	verdicts     map[wire.NodeID]exitVerdict
}

func (m *Manager) initializeExitTable() {
	m.exits = exitTable{make(map[wire.NodeID]*lostGateway), make(map[wire.NodeID]exitVerdict)}
	m.handleLinkFrame(wire.TypeExitQuery, m.handleExitQuery)
	m.handleLinkFrame(wire.TypeExitProof, m.handleExitProof)
	m.handleLinkFrame(wire.TypeAbsenceReport, m.handleAbsenceReport)
}

// HasExited reports whether the brokers have proven that the process of a gateway has ended. Otherwise it asks one,
// whose answer a later call reports.
func (m *Manager) HasExited(gateway wire.NodeID) bool {
	verdict, now := m.exits.verdicts[gateway], m.clock.Now
	isLinked := func(node wire.NodeID) bool { return m.peers[node] != nil }
	if isLinked(gateway) {
		return false
	}
	if now < verdict.provenUntil && !verdict.arbiter.IsClosed() &&
		!slices.ContainsFunc(verdict.unaskedBrokers, isLinked) {
		return true
	}
	if now >= verdict.nextQueryAt {
		m.storeExitVerdict(gateway, exitVerdict{nextQueryAt: now + exitQueryInterval})
		if arbiter := m.selectArbiter(gateway); arbiter != nil && arbiter.version >= wire.Version7 {
			arbiter.Send(&wire.ExitQuery{Node: gateway})
		}
	}
	return false
}

// selectArbiter returns a linked broker, or nil. By rendezvous hashing, nearly all gateways select the same one, so
// the brokers exchange few reports.
func (m *Manager) selectArbiter(gateway wire.NodeID) (arbiter *Peer) {
	term := uint64(m.clock.UnixMicro / arbiterTerm.Microseconds())
	key, maxScore := rendezvous.ComputeScore(rendezvous.MixBits(term), uint64(gateway)), uint64(0)
	for index := range m.directory.Brokers {
		id := m.directory.Brokers[index].ID
		if score := rendezvous.ComputeScore(key, uint64(id)); score >= maxScore && m.peers[id] != nil {
			arbiter, maxScore = m.peers[id], score
		}
	}
	return arbiter
}

func (m *Manager) storeExitVerdict(gateway wire.NodeID, verdict exitVerdict) {
	if _, isKnown := m.exits.verdicts[gateway]; !isKnown {
		maps.DeleteFunc(m.exits.verdicts, func(_ wire.NodeID, other exitVerdict) bool {
			return m.clock.Now >= max(other.nextQueryAt, other.provenUntil)
		})
	}
	m.exits.verdicts[gateway] = verdict
}

func (m *Manager) handleExitProof(arbiter *Peer, body []byte) error {
	var proof wire.ExitProof
	if err := proof.Decode(body); err != nil {
		return err
	}
	m.storeExitVerdict(proof.Node, exitVerdict{
		nextQueryAt: m.clock.Now + exitQueryInterval, provenUntil: m.clock.Now + exitProofLifetime,
		arbiter: arbiter, unaskedBrokers: proof.UnaskedBrokers,
	})
	return nil
}
