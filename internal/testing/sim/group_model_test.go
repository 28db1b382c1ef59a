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

// groupModel is what the workers of a group may observe of each topic, besides the order that checkOrder requires:
//
//   - One worker has a topic in one call at a time, unless the earlier one has run for twice its timeout.
//   - Two workers overlap only if the earlier one is dead, hung or past its timeout, or if the scenario cuts
//     workers off.
//   - A topic's fencing token rises whenever another worker takes it. Only a worker that was cut off sees it fall.
//   - A worker with an assignment handler gets only messages of the shards that it has been told of.
type groupModel struct {
	// runningCalls has the calls of each topic that have not returned, and lastCalls the one with the highest token.
	runningCalls map[string][]topicCall
	lastCalls    map[string]topicCall
	// permitsOverlaps is for a scenario with partitions, or with pauses of workers.
	permitsOverlaps bool
}

type topicCall struct {
	worker *groupWorker
	token  wire.Position
	// position is that of the call's first message of the topic.
	position  wire.Position
	startedAt time.Duration
}

func newGroupModel() groupModel {
	return groupModel{runningCalls: make(map[string][]topicCall), lastCalls: make(map[string]topicCall)}
}

func (g *groupService) checkCallStart(w *groupWorker, message *wire.GroupMessage) {
	s, topic, call := g.sim, string(message.Topic), topicCall{w, message.Token, message.Position, g.sim.world.Now()}
	if w.tracksAssignment && !w.assignedShards[int(message.Shard)] {
		s.failf("a worker gets %q before the assignment of shard %d", topic, message.Shard)
	}
	for _, running := range g.runningCalls[topic] {
		switch other := running.worker; {
		case other == w && w.batchKeys[topicPosition{topic, running.position}] && running.position != call.position:
			return
		case other == w && call.startedAt-running.startedAt >= 2*g.timeout:
		case other == w:
			s.failf("one worker has %q in two calls", topic)
		case !other.isKilled && !other.isHung && !g.permitsOverlaps && call.startedAt-running.startedAt < g.timeout:
			s.failf("two workers have %q in a call, with the tokens %s and %s", topic, running.token, call.token)
		}
	}
	g.runningCalls[topic] = append(g.runningCalls[topic], call)
	switch last := g.lastCalls[topic]; {
	case !call.token.Before(last.token):
		g.lastCalls[topic] = call
	case last.worker == w || !g.permitsOverlaps:
		s.failf("the token of %q falls from %s to %s", topic, last.token, call.token)
	}
}

func (g *groupService) recordCallEnd(w *groupWorker, message *wire.GroupMessage) {
	topic := string(message.Topic)
	g.runningCalls[topic] = slices.DeleteFunc(g.runningCalls[topic], func(call topicCall) bool { return call.worker == w })
}

func (w *groupWorker) checkAssignment(change *clientcore.AssignmentChange) {
	if w.assignedShards == nil {
		w.assignedShards = make(map[int]bool)
	}
	for index, shard := range slices.Concat(change.Lost, change.Gained) {
		isGained := index >= len(change.Lost)
		if w.assignedShards[shard] == isGained {
			w.sim.failf("a worker is told twice that its possession of shard %d is %t", shard, isGained)
		}
		w.assignedShards[shard] = isGained
	}
}

// startTrips publishes 200 messages per second, each to a topic of its own.
func (g *groupService) startTrips() {
	g.isPublishing = true
	var publishNext func(tripCount int)
	publishNext = func(tripCount int) {
		if g.isPublishing {
			g.publish(fmt.Sprint("job/", tripCount))
			g.sim.world.Schedule(5*time.Millisecond, func() { publishNext(tripCount + 1) })
		}
	}
	g.sim.world.Schedule(0, func() { publishNext(0) })
}

func (g *groupService) replaceWorkers(interval time.Duration) {
	for _, old := range slices.Clone(g.workers) {
		g.startWorker()
		g.sim.runFor(g.sim.world.DrawDuration(interval))
		old.stop()
		g.sim.runFor(g.sim.world.DrawDuration(interval))
	}
}

func TestGroupStartsEachTripAtOnceBesideSlowCallsAndInADeploy(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout = wire.DefaultGroupTimeout
		g.handler = groupHandler{concurrency: 1024, minHandlingTime: 5 * time.Second, tracksAssignment: true}
		g.startConfirmedWorker()
		g.startConfirmedWorker()
		g.startTrips()
		s.runFor(2 * time.Second)
		g.replaceWorkers(2 * time.Second)
		g.expect(g.handler.minHandlingTime+50*time.Millisecond, 0)
		assignedCount := 0
		for _, w := range g.workers {
			for _, isAssigned := range w.assignedShards {
				if isAssigned {
					assignedCount++
				}
			}
		}
		if assignedCount != s.config.ShardCount {
			s.abortf("the workers know of %d shards, expected %d", assignedCount, s.config.ShardCount)
		}
	})
}

// The workers stay alive and reachable, so the model permits no overlap.
func TestGroupOverlapsNoCallWhenANodeFails(t *testing.T) {
	t.Parallel()
	for name, failNode := range map[string]func(s *Simulation){
		"killed gateway": func(s *Simulation) { s.getGateway(0).crash(true) },
		"silent gateway": func(s *Simulation) { s.getGateway(0).crash(false) },
		"paused gateway": func(s *Simulation) {
			paused := s.getGateway(0).process
			paused.Pause()
			s.world.Schedule(s.world.DrawDuration(4*time.Second), paused.Resume)
		},
		"silent broker": func(s *Simulation) { chooseOne(s.random, s.listMembers()...).crash(false) },
	} {
		t.Run(name, func(t *testing.T) {
			handler := groupHandler{concurrency: 64, tracksAssignment: true, requestsRetry: true, failureProbability: 0.01}
			testGroupWithHandler(t, nil, handler, func(s *Simulation, g *groupService) {
				g.maxHandlingTime = 100 * time.Millisecond
				s.world.Schedule(s.world.DrawDuration(time.Second), func() { failNode(s) })
				g.replaceWorkers(400 * time.Millisecond)
				s.runFor(2 * time.Second)
				g.finish()
			})
		})
	}
}

// Each handshake outlasts the worker's liveness, so only the standby connection can keep the call's topic.
func TestWorkerKeepsItsCallThroughASlowReconnect(t *testing.T) {
	testLongCall(t, 10*time.Second, func(g *groupService, slow *groupWorker, gateway *node) {
		slow.sockets.delayOpen = func(open func()) { g.sim.world.Schedule(2*wire.GroupWorkerLiveness, open) }
		gateway.crash(false)
		g.expect(12*time.Second, 0)
	})
}

// Slow calls, retries and handovers keep making the 40 topics of two shards fall behind their feeds.
func TestGroupHandlesEachMessageOnceWhileItsTopicsBlockEachOther(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 2 }, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout = wire.DefaultGroupTimeout
		g.maxHandlingTime = time.Duration(chooseOne(s.random, 1, 40, 200)) * time.Millisecond
		g.handler = groupHandler{
			batchSize: chooseOne(s.random, 1, 5), concurrency: chooseOne(s.random, 2, 8, 64),
			requestsRetry: true, failureProbability: 0.03, tracksAssignment: true,
		}
		g.startConfirmedWorker()
		g.startConfirmedWorker()
		g.startPublishing(func() time.Duration { return time.Millisecond })
		for range 3 {
			g.replaceWorkers(500 * time.Millisecond)
		}
		g.maxHandlingTime = time.Millisecond
		if g.finish(); g.repeatedSuccessCount > 0 {
			s.abortf("%d messages have succeeded again, expected none", g.repeatedSuccessCount)
		}
	})
}

func TestGroupReplacesAPausedWorker(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		g.permitsOverlaps = true
		paused := g.workers[0]
		paused.process.Pause()
		s.runFor(5 * time.Second)
		paused.process.Resume()
		s.runFor(time.Second)
		handledCount := paused.handledCount
		if s.runFor(time.Second); paused.handledCount == handledCount {
			s.abortf("the worker handles nothing 1 s after its pause")
		}
		g.expect(failover.MaxPause, 100)
	})
}

func TestGroupOfSDKAndMQTTWorkersRepeatsNoSuccessInADeploy(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		g.maxHandlingTime = 10 * time.Millisecond
		g.drawHandler = func() groupHandler {
			return groupHandler{
				usesMQTT: s.random.IntN(3) > 0, concurrency: chooseOne(s.random, 1, 4, 64),
				requestsRetry: true, failureProbability: 0.02,
			}
		}
		for range 3 {
			g.replaceWorkers(500 * time.Millisecond)
		}
		if g.finish(); g.repeatedSuccessCount > 0 {
			s.abortf("%d messages have succeeded again, expected none", g.repeatedSuccessCount)
		}
	})
}

// The gateways end their members during batch calls. Those workers report the calls late, and leave. Their successors
// start together, so that a shard is released before its first owner has read it. The traffic comes in bursts, so that
// a call can have all of a worker's deliveries.
func TestGroupSkipsNothingAfterLateAcknowledgmentsOfBatchesInADeploy(t *testing.T) {
	first, last := *firstScenarioSeed, *firstScenarioSeed+3*(*scenarioSeedCount)-1
	testScenarioSeeds(t, first, last, func(config *Config) { config.ShardCount = 4 }, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout, g.maxHandlingTime = wire.DefaultGroupTimeout, 10*time.Millisecond
		g.drawHandler = func() groupHandler {
			return groupHandler{
				batchSize: 100, concurrency: chooseOne(s.random, 1, 1, 4), minHandlingTime: 50 * time.Millisecond,
				requestsRetry: true, failureProbability: 0.1, maxFailureCount: 3, retryDelay: 2 * time.Second,
			}
		}
		g.startConfirmedWorker()
		for range 30 {
			for range 2 {
				s.runFor(300 * time.Millisecond)
				for range 40 {
					g.publish(fmt.Sprint("job/", s.random.IntN(groupTopicCount/2)))
				}
			}
			s.runFor(s.world.DrawDuration(3 * 50 * time.Millisecond))
			for _, gateway := range s.selectNodes(wire.RoleEgress) {
				gateway.process.Call(gateway.engine.Groups.InterruptMembers)
			}
			s.runFor(chooseOne(s.random, time.Millisecond, time.Millisecond, 20*time.Millisecond))
			for _, w := range slices.Clone(g.workers) {
				w.stop()
			}
			s.runFor(300 * time.Millisecond)
			for range 2 + s.random.IntN(2) {
				g.startWorker()
			}
		}
		g.finish()
	})
}
