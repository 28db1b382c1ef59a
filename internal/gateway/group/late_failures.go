package group

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A call that fails after the end of its join has no pending delivery, and its shard may have another owner. The
// coordinator passes the failure to that owner before it frees the topic. The owner applies it in place of the
// message's next delivery.

// lateFailureLifetime ends the wait for a message that has been handled or removed, or whose shard has moved again.
const lateFailureLifetime = time.Minute

type lateFailure struct {
	wire.LateFailure
	receivedAt time.Duration
}

// HandleLateFailures precedes the EndCalls of their calls. It does not retain failures.
func (m *Member) HandleLateFailures(failures wire.LateFailures) {
	a, isAttached := m.coordination.(*attachment)
	if !isAttached || !a.hasDeclaredCalls() || m.state >= memberClosed {
		return
	}
	failuresByShard := make(map[wire.ShardID]wire.LateFailures)
	for failed := range failures.All {
		if int(failed.Shard) < m.tier.shardCount {
			failuresByShard[failed.Shard] = failuresByShard[failed.Shard].Add(failed)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(failuresByShard)) {
		a.addLateReport(wire.CallResult{Shard: shard, Keys: failuresByShard[shard]})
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
		DelayMillis: failed.DelayMillis, StartedSequence: m.getLastSequence(),
		IsSingle: failed.CallSize == 1, CallSize: failed.CallSize,
	})
	if report.delay > 0 {
		report.delay = max(report.delay-(now-failed.receivedAt), time.Millisecond)
	}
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
	}
	s.continueIfIdle()
}
