package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestProcessOfAnEarlierShutdownStopsNoLaterGeneration(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.Controller.RepairDelay = time.Hour
	}
	testScenario(t, configure, func(s *Simulation) {
		first, absent := s.publishSeveral(1, 100), s.findLeader(0)
		resume := s.startFault(FaultPause, absent, time.Hour)
		s.publishUntilAcknowledged(s.clients[0], savedTopic)
		change, _ := s.catalog.state.AdvanceShutdown(control.ShutdownSaving)
		s.catalog.commit(change)
		s.runFor(5 * time.Second)
		s.catalog.oracle.isStopPlanned = true
		s.catalog.startOutage()
		for _, n := range s.listNodesExcept(absent) {
			n.crash(false)
		}
		s.startAndWait(absent)
		generation := s.catalog.state.Shards[0].Generation

		resume()
		if !s.runUntil(time.Minute, func() bool { return s.findLeader(0) == absent }) {
			s.abortf("%s does not lead the new generation, expected it to be the preferred leader", absent.info.Name)
		}
		s.runFor(5 * time.Second)
		absent.crash(false)
		absent.start()
		s.expectResume(first, 1, wire.GapRestart)
		if current := s.catalog.state.Shards[0].Generation; current != generation {
			s.abortf("the shard has the generation %d, expected %d", current, generation)
		}
	})
}

func TestFinalSaveOfAnArchiveIsNotRepeated(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.publishSeveral(5, 30_000)
		s.shutDown()
		s.startAndWait()
		s.waitUntilRepaired()
		s.saveCluster(true)
		listWrittenBytes := func() (byteCounts []uint64) {
			for _, n := range s.selectNodes(wire.RoleBroker) {
				byteCounts = append(byteCounts, n.engine.Broker.GetSaveStatistics().WrittenBytes)
			}
			return byteCounts
		}
		expected := listWrittenBytes()
		s.runFor(3 * broker.DefaultSaveInterval)
		if byteCounts := listWrittenBytes(); !slices.Equal(byteCounts, expected) {
			s.abortf("the brokers have written %v bytes, expected the %v of their final saves", byteCounts, expected)
		}
		s.stopAllNodes(true)
		s.startAndWait()
	})
}

func TestNothingAgesDuringTheDrainOfAShutdown(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(2, 100)
		s.shutDown()
		s.startAndWait()
		s.publishSeveral(3, 100)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.process.Call(n.engine.Broker.FreezeTime)
		}
		s.runFor(3 * s.config.Retention)
		isCritical := func(p problem.Problem) bool { return p.Reason == problem.ShuttingDown }
		if !slices.ContainsFunc(s.findLeader(0).engine.Broker.ListProblems(), isCritical) {
			s.abortf("the leader does not report the shutdown during the drain, expected it to")
		}
		s.shutDown()
		s.startAndWait()
		s.expectResume(first, 5, wire.GapRestart, wire.GapRestart)
	})
}

func TestNothingAgesWhileAShutdownIsReported(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(2, 100)
		s.shutDown()
		s.startAndWait()
		s.propose((&wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte("session"), Value: []byte("1"),
			TimeToLiveMillis: uint64(s.config.Retention.Milliseconds()),
		}).Append(nil))
		for index, isReported := range []bool{true, false} {
			for _, n := range s.selectNodes(wire.RoleBroker) {
				n.process.Call(func() { n.engine.Broker.SetShutdownReported(isReported) })
			}
			if !isReported {
				s.expectResume(first, 2, wire.GapRestart)
			}
			s.runFor(3 * s.config.Retention)
			if count := s.countRecords("session"); count != 1-index {
				s.abortf("with isReported = %t, the shard has %d records, expected %d", isReported, count, 1-index)
			}
		}
	})
}

func TestTimeRunsAfterAStartOnALeaderWithoutAGatewayLink(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.propose((&wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte("session"), Value: []byte("1"), TimeToLiveMillis: 20_000,
		}).Append(nil))
		s.shutDown()
		gateways := s.selectNodes(wire.RoleIngress | wire.RoleEgress)
		s.startAllNodes(time.Second, gateways...)
		s.runFor(30 * time.Second)
		leader := s.findLeader(0)
		heal := s.blockTraffic(listAddresses(leader), listAddresses(gateways...), false)
		defer heal()
		for _, gateway := range gateways {
			gateway.start()
		}
		s.runFor(2 * time.Minute)
		if count := s.countRecords("session"); count != 0 || s.findLeader(0) != leader {
			s.abortf("the shard has %d records under %s, expected none under %s",
				count, s.findLeader(0).info.Name, leader.info.Name)
		}
	})
}

func TestNothingAgesUntilTheFirstGatewayRuns(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(2, 100)
		s.propose((&wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte("session"), Value: []byte("1"),
			TimeToLiveMillis: uint64(s.config.Retention.Milliseconds()),
		}).Append(nil))
		s.shutDown()
		gateways := s.selectNodes(wire.RoleIngress | wire.RoleEgress)
		s.startAllNodes(time.Second, gateways...)
		s.runFor(3*s.config.Retention + 2*time.Minute)
		for _, gateway := range gateways {
			gateway.start()
		}
		s.expectResume(first, 2, wire.GapRestart)
		expectRecordCount := func(expected int) {
			if count := s.countRecords("session"); count != expected {
				s.abortf("the shard has %d records, expected %d", count, expected)
			}
		}
		expectRecordCount(1)
		s.runFor(2 * s.config.Retention)
		expectRecordCount(0)
	})
}
