package group

import (
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxPendingBytes bounds what a worker buffers: one batch in its handler, and the next.
	maxPendingBytes = 2 * wire.MaxGroupBatchBytes
	// maxSentCount bounds the records behind one slow call of a concurrent handler. Further deliveries wait for it.
	maxSentCount  = 2 * maxGrantedCredit
	deliveryBytes = int(unsafe.Sizeof(delivery{}))
	// strandBytes includes the entries that find a strand.
	strandBytes = int(unsafe.Sizeof(strand{})) + 64
	// maxInterruptionDelay limits the wait for a call whose result can no longer arrive. A member's timeout can
	// exceed the retention window.
	maxInterruptionDelay = wire.DefaultGroupTimeout
)

type deliveryState uint8

const (
	// deliveryPending has no result yet. It changes once, to one of the other states.
	deliveryPending deliveryState = iota
	deliveryAcknowledged
	// deliveryReturned is repeated at once, and counts no attempt.
	deliveryReturned
	// deliveryInterrupted is repeated after the delay of its report or else a backoff, and counts no attempt.
	deliveryInterrupted
	deliveryFailed
)

// delivery is a message or a gap notice that the sink has taken.
type delivery struct {
	// strand is nil for a gap notice.
	strand *strand
	// report is set in deliveryFailed, and may be in deliveryInterrupted.
	report *failureReport
	// kept may be a copy of the message (kept_retry.go).
	kept *wire.FilterMessage
	// end is the cursor after the message, and unixMicro its timestamp.
	end       wire.ShardCursor
	unixMicro int64
	// startOffset is that of the entry.
	startOffset uint64
	sentAt      time.Duration
	// digest is the message's wire.ComputeMessageDigest.
	digest uint64
	// nextSequence is the strand's next delivery.
	nextSequence uint64
	contentBytes int32
	// precedingCount is the number of deliveries that were pending at sentAt.
	precedingCount int32
	// batchLimit is that of a wire.GroupBatchLimit. weight is the result of computeWeight, unless lane is laneOrdinary.
	batchLimit uint32
	weight     int32
	state      deliveryState
	// evidence is what a failure of a retry gives.
	evidence evidence
	lane     lane
	// hasExpired means that the sink has answered Expired or Withheld. isCreditFree is set for Withheld, except in a
	// strand with a failure.
	hasExpired, isCreditFree bool
}

// failureReport describes one failure of a member.
type failureReport struct {
	// delay is what the handler has requested, or 0.
	delay time.Duration
	// startedSequence is the highest delivery that a handler may have received before the failure.
	startedSequence uint64
	// isSingle means that only one message can be the cause. isCrash means that the member has ended without a result.
	isSingle, isCrash bool
	// silence is the time between the last sign of life of a crashed TopicWorker and the end of its member.
	silence time.Duration
	// callSize is the number of messages in the failed call, or 0 if the worker would not obey a smaller limit.
	callSize uint32
	// hadOneIsolated means that the member had exactly one isolated delivery at its crash.
	hadOneIsolated, hasTimedOut bool
}

// deliveries tracks a member's deliveries from the sink to their results.
type deliveries struct {
	// sent has the deliveries after retiredCount, in order. The first is pending.
	sent         fifo.Queue[delivery]
	retiredCount uint64
	credit       credit
	// These count the deliveries in deliveryPending. keptBytes is the part of pendingBytes that has a copy.
	pendingCount, pendingBytes, keptBytes int
	acknowledgedCount, expiredCount       uint64
	// creditFreeCount is the part of pendingCount with isCreditFree.
	creditFreeCount int
	// lastSuccessSequence is the highest sequence of an acknowledged message.
	lastSuccessSequence uint64
	// busyStrandCount counts the strands with a delivery in flight.
	busyStrandCount int
	// progressedAt is the time at which the first of sent became the first.
	progressedAt time.Duration
	// longestDrainWait is the longest time for which a delivery has been the first of sent in memberDraining.
	longestDrainWait time.Duration
	// recalledShards, or recalledKeys for a TopicWorker, wait for the next sendRecalls.
	recalledShards wire.ShardList
	recalledKeys   []wire.TopicKey
	// sentBatchLimit is the last argument of JoinRequest.SetBatchLimit.
	sentBatchLimit uint32
	// isSinkFull is set while an entry waits for the sink. A client at QoS 0 shows only by this that it is hung.
	isSinkFull         bool
	areRetriesDisabled bool
	// keepsMessages gives every delivery a copy, like that of a retry.
	keepsMessages bool
}

// CountBufferedBytes returns the memory of the member's unacknowledged messages.
func (m *Member) CountBufferedBytes() int {
	return m.queuedBytes + m.keptBytes + m.spareQueues.byteCount + m.sent.Len()*deliveryBytes +
		(m.topicStrandCount+len(m.spareStrands))*strandBytes
}

func (m *Member) getLastSequence() uint64 { return m.retiredCount + uint64(m.sent.Len()) }

// getDelivery returns a pointer that is valid until the next deliver or retireDeliveries.
func (m *Member) getDelivery(sequence uint64) *delivery {
	if sequence <= m.retiredCount || sequence > m.getLastSequence() {
		invariant.Panicf("sequence=%d is outside the deliveries %d to %d", sequence, m.retiredCount+1, m.getLastSequence())
	}
	return m.sent.GetPointer(int(sequence - m.retiredCount - 1))
}

func (m *Member) isAwaitingWorker() bool { return m.pendingCount > 0 || m.isSinkFull }

func (m *Member) getAcknowledgmentDeadline() time.Duration {
	if !m.isAwaitingWorker() || (m.request.TimesCalls && m.credit.granted > 0) {
		return stream.Never
	}
	return m.progressedAt + m.request.Timeout
}

// deliver passes message to the sink, and keeps record if the sink takes it. It returns Completed for Expired,
// and Sent for Withheld.
func (m *Member) deliver(message *wire.GroupMessage, record delivery) Outcome {
	now := m.tier.getTime()
	if !m.isAwaitingWorker() {
		m.progressedAt = now
	}
	m.scheduleTick()
	message.Sequence = m.getLastSequence() + 1
	record.precedingCount = int32(m.pendingCount - m.creditFreeCount)
	if record.batchLimit != m.sentBatchLimit && m.request.SetBatchLimit != nil {
		m.sentBatchLimit = record.batchLimit
		m.request.SetBatchLimit(record.batchLimit)
	}
	outcome := m.sink.DeliverGroupMessage(message)
	m.isSinkFull = outcome == Refused
	switch outcome {
	case Refused, TooLarge:
		return outcome
	case Completed, Expired:
		record.state, record.hasExpired, outcome = deliveryAcknowledged, outcome == Expired, Completed
		m.acknowledgedCount++
	case Withheld:
		record.hasExpired, record.isCreditFree, outcome = true, record.strand.failure == nil, Sent
		fallthrough
	case Sent:
		m.countPending(&record, 1)
	}
	if m.sent.Len() == 0 {
		m.progressedAt = now
	}
	record.sentAt = now
	m.sent.Push(record)
	return outcome
}

func (m *Member) countPending(counted *delivery, sign int) {
	m.pendingCount += sign
	m.pendingBytes += sign * int(counted.contentBytes)
	if counted.isCreditFree {
		m.creditFreeCount += sign
	}
	if counted.kept != nil {
		m.keptBytes += sign * int(counted.contentBytes)
	}
	switch counted.lane {
	case laneLimited:
		m.pendingWeight += sign * int(counted.weight)
	case laneIsolated:
		m.pendingIsolatedCount += sign
	default:
	}
	if m.pendingWeight < 0 || m.pendingIsolatedCount < 0 || m.pendingCount < m.pendingIsolatedCount {
		invariant.Panicf("pendingWeight=%d and pendingIsolatedCount=%d are impossible with pendingCount=%d",
			m.pendingWeight, m.pendingIsolatedCount, m.pendingCount)
	}
}

// sendMessage delivers the strand's next message. The caller removes it from the queue, and calls applyResults.
func (s *strand) sendMessage(next *entry, topic, content []byte) Outcome {
	if s.state != strandActive {
		invariant.Panicf("strand of shard %d: a delivery starts in state %d", s.shard, s.state)
	}
	m, message := s.member, &s.member.tier.message
	*message = wire.GroupMessage{
		Shard: s.shard, Token: s.token, Attempt: 1, Position: next.position, Topic: topic, Content: content,
	}
	record := delivery{strand: s, end: next.end, unixMicro: wire.ReadTimestamp(content), contentBytes: int32(len(content))}
	record.startOffset = next.startOffset
	record.digest = wire.ComputeMessageDigest(topic, next.position)
	record.lane, record.batchLimit = s.selectLane(), s.selectBatchLimit()
	if record.lane != laneOrdinary {
		record.weight = m.computeWeight(record.batchLimit)
	}
	if s.isRetry(next.end) {
		record.evidence, record.kept = s.assessAttempt(), s.keepRetry(next, topic, content)
		message.Attempt += s.failure.countAttempts(next.end)
	} else if m.keepsMessages {
		record.kept = s.keepRetry(next, topic, content)
	}
	outcome := m.deliver(message, record)
	next.isOversize = outcome == TooLarge
	if outcome == Refused || outcome == TooLarge {
		return outcome
	}
	if s.failure != nil && s.inFlightCount == 0 {
		s.failure.sizeRefusalCount = 0
	}
	if record.lane != laneOrdinary {
		m.paceRetry(&record)
	}
	m.isExclusive = outcome == Sent && s.needsExclusiveAttempt()
	if m.getDelivery(message.Sequence).isCreditFree {
		s.addCreditFreeDelivery()
	}
	if s.inFlightCount == 0 {
		s.oldestSequence = message.Sequence
		m.busyStrandCount++
	} else {
		m.getDelivery(s.newestSequence).nextSequence = message.Sequence
	}
	s.newestSequence = message.Sequence
	s.inFlightCount++
	s.source.countInFlight(1)
	s.inFlightBytes += len(content)
	return outcome
}

// Acknowledge is HandleResult for a success.
func (m *Member) Acknowledge(firstSequence, lastSequence uint64) {
	m.resolveDeliveries(firstSequence, lastSequence, deliveryAcknowledged, nil)
}

// HandleResult records a worker's result. It ignores deliveries that are not pending. The caller then calls Resume.
func (m *Member) HandleResult(result *wire.GroupResult) {
	m.resultFrameCount++
	switch result.Outcome {
	case wire.GroupAcknowledged:
		m.Acknowledge(result.FirstSequence, result.LastSequence)
	case wire.GroupReturned:
		m.resolveDeliveries(result.FirstSequence, result.LastSequence, deliveryReturned, nil)
	case wire.GroupFailed:
		m.resolveDeliveries(result.FirstSequence, result.LastSequence, deliveryFailed, m.buildFailureReport(result))
	}
}

func (m *Member) buildFailureReport(result *wire.GroupResult) *failureReport {
	report := &failureReport{
		delay:           min(time.Duration(result.DelayMillis)*time.Millisecond, wire.MaxGroupRetryDelay),
		startedSequence: max(result.StartedSequence, m.lastSuccessSequence),
		isSingle:        result.IsSingle, hasTimedOut: result.HasTimedOut,
	}
	if result.IsSingle {
		report.callSize = 1
	} else if m.request.SetBatchLimit != nil {
		report.callSize = min(result.CallSize, maxGrantedCredit)
	}
	return report
}

func (m *Member) resolveDeliveries(firstSequence, lastSequence uint64, state deliveryState, report *failureReport) {
	m.prefetchStrands(firstSequence, lastSequence)
	for sequence := firstSequence; ; sequence++ {
		sequence = max(sequence, m.retiredCount+1)
		if sequence > min(lastSequence, m.getLastSequence()) {
			return
		}
		if resolved := m.getDelivery(sequence); resolved.state == deliveryPending {
			resolved.state, resolved.report = state, report
			m.finishDelivery(sequence, resolved)
		}
	}
}

func (m *Member) finishDelivery(sequence uint64, resolved *delivery) {
	m.countPending(resolved, -1)
	m.isExclusive = false
	m.notifyIfIdle()
	s, now := resolved.strand, m.tier.getTime()
	switch {
	case s == nil:
		m.finishNotice(*resolved)
		m.retireDeliveries()
		return
	case resolved.state == deliveryAcknowledged && resolved.hasExpired:
		m.acknowledgedCount++
	case resolved.state == deliveryAcknowledged:
		m.acknowledgedCount++
		m.lastSuccessSequence = max(m.lastSuccessSequence, sequence)
		m.credit.recordAcknowledgment(now, resolved)
		m.recordSuccess(resolved)
	case resolved.state == deliveryFailed:
		m.recordCallFailure(resolved)
		s.requestRecall()
	}
	s.applyResults()
}

// applyResults applies the results of the strand's deliveries in order, up to the first pending one.
func (s *strand) applyResults() {
	m := s.member
	for s.inFlightCount > 0 && m.getDelivery(s.oldestSequence).state != deliveryPending {
		oldest := m.getDelivery(s.oldestSequence)
		s.oldestSequence = oldest.nextSequence
		if s.inFlightCount--; s.inFlightCount == 0 {
			m.busyStrandCount--
		}
		if oldest.isCreditFree {
			s.creditFreeCount--
		}
		s.inFlightBytes -= int(oldest.contentBytes)
		s.applyResult(oldest)
		s.source.countInFlight(-1)
	}
	m.retireDeliveries()
	s.continueIfIdle()
	s.listHead()
}

func (s *strand) applyResult(oldest *delivery) {
	if oldest.kept != nil {
		s.giveUpKeptRetry(oldest)
		oldest.kept = nil
	}
	if s.isCursorHeld {
		if oldest.state == deliveryFailed && s.failure != nil {
			s.extendFailure(oldest.end)
		}
		return
	}
	switch oldest.state {
	case deliveryAcknowledged:
		if !oldest.hasExpired {
			s.settleRedelivery(oldest.digest)
		}
		s.passEntry(oldest.end)
		return
	case deliveryFailed:
		s.recordFailure(oldest)
	case deliveryInterrupted:
		s.ensureFailure(oldest.end)
		if oldest.report == nil {
			s.increaseBackoff()
		} else {
			s.setDelay(oldest.report.delay)
			s.failure.interrupted = s.describeInterruptedCall(oldest)
		}
	case deliveryReturned, deliveryPending:
	}
	if s.key != wire.WholeShardKey {
		// Once the shard has forgotten other topics' messages after the cursor, it cannot tell that none was this topic's.
		s.cursor = selectLater(s.cursor, wire.ShardCursor{Generation: oldest.end.Generation, Offset: oldest.startOffset})
	}
	s.rewind()
}

func (m *Member) retireDeliveries() {
	for m.sent.Len() > 0 && m.sent.GetPointer(0).state != deliveryPending {
		m.sent.Pop()
		m.retiredCount++
		if m.state == memberDraining {
			m.longestDrainWait = max(m.longestDrainWait, m.tier.getTime()-m.progressedAt)
		}
		m.progressedAt = m.tier.getTime()
	}
}

// abandonDeliveries resolves the pending deliveries of a closed member.
func (m *Member) abandonDeliveries(reason CloseReason) {
	m.returnWithheldMessages()
	lastSequence := m.getLastSequence()
	if reason == timedOut && !m.request.LacksRecall {
		reason = Failed
	}
	switch reason {
	case timedOut:
		// Such a worker has one message in each call.
		report := &failureReport{startedSequence: lastSequence, isSingle: true, callSize: 1, hasTimedOut: true}
		m.resolveDeliveries(1, m.retiredCount+1, deliveryFailed, report)
	case Failed:
		report := &failureReport{startedSequence: lastSequence, isSingle: m.pendingCount == 1, isCrash: true}
		report.hadOneIsolated = m.pendingIsolatedCount == 1
		if worker := m.request.TopicWorker; worker != nil {
			report.silence = worker.MeasureSilence()
		}
		m.resolveDeliveries(1, lastSequence, deliveryFailed, report)
	case Disconnected:
		m.resolveDeliveries(1, m.retiredCount+1, deliveryInterrupted, nil)
	case interrupted:
		m.delayRunningCalls()
	case Moved, ClosedInDrain:
		if m.CanAnnounceCalls() {
			m.resolveDeliveries(1, lastSequence, deliveryInterrupted, new(failureReport))
		}
	case Left:
	}
	m.resolveDeliveries(1, lastSequence, deliveryReturned, nil)
	m.isSinkFull = false
}

// delayRunningCalls keeps other members from overlapping the calls that the worker has not finished. The oldest
// delivery is certainly in one, and gets the rest of its timeout. A serial worker has only queued the others,
// so they wait for twice its longest call.
func (m *Member) delayRunningCalls() {
	now := m.tier.getTime()
	oldestDelay := min(max(m.getAcknowledgmentDeadline()-now, 0), maxInterruptionDelay)
	otherDelay := min(2*max(m.longestDrainWait, now-m.progressedAt), oldestDelay)
	if m.credit.hasParallelDeliveries() {
		otherDelay = oldestDelay
	}
	m.resolveDeliveries(1, m.retiredCount+1, deliveryInterrupted, &failureReport{delay: oldestDelay})
	m.resolveDeliveries(1, m.getLastSequence(), deliveryInterrupted, &failureReport{delay: otherDelay})
}

// recallDeliveries asks the worker for the strand's deliveries that it has not started.
func (s *strand) recallDeliveries() {
	if s.inFlightCount > 0 && s.source.needsRecall(s) {
		s.requestRecall()
	}
}

func (s *strand) requestRecall() {
	m := s.member
	if len(m.recalledShards)+len(m.recalledKeys) == 0 {
		m.tier.schedule(0, m.sendRecalls)
	}
	if m.request.TopicWorker != nil {
		m.recalledKeys = append(m.recalledKeys, s.key)
	} else {
		m.recalledShards = m.recalledShards.Add(s.shard)
	}
}

func (m *Member) sendRecalls() {
	switch {
	case m.state >= memberClosed:
	case len(m.recalledKeys) > 0:
		m.request.TopicWorker.RecallTopics(m.recalledKeys)
	case len(m.recalledShards) > 0:
		m.sink.RecallShards(m.recalledShards)
		for shard := range m.recalledShards.All {
			m.coordination.handleRecall(shard)
		}
	}
	m.recalledShards, m.recalledKeys = nil, nil
}
