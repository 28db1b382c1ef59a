package filterfeed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

// The fixture has one shard, whose message n occupies the offsets from n-1 to n.
func makeSpan(startOffset, endOffset uint64) wire.Span {
	return wire.Span{Generation: routetest.Generation, StartOffset: startOffset, EndOffset: endOffset}
}

func makeMessage(feedID uint32, number uint64) *wire.FilterMessage {
	return &wire.FilterMessage{ID: feedID, Span: makeSpan(number-1, number), Position: wire.Position{Epoch: 1, Sequence: number}, Topic: []byte("a")}
}

// mockBroker serves one feed, and scans of up to 10 messages.
type mockBroker struct {
	*routetest.Node
	fixture *fixture
	// feedPeer is nil unless the feed is open.
	feedPeer link.Session
	feedID   uint32
	// The messages up to missingCount are not on this replica.
	missingCount uint64
	// A replica without a leader accepts feeds, but gets no messages.
	refusesFeeds, hasNoLeader bool
	openCount                 int
	// scanHandler answers the scans if it is set.
	scanHandler func(peer link.Session, request *wire.Scan)
}

type fixture struct {
	*routetest.Cluster
	test    *testing.T
	brokers []*mockBroker
	gateway *routetest.Node
	feeds   *Feeds
	head    uint64
}

// newFixture has three brokers. Broker 1 leads, and broker 2 is the only commit point.
func newFixture(t *testing.T) *fixture { return newShardedFixture(t, 1) }

// newShardedFixture has further shards, which its brokers never answer for.
func newShardedFixture(t *testing.T, shardCount int) *fixture {
	f := &fixture{Cluster: routetest.NewCluster(t, 3, shardCount), test: t}
	for _, node := range f.Brokers {
		broker := &mockBroker{Node: node, fixture: f}
		node.Links.Handle(wire.TypeUpdateFilterFeed, broker.handleUpdate)
		node.Links.Handle(wire.TypeScan, broker.handleScan)
		node.Links.Handle(wire.TypeOrderedScan, broker.handleOrderedScan)
		f.brokers = append(f.brokers, broker)
	}
	f.gateway = f.AddGateway()
	f.feeds = New(Config{Clock: &f.gateway.Clock, Links: f.gateway.Links, Routes: f.gateway.Routes, Network: f.gateway.Process})
	f.gateway.Tiers = append(f.gateway.Tiers, f.feeds)
	f.RunFor(100 * time.Millisecond)
	f.AnnounceRoutes(1, 2)
	f.RunFor(2 * time.Second)
	return f
}

func (b *mockBroker) handleUpdate(peer link.Session, body []byte) error {
	var update wire.UpdateFilterFeed
	err := update.Decode(body)
	b.feedPeer = nil
	if len(update.Added) > 0 {
		b.openCount++
		b.feedPeer, b.feedID = peer, update.ID
		if b.refusesFeeds {
			b.closeFeed()
		} else {
			peer.Send(&wire.FilterProgress{ID: update.ID, Kind: wire.ProgressWatermark, Spans: wire.Spans(nil).Add(makeSpan(b.fixture.head, b.fixture.head))})
		}
	}
	return err
}

func (b *mockBroker) closeFeed() {
	b.feedPeer.Send(&wire.FilterProgress{ID: b.feedID, Kind: wire.ProgressClosure, Spans: wire.Spans(nil).Add(wire.Span{})})
	b.feedPeer = nil
}

// handleOrderedScan defers no message.
func (b *mockBroker) handleOrderedScan(peer link.Session, body []byte) error {
	var request wire.OrderedScan
	if err := request.Decode(body); err != nil {
		return err
	}
	return b.handleScan(peer, request.Scan.Append(nil)[wire.HeaderBytes:])
}

func (b *mockBroker) handleScan(peer link.Session, body []byte) error {
	var request wire.Scan
	err := request.Decode(body)
	if b.scanHandler != nil {
		b.scanHandler(peer, &request)
		return err
	}
	start := max(request.Cursor.Offset, b.missingCount)
	result := wire.ScanResult{Range: makeSpan(start, min(start+10, b.fixture.head))}
	if start != request.Cursor.Offset {
		result.Gap = wire.GapLost
	}
	if result.Gap == wire.GapLost && !request.AcceptLoss {
		result = wire.ScanResult{Status: wire.FetchNotHere}
	}
	for number := start + 1; number <= result.Range.EndOffset; number++ {
		result.Messages = makeMessage(0, number).Append(result.Messages)
	}
	peer.Send(&result)
	return err
}

// publish commits count messages. A paused broker sends them once it resumes.
func (f *fixture) publish(count uint64) {
	first, last := f.head+1, f.head+count
	f.head = last
	for _, b := range f.brokers {
		b.Call(func() {
			for number := first; number <= last && b.feedPeer != nil && !b.hasNoLeader; number++ {
				b.feedPeer.Send(makeMessage(b.feedID, number))
			}
		})
	}
	f.RunFor(time.Millisecond)
}

// checkingSink fails the test on a message that does not follow its cursor.
type checkingSink struct {
	test         *testing.T
	subscription *Subscription
	cursor       uint64
	// credit is the number of messages that the sink still accepts, or negative for no limit.
	credit int
	// events has the gaps and failures.
	events []string
}

func (s *checkingSink) HandleFilterMessage(message wire.FilterMessage) bool {
	if message.Position.Sequence != s.cursor+1 {
		s.test.Fatalf("received message %d, expected %d", message.Position.Sequence, s.cursor+1)
	}
	if s.credit == 0 {
		return false
	}
	s.credit--
	s.cursor++
	return true
}

func (s *checkingSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	for span := range progress.Spans.All() {
		if progress.Kind == wire.ProgressGap {
			s.cursor = span.EndOffset
			s.events = append(s.events, fmt.Sprintf("%s until %d", progress.Gap, s.cursor))
		}
	}
	return true
}

func (s *checkingSink) HandleFilterFailure(err *RequestError) {
	s.events = append(s.events, err.Detail)
}

func (s *checkingSink) expectEvents(expected ...string) {
	s.test.Helper()
	if !slices.Equal(s.events, expected) {
		s.test.Fatalf("events = %q, expected %q", s.events, expected)
	}
}

// subscribeAfter resumes the filter "#" after the message with the number cursor.
func (f *fixture) subscribeAfter(cursor uint64, credit int) *checkingSink {
	sink := &checkingSink{test: f.test, cursor: cursor, credit: credit}
	request := wire.SubscribeFilter{
		Start: wire.StartEarliest, Filter: []byte("#"), Partition: wire.AllShards, Cursors: wire.Spans(nil).Add(makeSpan(cursor, cursor)),
	}
	f.RunOn(f.gateway.Process, func() {
		var err *RequestError
		if sink.subscription, err = f.feeds.Subscribe(sink, "", &request); err != nil {
			f.test.Fatal(err)
		}
	})
	f.RunFor(10 * time.Millisecond)
	return sink
}

func (f *fixture) grantCredit(sink *checkingSink, credit int) {
	f.RunOn(f.gateway.Process, func() {
		sink.credit = credit
		sink.subscription.Resume()
	})
}

func (f *fixture) waitUntilCaughtUp(timeout time.Duration, sink *checkingSink) {
	f.test.Helper()
	f.WaitUntil(timeout, "the subscription at the head", func() bool { return sink.cursor == f.head })
}
