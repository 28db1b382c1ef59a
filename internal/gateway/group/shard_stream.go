package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// stallDelay is how long a full queue may keep its shard's other topics waiting while the worker has a free call.
const stallDelay = 10 * time.Millisecond

// shardStream divides one feed among the strands of an ownedShard. The feed only moves forward. A strand that is
// closed, as during a retry's delay, lets its messages pass. When it opens again, it gets them by rereads (reread.go).
// The invariants:
//
//  1. Each message up to front is finished, or its topic has a strand whose lastEnd follows it.
//  2. An open strand has a reread, or has had each of its messages up to front.
type shardStream struct {
	front wire.ShardCursor
	// queuedCount and queuedBytes are the entries that wait only for the worker, and so limit the feed.
	queuedCount, queuedBytes, failingCount int32
	isReading                              bool
	// hasOpened is set once the subscription has a cursor for the shard.
	hasOpened, isStartScheduled bool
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

func (s *strand) isReceiving() bool { return s.feed == feedOpen && s.reread == nil }

// updateReceivedEnd moves a strand past the part of the stream in which it has missed no message, and reports whether
// that reaches the front.
func (o *ownedShard) updateReceivedEnd(s *strand) (isAtFront bool) {
	if s.receivedEnd.Compare(s.lastEnd) < 0 {
		return false
	}
	s.receivedEnd = selectLater(s.receivedEnd, o.front)
	s.endReread()
	return true
}

func (o *ownedShard) closeStream(s *strand) { s.endReread() }

// continueEmptyStrand takes an active strand without a delivery or an entry.
func (o *ownedShard) continueEmptyStrand(s *strand) {
	if o.updateReceivedEnd(s) {
		// A new strand of the topic would not wait for the required version.
		if s.requiredVersion <= o.storedVersion {
			o.removeStrand(s)
		}
		return
	}
	if s.feed == feedClosed {
		s.feed = feedOpen
		o.openStream(s, true)
	}
}

// scheduleStart is for a caller that may be a method of the feed's sink.
func (o *ownedShard) scheduleStart() {
	o.isStartScheduled = true
	o.attachment.member.tier.schedule(0, func() {
		o.isStartScheduled = false
		o.startReading()
	})
}

// startReading starts the feed at the front, if there is room.
func (o *ownedShard) startReading() {
	switch m := o.attachment.member; {
	case o.isReading || o.isReleased || m.state >= memberClosed:
	case !o.hasRoom():
		o.attachment.scheduleStallCheck()
	case o.hasOpened:
		o.isReading = true
		m.subscription.ContinueShard(o.id, o.front)
	default:
		o.isReading, o.hasOpened = true, true
		m.subscription.OpenShard(o.id, o.front, o.gapReceipt)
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
	return hasQueueRoom && o.canAddStrand()
}

func (o *ownedShard) canAddStrand() bool {
	failingLimit := max(maxFailingStrandCount/o.attachment.link.partitionShardCount, minShardFailingCount)
	return len(o.strands) < maxShardStrandCount && int(o.failingCount) < failingLimit
}

// handleQueueChange updates the shard's sums. Only a strand that takes the feed's messages can stop it, and not while
// it is failing or behind a gap.
func (o *ownedShard) handleQueueChange(s *strand) {
	if s == o.notice || o.isReleased {
		return
	}
	var entryCount, byteCount int32
	if s.queue != nil && s.isReceiving() && s.failure == nil && o.notice == nil {
		entryCount, byteCount = int32(s.queue.entries.Len()), int32(s.queue.countBytes())
	}
	o.queuedCount, s.countedEntries = o.queuedCount+entryCount-s.countedEntries, entryCount
	o.queuedBytes, s.countedBytes = o.queuedBytes+byteCount-s.countedBytes, byteCount
	switch isFailing := s.failure != nil; {
	case isFailing && !s.isCountedFailing:
		o.failingCount++
		s.member.failingStrandCount++
	case !isFailing && s.isCountedFailing:
		o.failingCount--
		s.member.failingStrandCount--
	}
	s.isCountedFailing = s.failure != nil
	if !o.isReading && !o.isStartScheduled && o.hasRoom() {
		o.scheduleStart()
	}
}

// skipTo implements shardReader.
func (o *ownedShard) skipTo(end wire.ShardCursor) { o.front = selectLater(o.front, end) }

// receiveMessage implements shardReader.
func (o *ownedShard) receiveMessage(message *wire.FilterMessage) {
	m, end, key := o.attachment.member, message.Span.GetEnd(), wire.ComputeTopicKey(message.Topic)
	s := o.findStrand(key)
	switch {
	case s != nil:
		o.updateReceivedEnd(s)
		o.recordIdleRange(s, message)
		s.lastEnd = end
	case o.canAddStrand():
		s = o.startStrand(key, end)
	default:
		o.stopReading()
		return
	}
	o.front = end
	// The cursor of a call that has outlasted a handover can follow the front.
	if !s.isReceiving() || end.Compare(s.receivedEnd) <= 0 || !o.queueMessage(s, message, reserveNone) {
		return
	}
	switch {
	case s.failure != nil:
		if s.isQueueFull() {
			s.closeFeed()
		}
	case int(o.queuedCount) >= 2*m.credit.computeLimit(m.tier.getTime()) || s.exceedsByteShare():
		o.stopReading()
		o.attachment.scheduleStallCheck()
	}
}

// queueMessage sends or queues the strand's next message, and reports whether the caller must limit the queue. It must
// not while a notice waits, since reading the messages after a gap later would give another gap.
func (o *ownedShard) queueMessage(s *strand, message *wire.FilterMessage, charged reserve) (needsLimit bool) {
	s.hasRedelivery = s.hasRedelivery || message.IsRedelivery
	if !s.addMessage(message, charged) || s.queue == nil {
		return false
	}
	if o.notice != nil {
		o.notice.followsMessage = true
	}
	return o.notice == nil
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
	if heads := o.attachment.member.subscription.FindRemovedHeads(reason, o.id); o.mayBeHandled(heads) {
		o.leaveGapToRereads(heads, span.GetEnd())
		return
	}
	receipt, _ := span.GetGapReceipt()
	o.addGap(reason, span.GetEnd(), receipt)
	o.skipTo(span.GetEnd())
}

func (o *ownedShard) addGap(reason wire.GapReason, end wire.ShardCursor, receipt wire.GapReceipt) {
	if o.notice == nil {
		o.notice = o.newStrand(wire.WholeShardKey, o.front)
		o.notice.setState(strandActive)
		o.notice.feed = feedOpen
	}
	o.notice.receivedEnd = o.front
	o.notice.addGap(reason, end, receipt)
}

// passGap moves the strands that have read through an acknowledged gap, so that their next retry does not find it
// again.
func (o *ownedShard) passGap(end wire.ShardCursor) {
	for _, s := range o.strands {
		// Several notices can end at the strand's noticeEnd.
		if s.hasPendingGap() && (o.notice.queue == nil || end.Compare(s.noticeEnd) > 0) {
			s.moveCursor(s.gapEnd)
			s.gapEnd = wire.ShardCursor{}
		}
		if s.state != strandActive || s.inFlightCount > 0 || s.cursor.Compare(end) >= 0 || s.hasPendingGap() {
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
	hasFreeCall := !m.isSinkFull && m.turns[laneOrdinary].findFirst() == nil && m.canDeliver()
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
