package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// Host 1 finds both others fast, so no leadership moves. Each gateway on host 0 has a local follower of every shard
// that host 2 leads, and that follower's link is capped too.
func TestCappedLinkBetweenTwoHostsIsBypassed(t *testing.T) {
	const seedCount, bytesPerSecond = 8, megabit / 4
	profile := loadProfile{clientCount: 6, topicsPerClient: 50, payloadBytes: 2000}
	for seed := *firstScenarioSeed; seed < *firstScenarioSeed+seedCount; seed++ {
		configure := func(config *Config) {
			config.Seed, config.HostCount, config.ShardCount = seed, 3, 24
			config.BrokerCount, config.CombinedCount, config.GatewayCount = 6, 6, 0
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testLoad(t, configure, profile, func(g *loadGenerator) {
				s := g.sim
				g.publishesPerSecond = 400
				s.runFor(time.Second)
				for _, n := range s.nodes[0].listHostNodes() {
					n.process.Output = simnet.Bottleneck{BytesPerSecond: bytesPerSecond, PeerHost: "host-2"}
				}
				sample := g.measureUntilDrained(10 * time.Second)
				g.expectNoFailedPublish()
				acknowledgment, delivery := slices.Max(sample.latencies), slices.Max(sample.deliveryLatencies)
				t.Logf("an acknowledgment took %s and a delivery %s", acknowledgment, delivery)
				if longest := max(acknowledgment, delivery); longest > failover.MaxPause {
					s.abortf("a publish took %s, expected at most %s", longest, failover.MaxPause)
				}
			})
		})
	}
}
