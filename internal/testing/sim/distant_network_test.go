package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func configureDistantHosts(config *Config) {
	config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = 4, 8, 8, 0
	config.ShardCount, config.TopicCount, config.ClientCount, config.MaxPause = 16, 32, 8, failover.MaxPause
}

// delayAllHosts adds delay to each hop between two hosts, and none to those of the clients.
func (s *Simulation) delayAllHosts(delay time.Duration) (undo func()) {
	var undos []func()
	for _, n := range s.nodes {
		undos = append(undos, s.startBottleneck(n, bottleneck{delay: delay}))
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func hangHostAfterDelay(delay time.Duration) func(s *Simulation) {
	return func(s *Simulation) {
		s.startPeriodicPublishes()
		defer s.delayAllHosts(delay)()
		s.runFor(8 * time.Second)
		for _, n := range s.nodes[0].listHostNodes() {
			n.process.Pause()
			defer n.process.Resume()
		}
		s.runFor(5 * time.Second)
	}
}

func TestHostHangsAfterAllRoundTripsHaveJumped(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		configureDistantHosts(config)
		config.MaxPause = failover.MaxPause * 7 / 5
	}
	expectKnownPause(t, "PAU-5", measureKnownPause(t, configure, hangHostAfterDelay(190*time.Millisecond)))
}

func TestHostHangsAtARoundTripOf260Milliseconds(t *testing.T) {
	testScenario(t, configureDistantHosts, hangHostAfterDelay(130*time.Millisecond))
}

// A retransmission silences one link for longer than any before, so each end finds the other overdue.
func TestStalledLinkOnADistantNetworkCausesNoElection(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		configure := func(config *Config) {
			config.ReplicaCount, config.BrokerCount, config.MaxPause = replicaCount, replicaCount, failover.MaxPause
		}
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				s.startPeriodicPublishes()
				// An idle leader sends nothing that would restore the contact.
				s.workload.isRunning = s.config.Seed%2 == 1
				defer s.delayAllHosts(140 * time.Millisecond)()
				s.runFor(8 * time.Second)
				members, initialCount := s.listMembers(), s.countElections()
				heal := s.blockTraffic(listAddresses(members[0]), listAddresses(chooseOne(s.random, members[1:]...)), true)
				s.runFor(500 * time.Millisecond)
				heal()
				s.runFor(3 * time.Second)
				if count := s.countElections() - initialCount; count > 0 {
					s.abortf("%d elections, expected none", count)
				}
				s.visitReplicas(0, func(n *node, report *assignment.ReplicaReport) {
					if report.Leader == 0 {
						s.abortf("%s has no leader after the stall", n.info.Name)
					}
				})
			})
		})
	}
}

// No node has ever measured a short round trip, so none finds the network congested.
func TestHostRestartsOnANetworkThatWasAlwaysDistant(t *testing.T) {
	const delay = 190 * time.Millisecond
	configure := func(config *Config) {
		configureDistantHosts(config)
		config.Network.Latency += delay
	}
	testScenario(t, configure, func(s *Simulation) {
		s.world.Conditions.Latency -= delay
		s.delayAllHosts(delay)
		s.startPeriodicPublishes()
		restart := s.crashHost(s.nodes[0], false)
		s.runFor(3 * time.Second)
		restart()
		defer s.delayAllHosts(delay)()
		s.waitUntilRepaired()
	})
}

// In this seed, the filter's client is on the killed host, and so resumes with a short backlog on every shard.
func TestFilterResumesAfterAKillOnADistantNetwork(t *testing.T) {
	const seed, hostCount = 7, 5
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount, config.ReplicaCount = hostCount, hostCount, hostCount, hostCount
		config.GatewayCount, config.ShardCount, config.TopicCount, config.ClientCount, config.MaxPause = 0, 32, 40, 6, failover.MaxPause
	}
	testScenarioSeeds(t, seed, seed, configure, func(s *Simulation) {
		s.startEvenLoad()
		defer s.delayAllHosts(95 * time.Millisecond)()
		s.runFor(6*time.Second + s.world.DrawDuration(time.Second))
		killed := s.nodes[s.config.Seed%hostCount]
		killed.crash(false)
		s.runFor(6 * time.Second)
		killed.start()
	})
}

const delayedOfferedRate = 300

// testGoodputUnderDelay passes the publishes per second that are acknowledged in the 20 s from startTime after the start of delay. The
// network has no limit, so the delay should only raise the latency.
func testGoodputUnderDelay(t *testing.T, delay, jitter, startTime time.Duration, check func(s *Simulation, rate int)) {
	t.Parallel()
	runGoodputUnderDelay(t, 1, delay, jitter, startTime, check)
}

func runGoodputUnderDelay(
	t *testing.T, seed uint64, delay, jitter, startTime time.Duration, check func(s *Simulation, rate int),
) {
	configure := func(config *Config) {
		config.BrokerCount, config.CombinedCount, config.GatewayCount, config.ShardCount = 3, 3, 0, 12
		config.Seed = cmp.Or(*replaySeed, seed)
	}
	runLoad(t, configure, loadProfile{clientCount: 3, topicsPerClient: 30, payloadBytes: 200}, func(g *loadGenerator) {
		const seconds = 20
		s := g.sim
		g.publishesPerSecond = delayedOfferedRate
		s.runFor(5 * time.Second)
		defer s.delayAllHosts(delay)()
		s.world.Conditions.Jitter += jitter
		s.runFor(startTime)
		check(s, len(g.measureFor(seconds*time.Second).latencies)/seconds)
	})
}

func TestLongConstantDelayKeepsTheGoodput(t *testing.T) {
	for _, test := range []struct{ delay, jitter time.Duration }{
		{400 * time.Millisecond, 0},
		{550 * time.Millisecond, 0},
		{550 * time.Millisecond, 50 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.delay, "+", test.jitter), func(t *testing.T) {
			testGoodputUnderDelay(t, test.delay, test.jitter, 20*time.Second, func(s *Simulation, rate int) {
				if rate < delayedOfferedRate*9/10 {
					s.abortf("%d publishes/s were acknowledged, expected about %d", rate, delayedOfferedRate)
				}
			})
		})
	}
}

// About one seed in four reaches the goodput by chance.
func TestRoundTripAboveTheProducersWindowKeepsTheGoodput(t *testing.T) {
	t.Parallel()
	const expectedRate = delayedOfferedRate * 9 / 10
	lowest := delayedOfferedRate
	for seed := uint64(1); seed <= maxLoadSeed && lowest >= expectedRate; seed++ {
		runGoodputUnderDelay(t, seed, 900*time.Millisecond, 0, 20*time.Second, func(s *Simulation, rate int) {
			if minRate := delayedOfferedRate / 6; rate < minRate {
				s.abortf("%d publishes/s were acknowledged, expected at least %d", rate, minRate)
			}
			lowest = min(lowest, rate)
		})
	}
	knownbug.Expect(t, "WPA-1b", lowest < expectedRate,
		"%d of %d publishes/s were acknowledged", lowest, delayedOfferedRate)
}

// While TCP adapts to a new round trip of 1.1 s, it varies up to 2.5 s.
func TestOnsetOfALongDelayKeepsTheGoodput(t *testing.T) {
	testGoodputUnderDelay(t, 550*time.Millisecond, 700*time.Millisecond, 0, func(s *Simulation, rate int) {
		if rate == 0 {
			s.abortf("0 publishes/s were acknowledged, expected some")
		}
		knownbug.Expect(t, "WPA-1c", rate < delayedOfferedRate*9/10, "%d of %d publishes/s were acknowledged", rate, delayedOfferedRate)
	})
}
