package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// When the whole network loses capacity, the heaviest links of every host queue, and TCP shares the rest unevenly. Each
// node then finds another host slow, and each reaction moves leaderships, feeds and retries over the same network.
// The goodput falls, as after a fault, so overload.go does not recognize that.
//
// The network is congested while most other machines report a long round trip to most of theirs, which no single
// host can cause. That counts as an overload, a host is slow only if it finds most others slow itself, and a session
// outlasts TCP's retransmissions (journal/congestion.md).

const (
	// Congestion starts at minCongestedRoundTrip, where a slow host could no longer be replaced within
	// failover.MaxPause anyway, and continues above half of it.
	minCongestedRoundTrip = 3 * failover.SlowRoundTrip
	// congestionMemory is the time constant with which a reported round trip decays.
	congestionMemory = 2 * time.Second
	// maxCongestionEvidence lets a long congestion outlast its reports by 8 s, in which the longest backlogs drain.
	maxCongestionEvidence = 8 * time.Second / recoveryDivisor
)

type congestionMeter struct {
	// ownMedian and ownLongest are taken over this node's round trips to the hosts.
	ownMedian, ownLongest time.Duration
	// reportedMedian is the recent ownMedian that most other machines reach.
	reportedMedian time.Duration
	// evidence is positive while the network is congested.
	evidence time.Duration
	// samples is scratch space.
	samples []time.Duration
}

// IsCongested reports whether the round trips between most machines are long.
func (m *Manager) IsCongested() bool { return m.congestion.evidence > 0 }

// GetCongestedSilence returns the silence that a congested network explains on any connection, or 0.
func (m *Manager) GetCongestedSilence() time.Duration {
	if !m.IsCongested() {
		return 0
	}
	// The reports decay during a silence, and ownLongest does not.
	roundTrip := max(m.congestion.reportedMedian, m.congestion.ownLongest)
	return min(slowFactor*roundTrip, failover.MaxCongestedSilence)
}

// getCongestedRoundTrip returns the round trip of the slowest link in a congested network, or 0. No quarantine
// routes around that link, and a campaign that timed out before its votes arrived would fail forever.
func (m *Manager) getCongestedRoundTrip() time.Duration {
	if !m.IsCongested() {
		return 0
	}
	return min(m.congestion.ownLongest, wire.MaxLinkAge)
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
	h.reportedMedianPeak = min(max(h.reportedMedianPeak, reported), failover.MaxCongestedSilence/slowFactor)
}

// detectCongestion runs once per tickInterval, after measureHosts.
func (m *Manager) detectCongestion(tickInterval time.Duration) {
	m.measureOwnRoundTrips()
	c := &m.congestion
	for _, h := range m.hostTable.hosts {
		h.reportedMedianPeak -= h.reportedMedianPeak / (congestionMemory / tickInterval)
		if h.isQuarantined && !m.IsCongested() {
			// The host's past delay was its own, and must not form a majority with that of the next slow host.
			h.reportedMedianPeak = min(h.reportedMedianPeak, h.reportedMedian)
		}
	}
	c.samples = c.samples[:0]
	for h := range m.listVotingHosts() {
		c.samples = append(c.samples, h.reportedMedianPeak)
	}
	c.reportedMedian = findMajorityValue(c.samples)

	wasCongested := m.IsCongested()
	isSlow := c.reportedMedian >= minCongestedRoundTrip || wasCongested && c.reportedMedian >= minCongestedRoundTrip/2
	c.evidence = accumulateEvidence(c.evidence, isSlow, tickInterval, maxCongestionEvidence)
	if m.IsCongested() != wasCongested {
		m.config.Logger.Info("network congestion changed", "is_congested", !wasCongested, "round_trip", c.reportedMedian)
	}
}

// measureOwnRoundTrips leaves silences out, or the loss of a zone could pass for congestion.
func (m *Manager) measureOwnRoundTrips() {
	c := &m.congestion
	c.samples = c.samples[:0]
	for _, h := range m.hostTable.hosts {
		if h.measuredAt == m.clock.Now {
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
