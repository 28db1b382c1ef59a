package link

import (
	"maps"
	"slices"
	"time"
)

// getWallClockOffset returns this node's wall clock minus the cluster time. Two nodes' offsets differ by the skew of
// their wall clocks, whatever the delay of the heartbeat that carries one.
func (m *Manager) getWallClockOffset() time.Duration {
	return time.Duration(m.clock.UnixMicro-m.clock.GetClusterTime().UnixMicro()) * time.Microsecond
}

// MeasureClockSkew returns how far this node's wall clock is ahead of the median of the machines that it is linked
// to, its own included. Of two medians it takes the farther, so that an even split is reported by both sides.
func (m *Manager) MeasureClockSkew() time.Duration {
	ownOffset, epoch := m.getWallClockOffset(), m.clock.GetClusterTime().Epoch
	skewByMachine := map[string]time.Duration{}
	for peer := range samplePeers(m.sessions) {
		if peer.liveness.clusterEpoch == epoch {
			skewByMachine[peer.Info.Machine] = ownOffset - peer.liveness.wallClockOffset
		}
	}
	skewByMachine[m.config.Self.Machine] = 0
	skews := slices.Sorted(maps.Values(skewByMachine))
	lower, upper := skews[(len(skews)-1)/2], skews[len(skews)/2]
	if lower.Abs() > upper.Abs() {
		return lower
	}
	return upper
}
