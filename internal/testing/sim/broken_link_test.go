package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestSmallHostWithOneBrokenLinkCanCatchUp(t *testing.T) {
	testScenarioSeeds(t, 1, 1, func(config *Config) {
		configureRunaway(config, RunawayMessages)
		config.HostCount, config.BrokerCount, config.TopicCount = 3, 5, 32
	}, func(s *Simulation) {
		heal := s.blockTraffic(listAddresses(s.nodes[2]), listAddresses(s.nodes[0], s.nodes[3]), false)
		s.fillWithRunaway()
		heal()
		s.runFor(10 * time.Second)
		statistics := s.nodes[2].engine.Broker.GetStatistics()
		neededPercent := 100 * (statistics.MemoryBytes + statistics.MissingBytes) / statistics.MemoryLimitBytes
		if neededPercent > assignment.RestartPercent {
			s.abortf("the small host's replicas need %d%% of its limit, expected at most %d%%", neededPercent, assignment.RestartPercent)
		}
		s.waitUntilComplete()
		s.addMemoryForRepair()
	})
}
