package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	minDialBackoff = 20 * time.Millisecond
	maxDialBackoff = 500 * time.Millisecond
	// maxIdleDialBackoff applies from the second dial on, while isLinkUnneeded.
	maxIdleDialBackoff = 2 * failover.IdleHeartbeatPeriod
	// stableSessionDuration without the end of a session resets the backoff.
	stableSessionDuration = 10 * time.Second
	// demandDuration is how long an on-demand link outlives the last Connect call for it.
	demandDuration = time.Minute
)

// dialTarget is an address that this node keeps a session with.
type dialTarget struct {
	address string
	// node is the incarnation that is expected or was last seen at the address.
	node wire.NodeID
	// The reasons to dial: a seed, a broker in the directory, or a Connect call.
	isSeed, isListed bool
	demandedUntil    time.Duration

	// isMisdirected is set while another node answers at the address. The dialer then withholds its handshake until
	// checkAnswer, or each redial would replace its session with that node.
	isMisdirected bool

	// isActive is set from the dial to the end of its session.
	isActive bool
	session  *Peer
	// failureCount is the number of dials since the last established session, plus the shortSessionCount before that.
	failureCount, shortSessionCount int
	nextDialAt, lastSessionEndAt    time.Duration
	timeouts                        timeoutHistory
	// hasIdleBackoff is set if nextDialAt is late only because the link is unneeded.
	hasIdleBackoff bool
}

func (t *dialTarget) setNode(node wire.NodeID) {
	if t.node != node {
		t.node, t.nextDialAt = node, 0
		t.failureCount, t.shortSessionCount, t.timeouts = 0, 0, timeoutHistory{}
	}
}

// Connect links to a node that is not a broker. The link is closed a minute after the last call. A session
// with a broker exists anyway, and keeps the fast heartbeat rate for that time.
func (m *Manager) Connect(id wire.NodeID, address string) {
	if peer := m.peers[id]; peer != nil {
		peer.rate.watchedUntil = m.clock.Now + demandDuration
	}
	target := m.ensureTarget(address)
	target.demandedUntil = m.clock.Now + demandDuration
	target.setNode(id)
	m.dialIfDue(target)
}

func (m *Manager) ensureTarget(address string) *dialTarget {
	target := m.targetsByAddress[address]
	if target == nil {
		target = &dialTarget{address: address}
		m.targets, m.targetsByAddress[address] = append(m.targets, target), target
	}
	return target
}

// HasBroker reports whether this node has a session with another node that is a broker.
func (m *Manager) HasBroker() bool {
	return slices.ContainsFunc(m.sessions, func(peer *Peer) bool {
		return peer.state == sessionEstablished && peer.Info.Roles.Has(wire.RoleBroker)
	})
}

func (m *Manager) dialTargets() {
	m.isDialDue = false
	hasBroker := m.HasBroker()
	// An observer of a closing session may call Connect, which appends to m.targets.
	for index := 0; index < len(m.targets); index++ { //nolint:intrange // The list can grow during the loop.
		m.checkTarget(m.targets[index], hasBroker)
	}
}

// continueDials is dialTargets as the last stage of a tick. It also deletes the unused targets.
func (m *Manager) continueDials() bool {
	hasBroker := m.HasBroker()
	for {
		index, isTaken := m.tick.takeItem(len(m.targets))
		if !isTaken {
			break
		}
		target := m.targets[index]
		m.checkTarget(target, hasBroker)
		if target.isListed && target.timeouts.getCount(m.clock.Now) > 0 {
			m.tick.totals.timedOutTargetCount++
		}
		if !target.isListed && !target.isSeed && !target.isActive && m.clock.Now >= target.demandedUntil {
			delete(m.targetsByAddress, target.address)
			m.targets = slices.Delete(m.targets, index, index+1)
			m.tick.itemIndex--
		}
	}
	return m.tick.itemIndex >= len(m.targets)
}

func (m *Manager) checkTarget(target *dialTarget, hasBroker bool) {
	switch {
	case target.isListed || m.clock.Now < target.demandedUntil || (target.isSeed && !hasBroker):
		m.dialIfDue(target)
	case target.session != nil && target.demandedUntil != 0:
		target.demandedUntil = 0
		target.session.close(errUnusedSession)
	}
}

func (m *Manager) dialIfDue(target *dialTarget) {
	if target.isActive || m.clock.Now < target.nextDialAt || m.peers[target.node] != nil {
		return
	}
	openSession := func(conn sessionConn) stream.Handler {
		target.isActive = true
		target.session = m.openSession(conn, target)
		return target.session
	}
	if m.transport != nil {
		needsSocket := m.transport.OpenTunnel(target.node, func(tunnel Tunnel) stream.Handler { return openSession(tunnel) })
		if !needsSocket {
			return
		}
	}
	target.isActive = true
	accept := func(conn stream.Conn) stream.Handler { return openSession(conn) }
	m.config.Network.DialPeer(target.address, accept, func(err error) {
		m.config.Logger.Debug("dial failed", "address", target.address, "error", err)
		m.endDial(target, false)
	})
}

func (m *Manager) endDial(target *dialTarget, wasEstablished bool) {
	target.isActive, target.session = false, nil
	if wasEstablished {
		// A session's start costs routes, feeds and retries, so sessions that keep ending back off too.
		if m.clock.Now-target.lastSessionEndAt > stableSessionDuration {
			target.shortSessionCount = 0
		}
		target.failureCount, target.lastSessionEndAt = target.shortSessionCount, m.clock.Now
		target.shortSessionCount++
	}
	backoff := timer.ComputeBackoff(minDialBackoff, maxDialBackoff, target.failureCount, m.config.Random.Uint64())
	switch target.hasIdleBackoff = target.failureCount > 0 && m.isLinkUnneeded(target); {
	case target.hasIdleBackoff:
		backoff = timer.AddJitter(maxIdleDialBackoff, m.config.Random.Uint64())
	case target.failureCount > 0 && !wasEstablished && m.isClusterLarge():
		// The early dials of all nodes to a dead broker would compete with its failover.
		backoff = timer.AddJitter(maxDialBackoff, m.config.Random.Uint64())
	}
	target.nextDialAt = m.clock.Now + backoff
	target.failureCount++
}

// isLinkUnneeded reports whether nothing waits for a session with target. A restarted broker is dialed at once anyway,
// when the directory lists it.
func (m *Manager) isLinkUnneeded(target *dialTarget) bool {
	switch {
	case !m.IsIdle() || m.clock.Now < target.demandedUntil:
		return false
	case m.config.Self.Roles.Has(wire.RoleBroker):
		// The catalog takes a lasting lack of a session between two brokers for a partition.
		return slices.Contains(m.hostTable.downBrokers, target.node) && !m.watchedBrokers[target.node]
	}
	return m.HasBroker()
}

func (m *Manager) endIdleBackoffs() {
	for _, target := range m.targets {
		if target.hasIdleBackoff {
			target.nextDialAt, target.hasIdleBackoff = 0, false
		}
	}
}
