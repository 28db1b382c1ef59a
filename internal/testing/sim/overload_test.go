package sim

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// budgetCapacity is the publishes per second that the cluster of configureBudgetedHosts sustains with hostBudget and
// without admission, for either profile (journal/overload.md).
const (
	budgetCapacity = 4400
	moderateRate   = budgetCapacity * 7 / 10
)

var (
	hostBudget = simnet.Budget{
		PacketsPerSecond: 4000, BytesPerSecond: 1000 << 10,
		ReadCost: 20 * time.Microsecond, KibibyteCost: 100 * time.Microsecond, MaxReadBytes: 16 << 10,
	}
	serviceProfile = loadProfile{clientCount: 30, topicsPerClient: 30, payloadBytes: 200}
	phoneProfile   = loadProfile{clientCount: 300, topicsPerClient: 1, payloadBytes: 200, keepalive: 30 * time.Second}
)

func configureBudgetedHosts(config *Config) {
	const hostCount, nodeCount = 5, 15
	config.HostCount, config.TrunkCount = hostCount, 1
	config.BrokerCount, config.CombinedCount = nodeCount, nodeCount
	config.GatewayCount, config.ShardCount = 0, 2*nodeCount
}

func (s *Simulation) setHostBudgets(budget simnet.Budget) {
	for _, n := range s.nodes {
		s.world.SetBudget(n.info.Machine, budget)
	}
}

// testLoad runs scenario for the seed of -seed, or else for seed 1: a run costs as much as a hundred other scenarios.
func testLoad(t *testing.T, configure func(config *Config), profile loadProfile, scenario func(g *loadGenerator)) {
	t.Parallel()
	runLoad(t, configure, profile, scenario)
}

func runLoad(t *testing.T, configure func(config *Config), profile loadProfile, scenario func(g *loadGenerator)) {
	if isRaceEnabled {
		t.Skip("the load takes minutes under the race detector, and the package also runs without it")
	}
	config := NewDefaultConfig(max(*replaySeed, 1))
	config.ClientCount = 0
	configure(&config)
	var logOutput io.Writer
	if *replaySeed != 0 && testing.Verbose() {
		logOutput = os.Stdout
	}
	_, err := runScenario(config, logOutput, func(s *Simulation) {
		s.waitUntilRepaired()
		s.runFor(3 * time.Second)
		g := s.startLoad(profile)
		scenario(g)
		g.stopAndDrain()
	})
	if err != nil {
		t.Fatalf("seed %d: %v", config.Seed, err)
	}
}

// testProperty runs scenario for services and for phones, starting at moderateRate.
func testProperty(t *testing.T, latency time.Duration, scenario func(t *testing.T, g *loadGenerator)) {
	t.Parallel()
	configure := func(config *Config) {
		configureBudgetedHosts(config)
		config.Network.Latency = latency
	}
	for name, profile := range map[string]loadProfile{"services": serviceProfile, "phones": phoneProfile} {
		t.Run(name, func(t *testing.T) {
			testLoad(t, configure, profile, func(g *loadGenerator) {
				g.sim.setHostBudgets(hostBudget)
				g.publishesPerSecond = moderateRate
				scenario(t, g)
			})
		})
	}
}

func (g *loadGenerator) expectReactions(expected reactionCounts) {
	if actual := g.countReactions(); actual != expected {
		g.sim.abortf("the reactions are %+v, expected %+v", actual, expected)
	}
}

// expectRecovery fails unless the p99 at moderateRate is within twice that of normal, once the backlog could have drained.
func (g *loadGenerator) expectRecovery(t *testing.T, normal loadSample) {
	g.publishesPerSecond = moderateRate
	recoveryTime := 5*time.Second + time.Duration(g.unresolvedCount)*time.Second/(budgetCapacity/5)
	startedAt := g.sim.world.Now()
	// A cluster that recovers early need not be simulated up to the deadline.
	for g.sim.world.Now() < startedAt+recoveryTime-time.Second {
		sample := g.measureFor(time.Second)
		if sample.unknownCount > 0 {
			g.sim.abortf("during the recovery: %v, expected no unknown outcome", sample)
		}
		if computeP99(sample.latencies) <= computeP99(normal.latencies) {
			break
		}
	}
	elapsed, after := g.sim.world.Now()-startedAt, g.measureFor(3*time.Second)
	t.Logf("before: %v\n%s of %s after the trigger: %v", normal, elapsed, recoveryTime, after)
	isAcknowledgmentLate := computeP99(after.latencies) > 2*computeP99(normal.latencies)
	isDeliveryLate := computeP99(after.deliveryLatencies) > 2*computeP99(normal.deliveryLatencies)
	if isAcknowledgmentLate || isDeliveryLate || after.refusedCount+after.unknownCount > 0 {
		g.sim.abortf("expected no failure, and at most twice the earlier p99")
	}
}

// measureNormal leaves the pacer time to adapt to the load.
func (g *loadGenerator) measureNormal() loadSample {
	g.sim.runFor(5 * time.Second)
	return g.measureFor(5 * time.Second)
}

func TestModerateLoadIsQuiet(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			testProperty(t, roundTrip/2, func(_ *testing.T, g *loadGenerator) {
				expected := g.countReactions()
				if sample := g.measureFor(8 * time.Second); sample.refusedCount+sample.unknownCount > 0 {
					g.sim.abortf("%v, expected no failure", sample)
				}
				g.expectReactions(expected)
			})
		})
	}
}

func TestUniformDelayAmplifiesNothing(t *testing.T) {
	const delay = 200 * time.Millisecond
	testProperty(t, time.Millisecond, func(t *testing.T, g *loadGenerator) {
		const windowSeconds, delayedSeconds = 5, 6
		world, normal := g.sim.world, g.measureNormal()
		world.Conditions.Latency += delay
		world.Schedule(delayedSeconds*time.Second, func() { world.Conditions.Latency -= delay })
		totals := []simnet.Traffic{world.GetTraffic()}
		for range delayedSeconds + windowSeconds {
			g.sim.runFor(time.Second)
			totals = append(totals, world.GetTraffic())
		}
		var peak simnet.Traffic
		for index, end := range totals[windowSeconds:] {
			peak.PacketCount = max(peak.PacketCount, end.PacketCount-totals[index].PacketCount)
			peak.ByteCount = max(peak.ByteCount, end.ByteCount-totals[index].ByteCount)
		}
		t.Logf("the peak is %+v, against %+v without the delay", peak, normal.Traffic)
		if peak.PacketCount > normal.PacketCount*5/4 || peak.ByteCount > normal.ByteCount*5/4 {
			g.sim.abortf("expected at most a quarter more traffic")
		}
	})
}

func TestOverloadKeepsTheGoodput(t *testing.T) {
	testProperty(t, time.Millisecond, func(t *testing.T, g *loadGenerator) {
		const onsetSeconds, totalSeconds = 5, 60
		g.sim.runFor(5 * time.Second)
		expected := g.countReactions()
		g.publishesPerSecond = 3 * budgetCapacity
		onset, rest := g.measureFor(onsetSeconds*time.Second), g.measureFor((totalSeconds-onsetSeconds)*time.Second)
		t.Logf("onset: %v\nrest: %v", onset, rest)
		if goodput := len(rest.latencies) / (totalSeconds - onsetSeconds); goodput < budgetCapacity*9/10 {
			g.sim.abortf("the goodput is %d/s, expected 90%% of %d/s", goodput, budgetCapacity)
		}
		if onset.unknownCount+rest.unknownCount > 0 {
			g.sim.abortf("expected no unknown outcome")
		}
		const maxLightP99 = 500 * time.Millisecond
		if computeP99(rest.lightLatencies) >= maxLightP99 {
			g.sim.abortf("expected the light clients' p99 below %s", maxLightP99)
		}
		expected.throttles = g.countReactions().throttles
		g.expectReactions(expected)

		g.publishesPerSecond = moderateRate
		g.sim.runFor(10 * time.Second)
		if after := g.measureFor(6 * time.Second); after.refusedCount+after.unknownCount > 0 {
			g.sim.abortf("from 10 s after the overload: %v, expected no failure", after)
		}
	})
}

func TestNetworkThatSlowsDuringAnOverloadKeepsTheGoodput(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			testLoad(t, configureBudgetedHosts, serviceProfile, func(g *loadGenerator) {
				const measuredSeconds = 8
				g.sim.setHostBudgets(hostBudget)
				g.publishesPerSecond = budgetCapacity / 4
				g.sim.runFor(2 * time.Second)
				g.publishesPerSecond = 3 * budgetCapacity
				g.sim.runFor(6 * time.Second)
				g.sim.world.Conditions.Latency += delay
				g.sim.runFor(10 * time.Second)
				sample := g.measureFor(measuredSeconds * time.Second)
				t.Log(sample)
				if goodput := len(sample.latencies) / measuredSeconds; goodput < budgetCapacity*9/10 || sample.unknownCount > 0 {
					g.sim.abortf("the goodput is %d/s, expected 90%% of %d/s and no unknown outcome", goodput, budgetCapacity)
				}
			})
		})
	}
}

func TestRepeatedStallsBelowTheCapacityThrottleNobody(t *testing.T) {
	configure := func(config *Config) { config.BrokerCount, config.ShardCount = 18, 72 }
	testLoad(t, configure, serviceProfile, func(g *loadGenerator) {
		const stall = 300 * time.Millisecond
		s := g.sim
		g.publishesPerSecond = 20_000
		s.runFor(2 * time.Second)
		for range 8 {
			for _, n := range s.nodes {
				if s.random.IntN(3) == 0 {
					n.process.Pause()
					s.world.Schedule(stall, n.process.Resume)
				}
			}
			s.runFor(3 * stall)
		}
		if count := g.countReactions().throttles; count > 0 {
			s.abortf("clients waited %d times, expected none", count)
		}
	})
}

func TestLatencyRecoversAfterATrigger(t *testing.T) {
	slowNetwork, slowCPU := hostBudget, hostBudget
	slowNetwork.PacketsPerSecond /= 4
	slowNetwork.BytesPerSecond /= 4
	slowCPU.KibibyteCost *= 25
	for name, trigger := range map[string]struct {
		budget simnet.Budget
		rate   int
	}{
		"slow-network": {slowNetwork, moderateRate},
		"slow-cpu":     {slowCPU, moderateRate},
		"overload":     {hostBudget, 3 * budgetCapacity},
	} {
		t.Run(name, func(t *testing.T) {
			testProperty(t, time.Millisecond, func(t *testing.T, g *loadGenerator) {
				normal := g.measureNormal()
				g.sim.setHostBudgets(trigger.budget)
				g.publishesPerSecond = trigger.rate
				g.sim.runFor(3 * time.Second)
				g.sim.setHostBudgets(hostBudget)
				g.expectRecovery(t, normal)
			})
		})
	}
}

func TestConstantlySlowNetworkThrottlesNoLargePublishes(t *testing.T) {
	configure := func(config *Config) {
		config.ShardCount, config.GatewayCount, config.Retention = 8, 1, time.Second
		config.Network.Latency, config.Network.WindowBytes = 7*time.Millisecond, 64<<20
	}
	testLoad(t, configure, loadProfile{clientCount: 16, topicsPerClient: 4, payloadBytes: 3 << 10}, func(g *loadGenerator) {
		expected := g.countReactions()
		g.publishesPerSecond = 28_000
		t.Log(g.measureFor(2 * time.Second))
		g.expectReactions(expected)
	})
}

func TestShortPausesThrottleNobody(t *testing.T) {
	configure := func(config *Config) { config.ShardCount = 8 }
	testLoad(t, configure, serviceProfile, func(g *loadGenerator) {
		s, expected := g.sim, g.countReactions()
		g.publishesPerSecond = 60_000
		// Each node loses a quarter of its time, as to CPU steal.
		for range 25 {
			for _, n := range s.nodes {
				delay := s.world.DrawDuration(90 * time.Millisecond)
				s.world.Schedule(delay, n.process.Pause)
				s.world.Schedule(delay+30*time.Millisecond, n.process.Resume)
			}
			s.runFor(120 * time.Millisecond)
		}
		g.expectReactions(expected)
	})
}

func TestHungLeaderDelaysNoOtherShard(t *testing.T) {
	configure := func(config *Config) { config.BrokerCount, config.ShardCount, config.GatewayCount = 6, 2, 1 }
	testLoad(t, configure, serviceProfile, func(g *loadGenerator) {
		s := g.sim
		g.publishesPerSecond = 60_000
		s.runFor(1500 * time.Millisecond)
		leader := s.findLeader(0)
		leader.process.Pause()
		// The failover takes longer than this sample, so all its acknowledgments are from the other shard.
		s.runFor(10 * time.Millisecond)
		const duration = 240 * time.Millisecond
		sample := g.measureFor(duration)
		expectedCount := int(duration.Seconds() * float64(g.publishesPerSecond) * 0.45)
		// Ingress makes its proposers wait once, for 50 ms, when the link to the leader is full.
		if len(sample.latencies) < expectedCount || slices.Max(sample.latencies) > 60*time.Millisecond {
			s.abortf("%v, expected %d acknowledgments within 60 ms", sample, expectedCount)
		}
		s.runFor(time.Second)
		if count := g.countReactions().throttles; count > 0 {
			s.abortf("clients waited %d times, expected none", count)
		}
		leader.process.Resume()
	})
}

func TestWindowsGrowQuicklyAfterADelayAtALoadStep(t *testing.T) {
	configure := func(config *Config) { config.BrokerCount, config.ShardCount, config.GatewayCount = 48, 192, 1 }
	testLoad(t, configure, loadProfile{clientCount: 3, topicsPerClient: 200, payloadBytes: 16}, func(g *loadGenerator) {
		s := g.sim
		g.publishesPerSecond = 100
		s.runFor(3 * time.Second)
		g.publishesPerSecond = 14_000
		for _, c := range g.clients {
			// One topic gets half of the client's publishes.
			c.topics = append(c.topics, slices.Repeat(c.topics[:1], len(c.topics))...)
		}
		s.world.Conditions.Latency = 70 * time.Millisecond
		s.runFor(time.Second)
		s.world.Conditions.Latency = 7 * time.Millisecond
		s.runFor(time.Second)
		if sample := g.measureFor(time.Second); computeP99(sample.latencies) > 250*time.Millisecond {
			s.abortf("1 s after the delay: %v, expected a p99 of at most 250 ms", sample)
		}
	})
}
