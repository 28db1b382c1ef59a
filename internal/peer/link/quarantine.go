package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A slow host is suspected at once, and quarantined if it stays slow. Both select routes, and a majority
// of a group must share them to replace its leader. agreement.go makes the nodes reach the same verdict.

const (
	// A broker without leaderships can look fast, so a quarantine outlasts the last slow round trip. Its duration
	// doubles each time, until the host has been out of quarantine for maxQuarantineDuration.
	minQuarantineDuration = 30 * time.Second
	maxQuarantineDuration = 2 * time.Minute
	// The backlog that is tolerated reaches wire.MaxLinkAge after a minute of quarantine.
	backlogLimitDivisor = time.Minute / wire.MaxLinkAge
)

// IsSuspected reports whether the peer is a broker whose host was slow within failover.SuspicionDuration, or that is down.
func (p *Peer) IsSuspected() bool {
	return p.isDown || p.liveness.host != nil && p.clock.Now < p.liveness.host.suspectedUntil
}

// IsQuarantined reports whether the peer is a broker or a relay that no delivery should wait for, if another can
// serve it.
func (p *Peer) IsQuarantined() bool {
	return p.isDown || p.isSlowRelay() || p.liveness.host != nil && p.liveness.host.isQuarantined
}

// IsRecovering reports whether the latest quarantine of the peer's host has time left. That holds even after
// another host has replaced it in the quarantine, so that its leaderships do not return early. A starved session counts alike.
func (p *Peer) IsRecovering() bool {
	return p.liveness.host != nil && p.clock.Now < max(p.liveness.host.quarantinedUntil, p.window.recoversAt)
}

// MayHaveSlowPeers is false if no session is suspected or quarantined.
func (m *Manager) MayHaveSlowPeers() bool {
	isLinked := func(id wire.NodeID) bool { return m.peers[id] != nil }
	return m.hostTable.hasSlowHost || slices.ContainsFunc(m.hostTable.downBrokers, isLinked)
}

// ObserveQuarantine registers a function that is called after a host enters or leaves the quarantine.
func (m *Manager) ObserveQuarantine(observer func()) {
	m.hostTable.observers = append(m.hostTable.observers, observer)
}

// recordTimeout confirms a suspicion if a session has started and timed out soon after the host's previous timeout.
// A backlog can end each session before its round trip has been slow for confirmationDelay.
func (h *host) recordTimeout(now, sessionStartedAt time.Duration) {
	isRepeated := h.timedOutAt != 0 && h.timedOutAt < sessionStartedAt && now-h.timedOutAt < failover.MaxPause
	if isRepeated && now < h.suspectedUntil {
		h.hasTimedOutAgain = true
	}
	h.timedOutAt = now
}

func (m *Manager) updateQuarantine(h *host, isSlow bool, tickInterval time.Duration) {
	now, table := m.clock.Now, &m.hostTable
	h.slowTime = accumulateEvidence(h.slowTime, isSlow, tickInterval, h.confirmationDelay)
	isConfirmed := h.hasTimedOutAgain || isSlow && h.slowTime == h.confirmationDelay
	h.hasTimedOutAgain = false
	if isSlow || isConfirmed {
		h.slowUntil = now + opinionDuration
	}
	if isConfirmed {
		h.confirmedUntil = now + opinionDuration
	}
	if isSlow || isConfirmed {
		h.suspectedUntil = now + failover.SuspicionDuration
	}
	if h.agreement.isReached() && !m.IsCongested() {
		// The opinions have already outlasted the slow round trips by opinionDuration.
		isConfirmed, h.suspectedUntil = true, max(h.suspectedUntil, now+failover.SuspicionDuration-opinionDuration)
	}
	if isConfirmed {
		table.lastSlowHost = h
		if !h.isQuarantined {
			m.quarantineHost(h)
		}
		h.quarantinedUntil = now + h.quarantineDuration
	}
	isReplaced := h != table.lastSlowHost && now >= h.suspectedUntil
	if h.isQuarantined && (isReplaced || now >= h.quarantinedUntil) {
		h.wasReplaced = isReplaced
		m.endQuarantine(h)
	}
}

func (m *Manager) quarantineHost(h *host) {
	switch sinceEnd := m.clock.Now - h.quarantinedUntil; {
	// If another host became slow once it had h's work, that work may have been the cause, and this is no relapse.
	case h.quarantineDuration == 0, sinceEnd > maxQuarantineDuration, sinceEnd >= 0 && h.wasReplaced:
		h.quarantineDuration, h.quarantinedAt = minQuarantineDuration, m.clock.Now
	case sinceEnd >= 0:
		h.quarantineDuration, h.quarantinedAt = min(2*h.quarantineDuration, maxQuarantineDuration), m.clock.Now
	default:
		// Another host had replaced h in the quarantine. Its leaderships never returned, so this is no relapse.
		// The backlog limit keeps growing, or two hosts that alternate in sending a long log would never finish.
	}
	h.isQuarantined = true
	m.statistics.QuarantineCount++
	m.hostTable.notifyObservers()
	m.config.Logger.Warn("slow host quarantined", "machine", h.machine,
		"round_trip", h.roundTrip, "slow_round_trip", m.hostTable.slowRoundTrip, "duration", h.quarantineDuration)
}

func (m *Manager) endQuarantine(h *host) {
	m.config.Logger.Info("quarantine ended", "machine", h.machine)
	h.isQuarantined = false
	if m.hostTable.lastSlowHost == h {
		m.hostTable.lastSlowHost = nil
	}
	m.hostTable.notifyObservers()
}

func (t *hostTable) notifyObservers() {
	for _, observer := range t.observers {
		observer()
	}
}

// computeBacklogLimit grows with the duration of a quarantine. The host may have the only complete log of a shard, and
// each end of a session restarts its snapshot.
func computeBacklogLimit(duration time.Duration) time.Duration {
	return max(failover.MaxPause, duration/backlogLimitDivisor)
}

// hasQuarantineBacklog reports whether the session with a slow host queues for more than computeBacklogLimit, and
// should end. The tiers have repeated those frames elsewhere, and the host could serve nothing new until the last of
// them had arrived. The slow host applies that rule too, since the other end's close can wait behind the backlog.
//
// A gateway keeps its sessions: it would return to a new one, which looks fast until it has a backlog again.
func (p *Peer) hasQuarantineBacklog() bool {
	m, h, now := p.manager, p.liveness.host, p.clock.Now
	switch {
	case h == nil || !m.config.Self.Roles.Has(wire.RoleBroker) || m.IsCongested():
		return false
	case h.isQuarantined:
		return p.EstimateRoundTrip() > computeBacklogLimit(now-h.quarantinedAt)+m.hostTable.slowRoundTrip
	}
	// The margin lets the other end, whose quarantine of this host began at about outlierSince, act first.
	margin := convertFromMillis(p.liveness.report.SlowRoundTripMillis) + failover.SuspicionDuration
	return m.IsOutlier() && p.estimateRoundTripBeforeSilence() > computeBacklogLimit(now-m.assessment.outlierSince)+margin
}
