package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRestartJustAfterAStartStaysBelowTheRefusalOfPublishes(t *testing.T) {
	testScenarioSeeds(t, 1, 1, configureSmallBrokers(broker.SaveState), func(s *Simulation) {
		s.fillBrokers(66, 300, wire.PublishRetain)
		s.shutDown()
		s.startAndWait()
		s.waitUntilRepaired()
		n, initialPercent, peakPercent := s.selectNodes(wire.RoleBroker)[0], s.measureMemoryPercent(), int64(0)
		s.catalog.oracle.isCrashTolerated(n.info.ID)
		n.crash(false)
		n.start()
		for range 1000 {
			s.runFor(5 * time.Millisecond)
			peakPercent = max(peakPercent, s.measureMemoryPercent())
		}
		isShown := initialPercent < assignment.RefusalPercent && peakPercent >= assignment.RefusalPercent
		knownbug.Expect(t, "ARC7-5", isShown, "the memory went from %d%% to %d%%", initialPercent, peakPercent)
	})
}
