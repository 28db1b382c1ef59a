package sim

import (
	"fmt"
	"testing"
	"time"

	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// configureCongestedZones gives each hop a queue of up to maxQueueingDelay, as saturated machines have.
func configureCongestedZones(config *Config, maxQueueingDelay, maxPause time.Duration) {
	config.BrokerCount, config.GatewayCount, config.ZoneCount, config.ShardCount = 6, 3, 3, 12
	config.TopicCount, config.MaxPause = 24, maxPause
	config.Network.Latency, config.Network.Jitter = time.Millisecond, maxQueueingDelay
}

// startPeriodicPublishes publishes on each topic every 200 ms, and on the first one every 10 ms.
func (s *Simulation) startPeriodicPublishes() {
	s.workload.isRunning = true
	for index, topic := range s.topics {
		s.clients[index%len(s.clients)].subscribeAndWait(subscribeRequest{topic: topic})
	}
	for index, topic := range s.topics {
		period := 200 * time.Millisecond
		if index == 0 {
			period = 10 * time.Millisecond
		}
		var publishAgain func()
		publishAgain = func() {
			if s.workload.isRunning {
				s.clients[(index+1)%len(s.clients)].publish(topic, 100, nil)
				s.world.Schedule(period, publishAgain)
			}
		}
		s.world.Schedule(s.world.DrawDuration(period), publishAgain)
	}
	s.runFor(2 * time.Second)
}

func TestZoneIsLostAndReturnsOnACongestedNetwork(t *testing.T) {
	// A delivery takes five hops, so without any fault it needs up to five times maxQueueingDelay.
	for _, test := range []struct{ maxQueueingDelay, maxPause time.Duration }{
		{100 * time.Millisecond, 2 * time.Second},
		{200 * time.Millisecond, 3 * time.Second},
	} {
		t.Run(test.maxQueueingDelay.String(), func(t *testing.T) {
			testScenario(t, func(config *Config) { configureCongestedZones(config, test.maxQueueingDelay, test.maxPause) }, loseAndRestoreZone)
		})
	}
}

// The lost gateway's service multiplies the demand of the other gateway, while a leader's failover builds a backlog.
func TestFailoverOfAHostThrottlesNoClient(t *testing.T) {
	configure := func(config *Config) {
		configureCongestedZones(config, 100*time.Millisecond, failover.MaxPause)
		config.GatewayCount, config.ClientCount = 2, 0
	}
	testScenario(t, configure, func(s *Simulation) {
		service, lost := s.addPhone()
		other := s.getGateway(0)
		if other == lost {
			other = s.getGateway(1)
		}
		s.workload.isRunning = true
		s.publishEvenly([]*client{s.addClient(other)}, 2*time.Second, 100)
		s.publishEvenly([]*client{service}, 200*time.Millisecond, 100)
		s.runFor(10 * time.Second)
		leader, initialCount := s.findLeader(0), other.engine.Gateway.GetStatistics().ThrottledCount
		leader.crash(false)
		lost.crash(false)
		s.runFor(failover.MaxPause)
		if count := other.engine.Gateway.GetStatistics().ThrottledCount - initialCount; count > 0 {
			s.abortf("clients waited for admission %d times, expected never", count)
		}
		leader.start()
		lost.start()
	})
}

func TestLostZoneOnACongestedNetworkKeepsThePauseLimit(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) { configureCongestedZones(config, 200*time.Millisecond, 5*failover.MaxPause) }
	expectKnownPause(t, "K37", measureKnownPause(t, configure, loseAndRestoreZone))
}

// In this seed, clients have waited for admission for about a second when the zone falls silent.
func TestAdmissionPassesTheBacklogOfASilentLeader(t *testing.T) {
	const seed = 3061
	configure := func(config *Config) { configureCongestedZones(config, 200*time.Millisecond, 3*time.Second) }
	testScenarioSeeds(t, seed, seed, configure, loseAndRestoreZone)
}

func loseAndRestoreZone(s *Simulation) {
	s.startPeriodicPublishes()
	for _, n := range s.nodes {
		if n.info.Zone == s.nodes[0].info.Zone {
			n.crash(n.isBroker())
		}
	}
	s.runFor(10 * time.Second)
	for _, n := range s.nodes {
		if n.isDead() {
			n.start()
		}
	}
	s.runFor(10 * time.Second)
}

func TestCongestedBrokerTakesNoLeadershipBack(t *testing.T) {
	testScenario(t, func(config *Config) { configureCongestedZones(config, 10*time.Millisecond, 2*time.Second) }, func(s *Simulation) {
		s.startPeriodicPublishes()
		n := s.findLeader(0)
		n.crash(true)
		s.runFor(time.Second)
		n.start()
		s.runFor(300 * time.Millisecond)
		n.process.MaxQueueingDelay = 150 * time.Millisecond
		s.runFor(15 * time.Second)
		if statistics := n.engine.Broker.GetStatistics(); statistics.ReplicaCount == 0 || statistics.ElectionCount > 0 {
			s.abortf("%s has %d replicas and won %d elections, expected replicas and no election", n.info.Name, statistics.ReplicaCount, statistics.ElectionCount)
		}
		n.process.MaxQueueingDelay = 0
	})
}

// The messages that a filter skips can outnumber by far those that one round trip of results can hold.
func TestFilterCatchesUpPastOtherTopicsOnADistantNetwork(t *testing.T) {
	const latency, maxRoundTripCount = 25 * time.Millisecond, 20
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.TopicCount, config.Network.Latency = 12, 256, 1024, latency
	}
	testScenario(t, configure, func(s *Simulation) {
		service := &filterService{
			sim: s, filter: "trip/+", cursor: cursors.NewFilterCursor(wire.AllShards),
			delivered: make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
		}
		service.deployInstances(1, wire.StartNext)
		s.runFor(time.Second)
		service.instances[0].process.Kill()
		for index, topic := range s.topics {
			s.clients[0].publish(fmt.Sprintf("other/%d", index), 12<<10, nil)
			s.clients[1].publish(topic, history.MinPayloadBytes, nil)
		}
		s.runFor(latency)
		s.waitUntilComplete()
		service.deployInstances(1, wire.StartNext)
		if !s.runUntil(maxRoundTripCount*2*latency, func() bool { return len(service.delivered) == len(s.topics) }) {
			s.abortf("the filter has %d of %d messages after %d round trips", len(service.delivered), len(s.topics), maxRoundTripCount)
		}
		s.topics = s.topics[:1]
	})
}

// Admission keeps a queue at the slowest host alone. Quarantining that host would move the queue to the next.
func TestOverloadOfUnequalHostsQuarantinesNone(t *testing.T) {
	testLoad(t, configureBudgetedHosts, serviceProfile, func(g *loadGenerator) {
		s, fastBudget := g.sim, hostBudget
		fastBudget.PacketsPerSecond *= 2
		fastBudget.BytesPerSecond *= 2
		fastBudget.KibibyteCost /= 4
		s.setHostBudgets(fastBudget)
		s.world.SetBudget(s.nodes[0].info.Machine, hostBudget)
		g.publishesPerSecond = moderateRate
		s.runFor(4 * time.Second)
		expected := s.countHealthReactions()
		g.publishesPerSecond = 2 * budgetCapacity
		s.runFor(4 * time.Second)
		if actual := s.countHealthReactions(); actual != expected {
			s.abortf("the counts are %+v, expected %+v", actual, expected)
		}
	})
}
