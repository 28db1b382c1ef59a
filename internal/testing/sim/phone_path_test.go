package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestSlowPathPacesNoPhone(t *testing.T) {
	profile := loadProfile{clientCount: 2400, topicsPerClient: 1, payloadBytes: 16, keepalive: phoneKeepalive}
	testLoad(t, func(config *Config) { config.BrokerCount, config.ShardCount = 6, 12 }, profile, func(g *loadGenerator) {
		s, rate := g.sim, 2*profile.clientCount
		for _, n := range s.nodes {
			n.process.MaxQueueingDelay = 17 * time.Millisecond
		}
		s.selectNodes(wire.RoleIngress)[0].process.MaxQueueingDelay = 70 * time.Millisecond
		s.runFor(4 * time.Second)
		g.publishesPerSecond = rate
		s.runFor(10 * time.Second)

		// Bursts like those of a fan-out.
		for index := range 3 {
			delay := time.Duration(index) * 2 * time.Second
			s.world.Schedule(delay, func() { g.publishesPerSecond = 5 * rate })
			s.world.Schedule(delay+100*time.Millisecond, func() { g.publishesPerSecond = rate })
		}
		sample := g.measureFor(6 * time.Second)
		if longest, limit := slices.Max(sample.deliveryLatencies), 750*time.Millisecond; longest > limit {
			s.abortf("%v: a delivery took %s, expected at most %s", sample, longest, limit)
		}
	})
}

func TestPacingThatRemovesNoDelayEnds(t *testing.T) {
	profile := loadProfile{clientCount: 2400, topicsPerClient: 1, payloadBytes: 16, keepalive: phoneKeepalive}
	testLoad(t, func(config *Config) { config.BrokerCount, config.GatewayCount = 6, 1 }, profile, func(g *loadGenerator) {
		s := g.sim
		g.publishesPerSecond = profile.clientCount / 2
		s.runFor(5 * time.Second)
		s.selectNodes(wire.RoleIngress)[0].process.MaxQueueingDelay = 70 * time.Millisecond
		g.publishesPerSecond *= 3
		s.runFor(15 * time.Second)
		sample := g.measureFor(4 * time.Second)
		if longest, limit := slices.Max(sample.deliveryLatencies), 750*time.Millisecond; longest > limit {
			s.abortf("%v: a delivery took %s, expected at most %s", sample, longest, limit)
		}
	})
}
