package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// publishRuleTopic publishes two messages on ruleTopic, and returns the position of the first.
func (s *Simulation) publishRuleTopic() wire.Position {
	var first topic.Info
	s.setRetained(ruleTopic, "first")
	s.findLeader(0).engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
		first, _ = state.Lookup([]byte(ruleTopic))
	})
	s.setRetained(ruleTopic, "second")
	return first.Head
}

// setRule unsets the rule of ruleTopic if retention is 0.
func (s *Simulation) setRule(retention time.Duration) {
	change, err := s.catalog.state.SetRetention(wire.RetentionRule{Filter: ruleTopic, Retention: retention}, 0)
	if err != nil {
		s.abortf("set the retention of %q to %s: %v", ruleTopic, retention, err)
	}
	s.catalog.commit(change)
}

func configureDedicatedBrokers(config *Config) {
	configureSaves(broker.SaveState)(config)
	config.CombinedCount = 0
}

func TestRecordedPurgeSparesLaterMessagesAtEachLoad(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.publishSeveral(3, 100)
		absent := s.listMembers()[1]
		absent.crash(false)
		s.purgeCities()
		s.runFor(time.Second)
		first := s.publishSeveral(1, 100)
		s.publishSeveral(5, 100)
		for range 3 {
			s.shutDown()
			s.startAndWait(absent)
		}
		if len(s.catalog.state.Purges) == 0 {
			s.abortf("the purge has ended, expected the catalog to keep it for the absent broker")
		}
		s.expectResume(first, 5, wire.GapRestart)
		absent.start()
		s.idleTopics = nil // The checker knows no purges, and would take this one for an early expiry.
	})
}

func TestArchiveWithThePurgesOfSeveralGenerationsLoads(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(5, 100)
		for round := range 2 {
			for index := range 140 {
				s.purgeFilter(fmt.Sprintf("driver/%d/%d/#", round, index))
				s.runFor(20 * time.Millisecond)
			}
			s.shutDown()
			s.startAndWait()
		}
		s.expectResume(first, 5, wire.GapRestart)
	})
}

func TestLateBrokerAppliesNoOutdatedRule(t *testing.T) {
	for name, retention := range map[string]time.Duration{"unset": 0, "raised": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
				s.setRule(20 * time.Second)
				first := s.publishRuleTopic()
				brokers := s.selectNodes(wire.RoleBroker)
				s.shutDown()
				s.startAndWait(brokers[0])
				s.setRule(retention)
				s.runFor(25 * time.Second)
				brokers[0].start()
				s.expectFetches(brokers[1], brokers[0], first, true)
			})
		})
	}
}

// The files have twice the memory limit in purged messages, which the broker reads after its snapshot has arrived.
func TestRestartedReplicaErasesThePurgedMessagesOfItsFiles(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.Broker.MemoryLimitBytes, config.Broker.TopicQuotaBytes = 16<<20, 16<<20
		config.Broker.Save.Interval = time.Second
	}
	testScenarioSeeds(t, 1, 3, configure, func(s *Simulation) {
		for range 6 {
			for range 25 {
				s.publishSeveral(1, 30_000)
				// The payloads of clients are zeros, which take no memory beside erased messages.
				for range 4 {
					s.setRetained(ruleTopic, strings.Repeat("x", 60_000))
				}
			}
			s.runFor(3 * time.Second)
			s.purgeFilter(ruleTopic)
			s.runFor(3 * time.Second)
		}
		n := s.listMembers()[1]
		n.crash(false)
		// The disk answers once the replica has its snapshot, and the link is too slow to overtake it.
		n.disk.busyUntil = s.world.Now() + 2*time.Second
		n.start()
		removeCap := s.startBottleneck(n, bottleneck{isInput: true, bytesPerSecond: 1 << 20})
		var peakBytes int64
		for range 1000 {
			s.runFor(10 * time.Millisecond)
			peakBytes = max(peakBytes, n.engine.Broker.GetStatistics().MemoryBytes)
		}
		removeCap()
		if limitBytes := s.config.Broker.MemoryLimitBytes * 6 / 10; peakBytes > limitBytes {
			s.abortf("the broker used %d bytes for 4,500,000 bytes of messages, expected at most %d", peakBytes, limitBytes)
		}
		s.waitUntilRepaired()
	})
}

func TestRouteOmitsAnArchiveHolderThatMayHaveMissedAPurge(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		s.publishAndRestart()
		holder := s.listMembers()[1]
		holder.process.Pause()
		s.purgeUntilRecorded()
		s.runFor(3 * time.Second)
		if route := s.getGateway(0).engine.Routes.GetRoute(0); slices.Contains(route.Replicas, holder.info.ID) {
			s.abortf("the route has %s, which has not applied the purge", holder.info.Name)
		}
		holder.process.Resume()
	})
}
