package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// Version 6 leaves the archives behind when replicas move, so the members lack them at the finalization.
func TestCopiesOfArchivesAtTheFinalizationRefuseNoPublish(t *testing.T) {
	configure := func(config *Config) {
		configureSmallBrokers(broker.SaveState)(config)
		config.BrokerCount, config.ShardCount, config.IsUpgrading, config.Retention = 5, 32, true, 10*time.Minute
		config.Broker.MemoryLimitBytes *= 2
	}
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		s.fillBrokers(60, 6000, 0)
		s.shutDown()
		s.startAndWait()
		s.waitUntilRepaired()
		for _, n := range s.selectNodes(wire.RoleBroker)[:2] {
			for _, isDraining := range []bool{true, false} {
				s.catalog.setDraining(n, isDraining)
				s.runFor(10 * time.Second)
			}
		}
		s.scheduleFinalization(0)
		initialPercent, peakPercent := s.measureMemoryPercent(), int64(0)
		for range 600 {
			s.runFor(100 * time.Millisecond)
			peakPercent = max(peakPercent, s.measureMemoryPercent())
		}
		t.Logf("the memory went from %d%% to %d%%", initialPercent, peakPercent)
		if peakPercent <= initialPercent || peakPercent >= assignment.RefusalPercent-4 {
			s.abortf("the memory went from %d%% to %d%%, expected copies that stay clear of %d%%",
				initialPercent, peakPercent, assignment.RefusalPercent)
		}
		s.waitUntilRepaired()
	})
}

func TestNewConsumerGetsNoNoticeFromAReplicaThatHasYetToCopyItsArchive(t *testing.T) {
	configure := func(config *Config) {
		configureRestartHistory(config)
		config.ShardCount = 16
	}
	testScenario(t, configure, func(s *Simulation) {
		h := s.newRestartHistory(true)
		h.publish("state/c", 0)
		s.publishLongNames(400)
		s.saveCluster(false)
		s.stopAllNodes(true)
		clear(s.selectNodes(wire.RoleBroker)[0].disk.files)
		s.startAllNodes(100 * time.Millisecond)
		s.publishUntilAcknowledged(s.clients[0], "probe")
		h.finishReads(h.startFilterReads("state/#"))
		for _, prefix := range []string{"the group new", "the checkpoint new", "the earliest"} {
			h.expectRead(prefix, "map[state/c:[m1]] with the notices []")
		}
	})
}
