package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	sdksubscription "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	groupName       = "dispatch"
	groupTopicCount = 40
)

// groupService is a consumer group with its workload. It checks the order and the fencing tokens of each delivery.
type groupService struct {
	sim     *Simulation
	workers []*groupWorker
	// maxHandlingTime bounds one call of a worker's handler, and timeout is the members' limit for it.
	maxHandlingTime, timeout time.Duration
	// handler is that of the next workers, unless drawHandler is set.
	handler     groupHandler
	drawHandler func() groupHandler
	// Every call fails that has the first message of poisonTopic, or starts while isDependencyDown.
	poisonTopic      string
	isDependencyDown bool
	// So does a call with the first message of one of invalidTopics, or with one for which needsFailedService is true.
	invalidTopics      map[string]bool
	needsFailedService func(key topicPosition) bool
	// failedTopics have been in a failed call.
	failedTopics map[string]bool

	acknowledged []topicPosition
	publishedAt  map[topicPosition]time.Duration
	pendingCount int
	isPublishing bool
	// startedAt has each message's first delivery to a handler, and finishedAt the first return.
	startedAt, finishedAt map[topicPosition]time.Duration
	repetitionCount       int
	// repeatedSuccessCount leaves out the repetitions of failed calls.
	repeatedSuccessCount int
	tokenHolders         map[shardToken]*groupWorker
	gapCounts            map[wire.ShardID]int
	poisonAttempts       []uint16
	// maxValidAttempt is the highest attempt of any other message.
	maxValidAttempt uint16
	groupModel
	// removals is nil in a scenario with other causes of gaps. A notice then excuses every message of its shards.
	removals *removalModel
}

type shardToken struct {
	shard wire.ShardID
	token wire.Position
}

func newGroupService(s *Simulation) *groupService {
	return &groupService{
		sim: s, maxHandlingTime: time.Millisecond, timeout: 2 * time.Second, publishedAt: make(map[topicPosition]time.Duration),
		startedAt: make(map[topicPosition]time.Duration), finishedAt: make(map[topicPosition]time.Duration),
		tokenHolders: make(map[shardToken]*groupWorker), gapCounts: make(map[wire.ShardID]int),
		groupModel: newGroupModel(), failedTopics: make(map[string]bool),
	}
}

func getMessageKey(message *wire.GroupMessage) topicPosition {
	return topicPosition{string(message.Topic), message.Position}
}

func (g *groupService) isPoison(key topicPosition) bool {
	return (key.topic == g.poisonTopic || g.invalidTopics[key.topic]) && key.position.Sequence == 1
}

// recordStart checks a message that w passes to its handler.
func (g *groupService) recordStart(w *groupWorker, message *wire.GroupMessage) {
	s, key := g.sim, getMessageKey(message)
	holder := g.tokenHolders[shardToken{message.Shard, message.Token}]
	if holder != nil && holder != w && !message.Token.IsZero() {
		s.failf("two workers have the fencing token %s of shard %d", message.Token, message.Shard)
	}
	g.tokenHolders[shardToken{message.Shard, message.Token}] = w
	if g.isPoison(key) {
		g.poisonAttempts = append(g.poisonAttempts, message.Attempt)
	} else {
		g.maxValidAttempt = max(g.maxValidAttempt, message.Attempt)
	}
	if message.Gap == wire.GapNone {
		g.checkOrder(key, w)
		g.checkCallStart(w, message)
		return
	}
	for shard := range message.GetGapShards().All {
		g.gapCounts[shard]++
	}
	// One such notice covers all shards.
	for shard := 0; message.Gap == wire.GapNoCheckpoint && shard < s.config.ShardCount; shard++ {
		g.gapCounts[wire.ShardID(shard)]++
	}
	g.checkNoticeCause(message)
}

func (g *groupService) recordEnd(message *wire.GroupMessage, hasFailed bool) {
	switch _, found := g.finishedAt[getMessageKey(message)]; {
	case hasFailed:
		g.failedTopics[string(message.Topic)] = true
	case message.Gap != wire.GapNone:
		for shard := range message.GetGapShards().All {
			if g.removals != nil {
				g.removals.noticedAt[shard] = g.sim.world.Now()
			}
		}
	case found:
		g.repeatedSuccessCount++
	default:
		g.finishedAt[getMessageKey(message)] = g.sim.world.Now()
	}
}

// checkOrder fails unless a handler has succeeded with the topic's previous message, or has it in the same call.
func (g *groupService) checkOrder(key topicPosition, w *groupWorker) {
	w.batchKeys[key] = true
	if _, found := g.startedAt[key]; found {
		g.repetitionCount++
	} else {
		g.startedAt[key] = g.sim.world.Now()
	}
	for previous := key; previous.position.Sequence > 1; {
		previous.position.Sequence--
		if _, isFinished := g.finishedAt[previous]; isFinished || w.batchKeys[previous] || g.isPoison(previous) {
			return
		}
		if g.wasSavedFromExpiry(previous) {
			return
		}
		if !g.isLossNoticed(previous) {
			g.sim.failf("%v is delivered before %v is handled or has a gap notice", key, previous)
		}
		if g.removals == nil || g.removals.skipped[previous] {
			return
		}
		g.removals.skipped[previous] = true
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
			g.publish(fmt.Sprint("job/", g.sim.random.IntN(groupTopicCount)))
			g.sim.world.Schedule(drawInterval(), publishNext)
		}
	}
	g.sim.world.Schedule(0, publishNext)
}

func (g *groupService) findUnhandled() (key topicPosition, found bool) {
	for _, key := range g.acknowledged {
		_, isFinished := g.finishedAt[key]
		if !isFinished && !g.isPoison(key) && !g.isLossNoticed(key) && !g.wasSavedFromExpiry(key) {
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
	testGroupWithHandler(t, configure, groupHandler{}, scenario)
}

func testGroupWithHandler(t *testing.T, configure func(config *Config), handler groupHandler, scenario func(s *Simulation, g *groupService)) {
	t.Helper()
	testScenario(t, func(config *Config) {
		config.ShardCount = 16
		if configure != nil {
			configure(config)
		}
	}, func(s *Simulation) {
		g := newGroupService(s)
		g.handler = handler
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
		g.checkEqualShares()
	})
}

// checkEqualShares publishes one message to each shard, since the workload's topics may leave a worker's shards empty.
func (g *groupService) checkEqualShares() {
	s := g.sim
	for _, w := range g.workers {
		w.handledCount = 0
	}
	publishedShards := make(map[wire.ShardID]bool)
	for number := 0; len(publishedShards) < s.config.ShardCount; number++ {
		if topic := fmt.Sprint("job/", number); !publishedShards[s.findShard([]byte(topic))] {
			publishedShards[s.findShard([]byte(topic))] = true
			g.publish(topic)
		}
	}
	g.expect(200*time.Millisecond, 0)
	minShare := s.config.ShardCount / len(g.workers)
	for _, w := range g.workers {
		if w.handledCount < minShare || w.handledCount > minShare+1 {
			s.abortf("one of %d workers has handled the messages of %d shards, expected %d or %d",
				len(g.workers), w.handledCount, minShare, minShare+1)
		}
	}
}

func TestGroupMovesTheShareOfAKilledWorker(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		g.workers[0].kill()
		s.runFor(time.Second)
		g.expect(500*time.Millisecond, 2)
	})
}

func runHungWorkerScenario(s *Simulation, g *groupService) {
	g.workers[0].isHung = true
	s.runFor(3 * g.timeout)
	g.expect(g.timeout+100*time.Millisecond, 1)
}

func TestGroupMovesTheShareOfAHungWorker(t *testing.T) { testGroup(t, nil, runHungWorkerScenario) }

// With seed 6, one member takes over several shards with a backlog, so the limit holds only if they take turns.
func TestGroupDeliversTheBacklogsOfMovedShardsInTurns(t *testing.T) {
	testGroup(t, func(config *Config) { config.Seed = 6 }, runHungWorkerScenario)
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

// recordDeadLetters returns a list that receives the topic of each dead letter.
func (g *groupService) recordDeadLetters() *[]string {
	s, topics := g.sim, new([]string)
	reader := s.newClient(s.getGateway(0))
	reader.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(s.getGateway(0)), Driver: &reader.sockets, Random: rand.New(rand.NewPCG(1, 0)),
		HandleEvent: func(event clientcore.Event) {
			if event.Kind == clientcore.EventMessage {
				*topics = append(*topics, string(event.Topic))
			}
		},
	})
	reader.process.Call(func() {
		cursor := sdksubscription.NewFilterCursor(wire.AllShards)
		if _, err := reader.core.SubscribeFilter(wire.FormatDeadLetterTopic(groupName)+"/#", wire.StartEarliest, "", cursor, nil); err != nil {
			s.failf("subscribe to the dead letters: %v", err)
		}
	})
	return topics
}

func TestGroupGivesUpOnlyTheMessageThatKillsItsWorkers(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		topics := g.recordDeadLetters()
		g.poisonTopic = "job/poison"
		for range 3 {
			g.publish(g.poisonTopic)
		}
		s.runFor(2 * time.Second)
		g.finish()
		if expected := []uint16{1, 2, 3, 4, 5}; len(*topics) != 1 || !slices.Equal(g.poisonAttempts, expected) {
			s.abortf("there are %d dead letters after the attempts %v, expected 1 after %v", len(*topics), g.poisonAttempts, expected)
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

func drawGroupHandler(s *Simulation) groupHandler {
	return groupHandler{
		batchSize: chooseOne(s.random, 1, 1, 3, 1000), concurrency: chooseOne(s.random, 1, 1, 4, 64),
		minHandlingTime: chooseOne(s.random, 0, 0, 20*time.Millisecond),
		requestsRetry:   true, failureProbability: chooseOne(s.random, 0, 0, 0.002),
		tracksAssignment: s.random.IntN(2) == 0,
	}
}

func runGroupScenario(s *Simulation) {
	runGroupScenarioWithHandlers(s, func() groupHandler { return drawGroupHandler(s) })
}

func runMixedGroupScenario(s *Simulation) {
	runGroupScenarioWithHandlers(s, func() groupHandler {
		handler := drawGroupHandler(s)
		handler.usesMQTT, handler.retryDelay = s.random.IntN(2) == 0, chooseOne(s.random, 0, 3*time.Second)
		return handler
	})
}

func runGroupScenarioWithHandlers(s *Simulation, drawHandler func() groupHandler) {
	s.waitUntilRepaired()
	g := newGroupService(s)
	g.timeout, g.permitsOverlaps = wire.DefaultGroupTimeout, true
	g.startConfirmedWorker()
	g.startPublishing(s.drawActionInterval)
	var changeWorkers func()
	changeWorkers = func() {
		if !g.isPublishing {
			return
		}
		s.world.Schedule(s.world.DrawDuration(time.Second), changeWorkers)
		if len(g.workers) < 1+s.random.IntN(5) {
			g.startWorkerWithHandler(drawHandler())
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

func TestGroupsUnderFaults(t *testing.T) { testGroupSeeds(t, runGroupScenario) }

func TestGroupsWithMQTTMembersUnderFaults(t *testing.T) { testGroupSeeds(t, runMixedGroupScenario) }

func testGroupSeeds(t *testing.T, scenario func(s *Simulation)) {
	for seed := range *groupSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := DrawConfig(seed)
			config.FaultsDuringStart = false
			if _, err := runScenario(config, nil, scenario); err != nil {
				t.Error(err)
			}
		})
	}
}
