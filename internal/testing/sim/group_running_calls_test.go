package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/wire"
)

// testLongCall runs scenario while the worker slow, on gateway, has a call of callDuration, and another is idle.
func testLongCall(t *testing.T, callDuration time.Duration, scenario func(g *groupService, slow *groupWorker, gateway *node)) {
	t.Helper()
	testScenario(t, configureTwoGatewaysWithClients, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout = 5 * time.Minute
		slow := g.startWorkerWithHandler(groupHandler{minHandlingTime: callDuration, concurrency: 1 + int(s.config.Seed%2)})
		g.publish("job/1")
		s.runFor(time.Second)
		gateway, other := s.getGateway(0), s.getGateway(1)
		if other.engine.Groups.GetStatistics().MemberCount > 0 {
			gateway, other = other, gateway
		}
		g.startConfirmedWorker(other)
		scenario(g, slow, gateway)
	})
}

func (s *Simulation) stopAfterInterruption(gateway *node) {
	gateway.process.Call(gateway.engine.Groups.InterruptMembers)
	s.runFor(time.Second)
	gateway.crash(false)
}

func TestCallThatOutlastsItsGatewayByMinutesIsNotRepeated(t *testing.T) {
	const callDuration = 2 * time.Minute
	testLongCall(t, callDuration, func(g *groupService, _ *groupWorker, gateway *node) {
		g.sim.stopAfterInterruption(gateway)
		g.publish("job/1")
		g.sim.runFor(callDuration + failover.MaxPause)
		if len(g.startedAt) != 2 || g.repetitionCount > 0 {
			g.sim.abortf("%d messages were started and %d repeated, expected 2 and 0", len(g.startedAt), g.repetitionCount)
		}
	})
}

func TestInterruptedCallEndsWithItsWorkerOrTimeout(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		t.Run(fmt.Sprint("isKilled=", isKilled), func(t *testing.T) {
			testLongCall(t, time.Hour, func(g *groupService, slow *groupWorker, gateway *node) {
				g.sim.stopAfterInterruption(gateway)
				if g.sim.runFor(time.Minute); isKilled {
					slow.kill()
				} else {
					g.sim.runFor(g.timeout - time.Minute)
				}
				if g.sim.runFor(wire.MaxRunningCallsDuration + time.Second); g.repetitionCount != 1 {
					g.sim.abortf("the message was repeated %d times, expected once", g.repetitionCount)
				}
			})
		})
	}
}

func TestPreemptedGatewayKeepsItsMembers(t *testing.T) {
	testLongCall(t, 10*time.Second, func(g *groupService, _ *groupWorker, gateway *node) {
		s := g.sim
		s.startSteadyWorkload()
		defer s.preemptRepeatedly(10*time.Millisecond, 43*time.Millisecond, gateway)()
		s.runFor(6 * time.Second)
		s.expectHealth(health.Status{State: health.Degraded, Reason: health.ReasonPreempted}, gateway)
		if count := gateway.engine.Groups.GetStatistics().MemberCount; count != 1 {
			s.abortf("the gateway has %d members, expected 1", count)
		}
		g.expect(11*time.Second, 0)
	})
}

func TestMoveFromASlowGatewayRepeatsNoRunningCall(t *testing.T) {
	testLongCall(t, 10*time.Second, func(g *groupService, _ *groupWorker, gateway *node) {
		s := g.sim
		defer s.startBottleneck(gateway, bottleneck{delay: 400 * time.Millisecond, isRamp: true})()
		s.runFor(12 * time.Second)
		if count := gateway.engine.Groups.GetStatistics().MemberCount; count != 0 {
			s.abortf("the gateway has %d members, expected 0", count)
		}
		g.expect(11*time.Second, 0)
	})
}

func TestRunningCallKeepsItsShardThroughAFault(t *testing.T) {
	const callDuration = 40 * time.Second
	pauseBrokers := func(duration time.Duration) func(*groupService, *node) {
		return func(g *groupService, _ *node) {
			for _, broker := range g.sim.listMembers()[:2] {
				broker.process.Pause()
				g.sim.world.Schedule(duration, broker.process.Resume)
			}
		}
	}
	for name, startFault := range map[string]func(g *groupService, gateway *node){
		"dead gateway": func(g *groupService, gateway *node) {
			gateway.crash(false)
			// The holder that waits is replaced.
			g.sim.runFor(10 * time.Second)
			g.workers[1].stop()
			g.startWorker()
		},
		"paused gateway": func(g *groupService, gateway *node) {
			gateway.process.Pause()
			g.sim.world.Schedule(2*time.Second, gateway.process.Resume)
		},
		"short outage": pauseBrokers(5 * time.Second),
		"long outage":  pauseBrokers(20 * time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			testLongCall(t, callDuration, func(g *groupService, slow *groupWorker, gateway *node) {
				startFault(g, gateway)
				if g.sim.runUntil(callDuration, func() bool { return slow.runningCount == 0 }); g.repetitionCount > 0 {
					g.sim.abortf("the message was repeated %d times during its call, expected never", g.repetitionCount)
				}
				g.publish("job/1")
				if !g.sim.runUntil(failover.MaxPause, func() bool { return len(g.startedAt)+g.repetitionCount > 1 }) {
					g.sim.abortf("the shard has not continued %s after the call", failover.MaxPause)
				}
			})
		})
	}
}

// The first call's acknowledgment goes to a dead gateway. The worker notices that during the topic's second call.
func TestSlowCallThatEndsAtItsGatewaysFailureIsNotRepeated(t *testing.T) {
	const callDuration = 10 * time.Second
	testLongCall(t, callDuration, func(g *groupService, _ *groupWorker, gateway *node) {
		g.publish("job/1")
		firstEnd := g.startedAt[g.acknowledged[0]] + callDuration
		g.sim.runFor(firstEnd - 50*time.Millisecond - g.sim.world.Now())
		gateway.crash(true)
		g.sim.runFor(2 * callDuration)
		g.expect(2*callDuration, 0)
	})
}
