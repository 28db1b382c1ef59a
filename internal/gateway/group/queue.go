package group

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxQueuedBytes limits the queues of all of a member's leases. On overflow the feed stops, and catches up by
	// scans once they are below resumeQueuedBytes.
	maxQueuedBytes    = 1 << 20
	resumeQueuedBytes = maxQueuedBytes / 2
	// maxStalledBytes limits the queues that do not count toward maxQueuedBytes; see excludeStalledQueues.
	maxStalledBytes = 8 << 20
	// minShardQueuedBytes keeps a lease from reopening its feed for every few messages.
	minShardQueuedBytes = 32 << 10
	entryBytes          = int(unsafe.Sizeof(entry{}))
)

// entry is a message or a gap that waits for its delivery.
type entry struct {
	// end is the cursor after the entry.
	end                      wire.ShardCursor
	position                 wire.Position
	gapReceipt               wire.GapReceipt
	topicBytes, contentBytes int32
	gap                      wire.GapReason
	// isOversize means that the sink has answered TooLarge.
	isOversize bool
}

// entryQueue has the entries of one lease. data has their topics and contents.
type entryQueue struct {
	entries  fifo.Queue[entry]
	data     bytes.Buffer
	gapCount int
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

func (l *lease) openFeed() {
	l.feed = feedOpen
	l.member.subscription.OpenShard(l.shard, l.receivedEnd, l.gapReceipt)
}

func (l *lease) closeFeed() {
	l.feed = feedClosed
	l.member.subscription.CloseShard(l.shard)
}

func (l *lease) pushEntry(added entry, topic, content []byte) {
	if l.queue == nil {
		l.queue = l.member.spareQueues.takeQueue()
	}
	added.topicBytes, added.contentBytes = int32(len(topic)), int32(len(content))
	l.queue.entries.Push(added)
	l.queue.data.Write(topic)
	l.queue.data.Write(content)
	l.member.queuedBytes += entryBytes + len(topic) + len(content)
	l.member.scheduleTick()
}

// popEntry removes the head, and opens a closed feed once less than the member's credit and the lease's share of bytes is left.
func (l *lease) popEntry() {
	m, q := l.member, l.queue
	removed := q.entries.Pop()
	m.queuedBytes -= entryBytes + len(q.data.Next(int(removed.topicBytes+removed.contentBytes)))
	l.head = headUnlisted
	if removed.gap != wire.GapNone {
		q.gapCount--
	}
	if q.entries.Len() == 0 {
		m.spareQueues.returnQueue(q)
		l.queue = nil
	}
	if l.feed == feedClosed && q.entries.Len() < m.credit.computeLimit(m.tier.getTime()) && q.countBytes() < m.computeShardQueuedBytes() {
		l.feed = feedOpening
		m.tier.schedule(0, func() {
			if l.feed == feedOpening {
				l.feed = feedOpen
				m.subscription.ContinueShard(l.shard, l.receivedEnd)
			}
		})
	}
}

func (l *lease) discardQueue() {
	if q := l.queue; q != nil {
		l.member.queuedBytes -= q.countBytes()
		l.queue = nil
		l.member.scheduleResume()
	}
	if l.head != headInNotice {
		l.head = headUnlisted
	}
}

// computeShardQueuedBytes returns the share of maxQueuedBytes for a lease that waits for its own call.
func (m *Member) computeShardQueuedBytes() int {
	return max(resumeQueuedBytes/m.credit.concurrency, minShardQueuedBytes)
}

// excludeStalledQueues lets the other shards continue if the queues are full of entries that wait for their own shard's
// call, notice or dead letter. Discarding those entries instead would lose the ones that are about to expire.
func (m *Member) excludeStalledQueues() {
	m.setStalledBytes(m.stalledBytes)
	isOnlyCallRunning := m.credit.granted > 0 && m.credit.concurrency == 1 && m.pendingCount > 0
	if !m.isFeedBlocked || m.isSinkFull || isOnlyCallRunning || findFirstLease(&m.ready) != nil {
		return
	}
	for _, l := range m.leases {
		if l != nil && l.queue != nil {
			l.closeFeed()
		}
	}
	unusedBytes := max(m.tier.stalledLimitBytes-m.tier.stalledBytes, 0)
	m.setStalledBytes(int(min(int64(m.stalledBytes)+unusedBytes, maxStalledBytes)))
	m.scheduleResume()
}

// setStalledBytes limits byteCount to queuedBytes.
func (m *Member) setStalledBytes(byteCount int) {
	byteCount = min(byteCount, m.queuedBytes)
	m.tier.stalledBytes += int64(byteCount - m.stalledBytes)
	m.stalledBytes = byteCount
}

// LimitStalledBytes limits what all members together may queue beyond their usual limit, behind slow calls and notices.
func (t *Groups) LimitStalledBytes(limitBytes int64) { t.stalledLimitBytes = limitBytes }

// addMessage sends or copies the next message of an active lease.
func (l *lease) addMessage(message *wire.FilterMessage) {
	m, added := l.member, entry{end: message.Span.GetEnd(), position: message.Position}
	l.receivedEnd = added.end
	if l.canBypassQueue() {
		if outcome := l.sendMessage(&added, message.Topic, message.Content); outcome == Sent || outcome == Completed {
			l.applyResults()
			return
		}
	}
	l.pushEntry(added, message.Topic, message.Content)
	// One shard's backlog must not fill the member's queues. The messages after a gap are the next to expire, so
	// reading them later would give another gap.
	exceedsShare := !l.hasShardCredit() && m.credit.concurrency > 1 && l.queue.countBytes() >= m.computeShardQueuedBytes()
	if l.queue.gapCount == 0 && (exceedsShare || l.queue.entries.Len() >= 2*m.credit.computeLimit(m.tier.getTime())) {
		l.closeFeed()
	}
	if l.head == headUnlisted {
		l.listHead()
		m.scheduleResume()
	}
}

// addGap merges consecutive gaps of one reason, unless the notice of the first has been sent.
func (l *lease) addGap(reason wire.GapReason, end wire.ShardCursor, receipt wire.GapReceipt) {
	l.receivedEnd = end
	if q := l.queue; q != nil && (q.entries.Len() > 1 || l.head != headInNotice) {
		if last := q.entries.GetPointer(q.entries.Len() - 1); last.gap == reason {
			last.end, last.gapReceipt = end, receipt
			return
		}
	}
	l.pushEntry(entry{end: end, gap: reason, gapReceipt: receipt}, nil, nil)
	l.queue.gapCount++
	l.listHead()
}

// skipTo passes a part of the stream that has no message for the group.
func (l *lease) skipTo(end wire.ShardCursor) {
	l.receivedEnd = end
	l.continueIfIdle()
}

// feedSink is a Member as a filterfeed.Sink.
type feedSink Member

func (k *feedSink) findReadingLease(shard wire.ShardID) *lease {
	if l := k.leases[shard]; l != nil && l.feed == feedOpen {
		return l
	}
	return nil
}

func (k *feedSink) checkCapacity() bool {
	(*Member)(k).setStalledBytes(k.stalledBytes)
	k.isFeedBlocked = k.queuedBytes-k.stalledBytes >= maxQueuedBytes
	return !k.isFeedBlocked
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *feedSink) HandleFilterMessage(message wire.FilterMessage) bool {
	switch l := k.findReadingLease(message.Span.Shard); {
	case l == nil:
	case (*Member)(k).isOwnDeadLetter(message.Topic):
		// A group whose filter matches its own dead letters would fail on each a second time.
		l.skipTo(message.Span.GetEnd())
	case l.passIfAcknowledged(&message):
	case !k.checkCapacity():
		return false
	default:
		l.addMessage(&message)
	}
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *feedSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind == wire.ProgressGap && !k.checkCapacity() {
		return false
	}
	for span := range progress.Spans.All() {
		switch l := k.findReadingLease(span.Shard); {
		case l == nil:
		case progress.Kind == wire.ProgressGap:
			receipt, _ := span.GetGapReceipt()
			l.addGap(progress.Gap, span.GetEnd(), receipt)
		default:
			l.skipTo(span.GetEnd())
		}
	}
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (k *feedSink) HandleFilterFailure(err *filterfeed.RequestError) {
	(*Member)(k).fail(Left, err.Status, err.Detail)
}
