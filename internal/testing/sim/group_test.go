package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

const groupName = "dispatch"

// groupService is a consumer group with its workload. It checks the order and the fencing tokens of each delivery.
type groupService struct {
	sim     *Simulation
	workers []*groupWorker
	// maxHandlingTime bounds one call of a worker's handler, and timeout is the members' limit for it.
	maxHandlingTime, timeout time.Duration
	// poisonTopic is a topic whose first message kills each worker.
	poisonTopic string

	acknowledged []topicPosition
	publishedAt  map[topicPosition]time.Duration
	pendingCount int
	isPublishing bool
	// startedAt has each message's first delivery to a handler, and finishedAt the first return.
	startedAt, finishedAt map[topicPosition]time.Duration
	repetitionCount       int
	tokenHolders          map[shardToken]*groupWorker
	gapCounts             map[wire.ShardID]int
	poisonAttempts        []uint16
}

type shardToken struct {
	shard wire.ShardID
	token wire.Position
}

// groupWorker handles one message at a time, as the SDK's Consume does.
type groupWorker struct {
	*client
	service      *groupService
	state        *clientcore.Subscription
	received     []wire.GroupMessage
	handledCount int

	isConfirmed, isHandling, isReset, isHung, isStopping bool
}

func newGroupService(s *Simulation) *groupService {
	return &groupService{
		sim: s, maxHandlingTime: time.Millisecond, timeout: 2 * time.Second, publishedAt: make(map[topicPosition]time.Duration),
		startedAt: make(map[topicPosition]time.Duration), finishedAt: make(map[topicPosition]time.Duration),
		tokenHolders: make(map[shardToken]*groupWorker), gapCounts: make(map[wire.ShardID]int),
	}
}

func (g *groupService) startWorker(servers ...*node) *groupWorker {
	s := g.sim
	w := &groupWorker{client: &client{sim: s, process: s.world.StartProcess(fmt.Sprintf("worker-%d", s.random.Uint64()))}, service: g}
	if servers == nil {
		servers = s.selectNodes(wire.RoleEgress)
	}
	w.sockets.process, w.process.Machine = w.process, w.client
	w.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(servers...), Driver: &w.sockets, HandleEvent: w.handleGroupEvent, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
	})
	var err error
	w.state, err = w.core.JoinGroup(wire.JoinGroup{
		Filter: "job/+", Name: groupName, TimeoutMillis: uint32(g.timeout.Milliseconds()), MaxAttemptCount: wire.DefaultMaxAttemptCount,
	}, w)
	if err != nil {
		s.abortf("join the group: %v", err)
	}
	w.process.Call(func() {})
	g.workers = append(g.workers, w)
	return w
}

func (g *groupService) startConfirmedWorker(servers ...*node) *groupWorker {
	w := g.startWorker(servers...)
	if !g.sim.runUntil(livenessTimeout, func() bool { return w.isConfirmed }) {
		g.sim.abortf("liveness: a join is not confirmed after %s", livenessTimeout)
	}
	return w
}

func (g *groupService) forgetWorker(w *groupWorker) {
	g.workers = slices.DeleteFunc(g.workers, func(other *groupWorker) bool { return other == w })
}

func (w *groupWorker) stop() {
	w.service.forgetWorker(w)
	w.isStopping = true
	w.process.Call(w.handleNext)
}

func (w *groupWorker) kill() {
	w.service.forgetWorker(w)
	w.process.Kill()
}

func (w *groupWorker) handleGroupEvent(event clientcore.Event) {
	switch event.Kind {
	case clientcore.EventSubscribed:
		w.isConfirmed = true
	case clientcore.EventGroupMessage:
		var message wire.GroupMessage
		_ = message.Decode(slices.Clone(event.Content))
		w.received = append(w.received, message)
	case clientcore.EventGroupReset:
		w.received, w.isReset = nil, true
	case clientcore.EventSubscriptionEnded:
		if event.Err != nil && (w.isConfirmed || !isOutage(event.Err)) {
			w.sim.failf("liveness: a member has ended: %v", event.Err)
		}
		w.service.forgetWorker(w)
	}
	w.sim.world.Schedule(0, func() { w.process.Call(w.handleNext) })
}

func (w *groupWorker) handleNext() {
	switch {
	case w.isHandling:
	case w.isStopping:
		w.core.LeaveGroup(w.state, false)
	case w.isReset:
		w.isReset = false
		w.core.SetPaused(w.state, false)
	case len(w.received) > 0:
		message := w.received[0]
		w.received, w.isHandling = w.received[1:], true
		w.startHandler(&message)
	}
}

func (w *groupWorker) startHandler(message *wire.GroupMessage) {
	s, g, key := w.sim, w.service, topicPosition{string(message.Topic), message.Position}
	if holder := g.tokenHolders[shardToken{message.Shard, message.Token}]; holder != nil && holder != w {
		s.failf("two workers have the fencing token %s of shard %d", message.Token, message.Shard)
	}
	g.tokenHolders[shardToken{message.Shard, message.Token}] = w
	if message.Gap != wire.GapNone {
		g.gapCounts[message.Shard]++
		// One such notice covers many shards.
		for shard := 0; message.Gap == wire.GapNoCheckpoint && shard < s.config.ShardCount; shard++ {
			g.gapCounts[wire.ShardID(shard)]++
		}
		if !s.mayHaveGap(message.Gap) {
			s.failf("the group got a gap (%s) on shard %d without a cause", message.Gap, message.Shard)
		}
	} else {
		g.checkOrder(key, message.Shard)
	}
	if key.topic == g.poisonTopic && key.position.Sequence == 1 {
		g.poisonAttempts = append(g.poisonAttempts, message.Attempt)
		s.world.Schedule(0, func() { w.kill(); g.startWorker() })
		return
	}
	finish := func() {
		if _, found := g.finishedAt[key]; !found {
			g.finishedAt[key] = s.world.Now()
		}
		w.isHandling = false
		w.handledCount++
		w.core.Acknowledge(w.state, message.Sequence)
		w.handleNext()
	}
	if !w.isHung {
		s.world.Schedule(s.world.DrawDuration(g.maxHandlingTime), func() { w.process.Call(finish) })
	}
}

// checkOrder fails unless a handler has returned from the topic's previous message.
func (g *groupService) checkOrder(key topicPosition, shard wire.ShardID) {
	if _, found := g.startedAt[key]; found {
		g.repetitionCount++
	} else {
		g.startedAt[key] = g.sim.world.Now()
	}
	previous := key
	previous.position.Sequence--
	_, isFinished := g.finishedAt[previous]
	isPoison := key.topic == g.poisonTopic && previous.position.Sequence == 1
	if previous.position.Sequence > 0 && !isFinished && !isPoison && g.gapCounts[shard] == 0 {
		g.sim.failf("%v is delivered before its predecessor is handled", key)
	}
}

func (g *groupService) publish(topic string) {
	s, startedAt := g.sim, g.sim.world.Now()
	g.pendingCount++
	chooseOne(s.random, s.clients...).publish(topic, s.random.IntN(s.config.MaxPayloadBytes), func(position wire.Position, err error) {
		g.pendingCount--
		if key := (topicPosition{topic, position}); err == nil {
			g.acknowledged, g.publishedAt[key] = append(g.acknowledged, key), startedAt
		}
	})
}

func (g *groupService) startPublishing(drawInterval func() time.Duration) {
	g.isPublishing = true
	var publishNext func()
	publishNext = func() {
		if g.isPublishing {
			g.publish(fmt.Sprint("job/", g.sim.random.IntN(40)))
			g.sim.world.Schedule(drawInterval(), publishNext)
		}
	}
	g.sim.world.Schedule(0, publishNext)
}

func (g *groupService) findUnhandled() (key topicPosition, found bool) {
	for _, key := range g.acknowledged {
		_, isFinished := g.finishedAt[key]
		isPoison := key.topic == g.poisonTopic && key.position.Sequence == 1
		if !isFinished && !isPoison && g.gapCounts[wire.FindShard([]byte(key.topic), g.sim.config.ShardCount)] == 0 {
			return key, true
		}
	}
	return key, false
}

// finish stops the workload, waits until all of it is handled, and returns the longest time that a message took.
func (g *groupService) finish() (maxDelay time.Duration) {
	g.isPublishing = false
	g.sim.pollUntil(3*wire.MaxRetryAge, func() bool { return g.pendingCount == 0 })
	if !g.sim.pollUntil(livenessTimeout, func() bool { _, found := g.findUnhandled(); return !found }) {
		key, _ := g.findUnhandled()
		g.sim.abortf("liveness: the group has not handled %v, and got no gap notice", key)
	}
	for _, key := range g.acknowledged {
		maxDelay = max(maxDelay, g.finishedAt[key]-g.publishedAt[key])
	}
	return maxDelay
}

func (g *groupService) expect(maxDelay time.Duration, maxRepetitionCount int) {
	if delay := g.finish(); delay > maxDelay || g.repetitionCount > maxRepetitionCount || len(g.acknowledged) == 0 {
		g.sim.abortf("of %d messages, %d were repeated and one took %s, expected at most %d and %s",
			len(g.acknowledged), g.repetitionCount, delay, maxRepetitionCount, maxDelay)
	}
}

// testGroup runs scenario while three workers handle 500 messages per second.
func testGroup(t *testing.T, configure func(config *Config), scenario func(s *Simulation, g *groupService)) {
	t.Helper()
	testScenario(t, func(config *Config) {
		config.ShardCount = 16
		if configure != nil {
			configure(config)
		}
	}, func(s *Simulation) {
		g := newGroupService(s)
		for range 3 {
			g.startConfirmedWorker()
		}
		g.startPublishing(func() time.Duration { return 2 * time.Millisecond })
		s.runFor(500 * time.Millisecond)
		scenario(s, g)
	})
}

func TestGroupRepeatsNothingInARollingDeploy(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		g.maxHandlingTime = 4 * time.Millisecond
		for _, old := range slices.Clone(g.workers) {
			g.startWorker()
			g.startWorker()
			s.runFor(s.world.DrawDuration(200 * time.Millisecond))
			old.stop()
			s.runFor(s.world.DrawDuration(200 * time.Millisecond))
		}
		s.runFor(500 * time.Millisecond)
		g.expect(200*time.Millisecond, 0)
		if slices.ContainsFunc(g.workers, func(w *groupWorker) bool { return w.handledCount == 0 }) {
			s.abortf("one of the %d new workers has handled no message", len(g.workers))
		}
	})
}

func TestGroupMovesTheShareOfAKilledWorker(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		g.workers[0].kill()
		s.runFor(time.Second)
		g.expect(500*time.Millisecond, 2)
	})
}

func TestGroupMovesTheShareOfAHungWorker(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		g.workers[0].isHung = true
		s.runFor(3 * g.timeout)
		g.expect(g.timeout+100*time.Millisecond, 1)
	})
}

func TestGroupSurvivesTheDeathOfAGatewayWithItsWorker(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		w := g.startConfirmedWorker(s.getGateway(0))
		s.runFor(time.Second)
		s.getGateway(0).crash(true)
		w.kill()
		s.runFor(6 * time.Second)
		// The messages of one commit interval and one tick may be repeated.
		g.expect(5*time.Second, 400)
	})
}

func TestGroupGivesUpOnlyTheMessageThatKillsItsWorkers(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		deadLetters := s.newClient(s.getGateway(0))
		var payloadCount int
		deadLetters.core = clientcore.New(clientcore.Config{
			Servers: listAddresses(s.getGateway(0)), Driver: &deadLetters.sockets, Random: rand.New(rand.NewPCG(1, 0)),
			HandleEvent: func(event clientcore.Event) {
				if event.Kind == clientcore.EventMessage {
					payloadCount++
				}
			},
		})
		deadLetters.process.Call(func() {
			_, _ = deadLetters.core.Subscribe(wire.FormatDeadLetterTopic(groupName), wire.StartEarliest, wire.Position{}, nil)
		})
		g.poisonTopic = "job/poison"
		for range 3 {
			g.publish(g.poisonTopic)
		}
		s.runFor(2 * time.Second)
		g.finish()
		if expected := []uint16{1, 2, 3, 4, 5}; payloadCount != 1 || !slices.Equal(g.poisonAttempts, expected) {
			s.abortf("there are %d dead letters after the attempts %v, expected 1 after %v", payloadCount, g.poisonAttempts, expected)
		}
	})
}

func TestGroupBehindTheWindowGetsGapNotices(t *testing.T) {
	testGroup(t, func(config *Config) { config.Retention = 4 * time.Second }, func(s *Simulation, g *groupService) {
		for _, w := range slices.Clone(g.workers) {
			w.stop()
		}
		s.runFor(time.Second)
		g.isPublishing = false
		s.runFor(3 * s.config.Retention)
		g.startConfirmedWorker()
		if g.finish(); len(g.gapCounts) == 0 {
			s.abortf("the group got no gap notice")
		}
	})
}

func TestIdleGroupGetsNoGapFromOtherTraffic(t *testing.T) {
	testGroup(t, func(config *Config) { config.Retention = 8 * time.Second }, func(s *Simulation, g *groupService) {
		g.finish()
		for range 50 {
			s.mustPublish(s.clients[0], fmt.Sprint("other/", s.random.IntN(40)))
			s.runFor(s.config.Retention / 20)
		}
		s.getGateway(0).crash(false)
		s.runFor(time.Second)
		if len(g.gapCounts) > 0 {
			s.abortf("the group got gap notices for %d shards, expected none", len(g.gapCounts))
		}
	})
}

func runGroupScenario(s *Simulation) {
	s.waitUntilRepaired()
	g := newGroupService(s)
	g.timeout = wire.DefaultGroupTimeout
	g.startConfirmedWorker()
	g.startPublishing(s.drawActionInterval)
	var changeWorkers func()
	changeWorkers = func() {
		if !g.isPublishing {
			return
		}
		s.world.Schedule(s.world.DrawDuration(time.Second), changeWorkers)
		if len(g.workers) < 1+s.random.IntN(5) {
			g.startWorker()
			return
		}
		switch w := chooseOne(s.random, g.workers...); s.random.IntN(4) {
		case 0:
			w.kill()
		case 1:
			w.process.Pause()
			s.world.Schedule(s.world.DrawDuration(5*time.Second), w.process.Resume)
		default:
			w.stop()
		}
	}
	s.world.Schedule(0, changeWorkers)
	s.runFaults()
	g.isPublishing = false
	s.waitUntilRepaired()
	g.startConfirmedWorker()
	g.finish()
}

var groupSeedCount = flag.Uint64("group-seeds", scaleDown[uint64](20), "number of seeds of TestGroupsUnderFaults; -run selects one to replay")

func TestGroupsUnderFaults(t *testing.T) {
	for seed := range *groupSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := DrawConfig(seed)
			config.FaultsDuringStart, config.IsUpgrading = false, false
			if _, err := runScenario(config, nil, runGroupScenario); err != nil {
				t.Error(err)
			}
		})
	}
}
