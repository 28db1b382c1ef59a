package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFailoverSoonAfterARecreationAcknowledgesItsPublishes(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount = 3, 1 }, func(s *Simulation) {
		s.publishAcrossRecreation()
		s.runFor(time.Second)
		leader := s.findLeader(0)
		leader.process.Pause()
		var outcomes []error
		s.clients[0].publish(s.topics[0], 100, func(_ wire.Position, err error) { outcomes = append(outcomes, err) })
		s.runFor(5 * time.Second)
		leader.process.Resume()
		if len(outcomes) != 1 || outcomes[0] != nil {
			s.abortf("outcomes = %v, expected an acknowledgment", outcomes)
		}
	})
}
