package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// stateClient publishes state, and reads it with a subscription that pauses after each read with a message.
type stateClient struct {
	*client
	state         *clientcore.Subscription
	pauseDuration time.Duration
	isPaused      bool
	// sequences has each topic's messages, and under "" a 0 for each gap notice.
	sequences   map[string][]uint64
	markerCount int
	// successorNoticeCount is the number of notices with IsBeforeSubscribe.
	successorNoticeCount int
	// ignoresRestarts drops the notices with wire.GapRestart, which only a test that restarts the cluster expects.
	ignoresRestarts bool
}

func (s *Simulation) addStateClient(pauseDuration time.Duration) *stateClient {
	c := &stateClient{client: &client{sim: s, process: s.world.StartProcess("state")}, pauseDuration: pauseDuration, sequences: make(map[string][]uint64)}
	c.sockets.process, c.process.Machine = c.process, c.client
	c.core = clientcore.New(clientcore.Config{
		Driver: &c.sockets, HandleEvent: c.handleStateEvent, Random: s.random, Servers: listAddresses(s.selectNodes(wire.RoleEgress)...),
	})
	return c
}

func (c *stateClient) publishState(topic string, flags wire.PublishFlags, payloadBytes int) {
	c.process.Call(func() {
		_, _ = c.core.Publish(c.process.Clock.Now, &producer.Request{Topic: []byte(topic), Flags: flags, Payload: make([]byte, payloadBytes)})
	})
}

func (c *stateClient) subscribeToState() {
	c.process.Call(func() {
		c.state, _ = c.core.SubscribeFilter("state/#", wire.StartRetained, "", cursors.NewFilterCursor(wire.AllShards), c)
		c.state.RequestSuccessors()
	})
}

func (c *stateClient) handleStateEvent(event clientcore.Event) {
	switch event.Kind {
	case clientcore.EventMessage, clientcore.EventGap:
		if c.ignoresRestarts && event.Reason == wire.GapRestart {
			return
		}
		c.sequences[string(event.Topic)] = append(c.sequences[string(event.Topic)], event.Position.Sequence)
		if event.IsBeforeSubscribe {
			c.successorNoticeCount++
		}
		if !c.isPaused {
			c.isPaused = true
			c.sim.world.Schedule(0, func() { c.setPaused(true) })
			c.sim.world.Schedule(c.pauseDuration, func() { c.setPaused(false) })
		}
	case clientcore.EventRetainedEnd:
		c.markerCount++
	}
}

func (c *stateClient) setPaused(isPaused bool) {
	c.isPaused = isPaused
	c.process.Call(func() { c.core.SetPaused(c.state, isPaused) })
}

func listSequences(first, last uint64) (sequences []uint64) {
	for sequence := first; sequence <= last; sequence++ {
		sequences = append(sequences, sequence)
	}
	return sequences
}

// The successors span several pages, and each retained message is replaced while they are read.
func TestRetainedMessageIsFollowedByEveryLaterOne(t *testing.T) {
	const topicCount, successorCount = 6, 60
	testScenario(t, func(config *Config) { config.ShardCount = 2 }, func(s *Simulation) {
		c := s.addStateClient(20 * time.Millisecond)
		publishToAll := func(flags wire.PublishFlags) {
			for index := range topicCount {
				c.publishState(fmt.Sprint("state/", index), flags, 4000)
			}
			s.runFor(10 * time.Millisecond)
		}
		publishToAll(0)
		publishToAll(wire.PublishRetain)
		for range successorCount {
			publishToAll(0)
		}
		s.runFor(time.Second)
		c.subscribeToState()
		s.runUntil(time.Second, func() bool { return len(c.sequences) > 0 })
		publishToAll(0)
		publishToAll(wire.PublishRetain)
		s.runFor(5 * time.Second)
		const lastSequence = successorCount + 4
		startedCount := 0
		for index := range topicCount {
			// A topic that was not reached before its replacement starts at the subscription's cursor.
			switch received := c.sequences[fmt.Sprint("state/", index)]; {
			case slices.Equal(received, listSequences(2, lastSequence)):
				startedCount++
			case !slices.Equal(received, listSequences(lastSequence-1, lastSequence)):
				s.abortf("topic %d has the sequences %v, expected 2 or %d to %d", index, received, lastSequence-1, lastSequence)
			}
		}
		if startedCount == 0 || c.markerCount != 1 || len(c.sequences[""]) > 0 {
			s.abortf("startedCount=%d, markerCount=%d and %d notices, expected at least 1, 1 and none", startedCount, c.markerCount, len(c.sequences[""]))
		}
	})
}

func TestExpiredSuccessorOfARetainedMessageIsAGap(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = 4 * time.Second }, func(s *Simulation) {
		c := s.addStateClient(time.Millisecond)
		c.publishState("state/1", wire.PublishRetain, 1)
		for range 2 {
			c.publishState("state/1", 0, 1)
			s.runFor(3 * time.Second)
		}
		c.subscribeToState()
		s.runFor(500 * time.Millisecond)
		if received := c.sequences["state/1"]; !slices.Equal(received, []uint64{1, 3}) || len(c.sequences[""]) == 0 {
			s.abortf("received the sequences %v and %d notices, expected 1 and 3, and a notice", received, len(c.sequences[""]))
		}
	})
}

func TestRetainedEndReachesASubscriberThatStaysBehind(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 8, 20*time.Second }, func(s *Simulation) {
		c := s.addStateClient(100 * time.Millisecond)
		for step := range 1000 {
			c.publishState(fmt.Sprint("state/", step%16), wire.PublishRetain, 8000)
			s.runFor(10 * time.Millisecond)
			if step == 50 {
				c.subscribeToState()
			}
		}
		if c.markerCount != 1 {
			s.abortf("markerCount = %d after %d messages of one topic, expected 1", c.markerCount, len(c.sequences["state/0"]))
		}
	})
}

func TestInheritedRetainedMessageIsFollowedByALossNotice(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		c := s.addStateClient(time.Millisecond)
		c.publishState("state/1", wire.PublishRetain, 1)
		c.publishState("state/1", 0, 1)
		s.runFor(time.Second)
		for _, n := range s.listMembers()[:2] {
			n.crash(false)
			n.start()
		}
		s.waitUntilRepaired()
		s.runFor(time.Second)
		c.subscribeToState()
		s.runFor(time.Second)
		if received := c.sequences["state/1"]; !slices.Equal(received, []uint64{1}) || len(c.sequences[""]) < 2 {
			s.abortf("received the sequences %v and %d notices, expected 1, and two", received, len(c.sequences[""]))
		}
	})
}

func TestInheritedRetainedMessageWithoutASuccessorNeedsNoNewSubscription(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		c := s.addStateClient(time.Millisecond)
		c.publishState("state/1", 0, 1)
		c.publishState("state/1", wire.PublishRetain, 1)
		// The second re-creation inherits from the first, and the single restarts pass the state through snapshots.
		members := s.listMembers()
		for _, restarted := range [][]*node{members[:2], members[:1], members[1:2], members[2:], members[:2]} {
			s.runFor(time.Second)
			for _, n := range restarted {
				n.crash(false)
				n.start()
			}
			s.runFor(time.Second)
			s.waitUntilRepaired()
		}
		c.subscribeToState()
		s.runFor(time.Second)
		// The only notice is that of the mark, which has IsBeforeSubscribe.
		received, noticeCount := c.sequences["state/1"], len(c.sequences[""])
		if !slices.Equal(received, []uint64{2}) || noticeCount != 1 || c.successorNoticeCount != 1 || c.markerCount != 1 {
			s.abortf("received the sequences %v, %d notices (%d with IsBeforeSubscribe) and %d markers, expected 2 and one each",
				received, noticeCount, c.successorNoticeCount, c.markerCount)
		}
		// A successor shows that the topic has such messages, and the survivor may have missed one.
		later := s.addStateClient(time.Millisecond)
		later.publishState("state/1", 0, 1)
		s.runFor(time.Second)
		later.subscribeToState()
		s.runFor(time.Second)
		received, noticeCount = later.sequences["state/1"], len(later.sequences[""])-later.successorNoticeCount
		if !slices.Equal(received, []uint64{2, 1}) || noticeCount != 1 {
			s.abortf("received the sequences %v and %d other notices, expected 2 and 1, and one", received, noticeCount)
		}
	})
}

func TestMessageExpiryOmitsNoSuccessorOfARetainedMessage(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		c := s.addStateClient(time.Millisecond)
		c.publishState("state/1", wire.PublishRetain, 1)
		c.process.Call(func() {
			request := producer.Request{Topic: []byte("state/1"), Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, "1")}
			_, _ = c.core.Publish(c.process.Clock.Now, &request)
		})
		c.publishState("state/1", 0, 1)
		s.runFor(3 * time.Second)
		c.subscribeToState()
		s.runFor(time.Second)
		if received := c.sequences["state/1"]; !slices.Equal(received, listSequences(1, 3)) {
			s.abortf("received the sequences %v, expected 1 to 3", received)
		}
	})
}
