package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A lease sends up to 1/turnsPerCredit of the credit in one turn, and at least one message.
	turnsPerCredit = 32
	// A member has one serial retry in flight, and one more for each successesPerSerialRetry that it has acknowledged
	// since its last failure. At one per call, the 20,000 retries of an outage would take a batch handler an hour.
	successesPerSerialRetry = 8
	// serialRetryPause follows each failure of a serial retry, so that an outage costs a member at most 100
	// repeated calls per second, however many shards it has.
	serialRetryPause = 10 * time.Millisecond
	// initialSerialRetryPause lets a new member receive other shards' messages first. A retry that crashes each
	// restarted worker at once would otherwise stop the whole group, and leave no evidence against itself.
	initialSerialRetryPause = 200 * time.Millisecond
)

// headState says what the first entry of a lease's queue waits for.
type headState uint8

const (
	// headUnlisted means that there is no entry, or that it waits for the results of earlier ones.
	headUnlisted headState = iota
	// headReady and headSerialRetry have a ticket in the dispatcher.
	headReady
	headSerialRetry
	// headAwaitsNotice and headInNotice are a gap before and after its notice is sent.
	headAwaitsNotice
	headInNotice
	// headDeadLetter waits for the steps of giveUpHead.
	headDeadLetter
)

// dispatcher selects a member's next delivery. Leases take turns, so no shard waits for another's backlog.
type dispatcher struct {
	ready, serialRetries fifo.Queue[ticket]
	// serialSuccessCount counts the acknowledged serial retries since the last failed one.
	serialSuccessCount int
	serialPausedUntil  time.Duration
	// queuedBytes is the sum over the leases' queues, of which stalledBytes do not count toward maxQueuedBytes.
	queuedBytes, stalledBytes int
	spareQueues               queuePool
	// isExclusive is set while an exclusive attempt is in flight.
	isExclusive, isFeedBlocked, isResumeScheduled bool
}

// listHead starts the next step of the first queued entry.
func (l *lease) listHead() {
	l.passAcknowledgedEntries()
	if l.queue == nil || l.head != headUnlisted {
		return
	}
	m, head := l.member, l.queue.getHead()
	isDeadLetter := l.failure != nil && l.failure.deadLetterEnd == head.end
	isOrdinary := head.gap == wire.GapNone && !isDeadLetter && !head.isOversize
	switch {
	case !isOrdinary && l.inFlightCount > 0:
	case head.gap != wire.GapNone:
		m.addWaitingGap(l)
	case isDeadLetter:
		l.giveUpHead(reasonFailed)
	case head.isOversize:
		l.handleOversizeHead()
	case !l.hasShardCredit():
	case !l.isSerialRetry():
		l.head = headReady
		m.ready.Push(l.issueTicket())
	default:
		if borrower := l.selectBorrower(); borrower != 0 {
			l.failure.countAtOffer = l.failure.count
			l.offerTo(borrower)
			return
		}
		l.head = headSerialRetry
		m.serialRetries.Push(l.issueTicket())
	}
}

// canDeliver reports whether the member may start a delivery.
func (m *Member) canDeliver() bool {
	now := m.tier.getTime()
	if m.state != memberActive || now >= m.group.validUntil || m.isExclusive {
		return false
	}
	return m.pendingCount < m.credit.computeLimit(now) && m.pendingBytes < maxPendingBytes && m.sent.Len() < maxSentCount
}

// canSendAtOnce reports whether the lease's next message needs nothing but its turn.
func (l *lease) canSendAtOnce() bool {
	m := l.member
	if l.failure != nil || m.isSinkFull {
		return false
	}
	return m.canDeliver() && l.hasShardCredit()
}

func (l *lease) canBypassQueue() bool {
	return l.queue == nil && !l.member.hasWaitingDeliveries() && l.canSendAtOnce()
}

func (l *lease) canContinueTurn() bool {
	return l.queue != nil && l.queue.getHead().gap == wire.GapNone && !l.queue.getHead().isOversize && l.canSendAtOnce()
}

func (m *Member) hasWaitingDeliveries() bool {
	return m.ready.Len() > 0 || m.serialRetries.Len() > 0 || m.notice == noticeDue
}

// findFirstLease drops the invalid tickets at the front of tickets. It returns nil if none is left.
func findFirstLease(tickets *fifo.Queue[ticket]) *lease {
	for ; tickets.Len() > 0; tickets.Pop() {
		if first := tickets.Get(0); first.isValid() {
			return first.lease
		}
	}
	return nil
}

// selectTickets returns the queue whose first lease sends next, or nil.
func (m *Member) selectTickets() *fifo.Queue[ticket] {
	switch l := findFirstLease(&m.serialRetries); {
	case l == nil || m.tier.getTime() < m.serialPausedUntil:
	case l.lacksEvidence() && m.pendingCount > m.pendingSerialCount:
		// After a success of those deliveries, a failure of the retry is evidence.
	case l.needsExclusiveAttempt() && m.pendingCount > 0:
		return nil
	case m.pendingSerialCount <= m.serialSuccessCount/successesPerSerialRetry:
		return &m.serialRetries
	}
	if findFirstLease(&m.ready) == nil {
		return nil
	}
	return &m.ready
}

// sendNext returns false if nothing can be sent now.
func (m *Member) sendNext() bool {
	if m.notice == noticeDue {
		return m.sendNotice()
	}
	tickets := m.selectTickets()
	if tickets == nil {
		m.isSinkFull = false
		return false
	}
	l := tickets.Get(0).lease
	if !l.sendHead() {
		return false
	}
	// Sending several messages of a queue together saves cache misses.
	for count := 1; count < m.credit.computeLimit(m.tier.getTime())/turnsPerCredit && l.canContinueTurn(); count++ {
		l.sendHead()
	}
	tickets.Pop()
	l.applyResults()
	return true
}

// sendHead returns false if the sink is full.
func (l *lease) sendHead() bool {
	topic, content := l.queue.getHeadData()
	switch l.sendMessage(l.queue.getHead(), topic, content) {
	case Refused:
		return false
	case TooLarge:
		l.head = headUnlisted
	case Sent, Completed:
		l.popEntry()
	}
	return true
}

// Resume sends the entries that waited for credit or for the sink.
func (m *Member) Resume() {
	for m.canDeliver() {
		if !m.sendNext() {
			break
		}
	}
	if m.isFeedBlocked && m.queuedBytes-m.stalledBytes < resumeQueuedBytes {
		m.isFeedBlocked = false
		m.subscription.Resume()
	}
}

func (m *Member) scheduleResume() {
	if m.isResumeScheduled {
		return
	}
	m.isResumeScheduled = true
	m.tier.schedule(0, func() {
		m.isResumeScheduled = false
		m.Resume()
	})
}

// GrantCredit keeps concurrency calls of batchSize messages supplied. Both are at least 1.
func (m *Member) GrantCredit(batchSize, concurrency int) {
	m.credit.grant(batchSize, concurrency)
	// Only a lease with deliveries in flight can be waiting at its previous limit.
	for index := range m.sent.Len() {
		if l := m.sent.GetPointer(index).lease; l != nil {
			l.listHead()
		}
	}
	m.Resume()
}

func (m *Member) pauseSerialRetries(duration time.Duration) {
	if until := m.tier.getTime() + duration; until > m.serialPausedUntil {
		m.serialPausedUntil = until
		m.tier.schedule(duration, m.Resume)
	}
}
