package link

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// Only the brokers of one replica group need to detect each other's failure within a few hundred milliseconds. So in a
// large cluster, a session between brokers that neither end watches has the slow rate: a gateway's heartbeat period and
// timeout. A broker's idle packets then follow its number of groups more than the number of hosts.
//
// The two ends learn of a group at different times, so no timeout depends on a node's own opinion:
//
//   - A heartbeat says whether its sender allows the slow rate, and whether the sender's next heartbeat has it.
//   - A node sends at the slow rate while both ends allow it, and only after a heartbeat that has announced that.
//   - A node uses the slow timing until the peer has announced the fast rate and echoed a fast heartbeat. An earlier
//     echo would look overdue.

// minWatchedHostCount is the fewest hosts that a node can compare with each other.
const minWatchedHostCount = 2

// heartbeatRate is one session's state.
type heartbeatRate struct {
	// isWatched is set by SetWatchedBrokers, and watchedUntil by Connect.
	isWatched    bool
	watchedUntil time.Duration
	// doesPeerAllowSlow is from the peer's latest heartbeat.
	doesPeerAllowSlow bool
	// lastSlowHeartbeatAt is the clock of this node's latest heartbeat that announced the slow rate, or 0.
	lastSlowHeartbeatAt time.Duration
	// isSlow selects the timing.
	isSlow bool
	// offset divides a broker's infrequent heartbeats among the ticks of their period.
	offset time.Duration
}

// SetWatchedBrokers names the brokers that share a replica group with this one. The Manager retains nodes. Until the
// first call, it watches all.
func (m *Manager) SetWatchedBrokers(nodes map[wire.NodeID]bool) {
	m.watchedBrokers = nodes
	for _, peer := range m.remoteBrokers {
		if peer.rate.isWatched = nodes[peer.Info.ID]; peer.rate.isWatched {
			peer.skip = tickSkip{}
		}
	}
}

func (m *Manager) isClusterLarge() bool { return len(m.directory.Brokers) > largeClusterBrokerCount }

// initializeRate precedes the session's first heartbeat.
func (p *Peer) initializeRate() {
	m := p.manager
	p.rate.isWatched = m.watchedBrokers == nil || m.watchedBrokers[p.Info.ID]
	if !m.config.Self.Roles.Has(wire.RoleBroker) {
		// The phase of the tick spreads the gateways within the shorter period.
		p.rate.offset = selectOffset(xxhash.Sum64String(m.config.Self.Machine)).Truncate(withManyGateways.heartbeatPeriod)
		return
	}
	// Two hosts of brokers use the same tick in both directions, and all brokers use the same one for a gateway.
	// So each end wakes once.
	hash := xxhash.Sum64String(p.Info.Machine)
	if p.Info.Roles.Has(wire.RoleBroker) {
		hash += xxhash.Sum64String(m.config.Self.Machine)
	}
	p.rate.offset = selectOffset(hash)
}

// selectOffset returns one of the ticks of the longest heartbeat period, which is a multiple of the others.
func selectOffset(hash uint64) time.Duration {
	return time.Duration(hash%uint64(whileIdle.heartbeatPeriod/longTickInterval)) * longTickInterval
}

// allowsSlowRate is false for a sibling, whose heartbeats show that the owner of a trunk runs.
func (p *Peer) allowsSlowRate() bool {
	m := p.manager
	isWatched := p.rate.isWatched || m.clock.Now < p.rate.watchedUntil
	return !isWatched && m.isClusterLarge() && p.liveness.host != nil
}

// isHeartbeatDue reports whether a new period has started since the last heartbeat.
func (p *Peer) isHeartbeatDue() bool {
	m, lastHeartbeatAt := p.manager, p.liveness.lastHeartbeatAt
	period, offset := m.selectRoleTiming(p).heartbeatPeriod, time.Duration(0)
	switch {
	case p.IsIdle() && !p.allowsIdle():
		return true
	case p.IsIdle():
		period = whileIdle.heartbeatPeriod
	case p.rate.lastSlowHeartbeatAt == lastHeartbeatAt && p.rate.doesPeerAllowSlow && p.allowsSlowRate():
		period = withManyGateways.heartbeatPeriod
	}
	if period >= withManyGateways.heartbeatPeriod {
		offset = p.rate.offset
	}
	return lastHeartbeatAt < m.findPeriodStart(period, offset)-tickTolerance || m.clock.Now-lastHeartbeatAt >= period
}

// announceRate completes a heartbeat that is about to be sent.
func (p *Peer) announceRate(heartbeat *wire.Heartbeat) {
	heartbeat.AllowsSlowRate, heartbeat.AllowsIdle = p.allowsSlowRate(), p.allowsIdle()
	p.setIdleState(idleState{isAllowedBySelf: heartbeat.AllowsIdle, isAllowedByPeer: p.idle.isAllowedByPeer})
	heartbeat.HasSlowRate = heartbeat.AllowsSlowRate && p.rate.doesPeerAllowSlow
	if heartbeat.HasSlowRate {
		p.rate.lastSlowHeartbeatAt, p.rate.isSlow = heartbeat.Clock, true
	}
}

// updateRate takes a heartbeat from the peer.
func (p *Peer) updateRate(heartbeat *wire.Heartbeat) {
	r, wasSlow := &p.rate, p.rate.isSlow
	r.doesPeerAllowSlow = heartbeat.AllowsSlowRate
	r.isSlow = heartbeat.HasSlowRate || (r.lastSlowHeartbeatAt != 0 && heartbeat.Echo <= r.lastSlowHeartbeatAt)
	if wasSlow && !r.isSlow {
		// The gaps between the slow heartbeats were no jitter.
		p.liveness.longestSilence, p.liveness.currentSilence = 0, 0
	}
}

// isReference reports whether h counts for the statistics of this node's round trips. A delay of the whole network
// shows a second later at the slow rate, and the watched hosts would look slow beside the others until then.
func (t *hostTable) isReference(h *host) bool {
	return h.isWatched || t.watchedHostCount < minWatchedHostCount
}
