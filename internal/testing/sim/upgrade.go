package sim

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// scheduleFinalization finalizes the cluster after delay, or as soon after it as the catalog has a leader.
// Every simulated node runs this build, so the operator's check of the versions always passes.
func (s *Simulation) scheduleFinalization(delay time.Duration) {
	s.world.Schedule(delay, func() {
		if s.catalog.controller == nil {
			s.scheduleFinalization(catalogTickInterval)
			return
		}
		for _, n := range s.selectNodes(wire.RoleBroker) {
			if !n.isDead() && n.engine.Broker.BuildUpgradeReport().PendingReplicaCount != n.engine.Broker.GetStatistics().ReplicaCount {
				s.failf("invariant: a replica on %s is upgraded before the cluster is finalized", n.info.Name)
			}
		}
		s.logger.Info("finalize")
		s.catalog.commit(s.catalog.state.Finalize(wire.PeerProtocolVersion))
	})
}

// waitUntilUpgraded fails unless every node learns of the finalization and every replica applies it.
func (s *Simulation) waitUntilUpgraded() {
	isPending := func(n *node) bool {
		return !n.isDead() && (n.engine.Links.GetFinalizedVersion() < wire.PeerProtocolVersion || n.isBroker() && n.engine.Broker.BuildUpgradeReport().PendingReplicaCount > 0)
	}
	if !s.pollUntil(livenessTimeout, func() bool { return !slices.ContainsFunc(s.nodes, isPending) }) {
		s.abortf("liveness: %s is not upgraded after %s: %s", s.nodes[slices.IndexFunc(s.nodes, isPending)].info.Name, livenessTimeout, s.catalog.describe())
	}
}
