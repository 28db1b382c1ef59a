package link

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/wire"
)

// medianInterval is the time between two measurements of the median wall clock, and the step of a peer's clock that
// causes one at once.
const medianInterval = time.Second

// getWallClockOffset returns this node's wall clock minus the cluster time. Two nodes' offsets differ by the skew of
// their wall clocks, whatever the delay of the heartbeat that carries one.
func (m *Manager) getWallClockOffset() time.Duration {
	return time.Duration(m.clock.UnixMicro-m.clock.GetClusterTime().UnixMicro()) * time.Microsecond
}

// mergeClocks takes the clocks of a heartbeat. It passes a new correction on before any other frame, so a node has it
// before it learns of anything that follows from it, such as the commit that resumes an MQTT session.
func (m *Manager) mergeClocks(peer *Peer, heartbeat *wire.Heartbeat) {
	cluster, faultCount := &m.clock.Cluster, m.config.ReplicaCount/2
	previous := cluster.GetCorrection()
	cluster.Merge(m.clock.Now, heartbeat.ClusterTime)
	hasChanged := peer.liveness.clusterEpoch != heartbeat.ClusterTime.Epoch ||
		(peer.liveness.wallClockOffset-heartbeat.WallClockOffset).Abs() >= medianInterval
	peer.liveness.clusterEpoch, peer.liveness.wallClockOffset = heartbeat.ClusterTime.Epoch, heartbeat.WallClockOffset
	if hasChanged || m.clock.Now >= m.nextMedianAt {
		m.nextMedianAt = m.clock.Now + medianInterval
		cluster.SetWallClocks(m.clock.Now, m.listWallClockOffsets(), faultCount)
	}
	switch sent, now := heartbeat.ClusterTime, m.clock.GetClusterTime(); {
	case sent.IsZero():
	case sent.Epoch == now.Epoch:
		cluster.MergeCorrection(clustertime.Correction{State: heartbeat.CorrectionState, Offset: sent.Correction})
		cluster.AddVote(peer.Info.Machine, heartbeat.WallClockOffset, faultCount)
	default:
		cluster.AddVote(peer.Info.Machine, heartbeat.WallClockOffset+sent.Sub(now), faultCount)
	}
	cluster.AddVote(m.config.Self.Machine, m.getWallClockOffset(), faultCount)
	if cluster.GetCorrection() == previous {
		return
	}
	for _, other := range m.sessions {
		if m.peers[other.Info.ID] == other {
			m.sendHeartbeat(other)
		}
	}
}

// MeasureClockSkew returns how far this node's wall clock is ahead of the median of the machines that it is linked
// to, its own included. Of two medians it takes the farther, so that an even split is reported by both sides.
func (m *Manager) MeasureClockSkew() time.Duration {
	ownOffset, offsets := m.getWallClockOffset(), m.listWallClockOffsets()
	lower, upper := ownOffset-offsets[len(offsets)/2], ownOffset-offsets[(len(offsets)-1)/2]
	if lower.Abs() > upper.Abs() {
		return lower
	}
	return upper
}

// listWallClockOffsets returns the sorted getWallClockOffset of the linked machines and of this one.
func (m *Manager) listWallClockOffsets() []time.Duration {
	offsetsByMachine, epoch := map[string]time.Duration{}, m.clock.GetClusterTime().Epoch
	for peer := range samplePeers(m.sessions) {
		if peer.liveness.clusterEpoch == epoch {
			offsetsByMachine[peer.Info.Machine] = peer.liveness.wallClockOffset
		}
	}
	offsetsByMachine[m.config.Self.Machine] = m.getWallClockOffset()
	return slices.Sorted(maps.Values(offsetsByMachine))
}
