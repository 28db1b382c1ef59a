package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each node compares its round trips to the brokers on other hosts. A host is slow if its round trip is far above
// those of nearly all others, so congestion of the network, or of this node, makes no host slow (journal/slow-nodes.md).

const (
	// A round trip is slow above failover.SlowRoundTrip plus slowFactor times the baseline. That is the highest recent
	// peak of the hosts that remain without the slowest ones: minSkippedCount, and one more per hostsPerSkipped hosts.
	// Congestion spreads the round trips of a large fleet so widely that some are always far above the median.
	slowFactor      = 3
	minSkippedCount = 2
	hostsPerSkipped = 32
	// maxFastRoundTrip is the baseline above which the network or the load sets the latency, and a few milliseconds do not.
	maxFastRoundTrip = 5 * time.Millisecond
	// On a fast network, minStandingQueue replaces failover.SlowRoundTrip for a queue that has lasted
	// standingQueueDuration. A message can pass it several times, and under a cap just at a
	// host's load it grows only slowly.
	minStandingQueue      = failover.SlowRoundTrip / 5
	standingQueueDuration = time.Second
	// peakMemory is the time constant with which a host's peak round trip decays. Random packet loss delays
	// one link at a time, and only the peaks show that it affects all hosts alike.
	peakMemory = time.Second
	// maxRememberedPeak is about a TCP retransmission. A node that was slow itself has measured seconds to every
	// host, and would not recognize the next slow host until those had decayed.
	maxRememberedPeak = 250 * time.Millisecond
	// queueingMemory is the time constant of a host's queueingPeak, which must outlast the silence that it excuses.
	queueingMemory = 3 * time.Second
	// minSaturatedBytes per peakMemory is about 4 Mbit/s. Less traffic excuses a slow host only if it has a frame
	// of largeFrameBytes, which no heartbeat can overtake.
	minSaturatedBytes = 512 << 10
	largeFrameBytes   = 16 << 10
	// Evidence of a delay falls recoveryDivisor times slower than it rises, so that intermittent delays add up.
	recoveryDivisor = 4
)

// host is the state of the brokers with one machine label. It outlives their sessions.
type host struct {
	machine     string
	machineHash uint32
	// distance is the shortest round trip of any session, up to maxDistance.
	distance time.Duration
	// roundTrip is the longest of the host's sessions at measuredAt, and peak its decaying maximum.
	roundTrip, peak, measuredAt time.Duration
	// linkedAt is the start of its latest session.
	linkedAt time.Duration
	// heardAt is the time of the last byte from any of its brokers.
	heardAt time.Duration
	// hasEchoes is set if a session was old enough for a round trip at measuredAt.
	hasEchoes bool
	// isWatched is set if one of its brokers was watched at measuredAt, in a large cluster.
	isWatched bool
	// isIdle is set if all of its sessions were idle at measuredAt.
	isIdle bool
	// roundTripBeforeSilence is roundTrip as of each session's last received byte.
	roundTripBeforeSilence time.Duration
	// reportedMedian is the host's wire.HealthReport.MedianRoundTripMillis, and reportedMedianPeak its decaying maximum.
	reportedMedian, reportedMedianPeak time.Duration
	// isReportingOverload is the latest wire.HealthReport.IsClusterOverloaded from the host.
	isReportingOverload bool
	// isStarved is set while one of its brokers reports far more pauses than this node has.
	isStarved bool
	// queueingPeak is the decaying maximum of the queueing delay that the echoes have shown. A silence does not raise it.
	queueingPeak time.Duration
	// queuedTime is the evidence of a standing queue.
	queuedTime time.Duration
	// recentBytes is the traffic with the host. It decays like peak. maxFastBytes is its maximum while the host was fast.
	recentBytes, maxFastBytes int
	// sampledBytes was recentBytes at sampledAt. It is proven once echoedAt, the oldest of the sessions' echoes, is later.
	sampledBytes        int
	sampledAt, echoedAt time.Duration
	// largeFrameUntil is peakMemory after the last tick that found a frame of largeFrameBytes sent or arriving.
	largeFrameUntil time.Duration
	// This node has confirmed that the host is slow when slowTime reaches confirmationDelay, or hasTimedOutAgain is set.
	slowTime, confirmationDelay time.Duration
	// timedOutAt is the latest timeout of a session, or 0. hasTimedOutAgain lasts until the next tick.
	timedOutAt       time.Duration
	hasTimedOutAgain bool
	// slowUntil and confirmedUntil are opinionDuration after this node's latest slow round trip and confirmation.
	slowUntil, confirmedUntil time.Duration
	agreement                 agreement
	suspectedUntil            time.Duration
	isQuarantined             bool
	// quarantinedUntil is quarantineDuration after the last slow round trip of the host's latest quarantine.
	quarantineDuration, quarantinedUntil time.Duration
	// quarantinedAt is the start of the latest quarantine. One that resumes before quarantinedUntil keeps its start.
	quarantinedAt time.Duration
	// hasFasterDetour is set while the host is suspected or quarantined for a delay that its other links do not have.
	hasFasterDetour bool
	// wasReplaced is set if the host last left the quarantine because another one entered it.
	wasReplaced bool
	// Once outlierTime reaches failover.DegradationDelay, the host is told that it is an outlier, until outlierUntil.
	outlierTime, outlierUntil time.Duration

	// These are about this node, as the host sees it. lagTime is the evidence that opinion.isLimitExceeded has given.
	opinion                   hostOpinion
	lagTime, outlierVoteUntil time.Duration
	reportedSlowRoundTrip     time.Duration
}

// hasRoundTrip reports whether a short roundTrip shows that the host is fast, and not that its sessions are new.
func (m *Manager) hasRoundTrip(h *host) bool { return m.wasMeasured(h) && h.hasEchoes }

// updateQueuedTime lowers the evidence faster than it raises it, so that occasional queues do not add up.
func (h *host) updateQueuedTime(hasQueue bool, tickInterval time.Duration) {
	const recoveryFactor = 3
	if hasQueue {
		h.queuedTime = min(h.queuedTime+tickInterval, 2*standingQueueDuration)
	} else {
		h.queuedTime = max(h.queuedTime-recoveryFactor*tickInterval, 0)
	}
}

// updateMaxFastBytes waits for an echo, because a burst that was just sent has not yet made the round trip slow.
func (h *host) updateMaxFastBytes(now time.Duration) {
	switch {
	case h.peak >= failover.SlowRoundTrip/2:
		h.sampledBytes = 0
	case h.echoedAt >= h.sampledAt:
		h.maxFastBytes = max(h.maxFastBytes, h.sampledBytes)
		h.sampledBytes, h.sampledAt = h.recentBytes, now
	}
}

// isSaturated reports whether the host's traffic explains a slow round trip, so that another host might be as slow
// with it. The traffic must be far more than the host ever had while it was fast.
func (h *host) isSaturated(now time.Duration, medianBytes int) bool {
	newBytes := h.recentBytes - 2*h.maxFastBytes
	isBusiest := newBytes > slowFactor*medianBytes && h.recentBytes > minSaturatedBytes
	// The chains forward a large entry, so the median host has it too.
	hasLargeFrame := newBytes > 0 && now < h.largeFrameUntil
	return !h.isQuarantined && (isBusiest || hasLargeFrame)
}

type hostTable struct {
	hosts     []*host
	byMachine map[string]*host
	byHash    map[uint32]*host
	// watchedHostCount is the number of hosts with isWatched. hasSlowHost is set if one is suspected or quarantined.
	watchedHostCount int
	hasSlowHost      bool
	// activeHostCount is the number of measured hosts without isIdle.
	activeHostCount int
	// areMostLinksFast is the result of AreMostLinksFast.
	areMostLinksFast bool
	// slowRoundTrip is the round trip above which a host is slow. It follows from baseline.
	baseline, slowRoundTrip time.Duration
	// medianBytes is the median of the hosts' recentBytes.
	medianBytes int
	// commonRoundTrip is the recent peak that three quarters of the hosts reach, or 0 with fewer than two hosts.
	commonRoundTrip time.Duration
	// lastSlowHost is nil or the quarantined host that was slow most recently.
	lastSlowHost *host
	// namedHost is nil or the host that this node's heartbeats name as slow.
	namedHost *host
	// downBrokers is set by SetDownBrokers.
	downBrokers []wire.NodeID
	observers   []func()
	// peaks and byteCounts are scratch space.
	peaks      []time.Duration
	byteCounts []int
}

// GetBaselineRoundTrip returns the recent peak of the round trips to the hosts, without the slowest ones.
func (m *Manager) GetBaselineRoundTrip() time.Duration { return m.hostTable.baseline }

// isNetworkFast reports whether milliseconds matter, and the other hosts have the capacity for a slower one's work.
func (m *Manager) isNetworkFast() bool {
	return m.hostTable.baseline <= maxFastRoundTrip && !m.IsCongested()
}

// findHost returns nil for a peer that is not compared.
func (m *Manager) findHost(peer *Peer) *host {
	machine, table := peer.Info.Machine, &m.hostTable
	if !peer.Info.Roles.Has(wire.RoleBroker) || machine == m.config.Self.Machine {
		return nil
	}
	h := table.byMachine[machine]
	if h == nil {
		h = &host{machine: machine, machineHash: hashMachine(machine), distance: maxDistance}
		table.hosts = append(table.hosts, h)
		table.byMachine[machine], table.byHash[h.machineHash] = h, h
	}
	h.linkedAt = m.clock.Now
	return h
}

// GetDistance returns the part of a round trip to a broker on another machine that is no queue, and otherwise 0.
func (p *Peer) GetDistance() time.Duration {
	if p.liveness.host == nil {
		return 0
	}
	return min(p.liveness.host.distance, p.liveness.delay.minRoundTrip)
}

// accumulateEvidence returns the time for which a condition has held, up to limit, after one more tick.
func accumulateEvidence(evidence time.Duration, isConditionMet bool, tickInterval, limit time.Duration) time.Duration {
	if isConditionMet {
		return min(evidence+tickInterval, limit)
	}
	return max(evidence-tickInterval/recoveryDivisor, 0)
}

// compareHosts runs once per tick, after detectCongestion.
func (m *Manager) compareHosts() {
	now, table, tickInterval := m.clock.Now, &m.hostTable, m.tick.interval
	table.slowRoundTrip, table.hasSlowHost = failover.SlowRoundTrip+slowFactor*table.baseline, false
	if m.IsCongested() {
		table.slowRoundTrip += congestionAllowance
	}
	m.addOwnOpinions()
	areMostFull := m.areMostHostsFull()
	mayOneHostLimit := m.isAnyGatewayThrottled() && !areMostFull && !m.IsCongested()
	for _, h := range table.hosts {
		roundTrip := h.roundTrip
		if m.IsCongested() {
			// Full queues drop packets, and a wait for a retransmission does not make a host slow. The host's own
			// median is the same for all nodes, so they do not each find another host slow.
			roundTrip = min(h.roundTripBeforeSilence, h.reportedMedian)
		}
		if !m.wasMeasured(h) || h.isIdle || h.isSaturated(now, table.medianBytes) {
			roundTrip = 0
		}
		if areMostFull && h.opinion.isLoopFull && !m.IsCongested() && (!h.isStarved || table.wouldReplaceAnother(h)) {
			// Its own work delays it, and would delay any host that took it over, such as one that has just returned.
			roundTrip = max(roundTrip-congestionAllowance, 0)
		} else if m.isSaturatedGateway() {
			// The host's frames wait for this node's reads. Feeds that left it would bring the queued messages again.
			// A silence is not excused, and neither is a host that the other nodes agree on.
			roundTrip = max(roundTrip-min(h.roundTripBeforeSilence, congestionAllowance), 0)
		}
		hasQueue := m.isNetworkFast() && roundTrip-h.distance >= minStandingQueue+slowFactor*table.baseline
		h.updateQueuedTime(hasQueue, tickInterval)
		hasStandingQueue := hasQueue && h.queuedTime >= standingQueueDuration
		// Admission can limit the cluster to the pace of a starved host, whose round trip then stays short.
		limitsCluster := mayOneHostLimit && h.isStarved && roundTrip > failover.SlowRoundTrip/2
		isSlow := roundTrip > table.slowRoundTrip || hasStandingQueue || limitsCluster
		m.updateQuarantine(h, isSlow, tickInterval)
		h.updateDetour(now, isSlow)
		h.agreement = agreement{}
		table.hasSlowHost = table.hasSlowHost || h.isQuarantined || now < h.suspectedUntil
		isOutlier := roundTrip > outlierFactor*table.slowRoundTrip
		h.outlierTime = accumulateEvidence(h.outlierTime, isOutlier, tickInterval, failover.DegradationDelay)
		if h.outlierTime == failover.DegradationDelay {
			// Each of the host's sessions sends a heartbeat in this time.
			h.outlierUntil = now + withManyGateways.heartbeatPeriod
		}
	}
	table.hosts = slices.DeleteFunc(table.hosts, func(h *host) bool {
		isExpired := now-max(h.measuredAt, h.linkedAt) > 2*maxQuarantineDuration
		if isExpired {
			delete(table.byMachine, h.machine)
			delete(table.byHash, h.machineHash)
		}
		return isExpired
	})
}

// AreMostLinksFast reports whether at most a quarter of the sessions with other machines' brokers were slow at the last
// tick. A large fleet always has some that are.
func (m *Manager) AreMostLinksFast() bool { return m.hostTable.areMostLinksFast }

// addHostSample adds a session to the measurements of its host in the current tick.
func (m *Manager) addHostSample(peer *Peer) {
	now, h, delay := m.clock.Now, peer.liveness.host, &peer.liveness.delay
	// A single pause that lasts this long ends the session instead.
	confirmationDelay := m.selectTiming(peer).quietTimeout + m.tick.interval
	if !m.wasMeasured(h) {
		h.roundTrip, h.roundTripBeforeSilence, h.confirmationDelay = 0, 0, confirmationDelay
		h.measuredAt, h.echoedAt = m.tick.startedAt, now
		h.opinion, h.hasEchoes, h.isWatched, h.isIdle = hostOpinion{}, false, false, true
	}
	h.confirmationDelay = min(h.confirmationDelay, confirmationDelay)
	h.isWatched = h.isWatched || (peer.rate.isWatched && m.isClusterLarge())
	h.isIdle = h.isIdle && peer.IsIdle()
	roundTrip := peer.EstimateRoundTrip()
	h.roundTrip = max(h.roundTrip, roundTrip)
	h.roundTripBeforeSilence = max(h.roundTripBeforeSilence, peer.estimateRoundTripBeforeSilence())
	h.hasEchoes = h.hasEchoes || delay.previous != 0
	if delay.minRoundTrip > 0 {
		h.distance = min(h.distance, delay.minRoundTrip)
	}
	h.queueingPeak = max(h.queueingPeak, delay.estimateQueueing())
	h.echoedAt = min(h.echoedAt, peer.liveness.echoedAt)
	h.recentBytes += peer.trafficBytes
	if max(peer.unconsumedBytes, peer.largestCommitBytes) >= largeFrameBytes {
		h.largeFrameUntil = now + peakMemory
	}
	peer.trafficBytes, peer.largestCommitBytes = 0, 0
	m.tick.totals.remoteBrokerCount++
	if roundTrip-peer.GetDistance() > failover.SlowRoundTrip {
		m.tick.totals.slowLinkCount++
	}
}

// measureHosts runs once per tick, after addHostSample. It updates the hosts' peaks and the table's statistics.
func (m *Manager) measureHosts() {
	now, table, tickInterval := m.clock.Now, &m.hostTable, m.tick.interval
	table.areMostLinksFast = 4*m.tick.totals.slowLinkCount <= m.tick.totals.remoteBrokerCount
	table.watchedHostCount, table.activeHostCount = 0, 0
	for _, h := range table.hosts {
		if h.isWatched && m.wasMeasured(h) {
			table.watchedHostCount++
		}
		if !h.isIdle && m.wasMeasured(h) {
			table.activeHostCount++
		}
	}
	table.peaks, table.byteCounts = table.peaks[:0], table.byteCounts[:0]
	decayDivisor := peakMemory / tickInterval
	for _, h := range table.hosts {
		h.peak = min(h.peak-h.peak/decayDivisor, maxRememberedPeak)
		if h.isQuarantined {
			h.peak = 0 // Its delay was its own, and must not raise the baseline for the next slow host.
		}
		h.queueingPeak = min(h.queueingPeak-h.queueingPeak/(queueingMemory/tickInterval), maxRememberedPeak)
		h.recentBytes -= h.recentBytes / int(decayDivisor)
		if !m.wasMeasured(h) {
			continue
		}
		h.peak = max(h.peak, h.roundTrip)
		h.updateMaxFastBytes(now)
		if table.isReference(h) {
			table.peaks = append(table.peaks, h.peak)
			table.byteCounts = append(table.byteCounts, h.recentBytes)
		}
	}
	hostCount := len(table.peaks)
	table.commonRoundTrip, table.baseline, table.medianBytes = 0, 0, 0
	if hostCount == 0 {
		return
	}
	slices.Sort(table.peaks)
	slices.Sort(table.byteCounts)
	// The lower median lets one of two hosts be slow.
	medianIndex := (hostCount - 1) / 2
	if hostCount > 1 {
		table.commonRoundTrip = table.peaks[(hostCount-1)/4]
	}
	skippedCount := minSkippedCount + hostCount/hostsPerSkipped
	baselineIndex := max(hostCount-1-skippedCount, medianIndex)
	if h := table.lastSlowHost; h != nil && now < h.suspectedUntil {
		// While one of three hosts is known to be slow, the next slow one would be the median.
		baselineIndex = max(hostCount-1-skippedCount, 0)
	}
	table.baseline, table.medianBytes = table.peaks[baselineIndex], table.byteCounts[medianIndex]
}
