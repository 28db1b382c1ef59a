package link

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/wire"
)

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
	peer.liveness.clusterEpoch, peer.liveness.wallClockOffset = heartbeat.ClusterTime.Epoch, heartbeat.WallClockOffset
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
