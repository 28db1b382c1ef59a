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
func (m *Manager) ObserveOverdue(observer func(peer Session)) { m.overdueObserver = observer }

// silenceTotals covers the sessions with brokers on other hosts, apart from those at the slow rate.
type silenceTotals struct {
	// usualSilence is the longest recent silence of any.
	usualSilence           time.Duration
	peerCount, silentCount int
}

func (s *silenceTotals) add(peer *Peer) {
	if peer.rate.isSlow || peer.IsIdle() {
		return
	}
	s.usualSilence = max(s.usualSilence, peer.liveness.longestSilence)
	s.peerCount++
	if peer.liveness.currentSilence >= responseTimeout {
		s.silentCount++
	}
}

// updateOverdue runs once per tick.
func (m *Manager) updateOverdue(peer *Peer) {
	switch state := &peer.liveness; {
	case m.overdueObserver == nil || state.host == nil || state.currentSilence < m.selectTiming(peer).minTimeout:
		state.isOverdue = false
	case !state.isOverdue && m.isSilenceComparable() && state.currentSilence > m.tick.totals.silences.usualSilence*3/2:
		state.isOverdue = true
		m.overdueObserver(peer)
	}
}

// isSilenceComparable reports whether a longer silence than the usual one would justify a failover.
func (m *Manager) isSilenceComparable() bool {
	roundTrip, silences := m.congestion.ownMedian, &m.tick.totals.silences
	return roundTrip >= minOverdueRoundTrip && roundTrip <= maxOverdueRoundTrip && !m.overload.isClusterOverloaded &&
		2*silences.silentCount <= silences.peerCount
}
