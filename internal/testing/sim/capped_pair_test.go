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
	testTwoCappedHosts(t, 260_000, 6*time.Second, func(longest time.Duration) {
		if longest > failover.MaxPause {
			t.Errorf("the shared shards' deliveries took %s, expected at most %s", longest, failover.MaxPause)
		}
	})
}

// With these caps, the links from the shared shards' fast leader queue for longer than failover.MaxPause. The end of
// one session would move its backlog to the other.
func TestBacklogDoesNotAlternateBetweenTwoCappedHosts(t *testing.T) {
	t.Parallel()
	testTwoCappedHosts(t, 190_000, 10*time.Second, func(longest time.Duration) {
		if limit := 4 * failover.MaxPause; longest > limit {
			t.Errorf("the shared shards' deliveries took %s, expected at most %s", longest, limit)
		}
		expectKnownPause(t, "DSN-2b", longest)
	})
}

// testTwoCappedHosts keeps both caps for duration, and passes the shared shards' longest delivery to checkPause.
func testTwoCappedHosts(t *testing.T, bytesPerSecond int, duration time.Duration, checkPause func(time.Duration)) {
	const brokerCount, seedCount = 9, 16
	profile := loadProfile{clientCount: 2, topicsPerClient: 150, payloadBytes: 2000}
	inputCap := bottleneck{isInput: true, bytesPerSecond: bytesPerSecond}
	var longest time.Duration
	var mutex sync.Mutex // Guards longest.
	t.Cleanup(func() { checkPause(longest) })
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
				s.runFor(duration)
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
