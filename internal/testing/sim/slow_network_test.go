package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// The first broker's frames are still in transit when the second one becomes slow, so no majority is fast.
func TestSecondBrokerIsDelayedBeforeTheBacklogOfTheFirstHasDrained(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.TopicCount, config.MaxPause = 3, 14, 28, failover.MaxPause
	}
	// The durations end the fault at different times after a redial.
	for _, duration := range []time.Duration{4200 * time.Millisecond, 4600 * time.Millisecond, 5 * time.Second, 6400 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				s.startPeriodicPublishes()
				for range 2 {
					undo := s.startBottleneck(s.findLeader(0), bottleneck{delay: 3 * time.Second})
					s.runFor(duration)
					undo()
				}
			})
		})
	}
}

// The network carries an eighth of the publishes' traffic, and a subscriber on the restarted host reads one more topic from its start each second.
func TestRestartedHostCatchesUpUnderALastingCap(t *testing.T) {
	if isRaceEnabled {
		t.Skip("the load takes minutes under the race detector, and the package also runs without it")
	}
	t.Parallel()
	const hostCount, nodeCount, capacityDivisor, repairTimeout = 4, 8, 8, 90 * time.Second
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = hostCount, nodeCount, nodeCount, 0
		config.ShardCount, config.TopicCount, config.ClientCount, config.MaxPause = 64, 64, nodeCount, repairTimeout
	}
	var underReplicatedCount int
	pause := measurePause(t, *firstScenarioSeed, configure, func(s *Simulation) {
		for index, topic := range s.topics {
			s.clients[(index+1)%nodeCount].subscribeAndWait(subscribeRequest{topic: topic})
		}
		s.workload.isRunning = true
		s.publishEvenly(s.clients, 250*time.Millisecond, 3000)
		s.capAllHosts(0)
		s.runFor(time.Second)
		s.capAllHosts(s.world.GetTraffic().ByteCount / hostCount / capacityDivisor)
		s.runFor(5 * time.Second)
		restart := s.crashHost(s.nodes[hostCount-1], false)
		s.runFor(2 * time.Second)
		restart()
		reader := s.newClient(s.nodes[hostCount-1].listHostNodes()...)
		for deadline := s.world.Now() + repairTimeout; s.world.Now() < deadline; {
			reader.subscribe(subscribeRequest{topic: chooseOne(s.random, s.topics...), start: wire.StartEarliest})
			s.runFor(time.Second)
			if underReplicatedCount = s.getStatus().UnderReplicatedShardCount; underReplicatedCount == 0 {
				break
			}
		}
		s.capAllHosts(0)
	})
	expectKnownPause(t, "K45", pause)
	if underReplicatedCount > 0 {
		t.Errorf("%d shards are under-replicated after %s, expected none", underReplicatedCount, repairTimeout)
	}
}

// Each link carries about 100 kB/s, and no broker is slower than another. One election would end the failover.
func TestOneElectionEndsAFailoverOnSaturatedSlowLinks(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		config.ReplicaCount, config.BrokerCount, config.MaxPayloadBytes, config.ActionInterval = 5, 6, 40_000, 10*time.Millisecond
		config.Network.WindowBytes, config.Network.Jitter = 2<<10, 15*time.Millisecond
		config.Network.StallProbability, config.Network.MaxStall = 0.02, 200*time.Millisecond
	}
	var maxElectionCount uint64
	measureLongestPause(t, configure, func(s *Simulation) {
		initialCount := s.countElections()
		s.startSteadyWorkload()
		s.runFor(4 * time.Second)
		if leader := s.findLeader(0); leader != nil {
			leader.process.ResetConnections(1)
		}
		s.workload.isRunning = false
		s.waitUntilComplete()
		maxElectionCount = max(maxElectionCount, s.countElections()-initialCount)
	})
	if maxElectionCount > 30 {
		t.Errorf("%d elections after one fault, expected at most 30", maxElectionCount)
	}
	knownbug.Expect(t, "K29", maxElectionCount > 1, "%d elections after one fault", maxElectionCount)
}

func TestCappedBrokerOnABusyMachine(t *testing.T) {
	testScenario(t, configureSlowBroker, capBrokerOnBusyMachine)
}

// In this seed, both gateways are paused slightly more than the brokers for a moment.
func TestClientsStayOnGatewaysThatAreAsBusyAsTheBrokers(t *testing.T) {
	const seed = 174
	testScenarioSeeds(t, seed, seed, configureSlowBroker, capBrokerOnBusyMachine)
}

// With pauses of up to 250 ms, about 1 of 100 seeds shows the bug, as 97 once did. With 200 to 400 ms, a fifth do.
func TestCappedBrokerBesideTwoStarvedOnes(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		configureSlowBroker(config)
		config.MaxPause = failover.MaxPause * 3 / 2
	}
	measurePause(t, 97, configure, capBrokerOnBusyMachine)
	configure = func(config *Config) {
		configureSlowBroker(config)
		config.MaxPause = 5 * failover.MaxPause
	}
	expectKnownPause(t, "PAU-2", searchScenarioPause(t, 64, configure, func(s *Simulation) {
		s.capBrokerAmidPauses(200 * time.Millisecond)
	}))
}

func capBrokerOnBusyMachine(s *Simulation) { s.capBrokerAmidPauses(50 * time.Millisecond) }

// capBrokerAmidPauses takes the CPU from all nodes at random, and caps one broker's input just below its load.
func (s *Simulation) capBrokerAmidPauses(minPausedTime time.Duration) {
	s.startEvenLoad()
	var stops []func()
	for _, n := range s.nodes {
		pausedTime := minPausedTime + s.world.DrawDuration(200*time.Millisecond)
		stops = append(stops, s.preemptRepeatedly(pausedTime, 100*time.Millisecond, n))
	}
	s.runFor(2 * time.Second)
	undo := s.startBottleneck(s.findLeader(0), bottleneck{isInput: true, bytesPerSecond: 2 * megabit})
	s.runFor(8 * time.Second)
	undo()
	for _, stop := range stops {
		stop()
	}
}
