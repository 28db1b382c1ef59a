package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestRestartBeforeFinalizeServesNothingThatAFormerRuleHasExpired(t *testing.T) {
	configure := func(config *Config) {
		configureDedicatedBrokers(config)
		config.IsUpgrading = true
	}
	testScenario(t, configure, func(s *Simulation) {
		first, brokers := s.publishRuleTopic(), s.selectNodes(wire.RoleBroker)
		s.shutDown()
		s.startAndWait(brokers[0])
		s.setRule(10 * time.Second)
		s.runFor(15 * time.Second)
		s.setRule(0)
		brokers[0].start()
		s.runFor(time.Second)
		if version := brokers[0].engine.Links.GetFinalizedVersion(); version >= wire.Version7 {
			s.abortf("the finalized version is %d, expected %d", version, wire.MinPeerProtocolVersion)
		}
		s.expectFetches(brokers[1], brokers[0], first, false)
	})
}
