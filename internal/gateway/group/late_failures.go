package group

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A call that fails after the end of its join has no pending delivery, and its shard may have another owner. The
// coordinator passes the failure to that owner before it frees the topic. The owner applies it in place of the
// message's next delivery, or returns it to the coordinator if it gives up the shard first.

// lateFailureLifetime ends the wait for a message that has been handled or removed.
const lateFailureLifetime = time.Minute

type lateFailure struct {
	wire.LateFailure
	receivedAt time.Duration
}

// computeRemainingDelay returns 0 only if the handler has named no delay.
func (f *lateFailure) computeRemainingDelay(now time.Duration) (delayMillis uint32) {
	if f.DelayMillis == 0 {
		return 0
	}
	return uint32(max(int64(f.DelayMillis)-(now-f.receivedAt).Milliseconds(), 1))
}

// HandleLateFailures precedes the EndCalls of their calls. It does not retain failures.
func (m *Member) HandleLateFailures(failures wire.LateFailures) {
	a, isAttached := m.coordination.(*attachment)
	if !isAttached || !a.hasDeclaredCalls() || m.state >= memberClosed {
		return
	}
	// From wire.Version7 on, the coordinator drops a failure from before a seek or a deletion. Until then, one from an
	// earlier membership may be such.
	isFinalized := m.tier.config.Routes.GetFinalizedVersion() >= wire.Version7
	var current wire.LateFailures
	for failed := range failures.All {
		if isFinalized || failed.Token.Sequence >= m.membershipStart.Sequence {
			current = current.Add(failed)
		}
	}
	a.reportLateFailures(current)
}

// reportLateFailures adds one result for each shard and token.
func (a *attachment) reportLateFailures(failures wire.LateFailures) {
	type resultKey struct {
		shard wire.ShardID
		token wire.Position
	}
	var keys []resultKey
	failuresByKey := make(map[resultKey]wire.LateFailures)
	for failed := range failures.All {
		key := resultKey{failed.Shard, failed.Token}
		if int(failed.Shard) >= a.member.tier.shardCount {
			continue
		}
		if failuresByKey[key] == nil {
			keys = append(keys, key)
		}
		failuresByKey[key] = failuresByKey[key].Add(failed)
	}
	for _, key := range keys {
		a.addLateReport(wire.CallResult{Shard: key.shard, Token: key.token, Keys: failuresByKey[key]})
	}
}

// addLateFailures takes those of an owned shard.
func (m *Member) addLateFailures(failures wire.LateFailures) {
	for failed := range failures.All {
		if m.lateFailures == nil {
			m.lateFailures = make(map[uint64]lateFailure)
		}
		m.lateFailures[failed.Digest] = lateFailure{failed, m.tier.getTime()}
		m.tier.schedule(lateFailureLifetime, func() { delete(m.lateFailures, failed.Digest) })
	}
}

// returnLateFailures precedes a heartbeat. It passes on the failures whose shards that heartbeat may give up.
func (a *attachment) returnLateFailures() {
	m := a.member
	var returned wire.LateFailures
	for _, digest := range slices.Sorted(maps.Keys(m.lateFailures)) {
		failed := m.lateFailures[digest]
		if o := a.shards[failed.Shard]; o == nil || o.isReleased || m.state >= memberClosed {
			failed.DelayMillis = failed.computeRemainingDelay(m.tier.getTime())
			returned = returned.Add(failed.LateFailure)
			delete(m.lateFailures, digest)
		}
	}
	a.reportLateFailures(returned)
}

// findLateFailure returns that of the first queued message.
func (s *strand) findLateFailure() (_ lateFailure, found bool) {
	if len(s.member.lateFailures) == 0 {
		return lateFailure{}, false
	}
	topic, _ := s.queue.getHeadData()
	failed, found := s.member.lateFailures[wire.ComputeMessageDigest(topic, s.queue.getHead().position)]
	return failed, found
}

// applyLateFailure takes a strand without a delivery, and the result of findLateFailure.
func (s *strand) applyLateFailure(failed lateFailure) {
	m, head, now := s.member, s.queue.getHead(), s.member.tier.getTime()
	delete(m.lateFailures, failed.Digest)
	report := m.buildFailureReport(&wire.GroupResult{
		DelayMillis: failed.computeRemainingDelay(now), StartedSequence: m.getLastSequence(),
		IsSingle: failed.CallSize == 1, CallSize: failed.CallSize,
	})
	if s.isRetry(head.end) && s.failure.countAttempts(head.end) >= failed.Attempt {
		// The group has already counted this attempt, as when it took the end of the join for a crash.
		s.setDelay(report.delay)
		s.rewind()
	} else {
		duration := min(time.Duration(failed.DurationMillis)*time.Millisecond, wire.MaxGroupTimeout)
		s.applyResult(&delivery{
			strand: s, report: report, state: deliveryFailed, sentAt: now - duration,
			end: head.end, startOffset: head.startOffset, unixMicro: s.readHeadTimestamp(),
		})
		s.failure.unreadCount = failed.SuccessorCount
	}
	s.continueIfIdle()
}

// extendLateFailure takes the cursor after the next message of a strand whose failure has an unreadCount. A worker
// knows no cursors, so the other messages of its call join the failure when they are read for their retry.
func (s *strand) extendLateFailure(end wire.ShardCursor) {
	if f := s.failure; end.Compare(f.failedEnd) > 0 {
		f.unreadCount--
		s.extendFailure(end)
	}
}
