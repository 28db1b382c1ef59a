package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

func areMostBrokersSlowerThan(gateway *node, limit time.Duration) bool {
	peerCount, slowCount := 0, 0
	for peer := range gateway.engine.Links.ListPeers() {
		peerCount++
		if peer.EstimateRoundTrip() > limit {
			slowCount++
		}
	}
	return 2*slowCount > peerCount
}

func TestClientsLeaveAGatewayWithSlowLinks(t *testing.T) {
	for name, b := range map[string]bottleneck{
		"input-1mbit":  {isInput: true, bytesPerSecond: megabit},
		"input-2mbit":  {isInput: true, bytesPerSecond: 2 * megabit},
		"output-1mbit": {bytesPerSecond: megabit},
		"ramp-3s":      {delay: 3 * time.Second, isRamp: true},
	} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, configureSlowBroker, func(s *Simulation) {
				s.startEvenLoad()
				gateway := s.getGateway(0)
				undo := s.startBottleneck(gateway, b)
				for range 15 {
					s.runFor(time.Second)
					if areMostBrokersSlowerThan(gateway, failover.MaxPause) && gateway.engine.Egress.GetStatistics().SubscriptionCount > 0 {
						s.abortf("%s has subscribers although its round trip exceeds %s", gateway.info.Name, failover.MaxPause)
					}
				}
				undo()
			})
		})
	}
}

// A delay near the link's timeout ends the gateway's sessions in turn, so it is degraded and never isolated.
func TestPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.GatewayCount, config.ShardCount, config.TopicCount = 4, 2, 16, 40
		config.ClientCount, config.Keepalive, config.MaxPause = 40, phoneKeepalive, failover.MaxPause
		if config.Seed%3 == 0 {
			config.CombinedCount, config.GatewayCount = config.BrokerCount, 0
		}
	}
	for _, delay := range []time.Duration{1100 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				s.startPeriodicPublishes()
				s.runFor(s.world.DrawDuration(time.Second))
				defer s.startBottleneck(s.getGateway(0), bottleneck{delay: delay})()
				s.runFor(8 * time.Second)
			})
		})
	}
}

func TestManyPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed(t *testing.T) {
	profile := loadProfile{clientCount: 4000, topicsPerClient: 1, payloadBytes: 16, keepalive: phoneKeepalive, canMove: true}
	testLoad(t, func(config *Config) { config.BrokerCount, config.GatewayCount = 4, 2 }, profile, func(g *loadGenerator) {
		g.publishesPerSecond = profile.clientCount / 4
		g.sim.runFor(5 * time.Second)
		defer g.sim.startBottleneck(g.sim.getGateway(0), bottleneck{delay: 1100 * time.Millisecond})()
		g.measureLongestDelivery(8*time.Second, failover.MaxPause)
	})
}
