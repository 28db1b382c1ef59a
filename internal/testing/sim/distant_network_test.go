package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestHostHangsAfterAllRoundTripsHaveJumped(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = 4, 8, 8, 0
		config.ShardCount, config.TopicCount, config.ClientCount, config.MaxPause = 16, 32, 8, 3*failover.MaxPause
	}
	expectKnownPauseAtTimes(t, "PAU-5", measureLongestPause(t, configure, func(s *Simulation) {
		s.startPeriodicPublishes()
		for _, n := range s.nodes {
			defer s.startBottleneck(n, bottleneck{delay: 190 * time.Millisecond})()
		}
		s.runFor(8 * time.Second)
		for _, n := range s.nodes[0].listHostNodes() {
			n.process.Pause()
			defer n.process.Resume()
		}
		s.runFor(5 * time.Second)
	}))
}

// The network has no limit, so the delay should only raise the latency.
func TestLongConstantDelayKeepsTheGoodput(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.CombinedCount, config.GatewayCount, config.ShardCount = 3, 3, 0, 12
	}
	testLoad(t, configure, loadProfile{clientCount: 3, topicsPerClient: 30, payloadBytes: 200}, func(g *loadGenerator) {
		const offeredRate, minRate, seconds = 300, 2, 10
		s := g.sim
		g.publishesPerSecond = offeredRate
		s.runFor(5 * time.Second)
		for _, n := range s.nodes {
			defer s.startBottleneck(n, bottleneck{delay: 550 * time.Millisecond})()
		}
		s.runFor(30 * time.Second)
		rate := len(g.measureFor(seconds*time.Second).latencies) / seconds
		if rate < minRate {
			s.abortf("%d publishes/s were acknowledged, expected at least %d", rate, minRate)
		}
		knownbug.Expect(t, "WPA-1", rate < offeredRate*9/10, "%d of %d publishes/s were acknowledged", rate, offeredRate)
	})
}
