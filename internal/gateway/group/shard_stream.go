package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// stallDelay is how long a full queue may keep its shard's other topics waiting while the worker has a free call.
const stallDelay = 10 * time.Millisecond

// shardStream divides one feed among the strands of an ownedShard. The feed is normally at the front. A strand that is
// closed, as during a retry's delay, lets its messages pass. When it opens again, the feed moves back for it, and
// forward once no open strand has a message left before the front. The invariants:
//
//  1. Each message up to front is finished, or its topic has a strand whose lastEnd follows it.
//  2. A receiving strand has had each of its messages up to position.
type shardStream struct {
	front, position wire.ShardCursor
	// rereadEnd is the position at which the first of the strands that are behind has all its messages.
	rereadEnd wire.ShardCursor
	// readReceipt is that of the last gap that the feed has passed.
	readReceipt wire.GapReceipt
	// queuedCount and queuedBytes are the entries that wait only for the worker, and so limit the feed.
	queuedCount, queuedBytes, failingCount int32
	isReading, isRereading                 bool
	// hasOpened is set once the subscription has a cursor for the shard.
	hasOpened, isRepositionScheduled bool
}

func selectEarlier(a, b wire.ShardCursor) wire.ShardCursor {
	if a.Compare(b) < 0 {
		return a
	}
	return b
}

func selectLater(a, b wire.ShardCursor) wire.ShardCursor {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

func (s *strand) isReceiving() bool { return s.feed == feedOpen && !s.isAwaitingReread }

// updateReceivedEnd moves a strand past the part of the stream in which it has missed no message, and reports whether
// that reaches the front.
func (o *ownedShard) updateReceivedEnd(s *strand) (isAtFront bool) {
	if s.isReceiving() {
		s.receivedEnd = selectLater(s.receivedEnd, o.position)
	}
	if s.receivedEnd.Compare(s.lastEnd) < 0 {
		return false
	}
	s.receivedEnd = selectLater(s.receivedEnd, o.front)
	return true
}

func (o *ownedShard) openStream(s *strand, _ bool) {
	s.isAwaitingReread = s.receivedEnd.Compare(s.lastEnd) < 0
	o.handleQueueChange(s)
	if s.isAwaitingReread {
		o.scheduleReposition()
	} else {
		s.continueIfIdle()
	}
}

func (o *ownedShard) closeStream(s *strand) {
	if !o.updateReceivedEnd(s) {
		o.scheduleReposition()
	}
}

// continueEmptyStrand takes an active strand without a delivery or an entry.
func (o *ownedShard) continueEmptyStrand(s *strand) {
	if o.updateReceivedEnd(s) {
		o.removeStrand(s)
		return
	}
	if s.feed == feedClosed {
		s.feed = feedOpen
		o.openStream(s, true)
	}
}

func (o *ownedShard) scheduleReposition() {
	if !o.isRepositionScheduled && !o.isReleased {
		o.isRepositionScheduled = true
		o.attachment.member.tier.schedule(0, o.reposition)
	}
}

// reposition moves the feed to the first message that an open strand lacks, and starts it if there is room.
func (o *ownedShard) reposition() {
	m := o.attachment.member
	if o.isRepositionScheduled = false; o.isReleased || m.state >= memberClosed {
		return
	}
	next := o.front
	o.rereadEnd, o.isRereading = o.front, false
	// An idle strand is replaced by the last one.
	for _, s := range slices.Backward(o.strands) {
		if s.feed != feedOpen {
			continue
		}
		isAtFront := o.updateReceivedEnd(s)
		if s.isAwaitingReread = false; isAtFront {
			s.continueIfIdle()
		} else {
			next, o.rereadEnd = selectEarlier(next, s.receivedEnd), selectEarlier(o.rereadEnd, s.lastEnd)
			o.isRereading = true
		}
	}
	isContinuation := next == o.position && o.hasOpened
	if o.position = next; !isContinuation {
		o.stopReading()
		o.hasOpened = false
	}
	switch {
	case o.isReading:
	case !o.hasRoom():
		o.attachment.scheduleStallCheck()
	case isContinuation:
		o.isReading = true
		m.subscription.ContinueShard(o.id, next)
	default:
		o.isReading, o.hasOpened = true, true
		m.subscription.OpenShard(o.id, next, o.readReceipt)
	}
}

func (o *ownedShard) stopReading() {
	if o.isReading {
		o.isReading = false
		o.attachment.member.subscription.CloseShard(o.id)
	}
}

// hasRoom reports whether a stopped feed should continue.
func (o *ownedShard) hasRoom() bool {
	m := o.attachment.member
	hasQueueRoom := int(o.queuedCount) < m.credit.computeLimit(m.tier.getTime()) &&
		int(o.queuedBytes) < m.computeQueuedBytesShare()
	return hasQueueRoom && (o.position != o.front || o.canAddStrand())
}

func (o *ownedShard) canAddStrand() bool {
	failingLimit := max(maxFailingStrandCount/o.attachment.link.partitionShardCount, minShardFailingCount)
	return len(o.strands) < maxShardStrandCount && int(o.failingCount) < failingLimit
}

// handleQueueChange updates the shard's sums. A closed or failing strand, or one behind a gap, does not stop the feed.
func (o *ownedShard) handleQueueChange(s *strand) {
	if s == o.notice || o.isReleased {
		return
	}
	var entryCount, byteCount int32
	if s.queue != nil && s.feed != feedClosed && s.failure == nil && o.notice == nil {
		entryCount, byteCount = int32(s.queue.entries.Len()), int32(s.queue.countBytes())
	}
	o.queuedCount, s.countedEntries = o.queuedCount+entryCount-s.countedEntries, entryCount
	o.queuedBytes, s.countedBytes = o.queuedBytes+byteCount-s.countedBytes, byteCount
	switch isFailing := s.failure != nil; {
	case isFailing && !s.isCountedFailing:
		o.failingCount++
	case !isFailing && s.isCountedFailing:
		o.failingCount--
	}
	s.isCountedFailing = s.failure != nil
	if !o.isReading && !o.isRepositionScheduled && o.hasRoom() {
		o.scheduleReposition()
	}
}

// passIfAcknowledged implements shardReader. A late acknowledgment applies when its message is first in its queue.
func (o *ownedShard) passIfAcknowledged(*wire.FilterMessage) bool { return false }

// skipTo implements shardReader.
func (o *ownedShard) skipTo(end wire.ShardCursor) {
	o.position, o.front = end, selectLater(o.front, end)
	if o.isRereading && end.Compare(o.rereadEnd) >= 0 {
		o.scheduleReposition()
	}
}

// receiveMessage implements shardReader.
func (o *ownedShard) receiveMessage(message *wire.FilterMessage) {
	m, end, key := o.attachment.member, message.Span.GetEnd(), wire.ComputeTopicKey(message.Topic)
	s := o.attachment.strands[wire.GroupCall{Shard: o.id, Key: key}]
	switch {
	case end.Compare(o.front) <= 0:
	case s != nil:
		o.updateReceivedEnd(s)
		s.lastEnd = end
	case o.canAddStrand():
		s = o.startStrand(key, end)
	default:
		o.skipTo(o.front)
		o.stopReading()
		return
	}
	o.skipTo(end)
	if s == nil || !s.isReceiving() || end.Compare(s.receivedEnd) <= 0 || !s.addMessage(message) || s.queue == nil {
		return
	}
	switch {
	case o.notice != nil:
		// The feed continues, since reading the messages after a gap later would give another gap.
		o.notice.followsMessage = true
	case s.failure != nil:
		// A reread stops the shard's other topics, so each attempt reads only the messages that it repeats.
		hasReadRetry := end.Compare(s.failure.retryEnd) >= 0 && end.Compare(s.lastEnd) < 0
		if hasReadRetry || s.isQueueFull() {
			s.closeFeed()
		}
	case int(o.queuedCount) >= 2*m.credit.computeLimit(m.tier.getTime()) || s.exceedsByteShare():
		o.stopReading()
		o.attachment.scheduleStallCheck()
	}
}

// startStrand adds the strand of a topic whose first unfinished message follows the front and ends at end.
func (o *ownedShard) startStrand(key wire.TopicKey, end wire.ShardCursor) *strand {
	s := o.addStrand(key, o.front)
	s.lastEnd = end
	if len(o.heldKeys) > 0 && o.isKeyHeld(key) {
		s.setState(strandDelayed)
		s.isHeld = true
	} else {
		s.setState(strandActive)
		s.feed = feedOpen
	}
	return s
}

// receiveGap implements shardReader.
func (o *ownedShard) receiveGap(reason wire.GapReason, span wire.Span) {
	o.readReceipt, _ = span.GetGapReceipt()
	o.addGap(reason, span.GetEnd(), o.readReceipt)
	o.skipTo(span.GetEnd())
}

func (o *ownedShard) addGap(reason wire.GapReason, end wire.ShardCursor, receipt wire.GapReceipt) {
	if o.notice == nil {
		o.notice = o.newStrand(wire.WholeShardKey, o.position)
		o.notice.setState(strandActive)
		o.notice.feed = feedOpen
	}
	o.notice.receivedEnd = o.position
	o.notice.addGap(reason, end, receipt)
}

// passGap moves the strands that have read through an acknowledged gap, so that their next retry does not find it
// again.
func (o *ownedShard) passGap(end wire.ShardCursor) {
	for _, s := range o.strands {
		if s.state != strandActive || s.inFlightCount > 0 || s.cursor.Compare(end) >= 0 {
			continue
		}
		o.updateReceivedEnd(s)
		if s.receivedEnd.Compare(end) >= 0 && (s.queue == nil || s.queue.getHead().end.Compare(end) > 0) {
			s.moveCursor(end)
		}
	}
}

// continueAfterNotice follows each result of a notice.
func (o *ownedShard) continueAfterNotice() {
	if o.notice.queue == nil {
		o.notice.setState(strandEnded)
		o.notice = nil
	}
	if o.isReleaseDue {
		o.release(0)
		return
	}
	for _, s := range slices.Clone(o.strands) {
		o.handleQueueChange(s)
		s.continueIfIdle()
		s.listHead()
	}
}

func (a *attachment) handleFullQueues() { a.scheduleStallCheck() }

// scheduleStallCheck follows the stop of a feed. A worker with one call at a time could not use other messages anyway.
func (a *attachment) scheduleStallCheck() {
	if !a.isStallCheckScheduled && a.member.credit.concurrency > 1 {
		a.isStallCheckScheduled = true
		a.member.tier.schedule(stallDelay, a.dropStalledQueues)
	}
}

// dropStalledQueues lets a stopped feed continue if the worker has a free call, and the queues only have entries that
// wait for a slow one. Their strands read them again afterwards.
func (a *attachment) dropStalledQueues() {
	m := a.member
	if a.isStallCheckScheduled = false; m.state != memberActive {
		return
	}
	hasFreeCall := !m.isSinkFull && findFirstStrand(&m.ready) == nil && m.canDeliver()
	for o := range a.listShards {
		if o.isReading && !m.isFeedBlocked {
			continue
		}
		a.scheduleStallCheck()
		for index := 0; hasFreeCall && o.notice == nil && index < len(o.strands); index++ {
			s := o.strands[index]
			isWaiting := s.queue != nil && s.head == headUnlisted && s.inFlightCount > 0
			if isWaiting && m.tier.getTime()-m.getDelivery(s.oldestSequence).sentAt >= stallDelay {
				s.closeFeed()
				s.discardQueue()
				s.receivedEnd = m.getDelivery(s.newestSequence).end
			}
		}
	}
}
