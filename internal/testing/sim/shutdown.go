package sim

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// shutdownDrainDuration lets the clients of a draining gateway leave, and their sessions be saved.
const shutdownDrainDuration = 3 * time.Second

func (s *Simulation) listRunningNodes(roles wire.Roles) []*node {
	return slices.DeleteFunc(s.selectNodes(roles), (*node).isDead)
}

// saveCluster does what `hivelane shutdown` does before the nodes exit. Without the drain, the stop meets the clients'
// requests, as it does when a gateway misses the command.
func (s *Simulation) saveCluster(drainsGateways bool) {
	s.logger.Info("shutdown", "drains_gateways", drainsGateways)
	if drainsGateways {
		for _, n := range s.listRunningNodes(wire.RoleBroker) {
			n.process.Call(n.engine.Broker.FreezeTime)
		}
		for _, n := range s.listRunningNodes(wire.RoleIngress | wire.RoleEgress) {
			n.process.Call(func() { n.engine.Gateway.Drain(0) })
		}
		s.runFor(shutdownDrainDuration)
	}
	change, err := s.catalog.state.AdvanceShutdown(control.ShutdownSaving)
	if err != nil {
		s.abortf("start the shutdown: %v", err)
	}
	s.catalog.commit(change)
	isSaving := func(n *node) bool {
		progress := n.engine.Broker.GetShutdownProgress()
		return !progress.HasStarted || progress.PendingCount > 0
	}
	isSaved := func() bool { return !slices.ContainsFunc(s.listRunningNodes(wire.RoleBroker), isSaving) }
	if !s.pollUntil(livenessTimeout, isSaved) {
		s.abortf("liveness: the brokers have not saved their replicas after %s: %s", livenessTimeout, s.catalog.describe())
	}
}

// stopAllNodes ends every process, the catalog's included. A planned stop counts as no crash.
func (s *Simulation) stopAllNodes(isPlanned bool) {
	s.catalog.oracle.isStopPlanned = isPlanned
	s.catalog.startOutage()
	for _, n := range s.listRunningNodes(wire.RoleBroker | wire.RoleIngress | wire.RoleEgress) {
		n.crash(!isPlanned)
	}
	s.catalog.oracle.isStopPlanned = false
}

// startAllNodes follows stopAllNodes. It starts the nodes but absent within maxDelay.
func (s *Simulation) startAllNodes(maxDelay time.Duration, absent ...*node) {
	s.world.Schedule(s.world.DrawDuration(maxDelay), s.catalog.endOutage)
	for _, n := range s.nodes {
		if !slices.Contains(absent, n) {
			s.world.Schedule(s.world.DrawDuration(maxDelay), n.start)
		}
	}
	s.runFor(maxDelay + time.Millisecond)
}

// restartCluster shuts the cluster down and starts it again. One broker may return only once the shards work without
// it.
func (s *Simulation) restartCluster() {
	s.runFor(s.world.DrawDuration(2 * time.Second))
	s.addMQTTFault(mqttmodel.ScopeGateway, "")
	if s.mqtt != nil {
		s.mqtt.history.HasShutdown = true
	}
	s.saveCluster(s.mqtt != nil || s.random.IntN(2) == 0)
	s.stopAllNodes(true)
	s.runFor(s.world.DrawDuration(time.Second))
	var absent []*node
	if s.random.IntN(3) == 0 {
		absent = append(absent, chooseOne(s.random, s.selectNodes(wire.RoleBroker)...))
	}
	if s.config.MaxLoadDuration > 0 {
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.slowDownLoad(s.world.DrawDuration(s.config.MaxLoadDuration))
		}
	}
	s.startAllNodes(time.Second, absent...)
	for _, n := range absent {
		s.publishUntilAcknowledged(s.clients[0], s.topics[0])
		n.start()
	}
	s.waitUntilRepaired()
}
