package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

const operatedFilter, operatedName = "order/+", "billing"

// recordingMember is a group.Sink on the first gateway that acknowledges each delivery after handlingTime.
type recordingMember struct {
	sim          *Simulation
	gateway      *node
	member       *group.Member
	handlingTime time.Duration
	// isTooLarge may be nil.
	isTooLarge func(topic string) bool
	topics     map[string]bool
	gaps       []wire.GapReason
}

func (s *Simulation) joinRecordingMember(handlingTime time.Duration, isTooLarge func(string) bool) *recordingMember {
	m := &recordingMember{
		sim: s, gateway: s.getGateway(0), handlingTime: handlingTime, isTooLarge: isTooLarge, topics: map[string]bool{},
	}
	m.gateway.process.Call(func() {
		m.member, _ = m.gateway.engine.Groups.Join(m, group.JoinRequest{
			Filter: operatedFilter, Name: operatedName, Client: s.random.Uint64(), LacksRecall: true, Concurrency: 1,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
		m.member.GrantCredit(1, 1)
	})
	return m
}

func (*recordingMember) ConfirmJoin()                                {}
func (*recordingMember) UpdateUsage()                                {}
func (*recordingMember) RecallShards(wire.ShardList)                 {}
func (*recordingMember) ReportOversizeMessage(string, wire.Position) {}
func (*recordingMember) HandleGroupFailure(wire.Status, string)      {}

func (m *recordingMember) DeliverGroupMessage(message *wire.GroupMessage) group.Outcome {
	topic, sequence, process := string(message.Topic), message.Sequence, m.gateway.process
	switch {
	case message.Gap != wire.GapNone:
		m.gaps = append(m.gaps, message.Gap)
	case m.isTooLarge != nil && m.isTooLarge(topic):
		return group.TooLarge
	default:
		m.topics[topic] = true
	}
	m.sim.world.Schedule(m.handlingTime, func() {
		process.Call(func() {
			m.member.Acknowledge(sequence, sequence)
			m.member.Resume()
		})
	})
	return group.Sent
}

func (m *recordingMember) leaveAfter(duration time.Duration) {
	m.sim.runFor(duration)
	m.gateway.process.Call(func() { m.member.Close(group.Left, nil) })
	m.sim.runFor(100 * time.Millisecond)
}

// publishOrders publishes once on each of the topics order/first to order/(first+count-1).
func (s *Simulation) publishOrders(first, count int) {
	for number := first; number < first+count; number++ {
		s.publishUntilAcknowledged(s.clients[0], fmt.Sprint("order/", number))
	}
}

func (s *Simulation) runGroupOperation(start func(groups *group.Groups, id string, done func(error))) {
	gateway, isDone := s.getGateway(0), false
	gateway.process.Call(func() {
		start(gateway.engine.Groups, group.ComputeID(operatedFilter, operatedName), func(err error) {
			if isDone = true; err != nil {
				s.failf("the group's operation has failed: %v", err)
			}
		})
	})
	s.runUntil(time.Minute, func() bool { return isDone })
}

func (s *Simulation) seekGroup(age time.Duration) {
	s.runGroupOperation(func(groups *group.Groups, id string, done func(error)) { groups.Seek(id, age, done) })
}

func TestPowerCutLeavesEachSavedMessageDeliveredOrADeadLetter(t *testing.T) {
	const messageCount = 400
	configure := func(config *Config) {
		configureSaves(broker.SaveAll)(config)
		config.ShardCount = 16
	}
	testScenario(t, configure, func(s *Simulation) {
		s.publishOrders(0, messageCount)
		s.runFor(oneDiskLoss)
		before := s.joinRecordingMember(150*time.Millisecond, func(topic string) bool { return topic[len(topic)-1]%2 == 0 })
		s.runFor(broker.DefaultSaveInterval/3 + s.world.DrawDuration(broker.DefaultSaveInterval/3))
		s.stopAllNodes(false)
		s.startAndWait()
		after := s.joinRecordingMember(time.Millisecond, nil)
		after.leaveAfter(20 * time.Second)
		s.runGroupOperation(func(groups *group.Groups, id string, done func(error)) {
			groups.ListDeadLetters(id, group.DeadLetterCursor{}, func(page group.DeadLetterPage, err error) {
				for _, letter := range page.DeadLetters {
					after.topics[letter.Topic] = true
				}
				done(err)
			})
		})
		for number := range messageCount {
			if topic := fmt.Sprint("order/", number); !before.topics[topic] && !after.topics[topic] {
				s.abortf("the message of %s is neither delivered nor a dead letter", topic)
			}
		}
	})
}

func TestSeekAfterShutdownsStartsInTheArchive(t *testing.T) {
	const retention, batchCount = 100 * time.Second, 10
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.ShardCount, config.Retention = 4, retention
	}
	testScenario(t, configure, func(s *Simulation) {
		s.joinRecordingMember(0, nil).leaveAfter(time.Second)
		// The first batch expires, and the second is stored but older than the seek's time.
		for batch, pause := range []time.Duration{retention + 10*time.Second, 40 * time.Second} {
			s.publishOrders(batch*batchCount, batchCount)
			s.runFor(pause)
		}
		requestedAt := s.world.Now()
		for batch := 2; batch < 4; batch++ {
			s.publishOrders(batch*batchCount, batchCount)
			s.shutDown()
			s.startAndWait()
			s.runFor(time.Second)
		}
		for index, age := range []time.Duration{0, time.Hour} {
			expectedCount := (2 + index) * batchCount
			s.seekGroup(age + s.world.Now() - requestedAt)
			m := s.joinRecordingMember(0, nil)
			if m.leaveAfter(2 * time.Second); len(m.topics) != expectedCount || len(m.gaps) > 0 {
				s.abortf("the seek gives %d messages and the gaps %v, expected %d and none", len(m.topics), m.gaps, expectedCount)
			}
		}
	})
}

func TestSeekOnRepairedReplicasRepeatsNoOlderMessage(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		s.joinRecordingMember(0, nil).leaveAfter(time.Second)
		s.publishOrders(0, 10)
		s.runFor(30 * time.Second)
		requestedAt := s.world.Now()
		s.publishOrders(10, 10)
		s.restartEachMemberOnceReady()
		s.seekGroup(s.world.Now() - requestedAt)
		m := s.joinRecordingMember(0, nil)
		if m.leaveAfter(2 * time.Second); len(m.topics) != 10 {
			s.abortf("the seek gives %d messages, expected the last 10", len(m.topics))
		}
	})
}
