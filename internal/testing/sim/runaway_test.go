package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Simulation) waitUntilRunawayIsRefused() {
	initialCount := s.runaway.shareRefusalCount
	if !s.runUntil(time.Minute, func() bool { return s.runaway.shareRefusalCount > initialCount+100 }) {
		s.abortf("the runaway client is not refused after a minute")
	}
}

func (s *Simulation) checkBrokerMemory(minPercent, maxPercent int64) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		if percent := 100 * n.engine.Broker.GetStatistics().MemoryBytes / s.config.Broker.MemoryLimitBytes; percent < minPercent || percent > maxPercent {
			s.abortf("%s uses %d%% of its memory limit, expected %d%% to %d%%", n.info.Name, percent, minPercent, maxPercent)
		}
	}
}

func TestOnlyTheRunawayClientIsRefusedEvenAfterEveryBrokerHasRestarted(t *testing.T) {
	for _, kind := range allRunawayKinds {
		t.Run(string(kind), func(t *testing.T) {
			testScenario(t, func(config *Config) {
				configureRunaway(config, kind)
				config.ActionInterval, config.FaultPhase = 100*time.Millisecond, time.Minute
			}, func(s *Simulation) {
				s.faults.phaseEndTime = s.world.Now() + s.config.FaultPhase
				s.startWorkload()
				stop := s.startRunaway()
				s.waitUntilRunawayIsRefused()
				stop()
				for _, n := range s.selectNodes(wire.RoleBroker) {
					n.crash(false)
					n.start()
					s.runFor(time.Second)
					s.waitUntilRepaired()
				}
				stop = s.startRunaway()
				s.waitUntilRunawayIsRefused()
				s.runFor(time.Second)
				stop()
				s.checkBrokerMemory(60, 75)
				if !slices.ContainsFunc(s.selectNodes(wire.RoleBroker), func(n *node) bool {
					return strings.Contains(fmt.Sprint(n.engine.Broker.ListProblems()), "refusing connection ")
				}) {
					s.abortf("no broker reports the refusals as a problem")
				}
				s.clients[0].subscribeAndWait(subscribeRequest{topic: "new"})
			})
		})
	}
}

func TestPurgeFreesTheMemoryOnARestartedBrokerToo(t *testing.T) {
	testScenario(t, func(config *Config) { configureRunaway(config, RunawayRetained) }, func(s *Simulation) {
		s.startWorkload()
		stop := s.startRunaway()
		s.waitUntilRunawayIsRefused()
		stop()
		s.runFor(time.Second)
		s.purgeRunaway()
		s.runFor(100 * time.Millisecond)
		restarted := s.findLeader(0)
		restarted.crash(false)
		restarted.start()
		s.runFor(time.Second)
		s.waitUntilRepaired()
		s.purgeRunaway()
		s.runFor(2 * time.Second)
		s.checkBrokerMemory(0, 12)
		if s.runaway.purgedGapCount < s.config.ShardCount {
			s.abortf("a filter from the earliest message got %d gaps for the purge, expected one per shard", s.runaway.purgedGapCount)
		}
	})
}
