package egress

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFeedSurvivesItsSource(t *testing.T) {
	for name, fail := range map[string]func(*fixture){
		"killed": func(f *fixture) { f.brokers[1].Kill() },
		"paused and bypassed": func(f *fixture) {
			f.brokers[1].Pause()
			f.AnnounceRoutes(1, 3)
		},
		"closes the feed": func(f *fixture) {
			feed := f.brokers[1].feeds["a"][0]
			f.brokers[1].refusesFeeds, f.brokers[1].feeds["a"] = true, nil
			f.SendFrames(f.Brokers[1], &wire.FeedClosed{Feed: feed.id})
		},
		"skips a message": func(f *fixture) { f.heads["a"]++ },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			sink := f.subscribe(f.nodes[0], wire.StartNext, 0)
			f.waitUntilCaughtUp(time.Second, sink)
			fail(f)
			f.publish("a", 1)
			f.waitUntilCaughtUp(50*time.Millisecond, sink)
			sink.expectEvents("confirmed 0")
		})
	}
}

func TestFeedsMoveToTheFirstCommitPointAndEnd(t *testing.T) {
	f := newFixture(t, 1)
	node, sink := f.nodes[0], f.newSink(f.nodes[0])
	for id := range uint32(600) {
		f.addSubscription(sink, id, fmt.Sprint("topic/", id), wire.StartNext, 0)
	}
	f.AnnounceRoutes(1, 3, 2)
	if f.RunFor(reader.SettleDelay / 2); f.brokers[1].countFeeds() != 600 {
		t.Fatalf("%d feeds stayed on their working source, expected 600", f.brokers[1].countFeeds())
	}
	f.RunFor(reader.SettleDelay)
	if second, third := f.brokers[1].countFeeds(), f.brokers[2].countFeeds(); second != 0 || third != 600 {
		t.Fatalf("brokers 2 and 3 have %d and %d feeds, expected 0 and 600", second, third)
	}
	f.RunOn(node.Process, func() { node.RemoveSubscriber(&sink.Subscriber) })
	f.RunFor(time.Second)
	if count := f.brokers[1].countFeeds() + f.brokers[2].countFeeds(); count != 0 || node.Egress.Poll() != stream.Never {
		t.Fatalf("%d feeds and deadline %s, expected none", count, node.Egress.Poll())
	}
	expectNoState(t, node.Egress)
}

func expectNoState(t *testing.T, e *Egress) {
	t.Helper()
	s := e.GetStatistics()
	usedSlotCount := e.topics.count + e.subscriptions.count + e.subscribers.count + e.topics.spilledNames.count +
		e.topics.histories.count + e.topics.spilledSubscriptions.count + e.topics.relays.count +
		e.topics.sources.count + len(e.topics.byHash)
	if s.TopicCount|s.HotTopicCount|s.SubscriptionCount|s.LaggingCount|s.RelayedTopicCount|usedSlotCount|len(e.fetches.byKey) != 0 {
		t.Fatalf("%d slots, %d fetches and statistics %+v, expected no state", usedSlotCount, len(e.fetches.byKey), s)
	}
}

// newRelayTree has 40 nodes, of which the broker serves 2, so that the tree has three levels.
func newRelayTree(t *testing.T) (*fixture, []*checkingSink) {
	f := newFixture(t, 40)
	f.relayFanOut = 2
	var sinks []*checkingSink
	for _, node := range f.nodes {
		sinks = append(sinks, f.subscribe(node, wire.StartNext, 0))
		f.waitUntilCaughtUp(time.Second, sinks...)
	}
	f.publish("a", 5)
	f.waitUntilCaughtUp(50*time.Millisecond, sinks...)
	if count := f.brokers[1].countFeeds(); count != 2 {
		t.Fatalf("the broker has %d feeds, expected 2", count)
	}
	return f, sinks
}

func TestRelayTreeSurvivesFaults(t *testing.T) {
	for _, test := range []struct {
		name    string
		fail    func(*fixture)
		timeout time.Duration
	}{
		{"relay is killed", func(f *fixture) { f.nodes[0].Kill() }, 100 * time.Millisecond},
		{"relay is paused", func(f *fixture) { f.nodes[0].Pause() }, 2 * time.Second},
		{"source is killed", func(f *fixture) { f.brokers[1].Kill() }, 100 * time.Millisecond},
		{"relay loses the brokers", func(f *fixture) {
			for _, broker := range f.brokers {
				f.Block(broker.Address, f.nodes[0].Address)
			}
		}, 2 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, sinks := newRelayTree(t)
			test.fail(f)
			f.publish("a", 5)
			f.waitUntilCaughtUp(test.timeout, sinks[1:]...)
		})
	}
}

func TestRelayOutlivesItsOwnSubscribers(t *testing.T) {
	f, sinks := newRelayTree(t)
	f.RunFor(3 * time.Minute)
	for len(sinks) > 0 {
		f.RunOn(sinks[0].node.Process, func() { sinks[0].node.Unsubscribe(&sinks[0].Subscriber, 0) })
		sinks = sinks[1:]
		f.publish("a", 1)
		f.waitUntilCaughtUp(50*time.Millisecond, sinks...)
	}
	f.RunFor(time.Second)
	for _, node := range f.nodes {
		expectNoState(t, node.Egress)
	}
}

// TestRandomOperations mixes churn, full sinks and source changes on topics that cross the hot threshold.
func TestRandomOperations(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newFixture(t, 3), rand.New(rand.NewPCG(seed, 0))
			f.relayFanOut = 1
			var sinks []*checkingSink
			for index := range 30 {
				sinks = append(sinks, f.newSink(f.nodes[index%3]))
			}
			for step := range uint32(2500) {
				sink, topic := sinks[random.IntN(len(sinks))], fmt.Sprint("topic/", random.IntN(1+random.IntN(8)))
				switch choice := random.IntN(100); {
				case choice < 40:
					f.addSubscription(sink, step, topic, wire.Start(random.IntN(4)), random.Uint64N(f.heads[topic]+1))
				case choice < 50 && len(sink.subscriptions) > 0:
					id := sink.node.getSubscription(sink.subscriptions[random.IntN(len(sink.subscriptions))]).id
					f.RunOn(sink.node.Process, func() { sink.node.Unsubscribe(&sink.Subscriber, id) })
				case choice < 65:
					f.grantCredit(sink, random.IntN(300)-100)
				case choice < 67:
					f.AnnounceRoutes(1, wire.NodeID(2+random.IntN(2)))
				case choice < 68:
					sink.node.ResetConnections(0.5)
					f.RunFor(time.Duration(random.IntN(200)) * time.Millisecond)
				default:
					f.publish(topic, 1+random.IntN(10))
				}
			}
			for _, sink := range sinks {
				f.grantCredit(sink, -1)
			}
			f.waitUntilCaughtUp(5*time.Second, sinks...)
			for _, sink := range sinks {
				if index := slices.IndexFunc(sink.events, func(event string) bool { return event[0] != 'c' }); index >= 0 {
					t.Fatalf("event %q, expected only confirmations", sink.events[index])
				}
				f.RunOn(sink.node.Process, func() { sink.node.RemoveSubscriber(&sink.Subscriber) })
			}
			f.RunFor(2 * time.Second)
			for _, node := range f.nodes {
				expectNoState(t, node.Egress)
			}
		})
	}
}
