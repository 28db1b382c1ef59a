package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/wire"
)

// publishAcrossRecreation gives the first topic a message in each of two generations. The first of members is the survivor.
func (s *Simulation) publishAcrossRecreation() (members []*node, last wire.Position) {
	members = s.listMembers()
	s.mustPublish(s.clients[0], s.topics[0])
	s.runFor(time.Second)
	for _, n := range members[1:] {
		n.crash(false)
		n.start()
	}
	s.runFor(time.Second)
	s.waitUntilRepaired()
	return members, s.publishUntilAcknowledged(s.clients[0], s.topics[0])
}

func TestEarliestReaderGetsBothGenerationsWithoutAMajority(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount = 3 }, func(s *Simulation) {
		members, last := s.publishAcrossRecreation()
		s.runFor(time.Second)
		for _, n := range members[1:] {
			n.process.Pause()
		}
		s.runFor(3 * time.Second)
		before := s.checker.GetReport()
		s.waitForCursor(s.clients[1].subscribe(subscribeRequest{topic: s.topics[0], start: wire.StartEarliest}), last, failover.MaxPause)
		if count := s.checker.GetReport().DeliveredCount - before.DeliveredCount; count != 2 {
			s.abortf("received %d messages, expected 2", count)
		}
		for _, n := range members[1:] {
			n.process.Resume()
		}
	})
}

func TestEarliestReaderWaitsOnlyForAPausedSurvivor(t *testing.T) {
	for _, test := range []struct {
		name                  string
		pausedIndex           int
		pauseDuration         time.Duration
		isResumed             bool
		expectedDeliveryCount int
	}{
		{"survivor", 0, 20 * time.Second, true, 2},
		{"survivor that does not return", 0, reader.UnreachableTimeout + failover.MaxPause, false, 1},
		{"other member", 1, 0, false, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.BrokerCount, config.Retention = 3, 10*time.Minute }, func(s *Simulation) {
				members, last := s.publishAcrossRecreation()
				paused, before := members[test.pausedIndex].process, s.checker.GetReport()
				paused.Pause()
				subscription := s.clients[1].subscribe(subscribeRequest{topic: s.topics[0], start: wire.StartEarliest})
				s.runFor(test.pauseDuration)
				if test.isResumed {
					paused.Resume()
				}
				s.waitForCursor(subscription, last, 2*failover.MaxPause)
				after := s.checker.GetReport()
				if deliveryCount, gapCount := after.DeliveredCount-before.DeliveredCount, after.GapCount-before.GapCount; deliveryCount != test.expectedDeliveryCount || gapCount != 1 {
					s.abortf("received %d messages and %d notices, expected %d and 1", deliveryCount, gapCount, test.expectedDeliveryCount)
				}
				if !test.isResumed {
					paused.Resume()
				}
			})
		})
	}
}

// The checker refuses a confirmation at a position that the topic never had.
func TestLatestReaderThatSkipsASurvivorIsConfirmedAtARealPosition(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount, config.Retention = 3, 1, 10*time.Minute }, func(s *Simulation) {
		archivedTopic := s.topics[1]
		s.mustPublish(s.clients[0], archivedTopic)
		members, _ := s.publishAcrossRecreation()
		before := s.checker.GetReport()
		members[0].process.Pause()
		subscription := s.clients[1].subscribe(subscribeRequest{topic: archivedTopic, start: wire.StartLatest})
		s.runFor(reader.UnreachableTimeout + 2*failover.MaxPause)
		s.waitForCursor(subscription, s.publishUntilAcknowledged(s.clients[0], archivedTopic), failover.MaxPause)
		if count := s.checker.GetReport().GapCount - before.GapCount; count != 1 {
			s.abortf("received %d notices, expected 1", count)
		}
		members[0].process.Resume()
	})
}

func TestLatestReaderStartsAtTheNewestMessageOfAllSurvivors(t *testing.T) {
	testScenario(t, func(config *Config) {
		config.BrokerCount, config.ReplicaCount, config.ShardCount, config.Retention = 5, 5, 1, 10*time.Minute
	}, func(s *Simulation) {
		members := s.listMembers()
		s.mustPublish(s.clients[0], s.topics[0])
		s.runFor(time.Second)
		members[1].process.Pause()
		s.runFor(2 * time.Second)
		s.mustPublish(s.clients[0], s.topics[0])
		last := s.mustPublish(s.clients[0], s.topics[0])
		s.runFor(100 * time.Millisecond)
		for _, n := range members[2:] {
			n.crash(false)
			n.start()
		}
		s.runFor(time.Second)
		members[1].process.Resume()
		s.runFor(time.Second)
		s.waitUntilRepaired()
		before := s.checker.GetReport()
		s.waitForCursor(s.clients[1].subscribe(subscribeRequest{topic: s.topics[0], start: wire.StartLatest}), last, failover.MaxPause)
		if count := s.checker.GetReport().DeliveredCount - before.DeliveredCount; count != 1 {
			s.abortf("received %d messages, expected 1", count)
		}
	})
}
