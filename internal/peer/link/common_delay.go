package link

import "time"

// MeasureCommonQueueing returns the queueing delay that most of this node's round trips to other hosts have.
// That queue is at its own machine or in the whole network.
func (m *Manager) MeasureCommonQueueing() time.Duration {
	return m.measureQueueingAbove(func(*Peer) time.Duration { return 0 })
}

// MeasureOwnQueueing returns the part of that delay which the other hosts do not have among themselves.
func (m *Manager) MeasureOwnQueueing() time.Duration {
	return m.measureQueueingAbove(func(peer *Peer) time.Duration {
		return convertFromMillis(peer.liveness.report.MedianRoundTripMillis)
	})
}

func (m *Manager) measureQueueingAbove(getBaseline func(peer *Peer) time.Duration) time.Duration {
	samples := m.congestion.samples[:0]
	for peer := range samplePeers(m.remoteBrokers) {
		queueing := peer.EstimateRoundTrip() - peer.liveness.delay.minRoundTrip - getBaseline(peer)
		if peer.tunnel != nil {
			// The heartbeat and its echo have each waited for a trunk's pacer, on average for half of its interval.
			queueing -= m.pacer.interval
		}
		samples = append(samples, queueing)
	}
	m.congestion.samples = samples
	return findMajorityValue(samples)
}

// GetCommonPausedTime returns for how long this node, or else most other machines, had no CPU in about the last second.
func (m *Manager) GetCommonPausedTime() time.Duration {
	return max(m.pauses.paused.recentTime, m.pauses.commonPausedTime)
}

func (m *Manager) measureCommonPausedTime() time.Duration {
	samples := m.congestion.samples[:0]
	for h := range m.listVotingHosts() {
		samples = append(samples, h.opinion.pausedTime)
	}
	m.congestion.samples = samples
	return findMajorityValue(samples)
}
