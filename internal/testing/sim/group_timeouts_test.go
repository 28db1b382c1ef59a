package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestHangingCallEndsAsADeadLetterAndDelaysNoOtherTopic(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint("memberCount=", memberCount), func(t *testing.T) {
			testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
				g := newGroupService(s)
				g.handler, g.poisonTopic = groupHandler{concurrency: 16, hangsOnPoison: true}, "job/poison"
				g.timeout = 5 * time.Second
				for range memberCount {
					g.startConfirmedWorker()
				}
				topics := g.recordDeadLetters()
				g.publish(g.poisonTopic)
				g.startPublishing(func() time.Duration { return 50 * time.Millisecond })
				if s.runFor(2 * wire.DefaultMaxAttemptCount * g.timeout); len(*topics) != 1 {
					s.abortf("the dead letters are %q after the attempts %v, expected one", *topics, g.poisonAttempts)
				}
				g.publish(g.poisonTopic)
				g.acknowledged = slices.DeleteFunc(g.acknowledged, g.isPoison)
				g.expect(g.timeout, wire.DefaultMaxAttemptCount)
				for _, key := range g.acknowledged {
					delay := g.finishedAt[key] - g.publishedAt[key]
					if key.topic != g.poisonTopic && delay > time.Second {
						s.abortf("%v has taken %s, expected at most 1 s", key, delay)
					}
				}
			})
		})
	}
}

// The second message of job/2 waits for two calls in the worker, since other topics of the first batch precede it.
func TestCallsWithinTheTimeoutDoNotTimeOut(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		g := newGroupService(s)
		g.handler = groupHandler{concurrency: 2, batchSize: 10, minHandlingTime: g.timeout * 2 / 3}
		g.startConfirmedWorker()
		later := slices.Concat(slices.Repeat([]int{0}, 10), slices.Repeat([]int{1}, 10))
		for _, numbers := range [][]int{{100}, {101}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, {2}, later} {
			for _, number := range numbers {
				g.publish(fmt.Sprint("job/", number))
				s.runFor(5 * time.Millisecond)
			}
		}
		g.finish()
		g.publish("job/last")
		if g.expect(time.Minute, 0); len(g.tokenHolders) != 1 || g.maxValidAttempt != 1 {
			s.abortf("the shard had %d fencing tokens and a message attempt %d, expected 1 and 1",
				len(g.tokenHolders), g.maxValidAttempt)
		}
	})
}

func TestTimeoutOfAnMQTTMemberCountsOnlyForTheOverdueMessage(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		g := newGroupService(s)
		g.handler, g.poisonTopic = groupHandler{usesMQTT: true, hangsOnPoison: true}, "job/poison"
		g.startConfirmedWorker()
		g.publish(g.poisonTopic)
		s.runFor(100 * time.Millisecond)
		g.publish("job/1")
		g.handler = groupHandler{concurrency: 2, hangsOnPoison: true}
		s.runFor(g.timeout / 2)
		g.startWorker()
		if g.finish(); g.maxValidAttempt != 1 || !slices.Contains(g.poisonAttempts, 2) {
			s.abortf("the valid message had attempt %d and the hanging one %v, expected 1 and a second",
				g.maxValidAttempt, g.poisonAttempts)
		}
	})
}

func TestRestartOfAGatewayDelaysNoTopicBehindASlowCall(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		const slowCallDuration = 20 * time.Second
		g := newGroupService(s)
		g.timeout = wire.DefaultGroupTimeout
		g.handler = groupHandler{concurrency: 16, minHandlingTime: slowCallDuration}
		w := g.startConfirmedWorker()
		g.publish("job/slow")
		s.runFor(time.Second)
		w.minHandlingTime, g.acknowledged = 10*time.Millisecond, nil
		g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
		s.runFor(time.Second)
		drained := s.findMembersGateway(nil)
		drained.process.Call(func() {
			drained.engine.Gateway.StopAlone()
			drained.engine.Gateway.Drain(0)
		})
		if s.runFor(time.Second); drained.engine.Groups.HasGroups() {
			s.abortf("the gateway still has the group 1 s after the start of its drain")
		}
		s.runFor(slowCallDuration)
		g.expect(500*time.Millisecond, 0)
	})
}

// Nothing passes between the worker and its gateway for a while, and its close arrives afterwards.
func TestLeaveThroughAnInterruptedConnectionCountsNoAttempt(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.GatewayCount = 16, 3 }, func(s *Simulation) {
		g, worker, gateway := startGroupWithMovableWorker(s)
		heal := s.blockTraffic([]string{gateway.info.Address}, []string{worker.process.Address}, false)
		s.runFor(500 * time.Millisecond)
		worker.stop()
		// The worker's process exits after its leave, which discards the unsent data.
		s.runUntil(clientcore.LeaveTimeout, func() bool { return worker.hasEnded })
		worker.kill()
		heal()
		s.runFor(2 * failover.MaxPause)
		if g.expect(failover.MaxPause, 0); g.maxValidAttempt != 1 {
			s.abortf("a message had attempt %d, expected 1", g.maxValidAttempt)
		}
	})
}

// The brokers lose each other. One gateway reaches them again at once, and the other only 1 to 2 s after they have
// leaders.
func TestStagedRecoveryOfTheHomeRemovesNoMember(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.BrokerCount = 2, 3 }, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout = time.Minute
		g.handler = groupHandler{concurrency: groupTopicCount, minHandlingTime: 30 * time.Second}
		g.startConfirmedWorker(s.getGateway(0))
		g.startConfirmedWorker(s.getGateway(1))
		for index := range groupTopicCount {
			g.publish(fmt.Sprint("job/", index))
		}
		s.runFor(time.Second)
		brokers := listAddresses(s.listMembers()...)
		all := slices.Concat(brokers, listAddresses(s.getGateway(0)))
		healLateGateway := s.blockTraffic(listAddresses(s.getGateway(1)), all, false)
		heal := s.blockTraffic(all, brokers, false)
		s.runFor(12 * time.Second)
		heal()
		s.runUntil(livenessTimeout, func() bool {
			routes := s.getGateway(0).engine.Routes
			return routes.GetLeader(0) != nil && routes.GetLeader(1) != nil
		})
		s.runFor(1200 * time.Millisecond)
		healLateGateway()
		g.expect(time.Minute, 0)
	})
}

// The kill stands for a worker that has found another gateway just as its own recovers, which gives the same close.
func TestCloseJustAfterAnIsolationCountsNoAttempt(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		g, gateway := newGroupService(s), s.getGateway(0)
		g.timeout, g.handler.minHandlingTime = time.Minute, time.Second
		w := g.startConfirmedWorker(gateway)
		heal := s.blockTraffic(listAddresses(gateway), listAddresses(s.selectNodes(wire.RoleBroker)...), false)
		s.runFor(8 * time.Second)
		heal()
		g.publish("job/1")
		if !s.runUntil(livenessTimeout, func() bool { return w.runningCount > 0 }) {
			s.abortf("liveness: the worker has no call after %s", livenessTimeout)
		}
		w.kill()
		g.startWorker(s.getGateway(1))
		if g.finish(); g.maxValidAttempt != 1 {
			s.abortf("the message had attempt %d, expected 1", g.maxValidAttempt)
		}
	})
}
