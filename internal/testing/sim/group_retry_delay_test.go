package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/wire"
)

func (g *groupService) checkPoisonAttempts(when string, expectedCount int) {
	attempts := g.poisonAttempts
	if len(attempts) != expectedCount || int(attempts[expectedCount-1]) != expectedCount {
		g.sim.abortf("the attempts %s are %v, expected 1 to %d", when, attempts, expectedCount)
	}
}

func TestRestartOfAGatewayKeepsTheRetryDelayOfARunningCall(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		for _, isKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("members=%d,killed=%t", memberCount, isKilled), func(t *testing.T) {
				configure := func(config *Config) { config.ShardCount, config.GatewayCount, config.CombinedCount = 16, 3, 0 }
				testScenario(t, configure, func(s *Simulation) { s.checkRetryDelayAfterGatewayStop(memberCount, isKilled) })
			})
		}
	}
}

func (s *Simulation) checkRetryDelayAfterGatewayStop(memberCount int, isKilled bool) {
	const callDuration, retryDelay = 4 * time.Second, 20 * time.Second
	g := newGroupService(s)
	g.timeout, g.poisonTopic = wire.DefaultGroupTimeout, "job/poison"
	g.handler = groupHandler{concurrency: 4, minHandlingTime: callDuration, requestsRetry: true, retryDelay: retryDelay}
	g.startConfirmedWorker()
	stopped := s.findMembersGateway(nil)
	g.publish(g.poisonTopic)
	s.runFor(500 * time.Millisecond)
	for range memberCount - 1 {
		g.startWorker(slices.DeleteFunc(s.selectNodes(wire.RoleEgress), func(n *node) bool { return n == stopped })...)
	}
	if s.runFor(500 * time.Millisecond); isKilled {
		s.crashNode(stopped, false)
	} else {
		stopped.process.Call(func() {
			stopped.engine.Gateway.StopAlone()
			stopped.engine.Gateway.Drain(0)
		})
	}
	s.runFor(callDuration + retryDelay - 2*time.Second)
	g.checkPoisonAttempts("before the end of the delay", 1)
	s.runFor(3 * time.Second)
	g.checkPoisonAttempts("after the delay", 2)
}

func TestDowntimeDoesNotAgeAFailedMessage(t *testing.T) {
	t.Run("failure before the shutdown", func(t *testing.T) { testFailureAroundShutdown(t, true) })
	t.Run("failure after the shutdown", func(t *testing.T) { testFailureAroundShutdown(t, false) })
}

func testFailureAroundShutdown(t *testing.T, failsBefore bool) {
	const retention = 100 * time.Second
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.ShardCount, config.Retention = 4, retention
	}
	testScenario(t, configure, func(s *Simulation) {
		g := newGroupService(s)
		g.poisonTopic, g.handler = "job/poison", groupHandler{requestsRetry: true, retryDelay: time.Hour}
		if w := g.startConfirmedWorker(); failsBefore {
			s.world.Schedule(time.Second, w.stop)
		} else {
			w.stop()
			s.runFor(time.Second)
		}
		g.publish(g.poisonTopic)
		s.runFor(2 * time.Second)
		s.shutDown()
		s.runFor(2 * retention)
		s.startAndWait()
		g.startConfirmedWorker()
		s.runFor(retention / 2)
		if g.isDeadLetter(g.acknowledged[0]) {
			s.abortf("the message is a dead letter at half of its retention")
		}
		if s.runFor(retention * 4 / 10); !g.isDeadLetter(g.acknowledged[0]) {
			s.abortf("the message is no dead letter near the end of its retention")
		}
		g.checkPoisonAttempts("during the delay", 1)
	})
}

func TestFailedMessageBecomesADeadLetterIfNoWorkerReturnsAfterAShutdown(t *testing.T) {
	const retention = 100 * time.Second
	configure := func(config *Config) {
		configureSaves(broker.SaveState)(config)
		config.ShardCount, config.Retention = 4, retention
	}
	testScenario(t, configure, func(s *Simulation) {
		g := newGroupService(s)
		g.poisonTopic, g.handler = "job/poison", groupHandler{requestsRetry: true, retryDelay: time.Hour}
		s.world.Schedule(time.Second, g.startConfirmedWorker().stop)
		g.publish(g.poisonTopic)
		s.runFor(2 * time.Second)
		s.shutDown()
		s.runFor(2 * retention)
		for _, n := range s.selectNodes(wire.RoleBroker) {
			n.disk.slowDownLoad(10 * time.Second)
		}
		s.startAndWait()
		if s.runFor(retention / 2); g.isDeadLetter(g.acknowledged[0]) {
			s.abortf("the message is a dead letter at half of its retention")
		}
		if s.runFor(retention); !g.isDeadLetter(g.acknowledged[0]) {
			s.abortf("the message is no dead letter at the end of its retention")
		}
	})
}
