package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	startMemoryLimitBytes = 32 << 20
	// fillProducerCount producers share the filling, so that none reaches its share of the memory.
	fillProducerCount = 64
)

func configureSmallBrokers(mode broker.SaveMode) func(*Config) {
	return func(config *Config) {
		configureSaves(mode)(config)
		config.ShardCount = 4
		config.Broker.MemoryLimitBytes, config.Broker.TopicQuotaBytes = startMemoryLimitBytes, startMemoryLimitBytes
	}
}

// measureMemoryPercent returns the use of the fullest broker.
func (s *Simulation) measureMemoryPercent() (percent int64) {
	for _, n := range s.listRunningNodes(wire.RoleBroker) {
		statistics := n.engine.Broker.GetStatistics()
		percent = max(percent, 100*statistics.MemoryBytes/statistics.MemoryLimitBytes)
	}
	return percent
}

// fillBrokers publishes one message on each of further topics, until a broker's memory is at percent of its limit. The
// checker does not know those topics.
func (s *Simulation) fillBrokers(percent int64, payloadBytes int, flags wire.PublishFlags) {
	gateway, content := s.getGateway(0), (&wire.Content{Payload: make([]byte, payloadBytes)}).Append(nil)
	// A batch takes about 1/400 of the limit.
	batchCount := 1 + int(s.config.Broker.MemoryLimitBytes)/400/(len(content)+256)
	for deadline := s.world.Now() + time.Minute; s.measureMemoryPercent() < percent; s.runFor(10 * time.Millisecond) {
		if s.world.Now() > deadline {
			s.abortf("the memory stays at %d%%, expected %d%%", s.measureMemoryPercent(), percent)
		}
		leaders := make([]wire.NodeID, s.config.ShardCount)
		for id := range leaders {
			leaders[id] = s.findLeader(wire.ShardID(id)).info.ID
		}
		gateway.process.Call(func() {
			for range batchCount {
				s.workload.presenceCount++
				number := s.workload.presenceCount
				command := wire.PublishCommand{
					Producer: 1000 + number%fillProducerCount, Topic: fmt.Append(nil, "fill/", number), Content: content,
					PublishHeader: wire.PublishHeader{Counter: number, Flags: flags},
				}
				id := s.findShard(command.Topic)
				if leader := gateway.engine.Links.GetPeer(leaders[id]); leader != nil {
					generation := s.catalog.state.Shards[id].Generation
					leader.Send(&wire.Propose{Shard: id, Generation: generation, Command: command.Append(nil)})
				}
			}
		})
	}
}

func (s *Simulation) limitDiskRates(bytesPerSecond int) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		n.disk.bytesPerSecond = bytesPerSecond
	}
}

// expectSavedMessages resumes savedTopic from after, and expects every message through last without a gap.
func (s *Simulation) expectSavedMessages(after, last wire.Position, timeout time.Duration) {
	resumed := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartAfter, after: after})
	s.waitForCursor(resumed, last, timeout)
	if expectedCount := int(last.Sequence - after.Sequence); resumed.messageCount != expectedCount {
		s.abortf("the resume had %d messages and the gaps %v, expected %d messages",
			resumed.messageCount, resumed.gapReasons, expectedCount)
	}
}

func (n *node) hasProblem(reason problem.Reason) bool {
	return slices.ContainsFunc(n.engine.Broker.ListProblems(), func(p problem.Problem) bool { return p.Reason == reason })
}

// Nothing checks the limit of a start from the files of an earlier release.
func TestStoppedArchiveIsLoadedAndReadAboveTheMemoryLimit(t *testing.T) {
	if isRaceEnabled {
		t.Skip("needs enough topics to fill a broker; see scaleDown")
	}
	testScenarioSeeds(t, 1, 2, configureSmallBrokers(broker.SaveState), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		s.fillBrokers(30, 20, 0)
		last := s.publishSeveral(100, 100_000)
		s.shutDown()
		s.config.Broker.MemoryLimitBytes /= 2
		s.limitDiskRates(2 << 20)
		s.startAllNodes(time.Second)
		s.runFor(30 * time.Second)
		s.expectSavedMessages(first, last, 10*time.Second)
		if percent := s.measureMemoryPercent(); percent < 100 {
			s.abortf("the memory is at %d%%, expected this test to exceed the limit", percent)
		}
		// A topic without a record needs the reserve.
		if fresh := s.clients[2].subscribe(subscribeRequest{topic: "fresh", start: wire.StartNext}); !s.runUntil(
			time.Second, func() bool { return fresh.isConfirmed }) {
			s.abortf("a new subscription is not confirmed at %d%% of the memory", s.measureMemoryPercent())
		}
		s.runFor(s.config.Retention)
	})
}

func TestMessagesThatDoNotFitAfterAPowerCutAreReported(t *testing.T) {
	testScenarioSeeds(t, 1, 1, configureSmallBrokers(broker.SaveAll), func(s *Simulation) {
		first := s.publishSeveral(1, 100)
		last := s.publishSeveral(200, 100_000)
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		s.config.Broker.MemoryLimitBytes /= 2
		s.startAllNodes(time.Second)
		s.runFor(10 * time.Second)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			if !n.hasProblem(problem.MessagesLost) {
				s.abortf("%s has the problems %v, expected messages_lost", n.info.Name, n.engine.Broker.ListProblems())
			}
		}
		resumed := s.clients[1].subscribe(subscribeRequest{topic: savedTopic, start: wire.StartAfter, after: first})
		s.waitForCursor(resumed, last, 10*time.Second)
		if resumed.messageCount < 150 || !slices.Contains(resumed.gapReasons, wire.GapLost) {
			s.abortf("the resume had %d messages and the gaps %v, expected the 150 that fit and a loss",
				resumed.messageCount, resumed.gapReasons)
		}
		s.runFor(s.config.Retention)
	})
}

func TestStartWithoutABrokerFillsNoOtherOne(t *testing.T) {
	configure := func(config *Config) {
		configureSmallBrokers(broker.SaveState)(config)
		config.BrokerCount, config.ShardCount, config.Retention = 4, 16, 5*time.Second
	}
	testScenarioSeeds(t, 1, 2, configure, func(s *Simulation) {
		// Only the retained copies outlast the window.
		for s.measureMemoryPercent() < 62 {
			s.fillBrokers(68, 20_000, wire.PublishRetain)
			s.runFor(2 * s.config.Retention)
		}
		s.shutDown()
		absent := s.selectNodes(wire.RoleBroker)[0]
		s.startAllNodes(time.Second, absent)
		s.runFor(20 * time.Second)
		if percent := s.measureMemoryPercent(); percent > assignment.PlacementPercent+2 {
			s.abortf("the memory is at %d%%, expected about %d%% at most", percent, assignment.PlacementPercent)
		}
		for index := range 64 {
			s.mustPublish(s.clients[0], fmt.Sprint("probe/", index))
		}
		// The late broker has the old state, which its new replicas replace.
		absent.start()
		peakPercent := int64(0)
		s.pollUntil(20*time.Second, func() bool {
			peakPercent = max(peakPercent, s.measureMemoryPercent())
			return false
		})
		if !s.catalog.isSettled() || peakPercent >= assignment.RefusalPercent {
			s.abortf("the memory has reached %d%% after the return, expected a repair below %d%%: %s",
				peakPercent, assignment.RefusalPercent, s.catalog.describe())
		}
	})
}

// estimateStart returns the fullest broker's memory after a start, and whether any broker would then be full.
func (s *Simulation) estimateStart() (percent int64, isFull bool) {
	limitBytes := s.config.Broker.MemoryLimitBytes
	for _, n := range s.listRunningNodes(wire.RoleBroker) {
		start := n.engine.Broker.EstimateStart()
		percent, isFull = max(percent, 100*start.MemoryBytes/limitBytes), isFull || start.MinLimitBytes > limitBytes
	}
	return percent, isFull
}

// The shutdown's check must predict the memory, and must pass exactly if the cluster accepts publishes after the start.
func TestFullClusterStartsFromSlowDisksOrIsRefused(t *testing.T) {
	if isRaceEnabled {
		t.Skip("needs enough topics to fill a broker; see scaleDown")
	}
	for _, test := range []struct {
		name                     string
		percent                  int64
		brokerCount, absentCount int
		isUpgrading              bool
	}{
		{name: "76%", percent: 76, brokerCount: 3},
		{name: "without a broker of three", percent: 76, brokerCount: 3, absentCount: 1},
		{name: "without a broker of four", percent: 76, brokerCount: 4, absentCount: 1},
		{name: "before finalize", percent: 60, brokerCount: 3, isUpgrading: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			configure := func(config *Config) {
				configureSmallBrokers(broker.SaveState)(config)
				config.BrokerCount, config.IsUpgrading = test.brokerCount, test.isUpgrading
				config.Broker.MemoryLimitBytes *= 2
			}
			testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
				first := s.publishSeveral(1, 100)
				s.fillBrokers(test.percent-5, 20, 0)
				last := s.publishSeveral(20, 10_000)
				s.fillBrokers(test.percent, 20, 0)
				absent := s.selectNodes(wire.RoleBroker)[:test.absentCount]
				for range 2 {
					expectedPercent, isFull := s.estimateStart()
					if isFull != test.isUpgrading {
						s.abortf("the estimate is %d%% with isFull=%t", expectedPercent, isFull)
					}
					s.shutDown()
					s.limitDiskRates(1 << 20)
					s.startAllNodes(time.Second, absent...)
					s.runFor(8 * time.Second)
					s.expectSavedMessages(first, last, time.Minute)
					s.runFor(30 * time.Second)
					s.limitDiskRates(0)
					if percent := s.measureMemoryPercent(); percent < expectedPercent-2 || percent > expectedPercent+1 {
						s.abortf("the memory is at %d%%, expected about %d%%", percent, expectedPercent)
					}
					if _, err := s.clients[0].publishAndWait("probe", 100); isMemoryRefusal(err) != isFull {
						s.abortf("a publish returned %v at %d%% with isFull=%t", err, s.measureMemoryPercent(), isFull)
					} else if isFull {
						break
					}
				}
				for _, n := range absent {
					n.start()
				}
				s.runFor(2 * s.config.Retention)
			})
		})
	}
}
