package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A strand sends up to 1/turnsPerCredit of the credit in one turn, and at least one message.
const turnsPerCredit = 32

// headState says what the first entry of a strand's queue waits for.
type headState uint8

const (
	// headUnlisted means that there is no entry, or that it waits for the results of earlier ones.
	headUnlisted headState = iota
	// headListed has a ticket in a turnQueue of the dispatcher.
	headListed
	// headAwaitsNotice and headInNotice are a gap before and after its notice is sent.
	headAwaitsNotice
	headInNotice
	// headDeadLetter waits for the steps of giveUpHead.
	headDeadLetter
	// headOffered waits for the release of its shard to a borrower.
	headOffered
)

// dispatcher selects a member's next delivery.
type dispatcher struct {
	turns [laneCount]turnQueue
	retryWindows
	failureSeries
	// deadLetterTimes has the last dead letter of topics that had later messages waiting.
	deadLetterTimes map[wire.GroupCall]time.Duration
	// lateFailures is indexed by the digest of a message.
	lateFailures map[uint64]lateFailure
	// retentionRules are those that can apply to the member's topics, none of which is below shortestRetention.
	retentionRules    []wire.RetentionRule
	shortestRetention time.Duration
	// queuedBytes is the sum over the strands' queues, of which stalledBytes and reservedBytes do not count toward
	// maxQueuedBytes.
	queuedBytes, stalledBytes int
	reservedBytes             [reserveCount]int
	spareQueues               queuePool
	// chargedBytes is the member's part of readAheadBudget.usedBytes.
	chargedBytes int
	// spareStrands have ended, and save an allocation for each message of a topic that is not busy.
	spareStrands []*strand
	// topicStrandCount counts the strands of the owned shards, and failingStrandCount those with isCountedFailing.
	topicStrandCount, failingStrandCount int
	// isExclusive is set while an exclusive attempt is in flight.
	isExclusive, isFeedBlocked, isResumeScheduled bool
	// wasRetryLast means that the last turn was not in laneOrdinary.
	wasRetryLast bool
}

// listHead starts the next step of the first queued entry.
func (s *strand) listHead() {
	s.source.passAcknowledgedEntries(s)
	if s.queue == nil || s.head != headUnlisted {
		return
	}
	m, head := s.member, s.queue.getHead()
	if head.gap == wire.GapNone && s.isHeadRetry() {
		if s.failure.messageUnixMicro = s.readHeadTimestamp(); s.isHeadExpiring() {
			s.failure.deadLetterEnd, s.failure.hasReachedGiveUpAge = head.end, true
		}
	}
	isDeadLetter := s.failure != nil && s.failure.deadLetterEnd == head.end
	failed, hasLateFailure := s.findLateFailure()
	isOrdinary := head.gap == wire.GapNone && !isDeadLetter && !head.isOversize && !hasLateFailure
	switch {
	case (!isOrdinary && s.inFlightCount > 0) || !s.source.canSend(s, head.end):
	case head.gap != wire.GapNone:
		m.addWaitingGap(s)
	case isDeadLetter:
		s.giveUpHead(reasonFailed)
	case hasLateFailure:
		s.applyLateFailure(failed)
	case s.isHeadRetry() && s.failure.attemptDuration > 0 && s.computeRemainingDelay() > 0:
		// The strand has ended its delay only to learn when the message expires.
		s.rewind()
		s.continueIfIdle()
	case head.isOversize:
		s.handleOversizeHead()
	case !s.hasCredit() || s.mustAwaitResults(head.end):
	default:
		if otherIndex := s.selectBorrower(); otherIndex >= 0 {
			s.failure.countAtOffer = s.failure.count
			s.source.offerShard(s, otherIndex)
			return
		}
		s.addTurn(s.selectLane())
	}
}

func (s *strand) addTurn(selected lane) {
	s.head = headListed
	s.member.turns[selected].addTurn(s.issueTicket(), s.member.tier.getWallTime(), s.computeUrgentTime())
}

// unlistHead takes a strand in headListed.
func (s *strand) unlistHead() {
	s.head, s.isAwaitingShardCredit = headUnlisted, false
	s.epoch++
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
	return m.pendingCount-m.creditFreeCount < m.credit.computeLimit(m.tier.getTime()) && m.pendingBytes < maxPendingBytes
}

// canTakeTurn takes a strand of a member that can deliver. If it is false, a later result lists the strand again.
func (s *strand) canTakeTurn(end wire.ShardCursor) bool {
	return (s.inFlightCount == 0 || s.member.isWithinLimits()) && s.source.canSend(s, end)
}

// canSendAtOnce reports whether the strand's next message, which ends at end, needs nothing but its turn.
func (s *strand) canSendAtOnce(end wire.ShardCursor) bool {
	m := s.member
	if s.failure != nil || m.isSinkFull || len(m.lateFailures) > 0 || s.source.hasAcknowledgedEntries() {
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

// countTurns includes invalid tickets.
func (m *Member) countTurns() (count int) {
	for index := range m.turns {
		count += m.turns[index].count
	}
	return count
}

func (m *Member) hasWaitingDeliveries() bool { return m.countTurns() > 0 || m.notice == noticeDue }

// selectTurns returns the queue whose first strand sends next, or nil.
func (m *Member) selectTurns() *turnQueue {
	retries, awaitsIdleMember := m.selectRetryTurns()
	ordinary := &m.turns[laneOrdinary]
	if awaitsIdleMember || ordinary.findFirst() == nil || (retries != nil && !m.wasRetryLast) {
		return retries
	}
	return ordinary
}

// sendNext returns false if nothing can be sent now.
func (m *Member) sendNext() bool {
	if m.notice == noticeDue {
		return m.sendNotice()
	}
	turns := m.selectTurns()
	if turns == nil {
		m.isSinkFull = false
		return false
	}
	s := turns.findFirst()
	if !s.canTakeTurn(s.queue.getHead().end) {
		turns.removeFirst()
		s.head = headUnlisted
		return true
	}
	if !s.sendHead() {
		return false
	}
	m.wasRetryLast = turns != &m.turns[laneOrdinary]
	// Sending several messages of a queue together saves cache misses.
	for count := 1; count < m.credit.computeLimit(m.tier.getTime())/turnsPerCredit && s.canContinueTurn(); count++ {
		s.sendHead()
	}
	turns.removeFirst()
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
	case Sent, Completed, Expired, Withheld:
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
	if m.isFeedBlocked && m.hasQueueRoom(maxQueuedBytes/resumeQueuedBytes) {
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
