package group

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxQueuedBytes limits the queues of all of a member's strands. On overflow the feed stops, and catches up by
	// scans once they are below resumeQueuedBytes.
	maxQueuedBytes    = 1 << 20
	resumeQueuedBytes = maxQueuedBytes / 2
	// maxStalledBytes limits the queues that do not count toward maxQueuedBytes; see excludeStalledQueues.
	maxStalledBytes = 8 << 20
	// minQueuedBytesShare keeps a strand from reopening its feed for every few messages.
	minQueuedBytesShare = 32 << 10
	entryBytes          = int(unsafe.Sizeof(entry{}))
)

// entry is a message or a gap that waits for its delivery.
type entry struct {
	// end is the cursor after the entry.
	end wire.ShardCursor
	// startOffset, in the generation of end, precedes a message and follows all earlier ones of the group.
	startOffset uint64
	// position is that of a message, or the cursor before a gap.
	position                 wire.Position
	gapReceipt               wire.GapReceipt
	topicBytes, contentBytes int32
	gap                      wire.GapReason
	// isOversize means that the sink has answered TooLarge.
	isOversize bool
	reserve    reserve
}

// entryQueue has the entries of one strand. data has their topics and contents.
type entryQueue struct {
	entries  fifo.Queue[entry]
	data     bytes.Buffer
	gapCount int
	// reservedBytes is its part of dispatcher.reservedBytes.
	reservedBytes [reserveCount]int
}

func (q *entryQueue) getHead() *entry { return q.entries.GetPointer(0) }

func (q *entryQueue) countBytes() int { return q.entries.Len()*entryBytes + q.data.Len() }

// getHeadData returns slices that are valid until the next change of the queue.
func (q *entryQueue) getHeadData() (topic, content []byte) {
	head, data := q.getHead(), q.data.Bytes()
	return data[:head.topicBytes], data[head.topicBytes : head.topicBytes+head.contentBytes]
}

// queuePool keeps emptied queues, since allocating their buffers again would double the cost of reading a backlog.
// It drops those that would take it past maxQueuedBytes.
type queuePool struct {
	queues    []*entryQueue
	byteCount int
}

func (p *queuePool) takeQueue() *entryQueue {
	if len(p.queues) == 0 {
		return new(entryQueue)
	}
	lastIndex := len(p.queues) - 1
	taken := p.queues[lastIndex]
	p.queues = slices.Delete(p.queues, lastIndex, lastIndex+1)
	p.byteCount -= taken.data.Cap()
	return taken
}

func (p *queuePool) returnQueue(emptied *entryQueue) {
	if p.byteCount+emptied.data.Cap() <= maxQueuedBytes {
		emptied.data.Reset()
		p.queues = append(p.queues, emptied)
		p.byteCount += emptied.data.Cap()
	}
}

type feedState uint8

const (
	feedClosed feedState = iota
	// feedOpening waits for a task, since no filterfeed.Sink method may open a shard.
	feedOpening
	feedOpen
)

func (s *strand) closeFeed() {
	if s.feed == feedOpen {
		s.source.closeStream(s)
	}
	s.feed = feedClosed
	s.source.handleQueueChange(s)
}

func (s *strand) pushEntry(added entry, topic, content []byte) {
	if s.queue == nil {
		s.queue = s.member.spareQueues.takeQueue()
	}
	added.topicBytes, added.contentBytes = int32(len(topic)), int32(len(content))
	s.queue.entries.Push(added)
	s.queue.data.Write(topic)
	s.queue.data.Write(content)
	s.member.queuedBytes += entryBytes + len(topic) + len(content)
	s.countReservedBytes(&added, 1)
	s.member.scheduleTick()
	s.source.handleQueueChange(s)
}

// popEntry removes the head, and opens a closed feed once less than the member's credit and the strand's share of
// bytes is left.
func (s *strand) popEntry() {
	m, q := s.member, s.queue
	removed := q.entries.Pop()
	m.queuedBytes -= entryBytes + len(q.data.Next(int(removed.topicBytes+removed.contentBytes)))
	s.countReservedBytes(&removed, -1)
	s.head = headUnlisted
	if removed.gap != wire.GapNone {
		q.gapCount--
	}
	if q.entries.Len() == 0 {
		m.spareQueues.returnQueue(q)
		s.queue = nil
	}
	if s.feed == feedClosed && q.entries.Len() < m.credit.computeLimit(m.tier.getTime()) &&
		q.countBytes() < m.computeQueuedBytesShare() {
		s.feed = feedOpening
		m.tier.schedule(0, func() {
			if s.feed == feedOpening {
				s.feed = feedOpen
				s.source.openStream(s, true)
			}
		})
	}
	s.source.handleQueueChange(s)
}

func (s *strand) discardQueue() {
	if q := s.queue; q != nil {
		s.member.queuedBytes -= q.countBytes()
		for index, byteCount := range q.reservedBytes {
			s.member.reservedBytes[index] -= byteCount
		}
		s.queue = nil
		s.member.scheduleResume()
		s.source.handleQueueChange(s)
	}
	if s.head != headInNotice {
		s.head = headUnlisted
	}
}

// computeQueuedBytesShare returns the share of maxQueuedBytes for a strand that waits for its own call.
func (m *Member) computeQueuedBytesShare() int {
	return max(resumeQueuedBytes/m.credit.concurrency, minQueuedBytesShare)
}

// excludeStalledQueues lets the other strands continue if the queues are full of entries that wait for their own
// strand's call, notice or dead letter. Discarding those entries instead would lose the ones that are about to
// expire.
func (m *Member) excludeStalledQueues() {
	m.setStalledBytes(m.stalledBytes)
	isOnlyCallRunning := m.credit.granted > 0 && m.credit.concurrency == 1 && m.pendingCount > 0
	if !m.isFeedBlocked || m.isSinkFull || isOnlyCallRunning || m.turns[laneOrdinary].findFirst() != nil {
		return
	}
	for s := range m.coordination.listStrands {
		if s.queue != nil {
			s.closeFeed()
		}
	}
	unusedBytes := max(m.tier.stalledLimitBytes-m.tier.stalledBytes, 0)
	m.setStalledBytes(int(min(int64(m.stalledBytes)+unusedBytes, maxStalledBytes)))
	m.scheduleResume()
}

// setStalledBytes limits byteCount to countUnreservedBytes.
func (m *Member) setStalledBytes(byteCount int) {
	byteCount = min(byteCount, m.countUnreservedBytes())
	m.tier.stalledBytes += int64(byteCount - m.stalledBytes)
	m.stalledBytes = byteCount
}

// LimitStalledBytes limits what all members together may queue beyond their usual limit, behind slow calls and notices.
func (t *Groups) LimitStalledBytes(limitBytes int64) { t.stalledLimitBytes = limitBytes }

// addMessage sends or copies the next message of an active strand.
func (s *strand) addMessage(message *wire.FilterMessage, charged reserve) (isQueued bool) {
	m := s.member
	added := entry{end: message.Span.GetEnd(), startOffset: message.Span.StartOffset, position: message.Position}
	s.receivedEnd, s.retention = added.end, m.findRetention(message.Topic)
	if s.failure != nil && s.failure.unreadCount > 0 {
		s.extendLateFailure(added.end)
	}
	added.reserve, s.isExpiryKnown = charged, s.isExpiryKnown || s.isRetry(added.end)
	if s.canBypassQueue(added.end) {
		if outcome := s.sendMessage(&added, message.Topic, message.Content); outcome == Sent || outcome == Completed {
			s.applyResults()
			return false
		}
	}
	s.pushEntry(added, message.Topic, message.Content)
	if s.head == headUnlisted {
		s.listHead()
		m.scheduleResume()
	}
	return true
}

// isQueueFull keeps one backlog from filling the member's queues. It does not apply to the messages after a gap, which
// are the next to expire, so that reading them later would give another gap.
func (s *strand) isQueueFull() bool {
	return s.exceedsByteShare() || s.queue.entries.Len() >= 2*s.member.credit.computeLimit(s.member.tier.getTime())
}

// exceedsByteShare takes a strand with a queue.
func (s *strand) exceedsByteShare() bool {
	m := s.member
	return m.credit.concurrency > 1 && s.queue.countBytes() >= m.computeQueuedBytesShare() && !s.hasCredit()
}

// addGap merges consecutive gaps of one reason, unless the notice of the first has been sent.
func (s *strand) addGap(reason wire.GapReason, end wire.ShardCursor, receipt wire.GapReceipt) {
	start, followsMessage := s.receivedEnd, s.followsMessage
	s.receivedEnd, s.followsMessage = end, false
	if q := s.queue; q != nil && !followsMessage && (q.entries.Len() > 1 || s.head != headInNotice) {
		if last := q.entries.GetPointer(q.entries.Len() - 1); last.gap == reason {
			last.end, last.gapReceipt = end, receipt
			return
		}
	}
	s.pushEntry(entry{end: end, position: start.ConvertToPosition(), gap: reason, gapReceipt: receipt}, nil, nil)
	s.queue.gapCount++
	s.listHead()
}
