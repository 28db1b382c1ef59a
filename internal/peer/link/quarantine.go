package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A slow host is suspected at once, and quarantined if it stays slow. Each node has its own verdict, and agreement.go
// makes them reach the same one. These are all effects of a node's verdict on a host's brokers:
//
//	suspected    replica  They get no leadership, and a voter supports a candidate that has lost them as its leader.
//	             route    If a detour is faster (detour.go), followers pass on their results, and become their proxies
//	                      in shards with a fast majority.
//	             reader   Reads prefer other replicas.
//	             link     Their reports and queues do not count as the cluster's.
//	quarantined  replica  Followers challenge them as leaders, and they lose their positions in the chains.
//	                      While their link has a backlog, the followers that no quorum needs are held back.
//	             route    The requests of their shards are repeated once, if those have a fast majority.
//	             reader   Feeds leave them, as they leave a slow relay.
//	             link     Their catch-up has a window (spare_window.go), and their round trip is not in the baseline.
//	                      A long backlog ends a session, unless quorums need the broker or another quarantined one.
//	                      If they need this one, or if the host reports pauses, only a silence of
//	                      maxStarvedSilence ends it.
//	             node     The status names the host that was slow last.
//	recovering   replica  They get no leadership back, even if they have left the quarantine early.
//
// Invariants:
//   - No verdict changes a quorum. A commit and an election count a slow member as any other.
//   - A leader is replaced only if a majority of its voters finds it slow.
//   - The followers that a leader does not hold back are a quorum, and no report lists the others as in sync.
//   - At most a quarter of the hosts, or one, stay in the quarantine while they are not suspected.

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

// IsFasterThanThisHost implements Session. A slow host's busiest link has its longest queue, so it can quarantine a
// peer whose other links are fast. The others keep this host in their quarantine for minQuarantineDuration.
//
// A slow peer can report fast round trips, as under a cap that is shared fairly. So most of this host's links must
// still have a queue. The peer's round trips also leave out its own pauses, which it reports separately.
func (p *Peer) IsFasterThanThisHost() bool {
	const maxFastPeak = failover.SlowRoundTrip / 2
	m, report := p.manager, &p.liveness.report
	wasOutlier := m.assessment.outlierAt != 0 && p.clock.Now-m.assessment.outlierAt < minQuarantineDuration
	isPeerFast := !p.isDown && convertFromMillis(report.CommonRoundTripMillis) < maxFastPeak &&
		convertFromMillis(report.PausedMillis) < starvationMargin
	return wasOutlier && m.hostTable.commonRoundTrip >= maxFastPeak && isPeerFast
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
	isReplaced := h.isQuarantined && now >= h.suspectedUntil && table.countLaterSlowHosts(h) >= table.getQuarantineLimit()
	if h.isQuarantined && (isReplaced || now >= h.quarantinedUntil) {
		h.wasReplaced = isReplaced
		m.endQuarantine(h)
	}
}

// getQuarantineLimit returns the number of hosts that stay in the quarantine although they look fast again,
// as a host without work does. The limit keeps a series of faults from filling the quarantine with healthy hosts.
func (t *hostTable) getQuarantineLimit() int { return max((len(t.hosts)+1)/4, 1) }

// wouldReplaceAnother reports whether the quarantine is full without h. The work of the hosts in it can then lengthen
// h's loop iterations until they pass for pauses.
func (t *hostTable) wouldReplaceAnother(h *host) bool {
	quarantinedCount := 0
	for _, other := range t.hosts {
		if other.isQuarantined {
			quarantinedCount++
		}
	}
	return !h.isQuarantined && quarantinedCount >= t.getQuarantineLimit()
}

// countLaterSlowHosts returns the number of quarantined hosts that were slow more recently than h.
func (t *hostTable) countLaterSlowHosts(h *host) (count int) {
	for _, other := range t.hosts {
		if other.isQuarantined && other.suspectedUntil > h.suspectedUntil {
			count++
		}
	}
	return count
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
		m.hostTable.lastSlowHost = m.hostTable.findLastSlowHost()
	}
	m.hostTable.notifyObservers()
}

func (t *hostTable) findLastSlowHost() (last *host) {
	for _, h := range t.hosts {
		if h.isQuarantined && (last == nil || h.suspectedUntil > last.suspectedUntil) {
			last = h
		}
	}
	return last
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

// SetQuorumPredicates sets the functions that report whether most groups with a broker have no quorum without it
// (isNeeded), or none without a quarantined voter (lacksFastQuorum). No backlog ends the session in either case. The
// same entries would go to the next session or to that voter, whose session would then end for its backlog in turn.
// Only isNeeded extends the timeout, since a quarantined voter is better than one that is down.
func (m *Manager) SetQuorumPredicates(isNeeded, lacksFastQuorum func(broker wire.NodeID) bool) {
	m.isNeeded, m.lacksFastQuorum = isNeeded, lacksFastQuorum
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

// isTimeoutUseless reports whether no work would leave the peer if its session ended, and a new session would only
// add to the load that makes it silent. A node that hears no fast host may be cut off instead, which it finds out only
// by the end of its sessions.
func (p *Peer) isTimeoutUseless() bool {
	m, h := p.manager, p.liveness.host
	if m.config.Self.Roles.Has(wire.RoleBroker) && !p.Info.Roles.Has(wire.RoleBroker) && !p.isLocal {
		// No shard waits for a gateway. A starved one would lose all of its links at once, and send its clients away.
		return m.clock.Now < p.liveness.starvedUntil
	}
	if h == nil || !h.isQuarantined {
		return false
	}
	heardSince := m.clock.Now - m.selectTiming(p).minTimeout
	isFastAndHeard := func(other *host) bool { return !other.isQuarantined && other.heardAt > heardSince }
	return slices.ContainsFunc(m.hostTable.hosts, isFastAndHeard) && (h.opinion.pausedTime > 0 || m.isNeeded(p.Info.ID))
}
