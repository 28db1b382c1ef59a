package sim

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// FaultStopGateway drains a gateway and then restarts it, as SIGTERM does.
const FaultStopGateway FaultKind = "stop-gateway"

const (
	// recoveryDuration is how long a repaired cluster must have been without a fault for the MQTT model to apply all
	// of its rules again. It covers the gateways' backoffs, and their return from isolation.
	recoveryDuration     = 5 * time.Second
	recoveryPollInterval = 250 * time.Millisecond
	// A stopping gateway exits drainGracePeriod after it has asked its last client to move.
	drainGracePeriod  = 2 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// recordMQTTFault tells the model of a fault that starts now.
func (s *Simulation) recordMQTTFault(kind FaultKind, n *node) {
	switch kind {
	case FaultSlowClient, FaultCutClient:
		// They concern only the SDK clients of the other workload.
	case FaultStopGateway:
		// stopGateway adds it.
	case FaultSplit, FaultCutLink, FaultCongestion, FaultDelay, FaultCap:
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

// addMQTTFault has no effect in a simulation without MQTT clients.
func (s *Simulation) addMQTTFault(scope mqttmodel.Scope, gateway string) *mqttmodel.Fault {
	fault := &mqttmodel.Fault{Scope: scope, Gateway: gateway, StartedAt: s.world.Now(), EndedAt: mqttmodel.Never}
	if m := s.mqtt; m != nil {
		m.history.Faults, m.unstableAt = append(m.history.Faults, fault), s.world.Now()
	}
	return fault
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

// aimFault starts a fault on a client's gateway or on a broker.
func (s *Simulation) aimFault(gateway string) {
	target := s.chooseNode()
	for _, n := range s.nodes {
		if n.info.Address == gateway && s.random.IntN(2) == 0 {
			target = n
		}
	}
	s.scheduleTriggeredFault(target)
}

// stopGateway drains n, or a gateway if n is a broker. It restarts it once its connections have ended or are overdue.
func (s *Simulation) stopGateway(n *node) {
	if n.isBroker() {
		n = chooseOne(s.random, s.selectNodes(wire.RoleIngress)...)
	}
	period := chooseOne(s.random, 0, 500*time.Millisecond)
	process := n.process
	if n.isDead() || n.isBroker() || process.AcceptMQTT == nil {
		return
	}
	s.logger.Info("drain", "node", n.info.Name, "period", period)
	s.addMQTTFault(mqttmodel.ScopeDrain, "")
	s.faults.activeCount++
	process.AcceptClient, process.AcceptMQTT = nil, nil
	process.Call(func() { n.engine.Gateway.Drain(period) })
	deadline := s.world.Now() + period + drainGracePeriod
	var poll func()
	poll = func() {
		if !process.IsDead() {
			isDrained := process.CountClientConnections() == 0 && n.engine.MQTT.GetStatistics().ClosingCount == 0
			if !isDrained && s.world.Now() < deadline {
				s.world.Schedule(drainPollInterval, poll)
				return
			}
			if !isDrained {
				s.addMQTTFault(mqttmodel.ScopeGateway, n.info.Address)
			}
			n.crash(false)
			n.start()
		}
		s.faults.activeCount--
	}
	s.world.Schedule(drainPollInterval, poll)
}
