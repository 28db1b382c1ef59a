package filterfeed

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

// queueingBroker answers each scan after a delay. Each shard's stream grows by one message per call of publish.
type queueingBroker struct {
	*mockBroker
	delay time.Duration
	// The filter matches messages of messageBytes, or none if content is nil.
	content []byte
	// answeredCount and answeredBytes describe the results so far.
	answeredCount, answeredBytes int
	head                         uint64
	answers                      []func()
	dueTimes                     []time.Duration
}

const (
	messageBytes       = 16 << 10
	backlogBytes       = 1000 * messageBytes
	messagesPerResult  = maxScanCostBytes / messageBytes
	queueingShardCount = 256
)

type acceptingSink struct{ checkingSink }

func (*acceptingSink) HandleFilterMessage(wire.FilterMessage) bool { return true }

// startCatchUp resumes a subscription that is backlogBytes behind in each shard.
func startCatchUp(t *testing.T, content []byte) *queueingBroker {
	request := wire.SubscribeFilter{Start: wire.StartEarliest, Filter: []byte("#"), Partition: wire.AllShards}
	for shard := range wire.ShardID(queueingShardCount) {
		request.Cursors = request.Cursors.Add(wire.Span{Shard: shard, Generation: routetest.Generation})
	}
	return startQueueingBroker(t, content, func(feeds *Feeds) *RequestError {
		_, err := feeds.Subscribe(new(acceptingSink), "", &request)
		return err
	})
}

// startQueueingBroker reports a head of backlogBytes in each shard to the feed that subscribe opens.
func startQueueingBroker(t *testing.T, content []byte, subscribe func(*Feeds) *RequestError) *queueingBroker {
	f := newShardedFixture(t, queueingShardCount)
	b := &queueingBroker{mockBroker: f.brokers[1], content: content, head: backlogBytes}
	b.scanHandler = b.queueScan
	var heads wire.Spans
	for shard := range wire.ShardID(queueingShardCount) {
		heads = heads.Add(wire.MakeEmptySpan(shard, wire.ShardCursor{Generation: routetest.Generation, Offset: b.head}))
	}
	f.RunOn(f.gateway.Process, func() {
		if err := subscribe(f.feeds); err != nil {
			t.Fatal(err)
		}
	})
	f.RunFor(10 * time.Millisecond)
	b.Call(func() {
		b.feedPeer.Send(&wire.FilterProgress{ID: b.feedID, Kind: wire.ProgressWatermark, Spans: heads})
	})
	return b
}

func (b *queueingBroker) buildMessage(shard wire.ShardID, offset uint64) *wire.FilterMessage {
	span := makeSpan(offset, offset+messageBytes)
	span.Shard = shard
	return &wire.FilterMessage{ID: b.feedID, Span: span, Topic: []byte("a"), Content: b.content}
}

func (b *queueingBroker) queueScan(peer link.Session, request *wire.Scan) {
	result := wire.ScanResult{Range: wire.MakeEmptySpan(request.Shard, request.Cursor)}
	for range messagesPerResult {
		if b.content != nil {
			result.Messages = b.buildMessage(request.Shard, result.Range.EndOffset).Append(result.Messages)
		}
		result.Range.EndOffset += messageBytes
	}
	b.dueTimes = append(b.dueTimes, b.Clock.Now+b.delay)
	b.answers = append(b.answers, func() {
		b.answeredCount++
		b.answeredBytes += len(result.Messages)
		peer.Send(&result)
	})
}

// runFor publishes liveCount messages to shard 0 in each millisecond. The first results have no delay.
func (b *queueingBroker) runFor(duration time.Duration, liveCount int) {
	for range duration / time.Millisecond {
		b.Call(func() {
			for range liveCount {
				if b.feedPeer != nil {
					b.feedPeer.Send(b.buildMessage(0, b.head))
				}
				b.head += messageBytes
			}
			for ; len(b.answers) > 0 && b.dueTimes[0] <= b.Clock.Now; b.answers, b.dueTimes = b.answers[1:], b.dueTimes[1:] {
				b.answers[0]()
			}
		})
		b.fixture.RunFor(time.Millisecond)
		if b.answeredCount > 0 {
			b.delay = 30 * time.Millisecond
		}
	}
}

func TestCatchUpIsFasterThanItsFeedWhileTheBrokerQueues(t *testing.T) {
	const liveCount, duration = 4, 300 * time.Millisecond
	b := startCatchUp(t, make([]byte, messageBytes))
	b.runFor(duration, liveCount)
	b.answeredBytes = 0
	b.runFor(duration, liveCount)
	if liveBytes := liveCount * messageBytes * int(duration.Milliseconds()); b.answeredBytes <= liveBytes {
		t.Errorf("the scans have read %d bytes, expected more than the feed's %d", b.answeredBytes, liveBytes)
	}
}

func TestSparseFilterScansManyShardsPerRoundTrip(t *testing.T) {
	b := startCatchUp(t, nil)
	b.runFor(300*time.Millisecond, 0)
	if b.answeredCount < queueingShardCount {
		t.Errorf("10 round trips have answered %d scans, expected at least %d", b.answeredCount, queueingShardCount)
	}
}

// A group's member has no first pass, in which any scan is cheap.
func TestScansOfASparseSelectionShareOneRoundTrip(t *testing.T) {
	b := startQueueingBroker(t, nil, func(feeds *Feeds) *RequestError {
		s, err := feeds.SubscribeSelected(new(acceptingSink), "", "#")
		for shard := wire.ShardID(0); err == nil && shard < queueingShardCount; shard++ {
			s.OpenShard(shard, wire.ShardCursor{Generation: routetest.Generation}, 0)
		}
		return err
	})
	maxOutstandingCount := 0
	for range 300 {
		b.runFor(time.Millisecond, 0)
		maxOutstandingCount = max(maxOutstandingCount, len(b.answers))
	}
	if maxOutstandingCount != queueingShardCount {
		t.Errorf("at most %d scans were outstanding, expected one for each of the %d shards",
			maxOutstandingCount, queueingShardCount)
	}
}
