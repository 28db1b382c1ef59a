package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// latestSubscriber is an application with one latest-only subscription, whose handler takes up to maxHandlerDuration.
type latestSubscriber struct {
	*client
	pattern            string
	servers            []*node
	maxHandlerDuration time.Duration
	state              *clientcore.Subscription
	// position and cursor cover what the handler has processed, and start the subscription of the next process.
	position wire.Position
	cursor   *cursors.FilterCursor
	// queued has the events that await the handler, and last each topic's last position in any process.
	queued fifo.Queue[clientcore.Event]
	last   map[string]wire.Position
	// mayRepeat has the topics without a message in this process. A cursor can precede their last one.
	mayRepeat             map[string]bool
	messageCount          int
	hasLoss, isConfirmed  bool
	handleMessage         func(event *clientcore.Event)
	maxQueuedCountOfTopic int
}

func (s *Simulation) startLatestSubscriber(pattern string, servers ...*node) *latestSubscriber {
	l := &latestSubscriber{
		client: &client{sim: s}, pattern: pattern, servers: servers, cursor: cursors.NewFilterCursor(wire.AllShards),
		last: make(map[string]wire.Position),
	}
	l.startProcess()
	return l
}

func (l *latestSubscriber) stopProcess() {
	stopped := l.client
	l.client = &client{sim: l.sim}
	stopped.process.Call(func() { stopped.core.Close(stopped.process.Clock.Now, os.ErrClosed) })
}

func (l *latestSubscriber) startProcess() {
	s, c := l.sim, l.client
	c.process = s.world.StartProcess(fmt.Sprintf("latest-%d", s.random.Uint64()))
	c.sockets.process, c.process.Machine = c.process, c
	l.queued, l.mayRepeat = fifo.Queue[clientcore.Event]{}, make(map[string]bool)
	for topic := range l.last {
		l.mayRepeat[topic] = filter.HasWildcard(l.pattern)
	}
	c.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(l.servers...), Driver: &c.sockets, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		HandleEvent: func(event clientcore.Event) {
			if l.client == c && event.Context != nil {
				l.queueEvent(event)
			}
		},
	})
	var err error
	switch {
	case filter.HasWildcard(l.pattern):
		l.state, err = c.core.SubscribeFilter(l.pattern, wire.StartEarliest, "", l.cursor.Clone(), l)
	case l.position.IsZero():
		l.state, err = c.core.Subscribe(l.pattern, wire.StartLatest, wire.Position{}, l)
	default:
		l.state, err = c.core.Subscribe(l.pattern, wire.StartAfter, l.position, l)
	}
	if err != nil {
		s.abortf("subscribe to %q: %v", l.pattern, err)
	}
	l.state.RequestLatestOnly()
	c.process.Call(func() {})
}

func (l *latestSubscriber) queueEvent(event clientcore.Event) {
	if event.Kind == clientcore.EventSubscriptionEnded {
		if !isOutage(event.Err) {
			l.sim.failf("the latest-only subscription to %q ended: %v", l.pattern, event.Err)
		}
		l.stopProcess()
		l.sim.world.Schedule(100*time.Millisecond, l.startProcess)
		return
	}
	event.Content, event.Topic = slices.Clone(event.Content), slices.Clone(event.Topic)
	if event.Kind == clientcore.EventMessage {
		if len(event.Topic) == 0 {
			event.Topic = []byte(l.pattern)
		}
		count := 1
		for index := range l.queued.Len() {
			if slices.Equal(l.queued.Get(index).Topic, event.Topic) {
				count++
			}
		}
		l.maxQueuedCountOfTopic = max(l.maxQueuedCountOfTopic, count)
	}
	if l.queued.Push(event); l.queued.Len() == 1 {
		l.scheduleHandler()
	}
}

func (l *latestSubscriber) scheduleHandler() {
	c, duration := l.client, time.Duration(0)
	if l.maxHandlerDuration > 0 && l.queued.Get(0).Kind == clientcore.EventMessage {
		duration = c.sim.world.DrawDuration(l.maxHandlerDuration)
	}
	c.sim.world.Schedule(duration, func() {
		c.process.Call(func() {
			if l.client != c {
				return
			}
			event := l.queued.Pop()
			if l.processEvent(&event); event.NeedsAcknowledgment {
				c.core.AcknowledgeEvent(l.state)
			}
			if l.queued.Len() > 0 {
				l.scheduleHandler()
			}
		})
	})
}

func (l *latestSubscriber) processEvent(event *clientcore.Event) {
	spans := wire.Spans(event.Content)
	switch event.Kind {
	case clientcore.EventMessage:
		topic := string(event.Topic)
		if last := l.last[topic]; event.Position.Before(last) || (event.Position == last && !l.mayRepeat[topic]) {
			l.sim.failf("latest-only %q got position %s of topic %q after %s", l.pattern, event.Position, topic, last)
		}
		l.last[topic], l.mayRepeat[topic], spans = event.Position, false, wire.Spans(nil).Add(event.Span)
		if l.messageCount++; l.handleMessage != nil {
			l.handleMessage(event)
		}
	case clientcore.EventGap:
		l.hasLoss = true
		// A gateway without any route guesses the generation, whose scan reports a loss.
		hasGuess := slices.ContainsFunc(slices.Collect(l.cursor.ListCursors(nil).All()), func(cursor wire.Span) bool {
			return cursor.Generation == 1
		})
		if event.Reason != wire.GapLost || (!l.sim.mayHaveGap(wire.GapLost) && l.sim.config.ShutdownCount == 0 && !hasGuess) {
			l.sim.failf("latest-only %q got the gap %v", l.pattern, event.Reason)
		}
	case clientcore.EventSubscribed:
		l.isConfirmed = true
	default:
	}
	if l.position.Before(event.Position) {
		l.position = event.Position
	}
	l.cursor.AdvanceAll(spans)
}

// latestScenario publishes bursts beside latest-only subscribers that are slow, pause and restart.
type latestScenario struct {
	*Simulation
	subscribers []*latestSubscriber
	// newest has each topic's highest acknowledged position.
	newest       map[string]wire.Position
	pendingCount int
}

func (s *latestScenario) drawTopic() string {
	return fmt.Sprint("city/", s.random.IntN(3), chooseOne(s.random, "/location", "/location", "/price"))
}

func (s *latestScenario) runAction() {
	switch choice := s.random.IntN(30); {
	case len(s.subscribers) == 0 || (choice < 3 && len(s.subscribers) < 6):
		pattern := chooseOne(s.random, s.drawTopic(), s.drawTopic(), "city/1/#", "city/+/location", "city/#")
		added := s.startLatestSubscriber(pattern, s.selectNodes(wire.RoleEgress)...)
		added.maxHandlerDuration = chooseOne(s.random, 0, 5*time.Millisecond, 300*time.Millisecond)
		s.subscribers = append(s.subscribers, added)
	case choice < 5:
		if l := chooseOne(s.random, s.subscribers...); l.process != nil {
			l.stopProcess()
			s.world.Schedule(s.world.DrawDuration(3*time.Second), l.startProcess)
		}
	case choice < 8:
		if l := chooseOne(s.random, s.subscribers...); l.process != nil {
			l.process.ResetConnections(1)
		}
	}
	for range 1 + s.random.IntN(8) {
		topic, payloadBytes := s.drawTopic(), s.random.IntN(min(s.config.MaxPayloadBytes, 3000))
		s.pendingCount++
		chooseOne(s.random, s.clients...).publish(topic, payloadBytes, func(position wire.Position, err error) {
			if s.pendingCount--; err == nil && s.newest[topic].Before(position) {
				s.newest[topic] = position
			}
		})
	}
}

// findOutdated returns a topic whose newest message a subscriber lacks without a notice.
func (s *latestScenario) findOutdated() (description string) {
	for _, l := range s.subscribers {
		for topic, newest := range s.newest {
			if !l.hasLoss && filter.Match([]byte(l.pattern), []byte(topic)) && l.last[topic].Before(newest) {
				return fmt.Sprintf("%q has position %s of topic %q, expected %s", l.pattern, l.last[topic], topic, newest)
			}
		}
	}
	return ""
}

func runLatestScenario(simulation *Simulation) {
	s := &latestScenario{Simulation: simulation, newest: make(map[string]wire.Position)}
	s.waitUntilRepaired()
	s.publishUntilAcknowledged(s.clients[0], "city")
	isRunning := true
	var repeatAction func()
	repeatAction = func() {
		if isRunning {
			s.world.Schedule(s.drawActionInterval(), repeatAction)
			s.runAction()
		}
	}
	s.world.Schedule(0, repeatAction)
	for range s.config.ShutdownCount {
		s.restartCluster()
	}
	s.runFaults()
	isRunning = false
	s.waitUntilRepaired()
	s.pollUntil(3*wire.MaxRetryAge, func() bool { return s.pendingCount == 0 })
	// A subscriber that starts after a loss gets no notice of it, and an expiry has none.
	isSaved := s.config.ShutdownCount == 0 || s.config.Broker.Save.Mode == broker.SaveAll
	if s.config.Retention < s.world.Now()+time.Minute || s.catalog.oracle.hasPermittedLoss() || !isSaved {
		s.runFor(4 * time.Second)
		clear(s.newest)
		for _, l := range s.subscribers {
			l.hasLoss, l.maxHandlerDuration = false, 0
		}
		s.pollUntil(livenessTimeout, func() bool {
			return !slices.ContainsFunc(s.subscribers, func(l *latestSubscriber) bool { return !l.isConfirmed })
		})
		s.runFor(4 * time.Second)
		for range 4 {
			topic := s.drawTopic()
			s.newest[topic] = s.publishUntilAcknowledged(s.clients[0], topic)
		}
	}
	if !s.pollUntil(livenessTimeout, func() bool { return s.findOutdated() == "" }) {
		s.abortf("liveness: %s", s.findOutdated())
	}
}

func TestLatestOnlySeeds(t *testing.T) {
	runSeedsWith(t, *seedCount/3, runLatestScenario, func(seed uint64) Config {
		config := DrawConfig(seed)
		config.FaultsDuringStart, config.IsUpgrading, config.RunawayKind = false, false, ""
		config.FaultKinds = slices.DeleteFunc(config.FaultKinds, func(kind FaultKind) bool {
			return kind == FaultRunaway || kind == FaultPurge
		})
		if seed%2 == 0 {
			config.ShardKeys, _ = wire.ParseShardKeys("city/+")
		}
		if seed%7 == 0 {
			return addShutdowns(config)
		}
		return config
	})
}

// publishAtRate publishes 200 bytes to the topics in turn, until the returned function is called.
func (s *Simulation) publishAtRate(perSecond int, topics ...string) (stop func()) {
	isRunning, count := true, 0
	var publishNext func()
	publishNext = func() {
		if count++; isRunning {
			s.clients[0].publish(topics[count%len(topics)], 200, nil)
			s.world.Schedule(time.Second/time.Duration(perSecond), publishNext)
		}
	}
	publishNext()
	return func() { isRunning = false }
}

func TestLatestOnlyKeepsLocationsAndEventsFreshAt64Kilobits(t *testing.T) {
	for pattern, topicCount := range map[string]int{"trip/0/location": 1, "trip/0/#": 1, "trip/+/location": 60} {
		t.Run(pattern, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.ShardCount = 6 }, func(s *Simulation) {
				gateway := s.getGateway(0)
				rider := s.startLatestSubscriber(pattern, gateway)
				gateway.process.Output = simnet.Bottleneck{
					BytesPerSecond: 8000, Delay: 50 * time.Millisecond, PeerAddress: rider.process.Address, IncludesClients: true,
				}
				var topics []string
				for index := range topicCount {
					topics = append(topics, fmt.Sprintf("trip/%d/location", index))
				}
				rider.handleMessage = func(event *clientcore.Event) {
					age := time.Duration(s.world.GetUnixMicro()-wire.ReadTimestamp(event.Content)) * time.Microsecond
					// A topic's newest message is as old as the interval between its publishes.
					if limit := time.Second + time.Duration(topicCount-1)*time.Second/60; age >= limit {
						s.failf("a location of %q is %s old, expected less than %s", event.Topic, age, limit)
					}
				}
				stop := s.publishAtRate(60, topics...)
				// An event on the same connection must arrive within 1 s, of which the delay and its own bytes take 0.1 s.
				for range 400 {
					s.runFor(50 * time.Millisecond)
					if delay := gateway.process.Output.GetQueueDelay(s.world.Now()); delay > 900*time.Millisecond {
						s.abortf("the link queues for %s, expected at most 900ms", delay)
					}
				}
				stop()
				if len(rider.last) != topicCount || rider.messageCount < 200 {
					s.abortf("%d messages of %d topics arrived, expected at least 200 of %d",
						rider.messageCount, len(rider.last), topicCount)
				}
			})
		})
	}
}

func TestLatestOnlyHasOneUnacknowledgedMessageAndResumesWithOnePerTopic(t *testing.T) {
	for pattern, expectedCount := range map[string]int{"trip/1/location": 1, "trip/1/#": 2, "trip/#": 3} {
		t.Run(pattern, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.ShardCount = 3 }, func(s *Simulation) {
				topics := []string{"trip/1/location", "trip/1/price", "trip/2/location"}
				publishBurst := func() {
					stop := s.publishAtRate(300, topics...)
					s.runFor(3 * time.Second)
					stop()
					s.runFor(2 * time.Second)
				}
				publishBurst()
				rider := s.startLatestSubscriber(pattern, s.getGateway(0))
				rider.maxHandlerDuration = 200 * time.Millisecond
				if s.runFor(2 * time.Second); rider.messageCount != expectedCount {
					s.abortf("the start has %d messages, expected %d", rider.messageCount, expectedCount)
				}
				if publishBurst(); rider.maxQueuedCountOfTopic != 1 {
					s.abortf("%d messages of one topic awaited the handler, expected 1", rider.maxQueuedCountOfTopic)
				}
				rider.stopProcess()
				publishBurst()
				rider.messageCount, rider.servers = 0, []*node{s.getGateway(1)}
				rider.startProcess()
				s.runFor(2 * time.Second)
				if newest := rider.last[topics[0]]; rider.messageCount != expectedCount || newest.Sequence < 900 {
					s.abortf("the resume has %d messages up to %s, expected %d up to the newest",
						rider.messageCount, newest, expectedCount)
				}
			})
		})
	}
}

// An MQTT session's cursors are as old as its last save, so the subscriber has had messages after them.
func TestLatestOnlyResumeFromAnOldCursorTakesNoMessageFromALaggingReplica(t *testing.T) {
	for _, pattern := range []string{"trip/1", "trip/+"} {
		t.Run(pattern, func(t *testing.T) {
			testScenario(t, nil, func(s *Simulation) {
				publisher, gateway := s.newClient(s.getGateway(0)), s.getGateway(1)
				rider := s.startLatestSubscriber(pattern, s.getGateway(0))
				s.mustPublish(publisher, "trip/1")
				s.runFor(time.Second)
				oldPosition, oldCursor := rider.position, rider.cursor.Clone()
				s.mustPublish(publisher, "trip/1")
				neighbor := s.startLatestSubscriber(pattern, gateway)
				s.runFor(time.Second)
				// The second gateway is left with one follower, which gets no further entry.
				members := s.listMembers()
				lagging, others := members[1], []*node{members[0], members[2]}
				heal := s.blockTraffic(listAddresses(others...), listAddresses(lagging), false)
				for _, other := range others {
					other.process.Output = simnet.Bottleneck{Delay: 800 * time.Millisecond, PeerAddress: gateway.info.Address}
				}
				newest := s.mustPublish(publisher, "trip/1")
				if !s.runUntil(time.Second, func() bool { return rider.last["trip/1"] == newest }) {
					s.abortf("the first gateway has not delivered position %s", newest)
				}
				if neighbor.last["trip/1"] == newest {
					s.abortf("the second gateway has position %s already, expected it to lag", newest)
				}
				rider.stopProcess()
				rider.position, rider.cursor, rider.servers = oldPosition, oldCursor, []*node{gateway}
				rider.startProcess()
				rider.mayRepeat["trip/1"] = true
				s.runFor(3 * time.Second)
				heal()
				for _, other := range others {
					other.process.Output = simnet.Bottleneck{}
				}
			})
		})
	}
}
