package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// A long round trip excuses a silence of about a second, and a failover then takes four more round trips. So on such a
// network, a broker that alone is silent becomes overdue first. Its followers then start their election, which
// succeeds only if it is overdue for a majority.

const (
	// Below minOverdueRoundTrip, the session's timeout leaves time for the failover. Above maxOverdueRoundTrip, no timeout does.
	minOverdueRoundTrip = failover.SlowRoundTrip * 3 / 2
	maxOverdueRoundTrip = failover.MaxPause / 4
)

// IsOverdue reports whether the peer is a broker whose silence is only excused by a long round trip.
func (p *Peer) IsOverdue() bool { return p.liveness.isOverdue }

// ObserveOverdue sets the function that is called after a peer has become overdue. Without one, none does.
func (m *Manager) ObserveOverdue(observer func(peer Session)) { m.detector.overdueObserver = observer }

// markOverdueBrokers runs once per tick.
func (m *Manager) markOverdueBrokers() {
	if m.detector.overdueObserver == nil {
		return
	}
	usualSilence, isComparable := m.findUsualSilence()
	for peer := range m.ListPeers() {
		switch state := &peer.liveness; {
		case state.host == nil || state.currentSilence < m.selectTiming(peer).minTimeout:
			state.isOverdue = false
		case !state.isOverdue && isComparable && state.currentSilence > usualSilence*3/2:
			state.isOverdue = true
			m.detector.overdueObserver(peer)
		}
	}
}

// findUsualSilence returns the longest recent silence of a broker on another host. isComparable is false if a longer
// one would not justify a failover.
func (m *Manager) findUsualSilence() (silence time.Duration, isComparable bool) {
	if c := &m.congestion; c.ownMedian < minOverdueRoundTrip || c.ownMedian > maxOverdueRoundTrip || m.overload.isClusterOverloaded {
		return 0, false
	}
	peerCount, silentCount := 0, 0
	for peer := range m.ListPeers() {
		if state := &peer.liveness; state.host != nil {
			silence = max(silence, state.longestSilence)
			peerCount++
			if state.currentSilence >= responseTimeout {
				silentCount++
			}
		}
	}
	return silence, 2*silentCount <= peerCount
}
