package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// countStoppedTopics publishes once on each topic, and counts those without an acknowledgment after timeout.
func (s *Simulation) countStoppedTopics(timeout time.Duration) int {
	acknowledgedCount := 0
	for _, topic := range s.topics {
		s.clients[0].publish(topic, history.MinPayloadBytes, func(_ wire.Position, err error) {
			if err == nil {
				acknowledgedCount++
			}
		})
	}
	s.runFor(timeout)
	return len(s.topics) - acknowledgedCount
}

// Broker 2 is alone on its host, so it holds twice as many replicas as each of the others.
func TestHostFailsBesideReplicasWithoutTheMemoryToCatchUp(t *testing.T) {
	testScenarioSeeds(t, 1, 1, func(config *Config) {
		configureRunaway(config, RunawaySubscribes)
		config.HostCount, config.BrokerCount, config.TopicCount = 3, 5, 32
	}, func(s *Simulation) {
		small, failed := s.nodes[2], []*node{s.nodes[0], s.nodes[3]}
		s.subscribeOnEveryGateway()
		small.process.Pause()
		s.fillWithRunaway()
		small.process.Resume()
		s.runFor(10 * time.Second)
		s.publishOnEveryTopic()
		for _, n := range failed {
			n.process.Pause()
		}
		if stoppedCount := s.countStoppedTopics(5 * time.Second); stoppedCount > 0 {
			s.abortf("%d of %d topics accept no publish 5 s after one host has stopped", stoppedCount, len(s.topics))
		}
		for _, n := range failed {
			n.process.Resume()
		}
		s.waitUntilComplete()
		s.addMemoryForRepair()
	})
}

func TestBrokerCrashesAfterALinkHasBrokenOnASlowNetwork(t *testing.T) {
	testScenarioSeeds(t, 1, 1, func(config *Config) {
		config.BrokerCount, config.Network.Latency = 5, 70*time.Millisecond
	}, func(s *Simulation) {
		members := s.listMembers()
		heal := s.blockTraffic(listAddresses(members[1]), listAddresses(members[2]), false)
		s.runFor(10 * time.Second)
		s.publishOnEveryTopic()
		if !slices.Contains(s.listMembers(), members[0]) {
			s.abortf("%s has left the group, whose links to it work", members[0].info.Name)
		}
		members[0].crash(false)
		if stoppedCount := s.countStoppedTopics(5 * time.Second); stoppedCount > 0 {
			s.abortf("%d of %d topics accept no publish 5 s after the crash", stoppedCount, len(s.topics))
		}
		heal()
		members[0].start()
	})
}
