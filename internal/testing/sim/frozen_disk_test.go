package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Simulation) buildStatus() *control.Status {
	return s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state)
}

// expectLoadingProblem awaits the broker's next report, since buildStatus requests none, unlike `hivelane status`.
func (s *Simulation) expectLoadingProblem(n *node) {
	var problems []problem.Problem
	if !s.pollUntil(time.Second, func() bool {
		problems = s.buildStatus().ProblemDetails
		return slices.ContainsFunc(problems, func(p problem.Problem) bool {
			return p.Reason == problem.Loading && strings.Contains(p.Text, n.info.Name)
		})
	}) {
		s.abortf("the status has the problems %v, expected one for the loading of %s", problems, n.info.Name)
	}
}

// expectPublishWithin fails unless the cluster acknowledges a publish within timeout.
func (s *Simulation) expectPublishWithin(timeout time.Duration) {
	startedAt := s.world.Now()
	if s.publishUntilAcknowledged(s.clients[0], "probe"); s.world.Now()-startedAt > timeout {
		s.abortf("the first publish was acknowledged after %s, expected at most %s", s.world.Now()-startedAt, timeout)
	}
}

func TestFrozenDiskBlocksNoStartAfterAShutdown(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first, last := s.publishSeveral(1, 100), s.publishSeveral(5, 100)
		frozen := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		s.shutDown()
		frozen.startProcess()
		s.startAllNodes(time.Second, frozen)
		s.expectPublishWithin(10 * time.Second)
		s.expectSavedMessages(first, last, time.Second)
		s.expectLoadingProblem(frozen)
		frozen.process.Call(frozen.startEngine)
		s.waitUntilRepaired()
		if archived, _ := frozen.engine.Broker.FindArchive(0, wire.GetGeneration(first)); archived == nil {
			s.abortf("%s has no archive, expected it to keep its copy", frozen.info.Name)
		}
	})
}

func TestFrozenDiskBlocksNoStartAfterAPowerCut(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		s.setRetained("config", "saved")
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		frozen := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		frozen.startProcess()
		s.startAllNodes(time.Second, frozen)
		s.expectPublishWithin(control.AbsentBrokerTimeout + 5*time.Second)
		s.expectRetained("config", "saved", true)
		frozen.process.Call(frozen.startEngine)
	})
}

func TestFrozenDiskBlocksNoRepair(t *testing.T) {
	configure := func(config *Config) { config.Broker.Save.Mode, config.BrokerCount = broker.SaveState, 5 }
	testScenario(t, configure, func(s *Simulation) {
		frozen := chooseOne(s.random, s.listMembers()...)
		frozen.crash(false)
		frozen.startProcess()
		s.runFor(2 * control.DefaultRepairDelay)
		if !s.catalog.oracle.isRepaired(0) {
			s.abortf("the shard is not repaired: %s", s.catalog.describe())
		}
		s.expectLoadingProblem(frozen)
		frozen.process.Call(frozen.startEngine)
	})
}

// The brokers that have no file are the majority, and must not start the shard.
func TestShardWaitsForSlowDisksThatHaveItsOnlyFiles(t *testing.T) {
	configure := func(config *Config) { config.Broker.Save.Mode, config.BrokerCount = broker.SaveState, 7 }
	testScenario(t, configure, func(s *Simulation) {
		first, last := s.publishSeveral(1, 100), s.publishSeveral(5, 100)
		slow := s.listMembers()
		s.shutDown()
		if s.config.Seed%2 == 0 {
			clear(slow[0].disk.files)
			clear(slow[1].disk.files)
			slow = slow[2:]
		}
		for _, n := range slow {
			n.startProcess()
		}
		s.startAllNodes(time.Second, slow...)
		s.runFor(2 * time.Minute)
		for _, n := range slow {
			n.process.Call(n.startEngine)
		}
		s.expectPublishWithin(10 * time.Second)
		s.expectSavedMessages(first, last, 5*time.Second)
	})
}

func TestFrozenMessageFilesBlockNoReaderAfterAPowerCut(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveAll), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(5, 100)
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		// The states are read without Run.
		frozen := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		frozen.disk.busyUntil = s.world.Now() + 2*time.Minute
		s.startAndWait()
		s.runFor(25 * time.Second)
		s.expectLoadingProblem(frozen)
		s.expectResume(first, 5, wire.GapLost)
	})
}

func TestFrozenMessageFilesDelayNoReaderAfterAShutdown(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.publishSeveral(5, 100)
		s.shutDown()
		for _, frozen := range s.selectNodes(wire.RoleBroker)[1:] {
			frozen.disk.busyUntil = s.world.Now() + 2*time.Minute
		}
		s.startAndWait()
		s.expectResume(first, 5, wire.GapRestart)
	})
}

// The files of a restarted broker are replaced by its new replicas, and must not count besides them.
func TestFrozenMessageFilesBlockNoRepair(t *testing.T) {
	testScenarioSeeds(t, 1, 2, configureSmallBrokers(broker.SaveAll), func(s *Simulation) {
		s.fillBrokers(65, 20_000, 0)
		s.runFor(oneDiskLoss)
		frozen := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
		frozen.crash(false)
		frozen.disk.busyUntil = s.world.Now() + 2*time.Minute
		frozen.start()
		s.runFor(10 * time.Second)
		statistics := frozen.engine.Broker.GetStatistics()
		if statistics.ReplicaCount < s.config.ShardCount || statistics.MissingBytes > 0 {
			s.abortf("the broker is not repaired: %s", s.catalog.describe())
		}
	})
}

// The oldest message cannot be told without each holder's answer, and the window is shorter than the wait for one.
func TestMessagesDoNotAgeWhileReadersWaitForAFrozenDiskAfterAPowerCut(t *testing.T) {
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.Retention = 25 * time.Second
	}
	testScenarioSeeds(t, 1, 4, configure, func(s *Simulation) {
		last := s.publishSeveral(5, 100)
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		frozen, isStateFrozen := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...), s.config.Seed%2 == 0
		if isStateFrozen {
			frozen.startProcess()
			s.startAndWait(frozen)
		} else {
			frozen.disk.busyUntil = s.world.Now() + 2*time.Minute
			s.startAndWait()
		}
		reader := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartEarliest})
		if s.waitForCursor(reader, last, 35*time.Second); reader.messageCount != 5 {
			s.abortf("the reader had %d messages and the gaps %v, expected 5", reader.messageCount, reader.gapReasons)
		}
		if !isStateFrozen {
			return
		}
		frozen.process.Call(frozen.startEngine)
		s.runFor(3 * time.Second)
		if shard := &s.catalog.state.Shards[0]; len(shard.StateOnlySurvivors) > 0 {
			s.abortf("no reader asks %v, expected the late broker to be a holder", shard.StateOnlySurvivors)
		}
	})
}
