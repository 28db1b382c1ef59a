package egress

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

var testEpoch = wire.MakeEpoch(routetest.Generation, 1)

func makePosition(sequence uint64) wire.Position {
	return wire.Position{Epoch: testEpoch, Sequence: sequence}
}

// makeContent identifies a message, so that a sink can check every delivery.
func makeContent(topic string, sequence uint64) []byte {
	return strconv.AppendUint([]byte(topic+" "), sequence, 10)
}

type mockFeed struct {
	peer link.Session
	id   uint64
}

// mockBroker serves the fixture's topics. It never replays a backlog when a feed opens.
type mockBroker struct {
	*routetest.Node
	fixture *fixture
	feeds   map[string][]mockFeed
	// The messages up to missingCount are not on this replica, and it has not applied the last lagCount.
	missingCount, lagCount uint64
	refusesFeeds           bool
	fetchCount, openCount  int
	// pageDelay is the time for which a fetch result with messages occupies its link.
	pageDelay time.Duration
}

type fixture struct {
	*routetest.Cluster
	test         *testing.T
	brokers      []*mockBroker
	heads        map[string]uint64
	expiredCount uint64
	relayFanOut  int
	nodes        []*egressNode
}

type egressNode struct {
	*routetest.Node
	*Egress
}

// newFixture has three brokers. Broker 1 leads, and broker 2 is the only commit point.
func newFixture(t *testing.T, nodeCount int) *fixture {
	f := &fixture{Cluster: routetest.NewCluster(t, 3, 8), test: t, heads: make(map[string]uint64), relayFanOut: nodeCount}
	for _, node := range f.Brokers {
		broker := &mockBroker{Node: node, fixture: f, feeds: make(map[string][]mockFeed)}
		node.Links.Handle(wire.TypeOpenFeed, broker.handleOpenFeed)
		node.Links.Handle(wire.TypeCloseFeed, broker.handleCloseFeed)
		node.Links.Handle(wire.TypeFetch, broker.handleFetch)
		f.brokers = append(f.brokers, broker)
	}
	for range nodeCount {
		node := f.AddGateway()
		egress := New(Config{Clock: &node.Clock, Links: node.Links, Routes: node.Routes, Network: node.Process, Random: f.Random, Logger: f.Logger})
		node.Tiers = append(node.Tiers, egress)
		f.nodes = append(f.nodes, &egressNode{node, egress})
	}
	f.RunFor(100 * time.Millisecond)
	f.AnnounceRoutes(1, 2)
	return f
}

func (b *mockBroker) getHead(topic string) uint64 { return b.fixture.heads[topic] - b.lagCount }

func (b *mockBroker) countFeeds() (count int) {
	for _, feeds := range b.feeds {
		count += len(feeds)
	}
	return count
}

func (b *mockBroker) removeFeed(peer link.Session, topic string) {
	b.feeds[topic] = slices.DeleteFunc(b.feeds[topic], func(feed mockFeed) bool { return feed.peer == peer || feed.peer.IsClosed() })
}

func (b *mockBroker) handleOpenFeed(peer link.Session, body []byte) error {
	var open wire.OpenFeed
	err := open.Decode(body)
	topic := string(open.Topic)
	b.openCount++
	b.removeFeed(peer, topic)
	switch feeds := b.feeds[topic]; {
	case b.refusesFeeds:
		peer.Send(&wire.FeedClosed{Feed: open.Feed})
	case len(feeds) >= b.fixture.relayFanOut && !open.Direct:
		relay := feeds[b.openCount%len(feeds)].peer.GetInfo()
		peer.Send(&wire.FeedClosed{Feed: open.Feed, Relay: relay.ID, RelayAddress: relay.Address})
	default:
		b.feeds[topic] = append(feeds, mockFeed{peer, open.Feed})
		head := makePosition(b.getHead(topic))
		peer.Send(&wire.FeedOpened{Feed: open.Feed, Cursor: head, Head: head})
	}
	return err
}

func (b *mockBroker) handleCloseFeed(peer link.Session, body []byte) error {
	var closing wire.CloseFeed
	err := closing.Decode(body)
	b.removeFeed(peer, string(closing.Topic))
	return err
}

func (b *mockBroker) handleFetch(peer link.Session, body []byte) error {
	var request wire.Fetch
	err := request.Decode(body)
	b.fetchCount++
	topic, after := string(request.Topic), request.After.Sequence
	result := wire.FetchResult{Request: request.Request, Cursor: makePosition(max(after, b.fixture.expiredCount))}
	switch {
	case after > b.fixture.heads[topic]:
		result.Status = wire.FetchBeyondHead
	case after > b.getHead(topic):
		result.Status = wire.FetchUnavailable
	case after < b.missingCount && !request.AcceptLoss:
		result.Status = wire.FetchNotHere
	case after < b.missingCount:
		result.Gap, result.Cursor = wire.GapLost, makePosition(b.missingCount)
	case result.Cursor != request.After:
		result.Gap = wire.GapExpired
	}
	for sequence := result.Cursor.Sequence + 1; result.Status == wire.FetchServed && sequence <= b.getHead(topic) && len(result.Messages) < 1000; sequence++ {
		result.Messages = wire.AppendBytes32(result.Messages, makeContent(topic, sequence))
	}
	if b.pageDelay > 0 && len(result.Messages) > 0 {
		b.Output = simnet.Bottleneck{Delay: b.pageDelay, PeerAddress: peer.GetInfo().Address}
		b.fixture.Schedule(time.Millisecond, func() { b.Output.Delay = 0 })
	}
	peer.Send(&result)
	return err
}

// publish commits count messages. A paused broker sends them once it resumes.
func (f *fixture) publish(topic string, count int) {
	f.heads[topic] += uint64(count)
	for _, broker := range f.brokers {
		head, feeds := broker.getHead(topic), slices.Clone(broker.feeds[topic])
		broker.Call(func() {
			for _, feed := range feeds {
				for sequence := head - uint64(count) + 1; sequence <= head; sequence++ {
					feed.peer.Send(&wire.FeedMessage{Feed: feed.id, Sequence: sequence, Content: makeContent(topic, sequence)})
				}
			}
		})
	}
	f.RunFor(time.Millisecond)
}

// checkingSink fails the test on any delivery that is out of order or has the wrong content.
type checkingSink struct {
	Subscriber
	test    *testing.T
	node    *egressNode
	cursors map[uint32]uint64
	// credit is the number of messages that the sink still accepts, or negative for no limit.
	credit int
	// events has the confirmations, gaps and failures.
	events []string
}

func (f *fixture) newSink(node *egressNode) *checkingSink {
	sink := &checkingSink{test: f.test, node: node, cursors: make(map[uint32]uint64), credit: -1}
	sink.Sink = sink
	return sink
}

func (s *checkingSink) ConfirmSubscription(subscription *Subscription) {
	s.cursors[subscription.GetID()] = subscription.GetCursor().Sequence
	s.events = append(s.events, fmt.Sprintf("confirmed %d", subscription.GetCursor().Sequence))
}

func (s *checkingSink) DeliverMessage(subscription *Subscription, sequence uint64, content []byte) bool {
	cursor, isConfirmed := s.cursors[subscription.GetID()]
	expected := makeContent(string(s.node.GetTopicName(subscription)), cursor+1)
	if !isConfirmed || sequence != cursor+1 || string(content) != string(expected) {
		s.test.Fatalf("message %d is %q, expected %q after a confirmation (%t)", sequence, content, expected, isConfirmed)
	}
	if s.credit == 0 {
		return false
	}
	s.credit--
	s.cursors[subscription.GetID()] = sequence
	return true
}

func (s *checkingSink) ReportGap(subscription *Subscription, reason wire.GapReason) {
	s.cursors[subscription.GetID()] = subscription.GetCursor().Sequence
	s.events = append(s.events, fmt.Sprintf("%s until %d", reason, subscription.GetCursor().Sequence))
}

func (*checkingSink) AppendPrincipal(buffer []byte) []byte { return buffer }

func (s *checkingSink) FailSubscription(_ *Subscription, _ wire.Status, detail string) {
	s.events = append(s.events, detail)
}

func (s *checkingSink) expectEvents(expected ...string) {
	s.test.Helper()
	if !slices.Equal(s.events, expected) {
		s.test.Fatalf("events = %q, expected %q", s.events, expected)
	}
}

func (f *fixture) addSubscription(sink *checkingSink, id uint32, topic string, start wire.Start, after uint64) {
	f.RunOn(sink.node.Process, func() {
		if err := sink.node.Subscribe(&sink.Subscriber, &wire.Subscribe{ID: id, Start: start, After: makePosition(after), Topic: []byte(topic)}); err != nil {
			f.test.Fatal(err)
		}
	})
}

// subscribe adds a sink with one subscription to the topic "a".
func (f *fixture) subscribe(node *egressNode, start wire.Start, after uint64) *checkingSink {
	sink := f.newSink(node)
	f.addSubscription(sink, 0, "a", start, after)
	return sink
}

func (f *fixture) grantCredit(sink *checkingSink, credit int) {
	f.RunOn(sink.node.Process, func() {
		sink.credit = credit
		sink.node.ResumeSubscriber(&sink.Subscriber)
	})
}

// waitUntilCaughtUp waits until every subscription of the sinks is confirmed and at its topic's head.
func (f *fixture) waitUntilCaughtUp(timeout time.Duration, sinks ...*checkingSink) {
	f.test.Helper()
	f.WaitUntil(timeout, "every subscription at its head", func() bool {
		for _, sink := range sinks {
			for s := range sink.ListSubscriptions() {
				cursor, isConfirmed := sink.cursors[s.id]
				if !isConfirmed || cursor != f.heads[string(sink.node.GetTopicName(s))] {
					return false
				}
			}
		}
		return true
	})
}
