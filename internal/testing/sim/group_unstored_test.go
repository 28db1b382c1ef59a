package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// findMembersGateway returns the running gateway of the only worker, or nil.
func (s *Simulation) findMembersGateway(failed *node) *node {
	for _, gateway := range s.selectNodes(wire.RoleEgress) {
		if gateway != failed && gateway.engine.Groups.GetStatistics().MemberCount > 0 {
			return gateway
		}
	}
	return nil
}

// Short calls end around their gateway's failure, and their messages are purged before the worker has joined again.
// In some rounds, the next gateway fails too, about when it gets the report.
func TestGroupGetsExactNoticesForShortCallsOfFailedGateways(t *testing.T) {
	const roundCount, topicCount = 6, 8
	testScenario(t, func(config *Config) {
		config.ShardCount, config.GatewayCount, config.CombinedCount = 4, 3, 0
	}, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout, g.maxHandlingTime = wire.DefaultGroupTimeout, 50*time.Millisecond
		g.checkGapsExactly()
		g.handler = groupHandler{concurrency: 64, batchSize: chooseOne(s.random, 1, 5)}
		g.startConfirmedWorker()
		for round := range roundCount {
			for range 3 * topicCount {
				g.publish(fmt.Sprint("job/", s.random.IntN(topicCount)))
			}
			s.runUntil(livenessTimeout, func() bool { return g.pendingCount == 0 })
			s.runFor(s.world.DrawDuration(2 * wire.GroupHeartbeatInterval))
			failed := []*node{s.findMembersGateway(nil)}
			failed[0].crash(s.random.IntN(2) == 0)
			for index := range topicCount / 2 {
				g.purge(fmt.Sprint("job/", index))
			}
			if round%2 == 1 {
				s.runUntil(livenessTimeout, func() bool { return s.findMembersGateway(failed[0]) != nil })
				s.runFor(s.world.DrawDuration(5 * time.Millisecond))
				failed = append(failed, s.findMembersGateway(failed[0]))
				failed[1].crash(true)
			}
			s.runFor(2 * time.Second)
			for _, gateway := range failed {
				gateway.start()
			}
			g.finishRound()
		}
		if g.repeatedSuccessCount > 0 {
			s.abortf("%d messages have succeeded again, expected none", g.repeatedSuccessCount)
		}
	})
}

// The group removes a worker whose successes are not stored. It returns while a slow one repeats the first of them.
func TestReportOfARemovedWorkerPassesNoMessageAfterARepeatedOne(t *testing.T) {
	const topicCount, messageCount, callDuration = 8, 3, 3 * time.Second
	testScenario(t, configureTwoGatewaysWithClients, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout, g.permitsOverlaps = wire.DefaultGroupTimeout, true
		fast := g.startConfirmedWorker()
		gateway := s.findMembersGateway(nil)
		s.runFor(time.Second)
		for index := range topicCount * messageCount {
			g.publish(fmt.Sprint("job/", index%topicCount))
		}
		s.runUntil(livenessTimeout, func() bool { return fast.handledCount == topicCount*messageCount })
		gateway.crash(false)
		fast.process.Pause()
		slow := g.startWorkerWithHandler(groupHandler{minHandlingTime: callDuration, concurrency: topicCount})
		s.runUntil(2*callDuration, func() bool { return slow.runningCount == topicCount })
		slow.stop()
		fast.process.Resume()
		s.runFor((messageCount + 1) * callDuration)
		for index := range topicCount {
			if last := g.lastCalls[fmt.Sprint("job/", index)].position; last.Sequence != messageCount {
				s.abortf("the last call of topic %d has sequence %d, expected %d", index, last.Sequence, messageCount)
			}
		}
	})
}

// As above, but a call outlasts the gateway's failure. It has a topic's last message, or the whole topic as a batch.
func TestLateCallOfARemovedWorkerPassesNoMessageAfterARepeatedOne(t *testing.T) {
	const topicCount, messageCount, callDuration = 8, 2, 3 * time.Second
	testScenario(t, configureTwoGatewaysWithClients, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout, g.permitsOverlaps = wire.DefaultGroupTimeout, true
		for index := range topicCount * messageCount {
			g.publish(fmt.Sprint("job/", index%topicCount))
		}
		s.runUntil(livenessTimeout, func() bool { return g.pendingCount == 0 })
		g.handler = groupHandler{minHandlingTime: callDuration, concurrency: topicCount, batchSize: 1}
		if s.config.Seed%2 == 0 {
			g.handler.batchSize = topicCount * messageCount
		}
		fast := g.startConfirmedWorker()
		gateway := s.findMembersGateway(nil)
		s.runUntil(livenessTimeout, func() bool { return len(g.startedAt) == topicCount*messageCount })
		gateway.crash(false)
		fast.process.Pause()
		slow := g.startWorkerWithHandler(groupHandler{minHandlingTime: callDuration, concurrency: topicCount})
		s.runUntil(2*callDuration, func() bool { return slow.runningCount == topicCount })
		slow.stop()
		fast.process.Resume()
		s.runFor((messageCount + 1) * callDuration)
		for index := range topicCount {
			if last := g.lastCalls[fmt.Sprint("job/", index)].position; last.Sequence != messageCount {
				s.abortf("the last call of topic %d has sequence %d, expected %d", index, last.Sequence, messageCount)
			}
		}
	})
}
