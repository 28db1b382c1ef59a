package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each node compares its round trips to the brokers on other hosts. A round trip includes both directions,
// the send queues and the broker's event loop. A host is slow if its round trip is far above the median,
// so congestion of the whole network, or of this node, makes no host slow (journal/slow-nodes.md).
//
// A slow host is suspected at once, and quarantined if it stays slow. Both are opinions of this node:
// they select routes, and a majority of a group must share them to replace its leader.

const (
	// A round trip is slow above failover.SlowRoundTrip plus slowFactor times the median host's recent peak.
	slowFactor = 3
	// peakMemory is the time constant with which a host's peak round trip decays. Random packet loss delays
	// one link at a time, and only the peaks show that it affects all hosts alike.
	peakMemory = time.Second
	// maxRememberedPeak is about a TCP retransmission. A node that was slow itself has measured seconds to every
	// host, and would not recognize the next slow host until those had decayed.
	maxRememberedPeak = 250 * time.Millisecond
	// minSaturatedBytes per peakMemory is about 4 Mbit/s. Less traffic excuses a slow host only if it has a frame
	// of largeFrameBytes, which no heartbeat can overtake.
	minSaturatedBytes = 512 << 10
	largeFrameBytes   = 16 << 10
	// A host's slowTime falls recoveryDivisor times slower than it rises, so that intermittent delays add up.
	recoveryDivisor = 4
	// A broker without leaderships can look fast, so a quarantine outlasts the last slow round trip. Its duration
	// doubles each time, until the host has been out of quarantine for maxQuarantineDuration.
	minQuarantineDuration = 30 * time.Second
	maxQuarantineDuration = 2 * time.Minute
)

// roundTripMeter measures one session.
type roundTripMeter struct {
	// latest and previous are the round trips of the last two echoes.
	latest, previous time.Duration
	// startedAt is the end of the handshake or of this node's last pause. Earlier heartbeats are not measured.
	startedAt time.Duration
	// inheritedEchoAt is set by inheritLastEcho, and is 0 from the first echo on.
	inheritedEchoAt time.Duration
}

func (r *roundTripMeter) addEcho(now time.Duration, heartbeat *wire.Heartbeat) {
	if heartbeat.Echo >= r.startedAt {
		r.inheritedEchoAt = 0
		r.previous = r.latest
		r.latest = now - heartbeat.Echo - heartbeat.EchoDelay
	}
}

// getRoundTrip grows while an echo is overdue, so a blocked link is slow before its next heartbeat arrives.
func (p *Peer) getRoundTrip() time.Duration {
	meter := &p.liveness.roundTrip
	return max(min(meter.latest, meter.previous), p.computeOverdueTime(max(p.liveness.echoedAt, meter.startedAt)), 0)
}

// computeOverdueTime allows a clock to wait for one heartbeat period before it is sent, and again before it is echoed.
func (p *Peer) computeOverdueTime(echoedAt time.Duration) time.Duration {
	return p.clock.Now - echoedAt - 2*p.manager.selectTiming(p).heartbeatPeriod
}

// host is the state of the brokers with one machine label. It outlives their sessions.
type host struct {
	machine string
	// roundTrip is the longest of the host's sessions at measuredAt, and peak its decaying maximum.
	roundTrip, peak, measuredAt time.Duration
	// recentBytes is the traffic with the host. It decays like peak. provenBytes is its maximum while the host was fast.
	recentBytes, provenBytes int
	// sampledBytes was recentBytes at sampledAt. It is proven once echoedAt, the oldest of the sessions' echoes, is later.
	sampledBytes        int
	sampledAt, echoedAt time.Duration
	// largeFrameUntil is peakMemory after the last tick that found a frame of largeFrameBytes sent or arriving.
	largeFrameUntil time.Duration
	// The host is quarantined when slowTime reaches confirmationDelay.
	slowTime, confirmationDelay, suspectedUntil time.Duration
	// isConfirmedByOthers is set from Peer.Quarantine to the next tick.
	isConfirmedByOthers, isQuarantined bool
	// quarantinedUntil is quarantineDuration after the last slow round trip of the host's latest quarantine.
	quarantineDuration, quarantinedUntil time.Duration
}

// updateProvenBytes waits for an echo, because a burst that was just sent has not yet made the round trip slow.
func (h *host) updateProvenBytes(now time.Duration) {
	switch {
	case h.peak >= failover.SlowRoundTrip/2:
		h.sampledBytes = 0
	case h.echoedAt >= h.sampledAt:
		h.provenBytes = max(h.provenBytes, h.sampledBytes)
		h.sampledBytes, h.sampledAt = h.recentBytes, now
	}
}

// isSaturated reports whether the host's traffic explains a slow round trip, so that another host might be as slow
// with it. The traffic must be far more than the host ever had while it was fast.
func (h *host) isSaturated(now time.Duration, medianBytes int) bool {
	newBytes := h.recentBytes - 2*h.provenBytes
	isBusiest := newBytes > slowFactor*medianBytes && h.recentBytes > minSaturatedBytes
	// The chains forward a large entry, so the median host has it too.
	hasLargeFrame := newBytes > 0 && now < h.largeFrameUntil
	return !h.isQuarantined && (isBusiest || hasLargeFrame)
}

type hostTable struct {
	// isSlowByMachine is scratch space for AreMostBrokersSlowerThan.
	isSlowByMachine map[string]bool

	hosts []*host
	// lastSlowHost is nil or the quarantined host that was slow most recently. The others leave the quarantine as
	// soon as they are no longer suspected, so that a series of faults does not fill it with healthy hosts.
	lastSlowHost *host
	// downBrokers is set by SetDownBrokers.
	downBrokers []wire.NodeID
	observers   []func()
	// peaks and byteCounts are scratch space.
	peaks      []time.Duration
	byteCounts []int
}

// IsSuspected reports whether the peer is a broker whose host was slow within failover.SuspicionDuration, or that is down.
func (p *Peer) IsSuspected() bool {
	return p.isDown || p.liveness.host != nil && p.clock.Now < p.liveness.host.suspectedUntil
}

// IsQuarantined reports whether the peer is a broker that no delivery should wait for, if another can serve it.
func (p *Peer) IsQuarantined() bool {
	return p.isDown || p.liveness.host != nil && p.liveness.host.isQuarantined
}

// IsRecovering reports whether the latest quarantine of the peer's host has time left. That holds even after
// another host has replaced it in the quarantine, so that its leaderships do not return early.
func (p *Peer) IsRecovering() bool {
	return p.liveness.host != nil && p.clock.Now < p.liveness.host.quarantinedUntil
}

// Quarantine implements Session.
func (p *Peer) Quarantine() {
	if h := p.liveness.host; h != nil && !h.isQuarantined {
		h.slowTime, h.isConfirmedByOthers = h.confirmationDelay, true
	}
}

// ObserveQuarantine registers a function that is called after a host enters or leaves the quarantine.
func (m *Manager) ObserveQuarantine(observer func()) {
	m.hostTable.observers = append(m.hostTable.observers, observer)
}

// findHost returns nil for a peer that is not compared. Peer protocol 2 has no Heartbeat.EchoDelay.
func (m *Manager) findHost(peer *Peer) *host {
	machine, table := peer.Info.Machine, &m.hostTable
	if !peer.Info.Roles.Has(wire.RoleBroker) || machine == m.config.Self.Machine || peer.version < wire.PeerProtocolVersion {
		return nil
	}
	index := slices.IndexFunc(table.hosts, func(h *host) bool { return h.machine == machine })
	if index < 0 {
		index = len(table.hosts)
		table.hosts = append(table.hosts, &host{machine: machine})
	}
	return table.hosts[index]
}

// compareHosts runs once per tickInterval.
func (m *Manager) compareHosts(tickInterval time.Duration) {
	now, table := m.clock.Now, &m.hostTable
	median, medianBytes := m.measureHosts(tickInterval)
	for _, h := range table.hosts {
		isSlow := h.measuredAt == now && h.roundTrip > failover.SlowRoundTrip+slowFactor*median && !h.isSaturated(now, medianBytes)
		if isSlow || h.isConfirmedByOthers {
			h.isConfirmedByOthers = false
			m.noteSlowHost(h, tickInterval, median)
		} else {
			h.slowTime = max(h.slowTime-tickInterval/recoveryDivisor, 0)
		}
		isReplaced := h != table.lastSlowHost && now >= h.suspectedUntil
		if h.isQuarantined && (isReplaced || now >= h.quarantinedUntil) {
			m.endQuarantine(h)
		}
	}
	table.hosts = slices.DeleteFunc(table.hosts, func(h *host) bool { return now-h.measuredAt > 2*maxQuarantineDuration })
}

// measureHosts updates the hosts that have a session, and returns the medians of their peak and recentBytes.
func (m *Manager) measureHosts(tickInterval time.Duration) (medianPeak time.Duration, medianBytes int) {
	now, table := m.clock.Now, &m.hostTable
	for _, peer := range m.sessions {
		h := peer.liveness.host
		if h == nil || peer.IsClosed() {
			continue
		}
		if h.measuredAt != now {
			h.roundTrip, h.measuredAt, h.echoedAt = 0, now, now
			// A single pause that lasts this long ends the session instead.
			h.confirmationDelay = m.selectTiming(peer).quietTimeout + tickInterval
		}
		h.roundTrip = max(h.roundTrip, peer.getRoundTrip())
		h.echoedAt = min(h.echoedAt, peer.liveness.echoedAt)
		h.recentBytes += peer.trafficBytes
		if max(peer.unconsumedBytes, peer.largestCommitBytes) >= largeFrameBytes {
			h.largeFrameUntil = now + peakMemory
		}
		peer.trafficBytes, peer.largestCommitBytes = 0, 0
	}
	table.peaks, table.byteCounts = table.peaks[:0], table.byteCounts[:0]
	decayDivisor := peakMemory / tickInterval
	for _, h := range table.hosts {
		h.peak = min(h.peak-h.peak/decayDivisor, maxRememberedPeak)
		h.recentBytes -= h.recentBytes / int(decayDivisor)
		if h.measuredAt == now {
			h.peak = max(h.peak, h.roundTrip)
			h.updateProvenBytes(now)
			table.peaks = append(table.peaks, h.peak)
			table.byteCounts = append(table.byteCounts, h.recentBytes)
		}
	}
	return findMedian(table.peaks), findMedian(table.byteCounts)
}

// findMedian sorts values and returns the lower median, so that one of two hosts can be slow. It returns 0 for none.
func findMedian[T ~int | ~int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (m *Manager) noteSlowHost(h *host, tickInterval, median time.Duration) {
	h.slowTime = min(h.slowTime+tickInterval, h.confirmationDelay)
	h.suspectedUntil = m.clock.Now + failover.SuspicionDuration
	if h.slowTime < h.confirmationDelay {
		return
	}
	m.hostTable.lastSlowHost = h
	if !h.isQuarantined {
		m.quarantineHost(h, median)
	}
	h.quarantinedUntil = m.clock.Now + h.quarantineDuration
}

func (m *Manager) quarantineHost(h *host, median time.Duration) {
	switch sinceEnd := m.clock.Now - h.quarantinedUntil; {
	case h.quarantineDuration == 0 || sinceEnd > maxQuarantineDuration:
		h.quarantineDuration = minQuarantineDuration
	case sinceEnd >= 0:
		h.quarantineDuration = min(2*h.quarantineDuration, maxQuarantineDuration)
	default:
		// Another host had replaced h in the quarantine. Its leaderships never returned, so this is no relapse.
	}
	h.isQuarantined = true
	m.statistics.QuarantineCount++
	m.hostTable.notifyObservers()
	m.config.Logger.Warn("slow host quarantined", "machine", h.machine,
		"round_trip", h.roundTrip, "median_round_trip", median, "duration", h.quarantineDuration)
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
