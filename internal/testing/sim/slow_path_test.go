package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway of a large fleet has about 30 publishes per second for each leader, and its own network may queue for
// reasons that no publisher controls. A client that waits for admission there only loses goodput (journal/fleet.md).
func TestStallLeavesNoBacklogOnAGatewayWithASlowPath(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.GatewayCount = 30, 240, 3
		config.Network.Latency = time.Millisecond
	}
	for name, path := range map[string]struct {
		maxQueueingDelay time.Duration
		lossProbability  float64
	}{
		"queueing": {150 * time.Millisecond, 0},
		"loss":     {250 * time.Millisecond, 0.002},
	} {
		t.Run(name, func(t *testing.T) {
			testLoad(t, configure, loadProfile{clientCount: 3, topicsPerClient: 135, payloadBytes: 16}, func(g *loadGenerator) {
				s, gateway := g.sim, g.sim.selectNodes(wire.RoleIngress)[0]
				for _, c := range g.clients {
					c.topics = append(c.topics, slices.Repeat(c.topics[:1], 30)...)
				}
				g.publishesPerSecond = 3000
				s.runFor(2 * time.Second)
				for _, n := range s.nodes {
					n.process.MaxQueueingDelay = 10 * time.Millisecond
				}
				s.world.Conditions.LossProbability = path.lossProbability
				s.runFor(2 * time.Second)
				gateway.process.MaxQueueingDelay = path.maxQueueingDelay
				s.runFor(3 * time.Second)

				leader := s.findLeader(gateway.engine.Ingress.FindShard(g.clients[0].topics[0]))
				leader.process.Pause()
				s.world.Schedule(500*time.Millisecond, leader.process.Resume)
				sample := g.measureFor(14 * time.Second)
				longest := slices.Max(sample.deliveryLatencies)
				t.Logf("%v longest_delivery=%s throttles=%d", sample, longest, g.countReactions().throttles)
				if longest > failover.MaxPause {
					s.abortf("a delivery took %s, expected at most %s", longest, failover.MaxPause)
				}
			})
		})
	}
}
