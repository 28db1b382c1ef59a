package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

func describeMovablePhones(count int) loadProfile {
	return loadProfile{clientCount: count, topicsPerClient: 1, payloadBytes: 16, keepalive: phoneKeepalive, canMove: true}
}

func TestPhonesThatSaturateTheirGatewaysNetworkArePaced(t *testing.T) {
	// A gateway writes a result and a delivery for each publish.
	const gatewayCount, packetsPerSecond = 2, 1500
	const capacity = gatewayCount * packetsPerSecond / 2
	configure := func(config *Config) { config.BrokerCount, config.GatewayCount = 3, gatewayCount }
	profile := describeMovablePhones(2 * capacity)
	testLoad(t, configure, profile, func(g *loadGenerator) {
		const peakSeconds = 12
		s := g.sim
		for _, n := range s.selectNodes(wire.RoleIngress) {
			s.world.SetHost(n.process.Address, n.info.Machine)
			s.world.SetBudget(n.info.Machine, simnet.Budget{PacketsPerSecond: packetsPerSecond})
		}
		g.clients, g.publishesPerSecond = g.clients[:capacity], capacity/3
		normal, expected := g.measureFor(4*time.Second), g.countReactions()
		g.publishesPerSecond = 2 * capacity
		peak := g.measureFor(peakSeconds * time.Second)
		g.publishesPerSecond = capacity / 3
		recovery, after := g.measureFor(10*time.Second), g.measureFor(2*time.Second)
		t.Logf("before: %v\npeak: %v\nafter: %v", normal, peak, after)
		if len(peak.latencies) < peakSeconds*capacity || peak.unknownCount+recovery.unknownCount > 0 {
			s.abortf("expected a goodput of %d/s and no unknown outcome", capacity)
		}
		if computeP99(after.deliveryLatencies) > 2*computeP99(normal.deliveryLatencies) {
			s.abortf("expected at most twice the earlier p99")
		}
		// Up to 0.5% of the phones may dial before they have heard of the write interval.
		actual := g.countReactions()
		expected.throttles, expected.clientDials = actual.throttles, min(actual.clientDials, expected.clientDials*201/200)
		g.expectReactions(expected)
	})
}

func TestPacingKeepsNoPhoneOnAGatewayWithAFault(t *testing.T) {
	testLoad(t, func(config *Config) { config.GatewayCount = 2 }, describeMovablePhones(700), func(g *loadGenerator) {
		s, n := g.sim, g.sim.selectNodes(wire.RoleIngress)[0]
		g.publishesPerSecond = 700
		s.runFor(10 * time.Second)
		n.process.MaxQueueingDelay = 500 * time.Millisecond
		if !s.runUntil(2*failover.MaxPause, func() bool { return n.engine.Health.GetStatus().State == health.Degraded }) {
			s.abortf("%s is not degraded", n.info.Name)
		}
		before := n.engine.Gateway.GetStatistics()
		s.runFor(10*time.Second + failover.MaxPause)
		if after := n.engine.Gateway.GetStatistics(); before.WriteInterval == 0 || after.ConnectionCount > 0 {
			s.abortf("WriteInterval=%s and ConnectionCount=%d, expected pacing and no connection", before.WriteInterval, after.ConnectionCount)
		}
		n.process.MaxQueueingDelay = 0
	})
}

func TestPreemptedGatewayRejectsNoPhone(t *testing.T) {
	testScenario(t, usePhoneKeepalive, func(s *Simulation) {
		n := s.selectNodes(wire.RoleIngress)[0]
		defer s.preemptRepeatedly(10*time.Millisecond, 90*time.Millisecond, n)()
		if !s.runUntil(10*time.Second, func() bool { return n.engine.Health.GetStatus().Reason == health.ReasonPreempted }) {
			s.abortf("%s is not preempted", n.info.Name)
		}
		phone := s.newClient(n)
		s.mustPublish(phone, s.topics[0])
		if phone.sockets.dialCount != 1 {
			s.abortf("dialCount=%d, expected 1", phone.sockets.dialCount)
		}
	})
}
