package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// Each shard needs its third voter back before the second fault. One host's repair is paced, since it doubles the
// replicas of the other host of its zone. With steps of a constant size, the refill would outlast faultInterval.
func TestHostPausesSoonAfterTheReturnOfAnotherZonesBrokers(t *testing.T) {
	t.Parallel()
	const loadPercent, faultInterval, pauseDuration = 65, 15 * time.Second, 10 * time.Second
	for name, isZoneWide := range map[string]bool{"host": false, "zone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			configure := func(config *Config) {
				config.Seed, config.ShardCount = *firstScenarioSeed, 288
				config.HostCount, config.ZoneCount, config.BrokerCount, config.GatewayCount = 9, 3, 6, 3
			}
			runLoad(t, configure, faultLoadProfile, func(g *loadGenerator) {
				s := g.sim
				g.publishesPerSecond = faultLoadRate
				g.limitCPUs(loadPercent)
				s.runFor(15 * time.Second)
				victims := slices.DeleteFunc(s.selectVictims(isZoneWide), func(n *node) bool { return !n.isBroker() })
				s.world.Schedule(faultInterval, crashNodes(false)(s, victims, 0))
				index := slices.IndexFunc(s.nodes, func(n *node) bool {
					return n.isBroker() && n.info.Zone != victims[0].info.Zone
				})
				s.world.Schedule(2*faultInterval, s.nodes[index].process.Pause)
				s.world.Schedule(2*faultInterval+pauseDuration, func() {
					if count := s.getStatus().UnavailableShardCount; count > 0 {
						t.Errorf("%d shards are unavailable at the end of the pause, expected none", count)
					}
					s.nodes[index].process.Resume()
				})
				longest := slices.Max(g.measureFor(2*faultInterval + pauseDuration + failover.MaxPause).deliveryLatencies)
				t.Logf("the longest delivery took %s", longest)
				expectNoPause(t, longest)
				g.expectNoFailedPublish()
				s.setHostBudgets(simnet.Budget{})
			})
		})
	}
}
