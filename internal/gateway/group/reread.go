package group

import (
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxRunningRereadCount bounds the pages of up to 64 KiB that a member discards when its queues become full.
const maxRunningRereadCount = 16

// reread gets one page of the messages that an open strand has let pass. It reads only that topic, so it neither
// delays the shard's other topics nor finds their gaps. It is obsolete once the strand has another.
type reread struct {
	shard  *ownedShard
	strand *strand
	// read is nil while the reread waits for its turn.
	read *filterfeed.TopicRead
	// isCounted is set while it is part of runningRereadCount. One that waits for an unavailable shard is not.
	isCounted bool
}

// rereads has those of one member. Its strands take turns, a page at a time.
type rereads struct {
	waitingRereads fifo.Queue[*reread]
	// reserveRereads are those of waitingRereads that may start although the feed is blocked (reserve.go).
	reserveRereads     [reserveCount][]*reread
	runningRereadCount int
}

// recordIdleRange precedes the update of lastEnd for a message of the feed. A shard forgets a topic whose messages have
// all expired, as they do in a long call, and its next message then starts a new epoch. A reread from before that one
// would get a gap for any other forgotten topic, although the feed has shown that this topic lacks nothing.
func (o *ownedShard) recordIdleRange(s *strand, message *wire.FilterMessage) {
	if message.Position.Sequence != 1 {
		return
	}
	// A report limits lastEnd to the shard's cursor, so the next owner can receive the same message again.
	if s.idle.End.Compare(s.lastEnd) < 0 {
		s.idle.Start = s.lastEnd
	}
	s.idle.End = o.front
}

// openStream implements strandSource.
func (o *ownedShard) openStream(s *strand, _ bool) {
	if s.receivedEnd.Compare(s.idle.Start) >= 0 {
		s.receivedEnd = selectLater(s.receivedEnd, selectEarlier(s.idle.End, s.lastEnd))
	}
	if s.receivedEnd.Compare(s.lastEnd) >= 0 {
		o.handleQueueChange(s)
		s.continueIfIdle()
		return
	}
	s.reread = &reread{shard: o, strand: s}
	s.member.waitingRereads.Push(s.reread)
	s.member.startRereads()
}

func (m *Member) startRereads() {
	for m.state < memberClosed && m.runningRereadCount < maxRunningRereadCount {
		r := m.takeNextReread()
		if r == nil {
			return
		}
		if !r.isWaiting() {
			continue
		}
		s := r.strand
		request := filterfeed.TopicRequest{
			Shard: s.shard, Cursor: s.receivedEnd, ScannedTopic: wire.ScannedTopic{Key: s.key, End: s.lastEnd},
			Receipt: r.shard.gapReceipt,
		}
		if s.hasPendingGap() {
			request.Receipt = s.gapReceipt
		}
		r.read, r.isCounted = m.subscription.ReadTopic(request, r), true
		m.runningRereadCount++
	}
}

func (r *reread) isWaiting() bool { return r.strand.reread == r && r.read == nil }

// takeNextReread returns nil if there is no room for any.
func (m *Member) takeNextReread() *reread {
	if !m.isFeedBlocked && m.waitingRereads.Len() > 0 {
		return m.waitingRereads.Pop()
	}
	return m.takeReserveReread()
}

// endReread accepts a strand that has none.
func (s *strand) endReread() {
	r := s.reread
	if s.reread = nil; r != nil && r.read != nil {
		r.read.Close()
		r.releaseSlot()
	}
}

func (r *reread) releaseSlot() {
	if m := r.strand.member; r.isCounted {
		r.isCounted = false
		m.runningRereadCount--
		m.startRereads()
	}
}

// HandleTopicDelay implements filterfeed.TopicSink.
func (r *reread) HandleTopicDelay() { r.releaseSlot() }

// HandleTopicPage implements filterfeed.TopicSink.
func (r *reread) HandleTopicPage(page *filterfeed.TopicPage) {
	o, s := r.shard, r.strand
	if r.receivePage(page); s.reread == r {
		s.endReread()
		o.openStream(s, true)
	}
}

// receivePage takes the part of page up to the strand's lastEnd that there is room for. Each step can end the reread.
func (r *reread) receivePage(page *filterfeed.TopicPage) {
	o, s := r.shard, r.strand
	if page.Gap != wire.GapNone {
		if s.queue != nil || s.inFlightCount > 0 {
			// The notice must follow those messages. The strand finds the gap again when it has finished them.
			s.closeFeed()
			return
		}
		if o.isGapHandled(page.RemovedHeads) {
			for _, head := range page.RemovedHeads {
				o.recordPass(head.Key, head.Digest)
			}
			s.receivedEnd = selectEarlier(page.Range.GetStart(), s.lastEnd)
			s.passEntry(s.receivedEnd)
		} else {
			o.addTopicGap(s, page)
		}
	}
	wasIdle := s.isIdle()
	for message := range page.ListMessages {
		end := message.Span.GetEnd()
		if end.Compare(s.lastEnd) > 0 {
			break
		}
		if s.isIdle() && s.isRetry(end) {
			s.recordExpiry(message, page.ArchivedAge)
		}
		charged := reserveNone
		if !(*feedSink)(s.member).checkCapacity() {
			if charged = s.selectReserve(message); !wasIdle || charged == reserveNone {
				return
			}
		}
		if o.queueMessage(s, message, charged) && (s.hasReadRetry() || s.isQueueFull()) {
			s.closeFeed()
		}
		if s.reread != r {
			return
		}
	}
	s.receivedEnd = selectEarlier(page.Range.GetEnd(), s.lastEnd)
}

// hasReadRetry reports whether further messages would only be discarded by the next failure.
func (s *strand) hasReadRetry() bool {
	return s.failure != nil && s.failure.unreadCount == 0 &&
		s.receivedEnd.Compare(s.failure.retryEnd) >= 0 && s.receivedEnd.Compare(s.lastEnd) < 0
}

// addTopicGap takes a strand without an unfinished message before the page. The notice is the shard's, at its front, so
// it keeps its order with those of the feed. The strand's cursor stays before the gap until passGap, so that the
// shard's next owner finds the gap too.
func (o *ownedShard) addTopicGap(s *strand, page *filterfeed.TopicPage) {
	s.receivedEnd = selectEarlier(page.Range.GetStart(), s.lastEnd)
	s.gapEnd, s.noticeEnd, s.gapReceipt = s.receivedEnd, o.front, page.Receipt
	o.addGap(page.Gap, o.front, page.Receipt)
}

func (s *strand) hasPendingGap() bool { return s.gapEnd != wire.ShardCursor{} }
