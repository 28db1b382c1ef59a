package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// splitLongestDelivery returns the longest delivery so far of the shards that have at most one replica on slowBrokers,
// and that of the others.
func (g *loadGenerator) splitLongestDelivery(slowBrokers ...*node) (withFastMajority, withSlowMajority time.Duration) {
	state := g.sim.catalog.state
	for cursor, latency := range g.longestDeliveries {
		members := slices.Clone(state.Shards[state.Cluster.FindShard(g.subscribedTopics[cursor])].Target)
		isFast := func(member wire.Member) bool {
			return !slices.ContainsFunc(slowBrokers, func(n *node) bool { return n.info.ID == member.Node })
		}
		if len(slices.DeleteFunc(members, isFast)) > 1 {
			withSlowMajority = max(withSlowMajority, latency)
		} else {
			withFastMajority = max(withFastMajority, latency)
		}
	}
	return withFastMajority, withSlowMajority
}

func (g *loadGenerator) expectNoFailedPublish() {
	if g.sample.refusedCount+g.sample.unknownCount > 0 {
		g.sim.abortf("%v, expected no refused or unknown publish", g.sample)
	}
}

// expectPaceOfSlowBrokers drains the load while slowBrokers are still slow.
func (g *loadGenerator) expectPaceOfSlowBrokers(slowBrokers ...*node) {
	const maxSharedDelay = 5 * time.Second
	g.stopAndDrain()
	g.expectNoFailedPublish()
	fast, shared := g.splitLongestDelivery(slowBrokers...)
	if fast > failover.MaxPause || shared > maxSharedDelay || shared == 0 {
		g.sim.abortf("deliveries took %s with a fast majority and %s without, expected at most %s and %s, and not 0",
			fast, shared, failover.MaxPause, maxSharedDelay)
	}
}

// Each slow host has the capacity for the few shards that it shares with the other.
func TestTwoSlowHostsInDifferentZonesKeepThePauseLimit(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= maxLoadSeed; seed++ {
		testTwoSlowHosts(t, seed, otherZoneHostIndex, func(g *loadGenerator, _ time.Duration) {
			g.measureFor(16 * time.Second)
			g.expectPaceOfSlowBrokers(g.sim.nodes[0], g.sim.nodes[otherZoneHostIndex])
		})
	}
}

func configureThreeZones(brokerCount, shardsPerBroker int) func(config *Config) {
	const gatewayCount = 2
	return func(config *Config) {
		config.HostCount, config.ZoneCount, config.ShardCount = brokerCount+gatewayCount, 3, shardsPerBroker*brokerCount
		config.BrokerCount, config.CombinedCount, config.GatewayCount = brokerCount, 0, gatewayCount
	}
}

func TestFiveOfManyHostsBecomeSlowInAllZones(t *testing.T) {
	const brokerCount, kibibyteCost, slowdown = 36, 2 * time.Millisecond, 5
	profile := loadProfile{clientCount: 8, topicsPerClient: 200, payloadBytes: 200}
	testLoad(t, configureThreeZones(brokerCount, 4), profile, func(g *loadGenerator) {
		s := g.sim
		s.setCPUBudgets(kibibyteCost, s.nodes[:brokerCount]...)
		s.world.Conditions.Jitter, g.publishesPerSecond = 20*time.Millisecond, 3000
		s.runFor(4 * time.Second)
		slowBrokers := []*node{s.nodes[0], s.nodes[4], s.nodes[8], s.nodes[12], s.nodes[16]}
		for _, n := range slowBrokers {
			s.setCPUBudgets(slowdown*kibibyteCost, n)
			s.runFor(2 * time.Second)
		}
		s.runFor(4 * time.Second)
		g.expectPaceOfSlowBrokers(slowBrokers...)
	})
}

// The paused host has the capacity for its replicas, and must have kept them current when the zone's loss needs them.
func TestZoneIsLostBesideAHostThatIsMostlyPaused(t *testing.T) {
	const brokerCount = 9
	profile := loadProfile{clientCount: 8, topicsPerClient: 100, payloadBytes: 200}
	testLoad(t, configureThreeZones(brokerCount, 8), profile, func(g *loadGenerator) {
		s := g.sim
		s.setCPUBudgets(1500*time.Microsecond, s.nodes[:brokerCount]...)
		g.publishesPerSecond = 1000
		s.runFor(4 * time.Second)
		const pausedTime, runningTime = 500 * time.Millisecond, 300 * time.Millisecond
		var pause func()
		pause = func() {
			duration := pausedTime/2 + s.world.DrawDuration(pausedTime)
			s.nodes[1].process.Pause()
			s.world.Schedule(duration, s.nodes[1].process.Resume)
			s.world.Schedule(duration+runningTime/2+s.world.DrawDuration(runningTime), pause)
		}
		pause()
		s.runFor(20 * time.Second)
		for _, n := range s.nodes[:brokerCount] {
			if n.info.Zone == s.nodes[0].info.Zone {
				n.crash(false)
			}
		}
		g.measureLongestDelivery(10*time.Second, failover.MaxPause)
		g.expectNoFailedPublish()
	})
}

func TestHeldBackReplicasCountAsMissing(t *testing.T) {
	profile := loadProfile{clientCount: 2, topicsPerClient: 50, payloadBytes: 200}
	testLoad(t, configureThreeZones(3, 4), profile, func(g *loadGenerator) {
		s := g.sim
		g.publishesPerSecond = 1000
		s.runFor(2 * time.Second)
		expectMissing := func(expected bool) {
			view := s.catalog.controller.NewView(s.world.Now(), s.catalog.state)
			count, verdict := s.getStatus().UnderReplicatedShardCount, view.CheckStop([]string{s.nodes[1].info.Name})
			if (count > 0) != expected || verdict.Safe == expected {
				s.abortf("UnderReplicatedShardCount=%d and Safe=%t, expected missing=%t", count, verdict.Safe, expected)
			}
		}
		undo := s.startBottleneck(s.nodes[0], bottleneck{isInput: true, bytesPerSecond: megabit})
		s.runFor(4 * time.Second)
		timeoutCount := g.countReactions().linkTimeouts
		for range 10 {
			s.runFor(time.Second)
			expectMissing(true)
		}
		if count := g.countReactions().linkTimeouts - timeoutCount; count > 0 {
			s.abortf("%d links timed out, expected none", count)
		}
		undo()
		s.runFor(10 * time.Second)
		expectMissing(false)
	})
}
