package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// ruleClient interleaves topics with and without a retention rule, and reads their history while faults occur.
type ruleClient struct {
	client
	published map[topicPosition]*rulePublish
}

type rulePublish struct {
	topic                  string
	sentAt, acknowledgedAt time.Duration
}

// ruleRead is one subscription from the earliest message.
type ruleRead struct {
	pattern   string
	delivered map[topicPosition]bool
	gapCount  int
	gapShards [64]bool
}

func (s *Simulation) addRuleClient() *ruleClient {
	r := &ruleClient{client: client{sim: s, process: s.world.StartProcess("rules")}, published: map[topicPosition]*rulePublish{}}
	r.sockets.process, r.process.Machine = r.process, &r.client
	r.core = clientcore.New(clientcore.Config{
		Driver: &r.sockets, HandleEvent: r.handleRuleEvent, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Servers: listAddresses(s.selectNodes(wire.RoleIngress)...),
	})
	return r
}

func (r *ruleClient) handleRuleEvent(event clientcore.Event) {
	switch context := event.Context.(type) {
	case *rulePublish:
		if event.Err == nil {
			context.acknowledgedAt = r.sim.world.Now()
			r.published[topicPosition{context.topic, event.Position}] = context
		}
	case *ruleRead:
		var content wire.Content
		switch {
		case event.Kind == clientcore.EventGap:
			context.gapCount++
			for span := range wire.Spans(event.Content).All() {
				context.gapShards[span.Shard] = true
			}
			if !r.sim.catalog.oracle.hasPermittedLoss() && (event.Reason != wire.GapExpired || context.pattern == "city/+/trip") {
				r.sim.failf("invariant: filter %q got a gap with reason %s", context.pattern, event.Reason)
			}
		case event.Kind != clientcore.EventMessage:
		case content.Decode(event.Content) != nil || !bytes.HasPrefix(content.Payload, event.Topic) || bytes.Contains(content.Payload, []byte{0}):
			r.sim.failf("invariant: the message of %s at %s was delivered with erased content", event.Topic, event.Position)
		default:
			context.delivered[topicPosition{string(event.Topic), event.Position}] = true
		}
	}
}

func (r *ruleClient) publishMessage() {
	random := r.sim.random
	topic := fmt.Sprintf("city/%d/%s", random.IntN(6), chooseOne(random, "location", "location", "trip"))
	request := producer.Request{Topic: []byte(topic), Payload: []byte(topic + strings.Repeat("x", random.IntN(2000))), Context: &rulePublish{topic: topic, sentAt: r.sim.world.Now()}}
	r.process.Call(func() { _, _ = r.core.Publish(r.process.Clock.Now, &request) })
}

func (r *ruleClient) readHistory(pattern string, duration time.Duration) *ruleRead {
	read := &ruleRead{pattern: pattern, delivered: map[topicPosition]bool{}}
	r.process.Call(func() {
		if state, err := r.core.SubscribeFilter(pattern, wire.StartEarliest, "", cursors.NewFilterCursor(wire.AllShards), read); err == nil {
			r.sim.world.Schedule(duration, func() { r.process.Call(func() { r.core.Unsubscribe(state) }) })
		}
	})
	return read
}

// checkHistory publishes for longer than the rule's retention. It then expects the trips since tripsSince, the
// young locations and no old one.
func (r *ruleClient) checkHistory(tripsSince time.Duration) {
	const readDuration = 1500 * time.Millisecond
	s := r.sim
	for range 200 {
		r.publishMessage()
		s.runFor(40 * time.Millisecond)
	}
	startedAt, all, trips := s.world.Now(), r.readHistory("city/#", readDuration), r.readHistory("city/+/trip", readDuration)
	s.runFor(readDuration)
	for key, publish := range r.published {
		isTrip := strings.HasSuffix(key.topic, "trip")
		mustBeKept := isTrip && publish.sentAt >= tripsSince || s.world.Now() < publish.sentAt+wire.MinRuleRetention
		mustBeExpired := !isTrip && publish.sentAt >= tripsSince && startedAt > publish.acknowledgedAt+wire.MinRuleRetention*11/10+time.Second
		if mustBeKept && (!all.delivered[key] || isTrip && !trips.delivered[key]) || mustBeExpired && all.delivered[key] {
			s.abortf("the message %+v from %s has delivered=%t in a read at %s", key, publish.sentAt, all.delivered[key], startedAt)
		}
	}
	if all.gapCount == 0 || all.gapCount > len(trips.delivered)/4 {
		s.abortf("a filter that spans the rule got %d gap notices among %d trips, expected a few", all.gapCount, len(trips.delivered))
	}
}

func TestSlowReaderFromTheEarliestMessageLearnsWhatARuleHasExpired(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 64, 10*time.Minute }, func(s *Simulation) {
		r, reader := s.addRuleClient(), s.addRuleClient()
		publishTo := func(topic string, payloadBytes int) {
			request := producer.Request{Topic: []byte(topic), Payload: []byte(topic + strings.Repeat("x", payloadBytes)), Context: &rulePublish{topic: topic}}
			r.process.Call(func() { _, _ = r.core.Publish(r.process.Clock.Now, &request) })
			s.runFor(2 * time.Millisecond)
		}
		// The first shards' history fills the reader's queue, so the last shard is scanned only after its pause.
		var lastTopic string
		for index := range 600 {
			if topic := fmt.Sprintf("city/%d/location", index); wire.HashToShard([]byte(topic), 64) < 63 {
				publishTo(topic, 10_000)
			} else {
				lastTopic = topic
			}
		}
		// A reader takes messages in the order of their expiry, which the shards stagger by up to 1% of the retention.
		s.runFor(s.config.Retention / 100)
		publishTo(lastTopic, 1)
		read := reader.readHistory("city/+/location", time.Minute)
		s.runUntil(time.Second, func() bool { return len(read.delivered) > 0 })
		reader.sockets.addReadPause(1)
		publishTo(lastTopic, 1)
		s.setLocationRule()
		s.runFor(7 * time.Second)
		reader.sockets.addReadPause(-1)
		s.runFor(3 * time.Second)
		for key := range r.published {
			switch isDelivered := read.delivered[key]; {
			case isDelivered && key.topic == lastTopic:
				s.abortf("the reader got %+v, expected no scan of the last shard before the pause ends", key)
			case !isDelivered && !read.gapShards[wire.HashToShard([]byte(key.topic), 64)]:
				s.abortf("the reader got neither %+v nor a gap notice for its shard", key)
			}
		}
		if !read.gapShards[63] {
			s.abortf("the reader got no gap notice for the message that was published and expired during its pause")
		}
	})
}

func (s *Simulation) setLocationRule() {
	change, err := s.catalog.state.SetRetention(wire.RetentionRule{Filter: "city/+/location", Retention: wire.MinRuleRetention}, 0)
	if err != nil {
		s.abortf("set the retention rule: %v", err)
	}
	s.catalog.commit(change)
}

func TestRetentionRuleHoldsUnderFaults(t *testing.T) {
	testScenario(t, func(config *Config) {
		config.ShardCount, config.Retention, config.ActionInterval = 4, 10*time.Minute, 200*time.Millisecond
		config.FaultPhase, config.FaultInterval, config.MaxFaultDuration = 20*time.Second, time.Second, 2*time.Second
		config.FaultKinds = []FaultKind{FaultKill, FaultKill, FaultPowerOff, FaultPause, FaultIsolate, FaultResetConnections, FaultDrain, FaultCatalogDelay}
	}, func(s *Simulation) {
		r := s.addRuleClient()
		s.setLocationRule()
		for delay := time.Duration(0); delay < s.config.FaultPhase; delay += 20 * time.Millisecond {
			s.world.Schedule(delay, r.publishMessage)
			if delay%time.Second == 0 {
				s.world.Schedule(delay, func() { r.readHistory(chooseOne(s.random, "city/#", "city/+/trip", "city/+/location"), time.Second) })
			}
		}
		s.startWorkload()
		s.runFaults()
		s.waitUntilRepaired()
		s.waitUntilRouted()
		r.checkHistory(0)
	})
}

func TestRetentionRuleAppliesToARecreatedGroup(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = 10 * time.Minute }, func(s *Simulation) {
		r := s.addRuleClient()
		s.setLocationRule()
		r.checkHistory(0)
		for _, n := range s.listMembers()[:2] {
			n.crash(false)
			n.start()
		}
		s.waitUntilRepaired()
		s.runFor(time.Second)
		if generation := s.catalog.state.Shards[0].Generation; generation < 2 {
			s.abortf("the shard has generation %d, expected a re-created group", generation)
		}
		r.checkHistory(s.world.Now())
	})
}
