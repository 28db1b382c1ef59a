package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestGroupMovesTheTopicsOfADeadGateway(t *testing.T) {
	t.Parallel()
	var delay time.Duration
	measurePause(t, *firstScenarioSeed, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		g := newGroupService(s)
		for index := range 2 {
			g.startConfirmedWorker(s.getGateway(index))
		}
		g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
		s.runFor(time.Second)
		s.getGateway(0).crash(false)
		g.workers[0].kill()
		s.runFor(6 * time.Second)
		g.expect(5*time.Second, 400)
		delay = g.finish()
	})
	if delay > failover.MaxPause {
		t.Errorf("a message took %s, expected at most %s", delay, failover.MaxPause)
	}
}

func TestGroupContinuesWithoutTheShardOfItsHeartbeats(t *testing.T) {
	testGroupWithoutItsHome(t, func(*Simulation, *groupService) {})
}

// Each topic has a stored success that the worker reports again, and then a call that outlasts its join.
func TestGroupContinuesWithoutItsHomeAfterLateAcknowledgments(t *testing.T) {
	testGroupWithoutItsHome(t, func(s *Simulation, g *groupService) {
		g.workers[0].stop()
		w := g.startWorkerWithHandler(groupHandler{concurrency: groupTopicCount, minHandlingTime: 50 * time.Millisecond})
		s.runFor(time.Second)
		for index := range 2 * groupTopicCount {
			g.publish(fmt.Sprint("job/", index%groupTopicCount))
		}
		s.runUntil(livenessTimeout, func() bool { return len(g.startedAt) == 2*groupTopicCount })
		gateway := s.findMembersGateway(nil)
		gateway.process.Call(gateway.engine.Groups.InterruptMembers)
		g.expect(time.Second, 0)
		w.minHandlingTime = 0
	})
}

func TestGroupContinuesWithoutItsHomeAfterTheReportOfARemovedWorker(t *testing.T) {
	testGroupWithoutItsHome(t, func(s *Simulation, g *groupService) { g.reportAfterRemoval(0, nil) })
}

func TestBusyTopicContinuesWithoutItsHomeAfterTheReportOfARemovedWorker(t *testing.T) {
	testGroupWithoutItsHome(t, func(_ *Simulation, g *groupService) { g.reportAfterRemoval(1100, nil) })
}

// The message precedes the report, and its retry is due 3 s after the start of the outage.
func TestRetryContinuesWithoutItsHomeAfterTheReportOfARemovedWorker(t *testing.T) {
	t.Parallel()
	const retryDelay = 6 * time.Second
	stopped := wire.ShardID(0)
	delay := measureDelayWithoutHome(t, func(s *Simulation, g *groupService) {
		paused := s.catalog.state.Shards[stopped].Members[:2]
		stopped++
		g.reportAfterRemoval(1100, func() {
			w := g.workers[1]
			w.requestsRetry, w.retryDelay, g.isDependencyDown = true, retryDelay, true
			for index := range 4 {
				if topic := fmt.Sprint("job/", index); s.keepsMajority(topic, paused) {
					g.publish(topic)
				}
			}
			s.runFor(50 * time.Millisecond)
			g.isDependencyDown = false
		})
	})
	expectKnownPause(t, "PAU-15b", delay-retryDelay)
}

// keepsMajority reports whether the shard of topic works without the two members' brokers.
func (s *Simulation) keepsMajority(topic string, paused []wire.Member) bool {
	members := s.catalog.state.Shards[wire.HashToShard([]byte(topic), s.config.ShardCount)].Members
	return !hasMemberOn(members, paused[0].Node) || !hasMemberOn(members, paused[1].Node)
}

// reportAfterRemoval lets a worker report each topic's first message after another member has handled that and the next
// one, and laterCount more of four topics. beforeReport may be nil, and otherwise leaves unfinished messages.
func (g *groupService) reportAfterRemoval(laterCount int, beforeReport func()) {
	s, paused := g.sim, g.workers[0]
	g.permitsOverlaps = true
	for index := range 2 * groupTopicCount {
		g.publish(fmt.Sprint("job/", index%groupTopicCount))
	}
	s.runUntil(livenessTimeout, func() bool { return len(g.finishedAt) == 2*groupTopicCount })
	s.findMembersGateway(nil).crash(false)
	paused.process.Pause()
	g.startConfirmedWorker()
	s.runFor(2 * wire.GroupWorkerLiveness)
	maxDelay := time.Second
	if laterCount > 0 {
		for index := range 4 * laterCount {
			g.publish(fmt.Sprint("job/", index%4))
		}
		maxDelay = g.finish()
	}
	if beforeReport != nil {
		g.acknowledged = nil
		beforeReport()
	}
	paused.process.Resume()
	if s.runFor(2 * time.Second); beforeReport == nil {
		g.expect(maxDelay, 2*groupTopicCount)
		g.acknowledged = nil
	}
}

func testGroupWithoutItsHome(t *testing.T, prepare func(s *Simulation, g *groupService)) {
	t.Parallel()
	if delay := measureDelayWithoutHome(t, prepare); delay > failover.MaxPause {
		t.Errorf("a message took %s, expected at most %s", delay, failover.MaxPause)
	}
}

// measureDelayWithoutHome stops one shard in each run, so one of them stops the home. Only shards with a majority get
// messages.
func measureDelayWithoutHome(t *testing.T, prepare func(s *Simulation, g *groupService)) (longest time.Duration) {
	const outage = 8 * time.Second
	configure := func(config *Config) { config.BrokerCount, config.ShardCount = 7, 4 }
	for stopped := range wire.ShardID(4) {
		measurePause(t, *firstScenarioSeed, configure, func(s *Simulation) {
			g := newGroupService(s)
			g.timeout = wire.DefaultGroupTimeout
			g.startConfirmedWorker()
			prepare(s, g)
			s.runFor(time.Second)
			paused := s.catalog.state.Shards[stopped].Members[:2]
			for _, member := range paused {
				process := s.findLiveNode(member.Node).process
				process.Pause()
				s.world.Schedule(outage, process.Resume)
			}
			s.runFor(outage / 2)
			for index := range 40 {
				if topic := fmt.Sprint("job/", index); s.keepsMajority(topic, paused) {
					g.publish(topic)
				}
			}
			s.runFor(outage / 2)
			longest = max(longest, g.finish())
		})
	}
	return longest
}

func TestMemberLeavesWhileItsGatewayIsSilent(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stays", "leaves"} {
		configure := func(config *Config) { config.ShardCount, config.GatewayCount = 16, 3 }
		t.Run(name, func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				g, worker, silent := startGroupWithMovableWorker(s)
				silent.process.Pause()
				if s.runFor(500 * time.Millisecond); name == "leaves" {
					worker.stop()
				}
				s.runFor(2 * failover.MaxPause)
				silent.process.Resume()
				g.expect(failover.MaxPause, 0)
			})
		})
	}
}

// startGroupWithMovableWorker needs three gateways. It returns one of two busy workers, and its gateway.
func startGroupWithMovableWorker(s *Simulation) (g *groupService, worker *groupWorker, gateway *node) {
	g, gateway = newGroupService(s), s.getGateway(0)
	worker = g.startConfirmedWorker(s.getGateway(0), s.getGateway(1))
	if gateway.engine.Gateway.Groups.GetStatistics().MemberCount == 0 {
		gateway = s.getGateway(1)
	}
	g.startConfirmedWorker(s.getGateway(2))
	g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
	s.runFor(time.Second)
	return g, worker, gateway
}

func TestTopicsOfAnMQTTMemberMoveSoonAfterItsGatewaysDeath(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		g := newGroupService(s)
		g.startConfirmedWorker(s.getGateway(1))
		g.handler.usesMQTT = true
		worker := g.startConfirmedWorker(s.getGateway(0))
		g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
		s.runFor(time.Second)
		s.getGateway(0).crash(false)
		worker.kill()
		s.runFor(2 * failover.MaxPause)
		g.expect(failover.MaxPause, 100)
		// docs/groups.md gives the member this time to reconnect.
		const reconnectTimeout, tolerance = 1500 * time.Millisecond, 300 * time.Millisecond
		if delay := g.finish(); delay < reconnectTimeout-tolerance {
			s.abortf("the longest delay of a message is %s, expected at least %s", delay, reconnectTimeout-tolerance)
		}
	})
}
