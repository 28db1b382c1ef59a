package group

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A shard's backoff doubles from minBackoff to maxBackoff, which is also its delay after an outage has ended.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second
	// serialRetryFailureCount is the number of failures from which retries are serial. One failure is usually a
	// killed process, after which whole batches are much faster.
	serialRetryFailureCount = 2
	// maxFailureInterval limits what the time between two failures adds to failure.duration, since the group may
	// have had no member meanwhile.
	maxFailureInterval = time.Minute
	// outageShardCount is the number of shards whose failures, without a success between them, indicate an outage.
	// So do failures on all shards of a member that has fewer, but more than one.
	outageShardCount = 8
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

// failure is the history of the first message after a lease's cursor. It is part of the lease record.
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
	// messageUnixMicro is the message's timestamp, which gives the lag while the shard is not read.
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
	// startUnixMicro tells this series of failures from one of the same message before a seek or a deletion. A gateway
	// of the previous release resets it to 0.
	startUnixMicro int64
	// interrupted, unless its token is zero, is the call for which delay waits (late_acknowledgment.go).
	interrupted interruptedCall
}

func (f *failure) hasEvidence() bool { return f.evidence >= evidenceSuccess }

// updateEvidence follows the count of a failed attempt.
func (l *lease) updateEvidence(failed *delivery) {
	f, report, previousKind := l.failure, failed.report, l.failure.kind
	switch {
	case !report.isCrash && (report.isSingle || l.isSerialRetry()):
		f.kind = kindReported
	case l.isSerialRetry():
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
		l.sequenceAtFailure = report.startedSequence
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
func (l *lease) assessAttempt() evidence {
	switch m := l.member; {
	case len(m.failingShards)+m.pendingSerialCount >= min(max(m.leaseCount, 2), outageShardCount):
		return evidenceOutage
	case l.failure.kind != kindShared && l.hasMemberSucceeded():
		return evidenceSuccess
	}
	return evidenceNone
}

func (m *Member) addFailingShard(shard wire.ShardID) {
	if len(m.failingShards) < outageShardCount && !slices.Contains(m.failingShards, shard) {
		m.failingShards = append(m.failingShards, shard)
	}
}

func (l *lease) ensureFailure(end wire.ShardCursor) *failure {
	if !l.isRetry(end) {
		l.failure = &failure{retryEnd: end, startUnixMicro: l.member.tier.config.Clock.UnixMicro}
	}
	return l.failure
}

func (l *lease) isRetry(end wire.ShardCursor) bool {
	return l.failure != nil && end.Compare(l.failure.retryEnd) <= 0
}

func (l *lease) isSerialRetry() bool {
	return l.failure != nil && l.failure.count >= l.member.getSerialRetryThreshold()
}

func (m *Member) getSerialRetryThreshold() uint16 {
	return min(serialRetryFailureCount, m.request.MaxAttemptCount-1)
}

// isAtLastAttempt reports whether one more failure reaches the member's attempt limit.
func (l *lease) isAtLastAttempt() bool {
	return l.failure != nil && max(l.failure.crashCount, l.failure.reportedCount) >= l.member.request.MaxAttemptCount-1
}

// needsExclusiveAttempt reports whether the next message must be the member's only delivery, because a crash
// would make it a dead letter.
func (l *lease) needsExclusiveAttempt() bool {
	return l.isAtLastAttempt() && l.inFlightCount == 0 && l.failure.hasEvidence() && !l.failure.wasReportedSingly
}

// hasMemberSucceeded reports whether the member has handled a message that it started after the first failure.
func (l *lease) hasMemberSucceeded() bool { return l.member.lastSuccessSequence > l.sequenceAtFailure }

func (l *lease) lacksEvidence() bool { return !l.failure.hasEvidence() && !l.hasMemberSucceeded() }

// recordFailure counts a failed attempt of the first message after the cursor.
func (l *lease) recordFailure(failed *delivery) {
	m, f, report := l.member, l.ensureFailure(failed.end), failed.report
	if f.count > 0 && f.lastUnixMicro != 0 {
		f.duration += min(l.measureTimeSinceFailure(), maxFailureInterval)
	}
	f.count = min(f.count+1, math.MaxUint16-1)
	f.messageUnixMicro = failed.unixMicro
	l.updateEvidence(failed)
	f.wasReportedSingly = report.isSingle && !report.isCrash
	f.hasBorrowerFailed = f.hasBorrowerFailed || l.isBorrowed
	similarCount := f.addSimilarFailure(failed)
	hasTriedEnoughMembers := f.hasBorrowerFailed || len(m.listOtherMembers()) == 0
	switch {
	case similarCount >= m.request.MaxAttemptCount && report.isSingle && f.hasEvidence() && hasTriedEnoughMembers:
		f.deadLetterEnd = failed.end
		l.setDelay(0)
	case report.delay > 0:
		l.setDelay(report.delay)
	case f.count == 1 && report.isCrash:
		l.setDelay(0)
	default:
		l.increaseBackoff()
	}
}

// extendFailure adds the message before end, which has failed together with the first.
func (l *lease) extendFailure(end wire.ShardCursor) {
	l.failure.failedEnd = end
	// All the messages of a first failure are retries.
	if l.failure.count == 1 && !l.isRetry(end) {
		l.failure.retryEnd = end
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

func (l *lease) increaseBackoff() { l.setDelay(min(max(2*l.failure.delay, minBackoff), maxBackoff)) }

func (l *lease) setDelay(delay time.Duration) {
	l.failure.delay, l.failure.interrupted = delay, interruptedCall{}
	l.failure.lastUnixMicro = l.member.tier.config.Clock.GetClusterTime().UnixMicro()
	l.scheduleCommit()
}

func (l *lease) measureTimeSinceFailure() time.Duration {
	elapsedMicros := l.member.tier.config.Clock.GetClusterTime().UnixMicro() - l.failure.lastUnixMicro
	return time.Duration(min(max(elapsedMicros, 0), wire.MaxGroupRetryDelay.Microseconds())) * time.Microsecond
}

func (l *lease) computeRemainingDelay() time.Duration {
	if l.failure == nil {
		return 0
	}
	m, delay := l.member, max(l.failure.delay-l.measureTimeSinceFailure(), 0)
	if l.failure.count > m.getSerialRetryThreshold() {
		// A message that has failed as a serial retry takes its turn after a new member's other retries.
		return max(delay, m.serialPausedUntil-m.tier.getTime())
	}
	return delay
}

// resetFailure follows the acknowledgment of the first retry. The others have shared only its failures before the
// serial retries.
func (l *lease) resetFailure() {
	f := l.failure
	if f == nil {
		return
	}
	next := failure{retryEnd: f.retryEnd, count: f.count, startUnixMicro: f.startUnixMicro}
	if f.count > l.member.getSerialRetryThreshold() {
		// The message had failed as a serial retry too, so the cause was temporary, and the others need no serial retry.
		next.count = 1
	} else if f.kind == kindReported {
		// A handler has failed on their batch, so this success is evidence against the others.
		next.kind = kindReported
	}
	next.failedEnd = f.failedEnd
	next.crashCount, next.reportedCount = min(f.crashCount, next.count), min(f.reportedCount, next.count)
	if f.evidence == evidenceOutage {
		// If the outage resumes, a short backoff would use up the attempts before the other shards fail again.
		next.evidence, next.delay = f.evidence, min(f.delay, maxBackoff)
	}
	*f = next
}
