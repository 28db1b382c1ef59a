package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A strand sends up to 1/turnsPerCredit of the credit in one turn, and at least one message.
	turnsPerCredit = 32
	// A member has one serial retry in flight, and one more for each successesPerSerialRetry that it has acknowledged
	// since its last failure. At one per call, the 20,000 retries of an outage would take a batch handler an hour.
	successesPerSerialRetry = 8
	// serialRetryPause follows each failure of a serial retry, so that an outage costs a member at most 100
	// repeated calls per second, however many strands it has.
	serialRetryPause = 10 * time.Millisecond
	// initialSerialRetryPause lets a new member receive other strands' messages first. A retry that crashes each
	// restarted worker at once would otherwise stop the whole group, and leave no evidence against itself.
	initialSerialRetryPause = 200 * time.Millisecond
)

// headState says what the first entry of a strand's queue waits for.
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
	// headOffered waits for the release of its shard to a borrower.
	headOffered
)

// dispatcher selects a member's next delivery. Strands take turns, so no strand waits for another's backlog.
type dispatcher struct {
	ready, serialRetries fifo.Queue[ticket]
	// serialSuccessCount counts the acknowledged serial retries since the last failed one.
	serialSuccessCount int
	serialPausedUntil  time.Duration
	// queuedBytes is the sum over the strands' queues, of which stalledBytes do not count toward maxQueuedBytes.
	queuedBytes, stalledBytes int
	spareQueues               queuePool
	// spareStrands have ended, and save an allocation for each message of a topic that is not busy.
	spareStrands []*strand
	// topicStrandCount counts the strands of the owned shards.
	topicStrandCount int
	// isExclusive is set while an exclusive attempt is in flight.
	isExclusive, isFeedBlocked, isResumeScheduled bool
}

// listHead starts the next step of the first queued entry.
func (s *strand) listHead() {
	s.source.passAcknowledgedEntries(s)
	if s.queue == nil || s.head != headUnlisted {
		return
	}
	m, head := s.member, s.queue.getHead()
	isDeadLetter := s.failure != nil && s.failure.deadLetterEnd == head.end
	isOrdinary := head.gap == wire.GapNone && !isDeadLetter && !head.isOversize
	switch {
	case (!isOrdinary && s.inFlightCount > 0) || !s.source.canSend(s, head.end):
	case head.gap != wire.GapNone:
		m.addWaitingGap(s)
	case isDeadLetter:
		s.giveUpHead(reasonFailed)
	case head.isOversize:
		s.handleOversizeHead()
	case !s.hasCredit():
	case !s.isSerialRetry():
		s.head = headReady
		m.ready.Push(s.issueTicket())
	default:
		if otherIndex := s.selectBorrower(); otherIndex >= 0 {
			s.failure.countAtOffer = s.failure.count
			s.source.offerShard(s, otherIndex)
			return
		}
		s.head = headSerialRetry
		m.serialRetries.Push(s.issueTicket())
	}
}

// canDeliver reports whether the member may start a delivery.
func (m *Member) canDeliver() bool {
	if m.state != memberActive || m.isExclusive || m.sent.Len() >= maxSentCount || !m.coordination.isValid() {
		return false
	}
	// A free call may take a topic beyond the limits, since the deliveries that wait for slow calls can fill them.
	hasFreeCall := m.busyStrandCount < m.credit.concurrency
	return hasFreeCall || m.isWithinLimits()
}

func (m *Member) isWithinLimits() bool {
	return m.pendingCount < m.credit.computeLimit(m.tier.getTime()) && m.pendingBytes < maxPendingBytes
}

// canTakeTurn takes a strand of a member that can deliver. If it is false, a later result lists the strand again.
func (s *strand) canTakeTurn(end wire.ShardCursor) bool {
	return (s.inFlightCount == 0 || s.member.isWithinLimits()) && s.source.canSend(s, end)
}

// canSendAtOnce reports whether the strand's next message, which ends at end, needs nothing but its turn.
func (s *strand) canSendAtOnce(end wire.ShardCursor) bool {
	m := s.member
	if s.failure != nil || m.isSinkFull || s.source.hasAcknowledgedEntries() {
		return false
	}
	return m.canDeliver() && s.hasCredit() && s.canTakeTurn(end)
}

func (s *strand) canBypassQueue(end wire.ShardCursor) bool {
	return s.queue == nil && !s.member.hasWaitingDeliveries() && s.canSendAtOnce(end)
}

func (s *strand) canContinueTurn() bool {
	if s.queue == nil {
		return false
	}
	head := s.queue.getHead()
	return head.gap == wire.GapNone && !head.isOversize && s.canSendAtOnce(head.end)
}

func (m *Member) hasWaitingDeliveries() bool {
	return m.ready.Len() > 0 || m.serialRetries.Len() > 0 || m.notice == noticeDue
}

// findFirstStrand drops the invalid tickets at the front of tickets. It returns nil if none is left.
func findFirstStrand(tickets *fifo.Queue[ticket]) *strand {
	for ; tickets.Len() > 0; tickets.Pop() {
		if first := tickets.Get(0); first.isValid() {
			return first.strand
		}
	}
	return nil
}

// selectTickets returns the queue whose first strand sends next, or nil.
func (m *Member) selectTickets() *fifo.Queue[ticket] {
	switch s := findFirstStrand(&m.serialRetries); {
	case s == nil || m.tier.getTime() < m.serialPausedUntil:
	case s.lacksEvidence() && m.pendingCount > m.pendingSerialCount:
		// After a success of those deliveries, a failure of the retry is evidence.
	case s.needsExclusiveAttempt() && m.pendingCount > 0:
		return nil
	case m.pendingSerialCount <= m.serialSuccessCount/successesPerSerialRetry:
		return &m.serialRetries
	}
	if findFirstStrand(&m.ready) == nil {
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
	s := tickets.Get(0).strand
	if !s.canTakeTurn(s.queue.getHead().end) {
		tickets.Pop()
		s.head = headUnlisted
		return true
	}
	if !s.sendHead() {
		return false
	}
	// Sending several messages of a queue together saves cache misses.
	for count := 1; count < m.credit.computeLimit(m.tier.getTime())/turnsPerCredit && s.canContinueTurn(); count++ {
		s.sendHead()
	}
	tickets.Pop()
	s.applyResults()
	return true
}

// sendHead returns false if the sink is full.
func (s *strand) sendHead() bool {
	topic, content := s.queue.getHeadData()
	switch s.sendMessage(s.queue.getHead(), topic, content) {
	case Refused:
		return false
	case TooLarge:
		s.head = headUnlisted
	case Sent, Completed:
		s.popEntry()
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
		m.startRereads()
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
	// Only a strand with deliveries in flight can be waiting at its previous limit.
	for index := range m.sent.Len() {
		if s := m.sent.GetPointer(index).strand; s != nil {
			s.listHead()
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
