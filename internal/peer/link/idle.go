package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// Only a client or a replica group waits for the detection of a failure. So in a large cluster, a session is idle while
// neither node serves a client, and they share no group and no host. Its heartbeats are then about as rare as
// wire.MaxLinkAge permits, and it outlasts a shortage of CPU time that ends other sessions (journal/idle-sessions.md).
//
//   - Each heartbeat says whether its sender allows the session to be idle.
//   - A session is idle at one end while the last heartbeats that this end has sent and received both allow it.
//   - An end that stops allowing it sends a heartbeat at once, and the other end answers at once. So a node that gets
//     its first client finds a broken link no later than if the link had broken at that moment.
//
// The reports on an idle session are seconds old, so they count only where no others exist.

var whileIdle = timing{
	heartbeatPeriod: failover.IdleHeartbeatPeriod, minTimeout: failover.IdleLinkTimeout,
	quietTimeout: failover.IdleLinkTimeout, maxTimeout: failover.IdleLinkTimeout,
}

// idleState is one session's state.
type idleState struct {
	isAllowedBySelf, isAllowedByPeer bool
}

// tickSkip lets a broker's ticks leave out an idle session, and has what the session adds to their totals meanwhile.
type tickSkip struct {
	until                             time.Duration
	hasSocket, isBroker, isResponsive bool
}

// skipTicks follows a tick's check of an idle session. The next check is at a tick that can have its heartbeat.
func (p *Peer) skipTicks() {
	period := withManyGateways.heartbeatPeriod
	p.skip = tickSkip{
		until:     p.manager.findPeriodStart(period, p.rate.offset) + period - tickTolerance,
		hasSocket: p.hasSocket(), isBroker: p.Info.Roles.Has(wire.RoleBroker), isResponsive: p.isResponsive(),
	}
}

func (m *Manager) isSkipped(peer *Peer) bool { return m.tick.startedAt < peer.skip.until && m.IsIdle() }

func (t *sessionTotals) addSkipped(skip *tickSkip) {
	if skip.hasSocket {
		t.socketCount++
	}
	if skip.isBroker {
		t.brokers.addLinked(skip.isResponsive)
	}
}

// SetServing says whether this node has a client or a request of one. A node counts as serving until the first call,
// and for demandDuration after the last one with isServing.
func (m *Manager) SetServing(isServing bool) {
	now := m.clock.Now
	if isServing {
		if !m.isServing() {
			m.tick.nextTickAt = now
			m.endIdleBackoffs()
		}
		m.servingUntil = now + demandDuration
	}
	m.isServingKnown = true
}

// IsIdle reports whether this node is in a large cluster and serves no client.
func (m *Manager) IsIdle() bool { return m.isClusterLarge() && !m.isServing() }

func (m *Manager) isServing() bool { return !m.isServingKnown || m.clock.Now < m.servingUntil }

// ObserveIdleHeartbeat adds a function that is called before each heartbeat of a session that is or just was idle.
// The frames that it sends share the heartbeat's packet.
func (m *Manager) ObserveIdleHeartbeat(observer func(peer Session)) {
	m.idleHeartbeatObservers = append(m.idleHeartbeatObservers, observer)
}

func (m *Manager) notifyIdleHeartbeat(peer *Peer) {
	for _, observer := range m.idleHeartbeatObservers {
		observer(peer)
	}
}

// IsIdle implements Session.
func (p *Peer) IsIdle() bool { return p.idle.isAllowedBySelf && p.idle.isAllowedByPeer }

func (p *Peer) allowsIdle() bool {
	m := p.manager
	if !m.IsIdle() || p.isLocal || m.clock.Now < p.rate.watchedUntil {
		return false
	}
	if (m.config.Self.Roles & p.Info.Roles).Has(wire.RoleBroker) {
		return p.allowsSlowRate()
	}
	return (m.config.Self.Roles | p.Info.Roles).Has(wire.RoleBroker)
}

// setIdleState reports whether next ends the session's idle time.
func (p *Peer) setIdleState(next idleState) (hasWoken bool) {
	wasIdle := p.IsIdle()
	if p.idle = next; !wasIdle || p.IsIdle() {
		return false
	}
	// The earlier silence was no failure. The peer's next heartbeat is due after one round trip.
	state, now := &p.liveness, p.clock.GetRunningTime()
	silence := max(withManyGateways.heartbeatPeriod-state.delay.latest, 0)
	state.lastReceivedAt, state.delay.startRunningTime = max(state.lastReceivedAt, now-silence), now
	state.longestSilence, state.currentSilence, p.skip = 0, 0, tickSkip{}
	return true
}
