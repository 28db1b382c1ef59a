package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestBrokerThatReachesOnlyTheCatalogIsReplaced(t *testing.T) {
	for name, unlinkedCount := range map[string]int{"no link": 4, "one missing link": 1} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount = 5, 8 }, func(s *Simulation) {
				brokers := s.listMembers()
				for _, n := range s.nodes {
					if n.isBroker() && !slices.Contains(brokers, n) {
						brokers = append(brokers, n)
					}
				}
				heal := s.blockTraffic(listAddresses(brokers[0]), listAddresses(brokers[1:1+unlinkedCount]...), false)
				s.runFor(5 * time.Second)
				s.waitUntilRepaired()
				s.mustPublish(s.clients[0], s.topics[0])
				s.expectPartitionedCount(1)
				s.catalog.electLeader()
				s.runFor(5 * time.Second)
				s.expectPartitionedCount(1)
				heal()
				s.runFor(5 * time.Second)
				s.expectPartitionedCount(0)
			})
		})
	}
}

func TestEvenSplitOfTheBrokersReplacesNone(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		heal := s.blockTraffic(listAddresses(s.nodes[:2]...), listAddresses(s.nodes[2:4]...), false)
		s.runFor(time.Minute)
		s.expectPartitionedCount(0)
		heal()
	})
}

func (s *Simulation) expectPartitionedCount(expected int) {
	nodes := s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state).Nodes
	if nodes = slices.DeleteFunc(nodes, func(n control.NodeStatus) bool { return n.State != control.NodePartitioned }); len(nodes) != expected {
		s.abortf("the partitioned brokers are %+v, expected %d", nodes, expected)
	}
}
