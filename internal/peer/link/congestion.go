package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// The cluster is congested while no host could take over the work of a slower one. There are two signs of that:
//
//   - The demand has risen above the capacity (overload.go).
//   - Most other machines report a long round trip to most of theirs, which no single host can cause. The whole network
//     has lost capacity then. The goodput falls as after a fault, and TCP shares the rest unevenly, so each node would
//     find another host slow (journal/congestion.md).
//
// Both have the same effects: the margin follows the longest round trip, and a host is slow only if its own median
// is congestionAllowance above the usual limit.

const (
	// congestionAllowance covers the queue that forms before admission has measured it.
	congestionAllowance = failover.MaxPause
	// Congestion starts at minCongestedRoundTrip, where a slow host could no longer be replaced within
	// failover.MaxPause anyway, and continues above half of it.
	minCongestedRoundTrip = 3 * failover.SlowRoundTrip
	// Half of either round trip must be a queue, and not the hosts' distance, which would never end.
	minCongestedQueueDivisor = 2
	// minOwnRoundTrip is what most of this node's own links must add to their distance. They may carry little of the load.
	minOwnRoundTrip = failover.SlowRoundTrip / 4
	// congestionMemory is the time constant with which a reported round trip decays.
	congestionMemory = 2 * time.Second
	// maxRememberedMedian decays to the end of a congestion within about 4 s.
	maxRememberedMedian = failover.MaxPause * 2 / 3
	// maxCongestionEvidence lets a long congestion outlast its reports by 8 s, in which the longest backlogs drain.
	maxCongestionEvidence = 8 * time.Second / recoveryDivisor
)

type congestionMeter struct {
	// ownMedian and ownLongest are taken over this node's round trips to the hosts.
	ownMedian, ownLongest time.Duration
	// medianDistance is taken over the hosts' shortest round trips.
	medianDistance time.Duration
	// reportedMedian is the recent ownMedian that most other machines reach.
	reportedMedian time.Duration
	// evidence is positive while the reports say that the network is congested.
	evidence    time.Duration
	isCongested bool
	// confirmedAt is the last tick at which this node's own round trips agreed with a congestion.
	confirmedAt time.Duration
	// confirmedEvidence is the part of evidence that this node's own round trips have confirmed.
	confirmedEvidence time.Duration
	steady            steadyDelayMeter
	// samples is scratch space.
	samples []time.Duration
}

// IsCongested reports whether the cluster is overloaded, or the round trips between most machines are long.
func (m *Manager) IsCongested() bool { return m.congestion.isCongested }

// GetCongestedSilence returns the silence that congestion explains on any connection, or 0.
func (m *Manager) GetCongestedSilence() time.Duration {
	if !m.IsCongested() {
		// The reports of a congestion may still be in this node's queues. If it alone is slow, its peers end the sessions.
		return min(slowFactor*m.congestion.ownMedian, wire.MaxLinkAge)
	}
	return m.GetRoundTripMargin()
}

// GetMedianDistance returns the part of a typical round trip between hosts that is no queue.
func (m *Manager) GetMedianDistance() time.Duration {
	// The reports exclude a node that has started while only its own machine was slow.
	return min(m.congestion.medianDistance, m.congestion.reportedMedian)
}

// GetRoundTripMargin returns the time that queues or a long distance can add to a round trip between nodes. A timeout
// adds it for each round trip that it covers: one that expired only because of those would cause a needless retry.
func (m *Manager) GetRoundTripMargin() time.Duration {
	if distance := m.GetMedianDistance(); distance >= failover.SlowRoundTrip {
		return max(m.GetQueueingMargin(), slowFactor*distance)
	}
	return m.GetQueueingMargin()
}

// GetQueueingMargin is GetRoundTripMargin without the distance. In a congestion it follows the slowest link, since no
// quarantine routes around that one.
func (m *Manager) GetQueueingMargin() time.Duration {
	delay := m.queueing.delay
	if c := &m.congestion; c.isCongested {
		delay = max(delay, c.ownLongest, c.reportedMedian)
	}
	return min(slowFactor*delay+2*m.pacer.interval, wire.MaxLinkAge)
}

// findMajorityValue sorts values, and returns the highest that more than half of them reach, or 0 without any.
func findMajorityValue(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (h *host) recordMedianRoundTrip(reported time.Duration) {
	h.reportedMedian = reported
	h.reportedMedianPeak = min(max(h.reportedMedianPeak, reported), maxRememberedMedian)
}

// detectCongestion runs once per tick, after measureHosts.
func (m *Manager) detectCongestion() {
	m.measureOwnRoundTrips()
	c, tickInterval := &m.congestion, m.tick.interval
	m.measureSteadyDelay()
	for _, h := range m.hostTable.hosts {
		h.reportedMedianPeak -= h.reportedMedianPeak / (congestionMemory / tickInterval)
	}
	c.samples = c.samples[:0]
	for h := range m.listVotingHosts() {
		c.samples = append(c.samples, h.reportedMedianPeak)
	}
	c.reportedMedian = findMajorityValue(c.samples)

	wasCongested := c.isCongested
	limit := minCongestedRoundTrip
	if c.evidence > 0 {
		limit /= 2
	}
	c.medianDistance = m.findMedianDistance()
	isSlow := c.reportedMedian >= max(limit, c.medianDistance+limit/minCongestedQueueDivisor)
	c.evidence = accumulateEvidence(c.evidence, isSlow, tickInterval, maxCongestionEvidence)
	// The reports of hosts that were slow one after the other overlap. This node's own round trips are current.
	if !m.areHalfOfHostsFast() {
		c.confirmedAt = m.clock.Now
	}
	// The queues of a long congestion drain for moments, in which the sessions with an excused silence must not end.
	unconfirmedTime := m.clock.Now - c.confirmedAt
	c.confirmedEvidence = accumulateEvidence(c.confirmedEvidence, isSlow && unconfirmedTime == 0, tickInterval, maxCongestionEvidence)
	isNetworkSlow := c.evidence > 0 && (unconfirmedTime == 0 || wasCongested && unconfirmedTime < c.confirmedEvidence)
	isOverloaded := m.detectOverload()
	c.isCongested = isNetworkSlow || isOverloaded
	if c.isCongested != wasCongested {
		m.config.Logger.Info("congestion changed", "is_congested", c.isCongested, "is_overloaded", isOverloaded, "round_trip", c.reportedMedian)
	}
}

func (m *Manager) findMedianDistance() time.Duration {
	c := &m.congestion
	c.samples = c.samples[:0]
	for h := range m.listVotingHosts() {
		c.samples = append(c.samples, h.distance)
	}
	return findMajorityValue(c.samples)
}

func (m *Manager) areHalfOfHostsFast() bool {
	hostCount, fastCount := m.countVotes(func(h *host) bool {
		return m.hasRoundTrip(h) && h.roundTrip-h.distance < minOwnRoundTrip
	})
	return fastCount > 0 && 2*fastCount >= hostCount
}

// measureOwnRoundTrips leaves silences out, or the loss of a zone could pass for congestion.
func (m *Manager) measureOwnRoundTrips() {
	c := &m.congestion
	c.samples = c.samples[:0]
	for _, h := range m.hostTable.hosts {
		if m.wasMeasured(h) && m.hostTable.isReference(h) {
			c.samples = append(c.samples, h.roundTripBeforeSilence)
		}
	}
	c.ownMedian, c.ownLongest = 0, 0
	if len(c.samples) > 0 {
		c.ownLongest = slices.Max(c.samples)
	}
	if len(c.samples) > 1 {
		c.ownMedian = findMajorityValue(c.samples)
	}
}

// areMostHostsFull reports whether most hosts with brokers have a full event loop. A broker counts itself too.
func (m *Manager) areMostHostsFull() bool {
	hostCount, fullCount := m.countVotes(func(h *host) bool { return h.opinion.isLoopFull })
	if m.config.Self.Roles.Has(wire.RoleBroker) {
		hostCount++
		if m.isLoopFull() {
			fullCount++
		}
	}
	return 2*fullCount > hostCount
}
