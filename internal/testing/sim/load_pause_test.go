package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// measureLongestDelivery fails above limit, which bounds how much worse a known bug may become.
func (g *loadGenerator) measureLongestDelivery(duration, limit time.Duration) time.Duration {
	longest := slices.Max(g.measureUntilDrained(duration).deliveryLatencies)
	if longest > limit {
		g.sim.abortf("a delivery took %s, expected at most %s", longest, limit)
	}
	return longest
}

// The other hosts carry the load with ease if the slow one is stopped, so this is no overload.
func TestOneHostIsSlowWhenTheLoadStarts(t *testing.T) {
	testSlowHostAtLoadStart(t, 12, moderateRate)
}

func TestOneOfFourHostsIsSlowWhenTheLoadStarts(t *testing.T) {
	testSlowHostAtLoadStart(t, 4, moderateRate/3)
}

func testSlowHostAtLoadStart(t *testing.T, hostCount, publishesPerSecond int) {
	t.Parallel()
	const slowdown = 6
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount = hostCount, hostCount, hostCount
		config.GatewayCount, config.ShardCount = 0, 6*hostCount
	}
	profile := loadProfile{clientCount: 4 * hostCount, topicsPerClient: 30, payloadBytes: 200, canMove: true}
	raiseLoad := func(g *loadGenerator) {
		g.publishesPerSecond = 100
		g.sim.runFor(2 * time.Second)
		g.publishesPerSecond = publishesPerSecond
		g.measureLongestDelivery(6*time.Second, failover.MaxPause)
	}
	budget := hostBudget
	budget.PacketsPerSecond, budget.BytesPerSecond, budget.KibibyteCost = 4*budget.PacketsPerSecond, 4*budget.BytesPerSecond, time.Millisecond
	t.Run("stopped", func(t *testing.T) {
		testLoad(t, configure, profile, func(g *loadGenerator) {
			g.sim.setHostBudgets(budget)
			g.sim.nodes[0].process.Pause()
			raiseLoad(g)
			g.sim.nodes[0].process.Resume()
		})
	})
	t.Run("slow", func(t *testing.T) {
		testLoad(t, configure, profile, func(g *loadGenerator) {
			slowBudget := budget
			slowBudget.KibibyteCost *= slowdown
			g.sim.setHostBudgets(budget)
			g.sim.world.SetBudget(g.sim.nodes[0].info.Machine, slowBudget)
			// The slow host's own clients wait until it finds itself starved.
			raiseLoad(g)
		})
	})
}

func TestNewDelayWithARisingDemandHoldsNoPhone(t *testing.T) {
	profile := loadProfile{clientCount: 2400, topicsPerClient: 1, payloadBytes: 16, keepalive: phoneKeepalive}
	testLoad(t, func(config *Config) { config.BrokerCount, config.GatewayCount = 6, 1 }, profile, func(g *loadGenerator) {
		s := g.sim
		g.publishesPerSecond = profile.clientCount / 4
		s.runFor(5 * time.Second)
		undo := s.startBottleneck(s.getGateway(0), bottleneck{delay: 350 * time.Millisecond})
		g.publishesPerSecond *= 3
		onset := slices.Max(g.measureFor(15 * time.Second).deliveryLatencies)
		longest := slices.Max(g.measureFor(5 * time.Second).deliveryLatencies)
		if limit, onsetLimit := 3*time.Second, 5*time.Second; longest > limit || onset > onsetLimit {
			s.abortf("deliveries took %s at the onset and %s later, expected at most %s and %s", onset, longest, onsetLimit, limit)
		}
		expectKnownPause(t, "K48", longest)
		s.runFor(5 * time.Second)
		g.measureLongestDelivery(3*time.Second, failover.MaxPause)
		undo()
		knownbug.Expect(t, "K47", onset > failover.MaxPause, "a delivery took %s in the first 15 s of a delay of 350 ms", onset)
	})
}

// The service publishes and receives 1 MB/s. TCP's window would carry ten times that at the new round trip.
func TestServiceKeepsUpAfterItsRoundTripJumps(t *testing.T) {
	configure := func(config *Config) { config.ShardCount, config.GatewayCount, config.Network.WindowBytes = 8, 1, 4<<20 }
	testLoad(t, configure, loadProfile{clientCount: 1, topicsPerClient: 64, payloadBytes: 1000}, func(g *loadGenerator) {
		g.publishesPerSecond = 1000
		g.sim.runFor(3 * time.Second)
		undo := g.sim.startBottleneck(g.sim.getGateway(0), bottleneck{delay: 360 * time.Millisecond, includesClients: true})
		expectKnownPause(t, "K48", g.measureLongestDelivery(10*time.Second, 2*failover.MaxPause))
		undo()
	})
}

// The generator fails on a skipped sequence number, and on an acknowledged publish that is never delivered.
func TestOverloadWithFaultsLosesNoMessage(t *testing.T) {
	testLoad(t, configureBudgetedHosts, serviceProfile, func(g *loadGenerator) {
		s := g.sim
		s.setHostBudgets(hostBudget)
		g.publishesPerSecond = 3 * budgetCapacity
		s.runFor(4 * time.Second)
		restart := s.crashHost(s.findLeader(0), false)
		s.runFor(2 * time.Second)
		restart()
		stop := s.preemptRepeatedly(50*time.Millisecond, 150*time.Millisecond, s.nodes...)
		s.runFor(4 * time.Second)
		stop()
		// A delivered publish with an unknown outcome would hide a missing message.
		if g.stopAndDrain(); g.sample.unknownCount != 0 || g.undeliveredCount != 0 {
			s.abortf("%d unknown outcomes and undeliveredCount=%d, expected 0 and 0", g.sample.unknownCount, g.undeliveredCount)
		}
	})
}

// The remaining zones have the capacity for the load. Each phone publishes about five times per second.
func TestPhonesLoseAZoneBelowTheCapacity(t *testing.T) {
	t.Parallel()
	// Until its own next publish, a subscribing phone only listens.
	expectKnownPause(t, "K42", searchPause(t, maxLoadSeed, measurePhonesZoneLoss))
}

func measurePhonesZoneLoss(t *testing.T, seed uint64) (longest time.Duration) {
	configure := func(config *Config) {
		configureBudgetedHosts(config)
		config.Seed = seed
		config.HostCount, config.ZoneCount, config.BrokerCount, config.CombinedCount = 6, 3, 18, 18
	}
	profile := phoneProfile
	profile.canMove = true
	runLoad(t, configure, profile, func(g *loadGenerator) {
		s := g.sim
		s.setHostBudgets(hostBudget)
		g.publishesPerSecond = budgetCapacity / 3
		if longest := slices.Max(g.measureFor(4 * time.Second).deliveryLatencies); longest > failover.MaxPause {
			s.abortf("a delivery took %s without a fault, expected at most %s", longest, failover.MaxPause)
		}
		for _, n := range s.nodes {
			if n.info.Zone == s.nodes[0].info.Zone {
				n.crash(true)
			}
		}
		sample := g.measureFor(10 * time.Second)
		acknowledgment, delivery := slices.Max(slices.Concat(sample.latencies, sample.lightLatencies)), slices.Max(sample.deliveryLatencies)
		if acknowledgment > failover.MaxPause || delivery > 2*failover.MaxPause {
			s.abortf("an acknowledgment took %s and a delivery %s, expected at most %s and twice that", acknowledgment, delivery, failover.MaxPause)
		}
		longest = delivery
	})
	return longest
}

// The nodes' CPUs limit the cluster, and each node loses a quarter of its time.
func TestAdmissionIdlesNoNodeUnderStealTime(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.CombinedCount, config.GatewayCount, config.HostCount, config.ShardCount = 3, 3, 0, 3, 24
	}
	testLoad(t, configure, serviceProfile, func(g *loadGenerator) {
		const pausedTime, meanRunningTime, maxIdleShare = 50 * time.Millisecond, 150 * time.Millisecond, 0.08
		s, isStealing := g.sim, true
		s.setHostBudgets(simnet.Budget{KibibyteCost: 600 * time.Microsecond, MaxReadBytes: hostBudget.MaxReadBytes})
		g.publishesPerSecond = 2 * budgetCapacity
		s.runFor(3 * time.Second)
		before := g.measureFor(4 * time.Second)
		if before.refusedCount == 0 {
			s.abortf("%v, expected an overload", before)
		}
		for _, n := range s.nodes {
			var steal func()
			steal = func() {
				if isStealing {
					n.process.Pause()
					s.world.Schedule(pausedTime, n.process.Resume)
					s.world.Schedule(pausedTime+meanRunningTime/2+s.world.DrawDuration(meanRunningTime), steal)
				}
			}
			s.world.Schedule(s.world.DrawDuration(meanRunningTime), steal)
		}
		s.runFor(2 * time.Second)
		during := g.measureFor(4 * time.Second)
		isStealing = false
		runningShare := float64(meanRunningTime) / float64(meanRunningTime+pausedTime)
		idleShare := 1 - float64(len(during.latencies))/float64(len(before.latencies))/runningShare
		if idleShare > maxIdleShare {
			s.abortf("%.0f%% of the remaining capacity is unused, expected at most %.0f%%", 100*idleShare, 100*maxIdleShare)
		}
	})
}

// Every host's round trip varies, as on virtual machines. One host is slow when the load starts, and another follows.
// They are in one zone, so each shard keeps a fast majority.
func TestTwoOfManyHostsAreSlowOnANoisyNetwork(t *testing.T) {
	t.Parallel()
	testTwoSlowHosts(t, max(*replaySeed, 1), sameZoneHostIndex, func(g *loadGenerator, duration time.Duration) {
		t.Logf("the longest delivery took %s", g.measureLongestDelivery(duration, failover.MaxPause))
	})
}

// The gateways' admission can limit the cluster to the first slow host's pace, at which its round trip is not slow.
func TestTwoSlowHostsOnANoisyNetworkAtASlowSeed(t *testing.T) {
	t.Parallel()
	const maxSeed = 32
	for seed := uint64(2); seed <= maxSeed; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			testTwoSlowHosts(t, seed, sameZoneHostIndex, func(g *loadGenerator, duration time.Duration) {
				g.measureLongestDelivery(duration, failover.MaxPause)
			})
		})
	}
}

// Of four zones, the first has the host with sameZoneHostIndex, and the second the one with otherZoneHostIndex.
const sameZoneHostIndex, otherZoneHostIndex = 4, 1

func testTwoSlowHosts(t *testing.T, seed uint64, secondIndex int, measure func(*loadGenerator, time.Duration)) {
	const brokerCount, gatewayCount, zoneCount, slowdown = 16, 2, 4, 8
	configure := func(config *Config) {
		config.Seed = seed
		config.HostCount, config.ZoneCount, config.ShardCount = brokerCount+gatewayCount, zoneCount, 4*brokerCount
		config.BrokerCount, config.CombinedCount, config.GatewayCount = brokerCount, 0, gatewayCount
	}
	runLoad(t, configure, loadProfile{clientCount: 8, topicsPerClient: 100, payloadBytes: 200}, func(g *loadGenerator) {
		s, budget := g.sim, simnet.Budget{KibibyteCost: time.Millisecond, MaxReadBytes: hostBudget.MaxReadBytes}
		for _, n := range s.nodes[:brokerCount] {
			s.world.SetBudget(n.info.Machine, budget)
		}
		s.world.Conditions.Jitter = 20 * time.Millisecond
		g.publishesPerSecond = 100
		s.runFor(2 * time.Second)
		budget.KibibyteCost *= slowdown
		s.world.SetBudget(s.nodes[0].info.Machine, budget)
		s.world.Schedule(4*time.Second, func() { s.world.SetBudget(s.nodes[secondIndex].info.Machine, budget) })
		g.publishesPerSecond = moderateRate
		measure(g, 8*time.Second)
	})
}

// Some acknowledgment is always late, but the cluster carries the load.
func TestStepOfTheLoadOnNoisyHostsIsNoLastingOverload(t *testing.T) {
	const brokerCount, noisyCount = 12, 5
	configure := func(config *Config) {
		config.BrokerCount, config.CombinedCount, config.GatewayCount, config.ShardCount = brokerCount, 0, 2, 4*brokerCount
	}
	testLoad(t, configure, loadProfile{clientCount: 8, topicsPerClient: 100, payloadBytes: 200}, func(g *loadGenerator) {
		s := g.sim
		s.world.Conditions.Jitter = 20 * time.Millisecond
		for _, n := range s.nodes[:noisyCount] {
			defer s.preemptRepeatedly(200*time.Millisecond, 300*time.Millisecond, n)()
			s.runFor(100 * time.Millisecond)
		}
		g.publishesPerSecond = moderateRate
		s.runFor(20 * time.Second)
		if s.pollUntil(2*time.Second, s.getGateway(0).engine.Links.IsCongested) {
			s.abortf("IsCongested() = true 20 s after the step, expected false")
		}
	})
}
