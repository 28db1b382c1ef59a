package group

import (
	"math/bits"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A retry runs beside the member's other calls, as far as a further failure can still show which message is at fault:
//
//   - A failure that a worker reports names its call. So the messages of that call are repeated in smaller calls, apart
//     from all others (failure.batchLimit), until the one at fault fails alone.
//   - A crash names no call. After a few, the messages are isolated: the member has one of them in flight, and one more
//     for each that succeeds. The attempt that can make one a dead letter is exclusive: the member has nothing else.
//
// Retries take every second turn at most, and leave a part of the credit to other messages.

// lane is the class of a delivery. Each has a turnQueue.
type lane uint8

const (
	// laneOrdinary has the first attempts, and the retries that have no restriction.
	laneOrdinary lane = iota
	laneLimited
	laneIsolated
	laneExclusive
	laneCount
)

const (
	// maxBatchLimit exceeds any batch, so it only keeps retries apart from other messages. It is also the weight of a
	// whole call in retryWindows.pendingWeight.
	maxBatchLimit = maxGrantedCredit
	// minRetryCallCount lets a serial batch handler spend most of its calls on a bisection. Its other messages only
	// form larger batches meanwhile.
	minRetryCallCount = 4
	// maxSplitBits limits the parts of a failed call to 8.
	maxSplitBits = 3
	// recoveryGain multiplies retryWindows.recoveryLimit when a message succeeds that had failed alone.
	recoveryGain = 16

	// outageRetryInterval limits an outage to 100 repeated calls per second and member.
	outageRetryInterval = 10 * time.Millisecond
	// initialRetryPause lets a new member receive other strands' messages first. A retry that ends each restarted
	// worker at once would otherwise stop the whole group, and leave no evidence against itself.
	initialRetryPause = 200 * time.Millisecond

	// An exclusive attempt stops the member's other deliveries only while the pending ones are younger than
	// maxShortCallDuration, or once it has waited for maxExclusiveWait or a quarter of its retention.
	maxShortCallDuration = time.Second
	maxExclusiveWait     = 2 * time.Minute
)

// retryWindows limits a member's retries.
type retryWindows struct {
	// pendingWeight is the calls that the pending deliveries of laneLimited fill, in units of 1/maxBatchLimit.
	pendingWeight int
	// recoveryLimit raises the batch limit of the messages that have failed in a series. An outage reduces those limits
	// to 1, at which a batch handler would need hours. It doubles with each round of successful retries.
	recoveryLimit int
	// pendingIsolatedCount may exceed isolatedWindow by one.
	pendingIsolatedCount, isolatedWindow int
	// unreportedCount is the number of the last failed call's deliveries that have yet to get its result.
	unreportedCount uint32
	// No retry starts before retriesStartAt. In an outage, the retries so far have used up the time until pacedUntil.
	retriesStartAt, pacedUntil time.Duration
	isPacingTimerSet           bool
}

func (s *strand) selectLane() lane {
	switch f := s.failure; {
	case f == nil:
	case f.isIsolated:
		return laneIsolated
	case f.batchLimit > 0:
		return laneLimited
	}
	return laneOrdinary
}

// mustAwaitResults keeps the message that ends at end apart from the strand's retries in flight, unless it has shared
// their last failure.
func (s *strand) mustAwaitResults(end wire.ShardCursor) bool {
	return s.inFlightCount > 0 && s.selectLane() != laneOrdinary && end.Compare(s.failure.failedEnd) > 0
}

// selectBatchLimit returns that of the strand's next delivery, which is 0 or a power of two.
func (s *strand) selectBatchLimit() uint32 {
	switch m := s.member; {
	case s.inFlightCount > 0:
		return m.getDelivery(s.newestSequence).batchLimit
	case s.failure == nil:
		return 0
	case s.failure.hasFailedInSeries && s.failure.batchLimit > 0 && m.recoveryLimit > 0:
		return max(s.failure.batchLimit, 1<<(bits.Len(uint(m.recoveryLimit))-1))
	}
	return s.failure.batchLimit
}

// computeWeight returns a delivery's part of a call, as in retryWindows.pendingWeight.
func (m *Member) computeWeight(batchLimit uint32) int32 {
	if m.request.SetBatchLimit == nil || batchLimit == 0 {
		return maxBatchLimit
	}
	return int32(maxBatchLimit / min(int(batchLimit), m.credit.batchSize))
}

// computeSplitLimit returns the batch limit after the failure of a call. A worker with many calls gets more than two
// parts, since each round takes the duration of a call.
func (m *Member) computeSplitLimit(callSize uint32) uint32 {
	splitBits := min(max(bits.Len(uint(m.credit.concurrency))-2, 1), maxSplitBits)
	return 1 << max(bits.Len32(min(callSize, maxBatchLimit)-1)-splitBits, 0)
}

// restrictRetries decides how the strand's next attempts run, after a failed one has been counted.
func (s *strand) restrictRetries(report *failureReport) {
	m, f := s.member, s.failure
	f.hasFailedInSeries = len(m.failingCalls) >= outageCallCount
	switch {
	case report.isCrash:
		f.isIsolated = f.isIsolated || f.crashCount >= m.getIsolationThreshold()
	case report.isSingle && m.credit.batchSize == 1 && !s.hasFailedRepeatedly():
		// No other message can share the next call.
	case report.callSize > 0:
		f.isIsolated, f.batchLimit = false, m.computeSplitLimit(report.callSize)
	default:
		// The worker cannot split its batches, so their failures say as little as crashes.
		f.isIsolated, f.batchLimit = s.hasFailedRepeatedly(), 0
	}
}

// getIsolationThreshold returns the crashes from which a message is isolated. That costs a concurrent worker much more,
// and two kills during one long call are an ordinary deploy.
func (m *Member) getIsolationThreshold() uint16 {
	if m.credit.concurrency > 1 {
		return min(repeatedFailureCount+1, m.request.MaxAttemptCount-1)
	}
	return m.getRepetitionThreshold()
}

// recordSuccess takes any acknowledged message.
func (m *Member) recordSuccess(acknowledged *delivery) {
	m.unreportedCount = 0
	m.endFailureSeries(acknowledged)
	switch f := acknowledged.strand.failure; {
	case acknowledged.lane == laneOrdinary:
	case acknowledged.lane != laneLimited:
		m.isolatedWindow++
	case f != nil && f.wasReportedSingly:
		m.recoveryLimit = min(max(m.recoveryLimit, 1)*recoveryGain, maxBatchLimit)
	default:
		m.recoveryLimit = min(m.recoveryLimit+1, maxBatchLimit)
	}
}

// recordCallFailure takes each failed delivery, and counts the first of its call.
func (m *Member) recordCallFailure(failed *delivery) {
	if m.unreportedCount > 0 {
		m.unreportedCount--
		return
	}
	m.unreportedCount = max(failed.report.callSize, 1) - 1
	m.extendFailureSeries(failed.strand)
	if failed.report.hasTimedOut && m.state < memberClosed {
		m.logTimeout()
	}
	switch failed.lane {
	case laneLimited:
		m.recoveryLimit = min(m.recoveryLimit, int(failed.report.callSize)) / 2
	case laneIsolated:
		m.isolatedWindow /= 2
	default:
	}
}

// selectRetryTurns returns the queue whose first strand may send a retry now, or nil. awaitsIdleMember means that no
// other delivery may start either.
func (m *Member) selectRetryTurns() (_ *turnQueue, awaitsIdleMember bool) {
	limited, isolated, exclusive := &m.turns[laneLimited], &m.turns[laneIsolated], &m.turns[laneExclusive]
	if limited.count+isolated.count+exclusive.count == 0 || m.areRetriesPaused() {
		return nil, false
	}
	s := isolated.findFirst()
	for ; s != nil && s.needsExclusiveAttempt(); s = isolated.findFirst() {
		isolated.removeFirst()
		s.addTurn(laneExclusive)
	}
	switch first := exclusive.findFirst(); {
	case first != nil && m.pendingCount == 0:
		return exclusive, false
	case first != nil && first.mayStopOtherDeliveries():
		return nil, true
	case s != nil && s.canSendIsolated():
		return isolated, false
	case limited.findFirst() != nil && m.pendingWeight < m.computeRetryCallLimit()*maxBatchLimit:
		return limited, false
	}
	return nil, false
}

// computeRetryCallLimit lets retries fill all of the worker's calls, and half of any further credit.
func (m *Member) computeRetryCallLimit() int {
	return max(m.credit.concurrency, minRetryCallCount, m.credit.computeLimit(m.tier.getTime())/m.credit.batchSize/2)
}

func (s *strand) canSendIsolated() bool {
	m := s.member
	// After a success of the other deliveries, a crash is evidence. Before it, a crash would prevent that success.
	awaitsEvidence := s.failure != nil && s.failure.crashCount > 0 && s.lacksEvidence() &&
		m.pendingCount > m.pendingIsolatedCount
	return !awaitsEvidence && m.pendingIsolatedCount <= m.isolatedWindow
}

// mayStopOtherDeliveries takes a strand that waits for an exclusive attempt, while the member has a pending delivery.
func (s *strand) mayStopOtherDeliveries() bool {
	m := s.member
	return m.tier.getTime()-m.sent.GetPointer(0).sentAt < maxShortCallDuration ||
		(s.failure != nil && s.measureTimeSinceFailure() >= min(maxExclusiveWait, s.retention/4))
}

// areRetriesPaused makes sure that Resume follows the pause.
func (m *Member) areRetriesPaused() bool {
	now, pausedUntil := m.tier.getTime(), m.retriesStartAt
	if m.pacedUntil >= now+outageRetryInterval && m.hasOutage() {
		pausedUntil = m.pacedUntil
	}
	if now < pausedUntil && !m.isPacingTimerSet {
		m.isPacingTimerSet = true
		m.tier.schedule(pausedUntil-now, func() {
			m.isPacingTimerSet = false
			m.Resume()
		})
	}
	return now < pausedUntil
}

// paceRetry follows the delivery of a retry.
func (m *Member) paceRetry(sent *delivery) {
	if m.hasOutage() {
		interval := outageRetryInterval * time.Duration(sent.weight) / maxBatchLimit
		m.pacedUntil = max(m.pacedUntil, m.tier.getTime()) + interval
	}
}
