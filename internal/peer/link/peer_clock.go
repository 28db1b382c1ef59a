package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// GetClockBounds returns the range of a node's stream.Clock.Now at this moment, from its latest heartbeat.
// found is false unless the node is this one, or has sent a heartbeat in its current session.
func (m *Manager) GetClockBounds(id wire.NodeID) (lower, upper time.Duration, found bool) {
	now := m.clock.Now
	if id == m.config.Self.ID {
		return now, now, true
	}
	peer := m.peers[id]
	if peer == nil || peer.liveness.peerClockAt == 0 {
		return 0, 0, false
	}
	state := &peer.liveness
	// A heartbeat that was read just after a pause of this node can have a peerClockAt from before it.
	return state.peerClock + now - max(state.peerClockAt, m.clock.ResumedAt), state.peerClock + now - state.peerClockSentAt, true
}
