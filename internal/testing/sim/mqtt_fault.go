package sim

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// FaultStopGateway drains a gateway and then kills it, as SIGTERM does.
const FaultStopGateway FaultKind = "stop-gateway"

const (
	// recoveryDuration is how long a repaired cluster must have been without a fault for the MQTT model to apply all
	// of its rules again. It covers the gateways' backoffs, and their return from isolation.
	recoveryDuration     = 5 * time.Second
	recoveryPollInterval = 250 * time.Millisecond
)

// recordMQTTFault tells the model of a fault that starts now.
func (s *Simulation) recordMQTTFault(kind FaultKind, n *node) {
	switch kind {
	case FaultSlowClient, FaultCutClient:
		// They concern only the SDK clients of the other workload.
	case FaultSplit, FaultCutLink, FaultCongestion, FaultStopGateway, FaultDelay, FaultCap:
		s.addMQTTFault(mqttmodel.ScopeGateway, "")
	default:
		s.addMQTTFault(mqttmodel.ScopeBrokers, "")
		for _, other := range n.listHostNodes() {
			if other.info.Roles.Has(wire.RoleIngress) {
				s.addMQTTFault(mqttmodel.ScopeGateway, other.info.Address)
			}
		}
	}
}

// addMQTTFault does nothing in a simulation without MQTT clients.
func (s *Simulation) addMQTTFault(scope mqttmodel.Scope, gateway string) {
	if m := s.mqtt; m != nil {
		m.unstableAt = s.world.Now()
		fault := &mqttmodel.Fault{Scope: scope, Gateway: gateway, StartedAt: s.world.Now(), EndedAt: mqttmodel.Never}
		m.history.Faults = append(m.history.Faults, fault)
	}
}

// watchRecovery ends the model's faults once the cluster has recovered from all of them.
func (s *Simulation) watchRecovery() {
	s.world.Schedule(recoveryPollInterval, s.watchRecovery)
	m, now := s.mqtt, s.world.Now()
	if faults := m.history.Faults; len(faults) == 0 || faults[len(faults)-1].EndedAt != mqttmodel.Never {
		return
	}
	lacksRoute := func(n *node) bool { return n.isDead() || n.engine.Routes.GetStatistics().LeaderlessShardCount > 0 }
	isRouted := !slices.ContainsFunc(s.selectNodes(wire.RoleIngress), lacksRoute)
	if s.faults.activeCount > 0 || !s.catalog.isSettled() || !isRouted {
		m.unstableAt = now
	}
	if now-m.unstableAt >= recoveryDuration {
		for _, fault := range m.history.Faults {
			fault.EndedAt = min(fault.EndedAt, now)
		}
	}
}

// stopGateway spreads the drain over a part of duration, and kills the gateway at its end.
func (s *Simulation) stopGateway(duration time.Duration) (undo func()) {
	n := chooseOne(s.random, s.selectNodes(wire.RoleIngress)...)
	if n.isDead() || n.isBroker() {
		return nil
	}
	process, period := n.process, s.world.DrawDuration(duration/2)
	s.logger.Info("drain", "node", n.info.Name, "period", period)
	process.Call(func() { n.engine.Gateway.Drain(period) })
	return func() {
		if !process.IsDead() {
			n.crash(false)
			n.start()
		}
	}
}
