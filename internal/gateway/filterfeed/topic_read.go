package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// TopicRequest asks for the next page of one topic's messages in the range from Cursor to End, which is not empty.
type TopicRequest struct {
	Shard  wire.ShardID
	Cursor wire.ShardCursor
	wire.ScannedTopic
	// Receipt suppresses a gap for the removals that an earlier notice has covered.
	Receipt wire.GapReceipt
}

// TopicPage answers a TopicRequest. It is valid only during the call of HandleTopicPage.
type TopicPage struct {
	// Gap, unless it is wire.GapNone, says why the topic's messages before the start of Range are gone.
	Gap     wire.GapReason
	Receipt wire.GapReceipt
	// RemovedHeads is that of the wire.ScanResult with the gap.
	RemovedHeads []wire.RemovedHead
	// ArchivedAge, unless it is 0, is an upper bound of the messages' age without the shard's downtime.
	ArchivedAge time.Duration
	// Range ends after the request's Cursor, and can end after its End.
	Range  wire.Span
	frames []byte
	// redeliveryStart is that of the selection.
	redeliveryStart int64
}

// ListMessages is an iterator over the topic's messages in Range. It reuses the message.
func (p *TopicPage) ListMessages(yield func(*wire.FilterMessage) bool) {
	var message wire.FilterMessage
	for frames := p.frames; len(frames) > 0; {
		frames, _ = decodeNextMessage(frames, &message) // handleScanResult has validated them.
		restoreRedelivery(&message)
		if !isEarlierRedelivery(&message, p.redeliveryStart) && !yield(&message) {
			return
		}
	}
}

// TopicSink takes the outcome of a TopicRead. No method is called during ReadTopic.
type TopicSink interface {
	// HandleTopicPage ends the read.
	HandleTopicPage(page *TopicPage)
	// HandleTopicDelay is called once if no replica has answered with a page. The read continues.
	HandleTopicDelay()
}

// TopicRead reads one page of a topic beside the stream of a selection, whose cursor it does not move.
//
// It scans as a subscription of a single shard does, so it follows the same rules for replicas and losses. That
// subscription's feed is known to no broker, and only states the request's End as the shard's head.
type TopicRead struct {
	selection *Subscription
	request   TopicRequest
	sink      TopicSink
	scanner   Subscription
	isDelayed bool
}

// ReadTopic needs a result of SubscribeSelected that is not closed. The read ends with s.
func (s *Subscription) ReadTopic(request TopicRequest, sink TopicSink) *TopicRead {
	t, end := s.feed.tier, request.End
	partition := wire.Partition{Index: uint32(request.Shard), Count: uint32(t.shardCount)}
	read := &TopicRead{selection: s, request: request, sink: sink}
	read.scanner = Subscription{
		feed: &feed{
			feedKey: feedKey{filter: s.feed.filter, partition: partition}, tier: t,
			shards: []feedShard{{generation: end.Generation, offset: end.Offset, quietOffset: end.Offset}},
		},
		topicRead: read, groupID: s.groupID, cursors: make([]shardCursor, 1), isConfirmed: true,
	}
	read.scanner.order.cutoff = noCutoff
	read.scanner.resumeCursor(wire.MakeCursorSpan(request.Shard, request.Cursor, request.Receipt))
	read.scanner.catchUp(0)
	return read
}

// Close ends the read. The sink gets no further call.
func (r *TopicRead) Close() {
	if r.scanner.isClosed {
		return
	}
	r.scanner = Subscription{isClosed: true}
	if s, shard := r.selection, r.request.Shard; r.isDelayed && !s.isClosed {
		if s.delayedReadCounts[shard]--; s.delayedReadCounts[shard] == 0 {
			delete(s.delayedReadCounts, shard)
			s.feed.markChanged()
		}
	}
}

// handleFailedRound keeps the selection's feed open for the shard, even if the selection does not read it: only an open
// feed shows that a round has asked all replicas.
func (r *TopicRead) handleFailedRound() (hasOpenFeed bool) {
	s, shard := r.selection, r.request.Shard
	if s.isClosed {
		r.scanner.feed.tier.schedule(0, r.Close)
		return false
	}
	if !r.isDelayed {
		if r.isDelayed = true; s.delayedReadCounts == nil {
			s.delayedReadCounts = make(map[wire.ShardID]int)
		}
		s.delayedReadCounts[shard]++
		s.feed.markChanged()
		r.sink.HandleTopicDelay()
	}
	return s.feed.shards[shard].isOpen
}

func (r *TopicRead) deliverPage(result *wire.ScanResult, hasGap bool) {
	page := TopicPage{ArchivedAge: result.DeferredAge, Range: result.Range, frames: result.Messages}
	page.redeliveryStart = r.selection.redeliveryStart
	if hasGap {
		page.Gap, page.Receipt, page.RemovedHeads = result.Gap, result.Check.GetReceipt(), result.RemovedHeads
		r.scanner.feed.tier.statistics.GapCount++
	}
	if r.Close(); !r.selection.isClosed {
		r.sink.HandleTopicPage(&page)
	}
}

func (r *TopicRead) fail(err *RequestError) {
	if r.Close(); !r.selection.isClosed {
		r.selection.fail(err)
	}
}
