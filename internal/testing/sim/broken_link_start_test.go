package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestShardsResumeAfterAShutdownDespiteABrokenLink(t *testing.T) {
	const timeout = 10 * time.Second
	testScenarioSeeds(t, 1, 1, func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.BrokerCount, config.ShardCount, config.TopicCount = 3, 6, 24
	}, func(s *Simulation) {
		countStoppedTopicsAfterRestart := func() int {
			s.startAllNodes(time.Second)
			return s.countStoppedTopics(timeout)
		}
		s.publishOnEveryTopic()
		s.shutDown()
		if stoppedCount := countStoppedTopicsAfterRestart(); stoppedCount > 0 {
			s.abortf("%d topics accept no publish %s after a start with intact links", stoppedCount, timeout)
		}
		s.waitUntilRepaired()

		s.shutDown()
		brokers := s.selectNodes(wire.RoleBroker)
		heal := s.blockTraffic(listAddresses(brokers[1]), listAddresses(brokers[2]), false)
		if stoppedCount := countStoppedTopicsAfterRestart(); stoppedCount > 0 {
			s.abortf("%d of %d topics accept no publish %s after the start", stoppedCount, len(s.topics), timeout)
		}
		heal()
	})
}
