package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRestartJustAfterAStartStaysBelowTheRefusalOfPublishes(t *testing.T) {
	testScenarioSeeds(t, 1, 4, configureSmallBrokers(broker.SaveState), func(s *Simulation) {
		s.fillBrokers(66, 300, wire.PublishRetain)
		s.shutDown()
		s.startAndWait()
		s.waitUntilRepaired()
		n, initialPercent, peakPercent := s.selectNodes(wire.RoleBroker)[0], s.measureMemoryPercent(), int64(0)
		s.catalog.oracle.isCrashTolerated(n.info.ID)
		n.crash(false)
		n.start()
		for range 1000 {
			// Until its first table, the broker has no replica, and its memory decides on no publish.
			if s.runFor(5 * time.Millisecond); n.engine.Broker.GetStatistics().ReplicaCount > 0 {
				peakPercent = max(peakPercent, s.measureMemoryPercent())
			}
		}
		if peakPercent == 0 || peakPercent >= assignment.RefusalPercent {
			s.abortf("the memory went from %d%% to %d%%, expected less than %d%%",
				initialPercent, peakPercent, assignment.RefusalPercent)
		}
	})
}
