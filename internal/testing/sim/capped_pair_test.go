package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// findClosestPartner returns the broker that shares the most shards with n.
func (s *Simulation) findClosestPartner(n *node) *node {
	countSharedShards := func(other *node) (count int) {
		for _, shard := range s.catalog.state.Shards {
			hasReplica := func(broker *node) bool {
				return slices.ContainsFunc(shard.Target, func(m wire.Member) bool { return m.Node == broker.info.ID })
			}
			if other != n && hasReplica(n) && hasReplica(other) {
				count++
			}
		}
		return count
	}
	return slices.MaxFunc(s.selectNodes(wire.RoleBroker), func(a, b *node) int {
		return countSharedShards(a) - countSharedShards(b)
	})
}

// Each cap is about 60% of a broker's input, and twice that of the shards that the two share. The first broker's
// replicas are seconds behind when those shards need them.
func TestSecondCappedHostKeepsThePauseLimitOfSharedShards(t *testing.T) {
	t.Parallel()
	const brokerCount, seedCount = 9, 16
	profile := loadProfile{clientCount: 2, topicsPerClient: 150, payloadBytes: 2000}
	inputCap := bottleneck{isInput: true, bytesPerSecond: 260_000}
	var longest time.Duration
	var mutex sync.Mutex // Guards longest.
	t.Cleanup(func() { expectKnownPause(t, "DSN-2b", longest) })
	for seed := uint64(1); seed <= seedCount; seed++ {
		configure := func(config *Config) {
			configureThreeZones(brokerCount, 16)(config)
			config.Seed, config.GatewayCount, config.HostCount = seed, 1, brokerCount+1
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testLoad(t, configure, profile, func(g *loadGenerator) {
				s := g.sim
				first, second := s.nodes[3], s.findClosestPartner(s.nodes[3])
				g.publishesPerSecond = 600
				s.runFor(time.Second)
				s.startBottleneck(first, inputCap)
				s.runFor(4*time.Second + s.world.DrawDuration(time.Second))
				s.startBottleneck(second, inputCap)
				s.runFor(6 * time.Second)
				g.stopAndDrain()
				g.expectNoFailedPublish()
				fast, shared := g.splitLongestDelivery(first, second)
				t.Logf("deliveries took %s with a fast majority and %s without", fast, shared)
				if fast > failover.MaxPause || shared == 0 {
					s.abortf("deliveries took %s with a fast majority and %s without, expected at most %s, and not 0",
						fast, shared, failover.MaxPause)
				}
				mutex.Lock()
				defer mutex.Unlock()
				longest = max(longest, shared)
			})
		})
	}
}
