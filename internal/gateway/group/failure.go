package group

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A strand's backoff doubles from minBackoff to maxBackoff, which is also its delay after an outage has ended.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second
	// serialRetryFailureCount is the number of failures from which retries are serial. One failure is usually a
	// killed process, after which whole batches are much faster.
	serialRetryFailureCount = 2
	// maxFailureInterval limits what the time between two failures adds to failure.duration, since the group may
	// have had no member meanwhile.
	maxFailureInterval = time.Minute
	// outageStrandCount is the number of strands whose failures, without a success between them, indicate an outage.
	// For a member with fewer shards it is their number, but at least 2.
	outageStrandCount = 8
	// maxKindChangeCount limits the restarts of a message's evidence. One that crashes a worker, while another returns a
	// failure for it, changes its failureKind with every attempt.
	maxKindChangeCount = 4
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
//
// A retry is a message that a member had when it failed. Serial retries are delivered few at a time
// (dispatch.go), so that a further failure shows which one is at fault.
type failure struct {
	// The messages up to retryEnd are retries, and count is the number of failed attempts of the first.
	retryEnd wire.ShardCursor
	count    uint16
	// crashCount and reportedCount are the parts of count that ended the member, and that a handler returned.
	// One of them must reach the attempt limit, since kills and a handler's failures have different causes.
	crashCount, reportedCount uint16
	// failedEnd follows the last message of the latest failure. Later retries have not shared all the failures.
	failedEnd wire.ShardCursor
	// messageUnixMicro is the message's timestamp, which gives the lag while the strand is not read.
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
}

func (f *failure) hasEvidence() bool { return f.evidence >= evidenceSuccess }

// updateEvidence follows the count of a failed attempt.
func (s *strand) updateEvidence(failed *delivery) {
	f, report, previousKind := s.failure, failed.report, s.failure.kind
	switch {
	case !report.isCrash && (report.isSingle || s.isSerialRetry()):
		f.kind = kindReported
	case s.isSerialRetry():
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
		s.sequenceAtFailure = report.startedSequence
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
	switch m := s.member; {
	case len(m.failingStrands)+m.pendingSerialCount >= min(max(m.coordination.countShards(), 2), outageStrandCount):
		return evidenceOutage
	case s.failure.kind != kindShared && s.hasMemberSucceeded():
		return evidenceSuccess
	}
	return evidenceNone
}

func (s *strand) countAsFailing() {
	if m := s.member; len(m.failingStrands) < outageStrandCount && !slices.Contains(m.failingStrands, s.getCall()) {
		m.failingStrands = append(m.failingStrands, s.getCall())
	}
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

func (s *strand) isSerialRetry() bool {
	return s.failure != nil && s.failure.count >= s.member.getSerialRetryThreshold()
}

func (m *Member) getSerialRetryThreshold() uint16 {
	return min(serialRetryFailureCount, m.request.MaxAttemptCount-1)
}

// isAtLastAttempt reports whether one more failure reaches the member's attempt limit.
func (s *strand) isAtLastAttempt() bool {
	return s.failure != nil && max(s.failure.crashCount, s.failure.reportedCount) >= s.member.request.MaxAttemptCount-1
}

// needsExclusiveAttempt reports whether the next message must be the member's only delivery, because a crash
// would make it a dead letter.
func (s *strand) needsExclusiveAttempt() bool {
	return s.isAtLastAttempt() && s.inFlightCount == 0 && s.failure.hasEvidence() && !s.failure.wasReportedSingly
}

// hasMemberSucceeded reports whether the member has handled a message that it started after the first failure.
func (s *strand) hasMemberSucceeded() bool { return s.member.lastSuccessSequence > s.sequenceAtFailure }

func (s *strand) lacksEvidence() bool { return !s.failure.hasEvidence() && !s.hasMemberSucceeded() }

// recordFailure counts a failed attempt of the first message after the cursor.
func (s *strand) recordFailure(failed *delivery) {
	m, f, report := s.member, s.ensureFailure(failed.end), failed.report
	if f.count > 0 && f.lastUnixMicro != 0 {
		f.duration += min(s.measureTimeSinceFailure(), maxFailureInterval)
	}
	f.count = min(f.count+1, math.MaxUint16-1)
	f.messageUnixMicro = failed.unixMicro
	s.updateEvidence(failed)
	f.wasReportedSingly = report.isSingle && !report.isCrash
	f.hasBorrowerFailed = f.hasBorrowerFailed || s.source.isBorrowed()
	similarCount := f.addSimilarFailure(failed)
	hasTriedEnoughMembers := f.hasBorrowerFailed || m.coordination.countOtherMembers() == 0
	switch {
	case similarCount >= m.request.MaxAttemptCount && report.isSingle && f.hasEvidence() && hasTriedEnoughMembers:
		f.deadLetterEnd = failed.end
		s.setDelay(0)
	case report.delay > 0:
		s.setDelay(report.delay)
	case f.count == 1 && report.isCrash:
		s.setDelay(0)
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

// addSimilarFailure increments and returns crashCount or reportedCount.
func (f *failure) addSimilarFailure(failed *delivery) uint16 {
	if failed.end.Compare(f.failedEnd) > 0 {
		f.crashCount, f.reportedCount = 0, 0
	}
	f.failedEnd = failed.end
	count := &f.reportedCount
	if failed.report.isCrash {
		count = &f.crashCount
	}
	*count = min(*count+1, f.count)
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
	if s.failure.count > m.getSerialRetryThreshold() {
		// A message that has failed as a serial retry takes its turn after a new member's other retries.
		return max(delay, m.serialPausedUntil-m.tier.getTime())
	}
	return delay
}

// resetFailure follows the acknowledgment of the first retry. The others have shared only its failures before the
// serial retries.
func (s *strand) resetFailure() {
	f := s.failure
	if f == nil {
		return
	}
	next := failure{retryEnd: f.retryEnd, count: f.count, startUnixMicro: f.startUnixMicro}
	if f.count > s.member.getSerialRetryThreshold() {
		// The message had failed as a serial retry too, so the cause was temporary, and the others need no serial retry.
		next.count = 1
	} else if f.kind == kindReported {
		// A handler has failed on their batch, so this success is evidence against the others.
		next.kind = kindReported
	}
	next.failedEnd = f.failedEnd
	next.crashCount, next.reportedCount = min(f.crashCount, next.count), min(f.reportedCount, next.count)
	if f.evidence == evidenceOutage {
		// If the outage resumes, a short backoff would use up the attempts before the other strands fail again.
		next.evidence, next.delay = f.evidence, min(f.delay, maxBackoff)
	}
	*f = next
}
