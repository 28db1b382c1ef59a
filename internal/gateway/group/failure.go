package group

import (
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A strand's backoff doubles from minBackoff to maxBackoff, which is also its delay after an outage has ended.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second
	// repeatedFailureCount is the number of failures from which a message is suspect. One failure is usually a killed
	// process, or another message of its batch.
	repeatedFailureCount = 2
	// maxFailureInterval limits what the time between two failures adds to failure.duration, since the group may
	// have had no member meanwhile.
	maxFailureInterval = time.Minute
	// maxKindChangeCount limits the restarts of a message's evidence. One that crashes a worker, while another returns a
	// failure for it, changes its failureKind with every attempt.
	maxKindChangeCount = 4
	// maxDeadLetterTimeCount limits dispatcher.deadLetterTimes, which is then cleared.
	maxDeadLetterTimeCount = 1024
)

// evidence says whether a message or an outage is the likely cause of the message's failures.
type evidence uint8

const (
	evidenceNone evidence = iota
	// evidenceOutage means that the last attempt was one of many that failed. Earlier successes no longer count,
	// since a dependency that has recovered can fail again.
	evidenceOutage
	// evidenceSuccess means that a member has failed on the message although it had handled another since the
	// failures began.
	evidenceSuccess
	// evidencePermit means that the message has the group's permit (dead_letter.go), and needs no success.
	evidencePermit
)

// failureKind says how a message has failed.
type failureKind uint8

const (
	// kindShared means that the message has only failed together with others, which says nothing about it.
	kindShared failureKind = iota
	// kindCrash and kindReported mean that it was isolated or alone, and that its member has ended or returned a failure.
	kindCrash
	kindReported
)

// failure is the history of the first message after a strand's cursor. It is stored with that cursor.
// A retry is a message that a member had when it failed.
type failure struct {
	// The messages up to retryEnd are retries, and count is the number of failed attempts of the first.
	retryEnd wire.ShardCursor
	count    uint16
	// crashCount and reportedCount are the parts of count that ended the member, and that a handler returned.
	// One of them must reach the attempt limit, since kills and a handler's failures have different causes.
	crashCount, reportedCount uint16
	// failedEnd follows the last message of the latest failure. Later retries have not shared all the failures.
	failedEnd wire.ShardCursor
	// unreadCount is the number of messages after failedEnd that were in that failure too, whose cursors are not known
	// yet (late_failures.go).
	unreadCount uint32
	// messageUnixMicro is the message's timestamp, which gives the lag while the strand is not read. Until the
	// message is read, it is that of its predecessor, which expires no later.
	messageUnixMicro int64
	// The next attempt waits for delay after lastUnixMicro, which is cluster time.
	lastUnixMicro int64
	delay         time.Duration
	// duration is the time for which the attempts have kept failing.
	duration time.Duration
	evidence evidence
	// kind is that of the last failure. Only the successes after its last change are evidence, since the cause may have
	// changed too, as when an outage follows the kill of a worker, or a kill follows an outage.
	kind            failureKind
	kindChangeCount uint8
	// suspectedDuration is the part of duration in which successes are evidence.
	suspectedDuration time.Duration
	// wasReportedSingly means that the last failure was a handler's result for this message alone, and no crash.
	wasReportedSingly bool
	// countAtOffer is count at the last offer to another member (offer.go), or 0.
	countAtOffer uint16
	// hasBorrowerFailed means that a member has failed on the message after such an offer.
	hasBorrowerFailed bool
	// sizeRefusalCount is the number of consecutive members for which the message was too large.
	sizeRefusalCount uint16
	// deadLetterEnd is the cursor after the message once it is to become a dead letter.
	deadLetterEnd wire.ShardCursor
	// startUnixMicro tells this series of failures from one of the same message before a seek or a deletion.
	startUnixMicro int64
	// interrupted, unless its token is zero, is the call for which delay waits (interruption.go).
	interrupted interruptedCall

	// batchLimit and isIsolated restrict the next attempts of the messages up to failedEnd (retry.go).
	batchLimit uint32
	isIsolated bool
	// hasFailedInSeries means that many calls had failed before the last attempt, so an outage may have set batchLimit.
	hasFailedInSeries bool
	// attemptDuration is that of the last failed attempt, or 0 if there was none (retention.go).
	attemptDuration time.Duration
	// These describe the last attempt, and are not stored.
	hasReachedGiveUpAge, hasTimedOut bool
}

// countAttempts returns the failed attempts of the retry that ends at end. After failedEnd, only the first is certain.
func (f *failure) countAttempts(end wire.ShardCursor) uint16 {
	if end.Compare(f.failedEnd) > 0 {
		return min(f.count, 1)
	}
	return f.count
}

func (f *failure) hasEvidence() bool { return f.evidence >= evidenceSuccess }

// updateEvidence follows the count of a failed attempt.
func (s *strand) updateEvidence(failed *delivery) {
	f, report, previousKind := s.failure, failed.report, s.failure.kind
	switch {
	case !report.isCrash && (report.isSingle || s.hasFailedRepeatedly()):
		f.kind = kindReported
	case s.hasFailedRepeatedly():
		f.kind = kindCrash
	}
	hasKindChanged := f.kind != previousKind && f.kindChangeCount < maxKindChangeCount
	if hasKindChanged {
		f.kindChangeCount++
	}
	// The first failure after a recovery may be the start of the next outage.
	followsRecovery := f.evidence == evidenceOutage && failed.evidence == evidenceSuccess
	mayHaveNewCause := f.kind == kindShared || hasKindChanged || followsRecovery
	if mayHaveNewCause {
		s.sequenceAtFailure, f.suspectedDuration = report.startedSequence, 0
	}
	if followsRecovery {
		// Many bad messages look like repeated outages, so a restart of reportedCount would keep them below the limit.
		f.crashCount = 0
	}
	switch {
	case f.evidence == evidencePermit:
	case failed.evidence == evidenceOutage:
		f.evidence = evidenceOutage
	case mayHaveNewCause && (f.hasEvidence() || followsRecovery):
		f.evidence = evidenceNone
	case !mayHaveNewCause && failed.evidence == evidenceSuccess:
		f.evidence = evidenceSuccess
	}
}

// assessAttempt returns the evidence that the failure of a retry would give, if it were sent now.
func (s *strand) assessAttempt() evidence {
	switch {
	case s.member.hasEvidentOutage():
		return evidenceOutage
	case s.failure.kind != kindShared && s.hasMemberSucceeded():
		return evidenceSuccess
	}
	return evidenceNone
}

func (s *strand) ensureFailure(end wire.ShardCursor) *failure {
	if !s.isRetry(end) {
		s.failure = &failure{retryEnd: end, startUnixMicro: s.member.tier.config.Clock.UnixMicro}
	}
	return s.failure
}

func (s *strand) isRetry(end wire.ShardCursor) bool {
	return s.failure != nil && end.Compare(s.failure.retryEnd) <= 0
}

func (s *strand) hasFailedRepeatedly() bool {
	return s.failure != nil && s.failure.count >= s.member.getRepetitionThreshold()
}

func (m *Member) getRepetitionThreshold() uint16 {
	return min(repeatedFailureCount, m.request.MaxAttemptCount-1)
}

// isAtLastAttempt reports whether one more failure reaches the member's attempt limit.
func (s *strand) isAtLastAttempt() bool {
	return s.failure != nil && max(s.failure.crashCount, s.failure.reportedCount) >= s.member.request.MaxAttemptCount-1
}

// needsExclusiveAttempt reports whether the next message must be the member's only delivery, because a crash
// would make it a dead letter.
func (s *strand) needsExclusiveAttempt() bool {
	return s.isAtLastAttempt() && s.inFlightCount == 0 && s.failure.isIsolated &&
		(s.failure.hasEvidence() || s.assessAttempt() == evidenceSuccess) &&
		s.computeMissingDuration() <= s.measureTimeSinceFailure()
}

// computeMissingDuration returns how much longer the message must have failed to become a dead letter, so that it
// outlasts a short outage of a service that other messages do not need. A topic with many invalid messages would fall
// behind by that much for each. So the whole age counts if the message has waited behind a dead letter, or if its
// topic has an urgent backlog.
func (s *strand) computeMissingDuration() time.Duration {
	m, f := s.member, s.failure
	duration, age := f.duration, s.measureStoredAge(f.messageUnixMicro)
	givenUpAt, hasDeadLetter := m.deadLetterTimes[s.getCall()]
	hasWaited := hasDeadLetter && m.tier.getTime()-givenUpAt < min(age, permitInterval)
	if hasWaited || (s.lastEnd.Compare(f.failedEnd) > 0 && age >= s.retention/2) {
		duration = max(duration, age)
	}
	return max(min(m.request.MinFailureDuration, s.retention/4)-duration, 0)
}

// recordDeadLetterTime precedes the pass of a dead letter.
func (s *strand) recordDeadLetterTime() {
	m := s.member
	if m.deadLetterTimes == nil || len(m.deadLetterTimes) == maxDeadLetterTimeCount {
		m.deadLetterTimes = make(map[wire.GroupCall]time.Duration)
	}
	if s.lastEnd.Compare(s.queue.getHead().end) > 0 {
		m.deadLetterTimes[s.getCall()] = m.tier.getTime()
	}
}

// hasMemberSucceeded reports whether the member has handled a message that it started after the first failure. Only the
// times tell that for a failure on another member. With long calls, a shard is lent and returned within one of them.
func (s *strand) hasMemberSucceeded() bool {
	m, f := s.member, s.failure
	if m.lastSuccessSequence == 0 || m.lastSuccessSequence > s.sequenceAtFailure {
		return m.lastSuccessSequence > 0
	}
	return f.lastUnixMicro != 0 &&
		m.tier.getTime()-m.lastSuccessSentAt < f.suspectedDuration+s.measureTimeSinceFailure()
}

func (s *strand) lacksEvidence() bool { return !s.failure.hasEvidence() && !s.hasMemberSucceeded() }

// recordFailure counts a failed attempt of the first message after the cursor.
func (s *strand) recordFailure(failed *delivery) {
	m, f, report := s.member, s.ensureFailure(failed.end), failed.report
	if failed.evidence == evidenceNone && m.lastSuccessSentAt <= failed.sentAt && s.assessAttempt() == evidenceSuccess {
		// An earlier part of a split batch has succeeded while this one waited in the worker.
		failed.evidence = evidenceSuccess
	}
	if f.count > 0 && f.lastUnixMicro != 0 {
		interval := min(s.measureTimeSinceFailure(), maxFailureInterval)
		f.duration, f.suspectedDuration = f.duration+interval, f.suspectedDuration+interval
	}
	f.count = min(f.count+1, math.MaxUint16-1)
	f.messageUnixMicro = failed.unixMicro
	s.updateEvidence(failed)
	f.wasReportedSingly = report.isSingle && !report.isCrash
	f.hasBorrowerFailed = f.hasBorrowerFailed || s.source.isBorrowed()
	similarCount := f.addSimilarFailure(failed, m.getRepetitionThreshold())
	s.restrictRetries(report)
	f.attemptDuration = s.measureAttempt(failed)
	f.hasReachedGiveUpAge, f.hasTimedOut = false, report.hasTimedOut
	hasTriedEnoughMembers := f.hasBorrowerFailed || m.coordination.countOtherMembers() == 0
	isAtFault := similarCount >= m.request.MaxAttemptCount && report.isSingle && f.hasEvidence() &&
		hasTriedEnoughMembers
	switch missing := s.computeMissingDuration(); {
	case isAtFault && missing == 0:
		f.deadLetterEnd = failed.end
		s.setDelay(0)
	case report.hadOneIsolated && failed.lane == laneIsolated && s.isAtLastAttempt() && f.hasEvidence() && missing > 0:
		// Each further attempt would crash a worker.
		s.setDelay(missing)
	case isAtFault:
		s.setDelay(max(report.delay, min(max(2*f.delay, minBackoff), missing)))
	case report.delay > 0:
		s.setDelay(report.delay)
	case f.count == 1 && (report.isCrash || report.hasTimedOut):
		s.setDelay(0)
	case report.callSize > 1 && !m.hasOutage():
		// The next attempt is another batch, and most of its messages are valid.
		s.setDelay(minBackoff)
	default:
		s.increaseBackoff()
	}
}

// extendFailure adds the message before end, which has failed together with the first.
func (s *strand) extendFailure(end wire.ShardCursor) {
	s.failure.failedEnd = end
	// All the messages of a first failure are retries.
	if s.failure.count == 1 && !s.isRetry(end) {
		s.failure.retryEnd = end
	}
}

// addSimilarFailure increments and returns crashCount or reportedCount. The rounds of a bisection raise the latter only
// to maxSharedCount.
func (f *failure) addSimilarFailure(failed *delivery, maxSharedCount uint16) uint16 {
	if failed.end.Compare(f.failedEnd) > 0 {
		f.crashCount, f.reportedCount = 0, 0
	}
	f.failedEnd, f.unreadCount = failed.end, 0
	count := &f.reportedCount
	if failed.report.isCrash {
		count = &f.crashCount
	}
	if failed.report.callSize <= 1 || *count < maxSharedCount {
		*count = min(*count+1, f.count)
	}
	return *count
}

func (s *strand) increaseBackoff() { s.setDelay(min(max(2*s.failure.delay, minBackoff), maxBackoff)) }

func (s *strand) setDelay(delay time.Duration) {
	s.failure.delay, s.failure.interrupted = delay, interruptedCall{}
	s.failure.lastUnixMicro = s.member.tier.config.Clock.GetClusterTime().UnixMicro()
	s.source.handleDelay(s)
}

func (s *strand) measureTimeSinceFailure() time.Duration {
	elapsedMicros := s.member.tier.config.Clock.GetClusterTime().UnixMicro() - s.failure.lastUnixMicro
	return time.Duration(min(max(elapsedMicros, 0), wire.MaxGroupRetryDelay.Microseconds())) * time.Microsecond
}

func (s *strand) computeRemainingDelay() time.Duration {
	if s.failure == nil {
		return 0
	}
	m, delay := s.member, max(s.failure.delay-s.measureTimeSinceFailure(), 0)
	if s.failure.count > m.getRepetitionThreshold() {
		// A message that has failed apart from others takes its turn after a new member's other retries.
		delay = max(delay, m.retriesStartAt-m.tier.getTime())
	}
	return s.limitDelay(delay)
}

// resetFailure follows the acknowledgment of the first retry, which ends at end.
func (s *strand) resetFailure(end wire.ShardCursor) {
	f := s.failure
	if f == nil {
		return
	}
	next := failure{retryEnd: f.retryEnd, startUnixMicro: f.startUnixMicro, attemptDuration: f.attemptDuration}
	next.unreadCount, next.messageUnixMicro = f.unreadCount, f.messageUnixMicro
	if end.Compare(f.failedEnd) < 0 {
		// The next message has shared all the failures.
		next.count, next.crashCount, next.reportedCount = f.count, f.crashCount, f.reportedCount
		next.failedEnd = f.failedEnd
		next.batchLimit, next.isIsolated, next.hasFailedInSeries = f.batchLimit, f.isIsolated, f.hasFailedInSeries
		if f.kind == kindReported {
			// A handler has failed on their batch, so this success is evidence against the others.
			next.kind = kindReported
		}
	} else {
		// The passed messages may explain the one failure that the others have certainly had.
		next.count, next.failedEnd = min(f.count, 1), f.retryEnd
		if f.batchLimit > 0 {
			next.batchLimit = maxBatchLimit
		}
	}
	if f.evidence == evidenceOutage {
		// If the outage resumes, a short backoff would use up the attempts before the other strands fail again.
		next.evidence, next.delay = f.evidence, min(f.delay, maxBackoff)
	}
	*f = next
}
