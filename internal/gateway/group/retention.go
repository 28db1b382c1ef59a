package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A gateway estimates a message's age from its timestamp. That exceeds the age on its shard by the downtime of any
// shutdown since.

// maxGiveUpMargin is the time for the reread of a message that is given up, also if thousands are due together.
const maxGiveUpMargin = 15 * time.Second

// updateRetentionRules keeps the rules that can apply to the member's topics.
func (m *Member) updateRetentionRules() {
	if m.retentionRules = m.retentionRules[:0]; m.request.ListRetentionRules == nil {
		return
	}
	for _, rule := range m.request.ListRetentionRules() {
		if rule.Retention > 0 && filter.Overlap([]byte(rule.Filter), []byte(m.request.Filter)) {
			m.retentionRules = append(m.retentionRules, rule)
		}
	}
}

func (m *Member) findRetention(topic []byte) time.Duration {
	retention := m.tier.retention
	for index := range m.retentionRules {
		if rule := &m.retentionRules[index]; rule.Retention < retention && filter.Match([]byte(rule.Filter), topic) {
			retention = rule.Retention
		}
	}
	return retention
}

func (t *Groups) getWallTime() time.Duration {
	return time.Duration(t.config.Clock.UnixMicro) * time.Microsecond
}

// measureAge returns 0 for a message without a timestamp.
func (t *Groups) measureAge(unixMicro int64) time.Duration {
	if unixMicro == 0 {
		return 0
	}
	return t.getWallTime() - time.Duration(unixMicro)*time.Microsecond
}

func (s *strand) measureHeadAge() time.Duration {
	_, content := s.queue.getHeadData()
	return s.member.tier.measureAge(wire.ReadTimestamp(content))
}

// computeUrgentTime returns the argument of turnQueue.addTurn for the first queued message. One that keeps failing has
// no priority, since it would be first again after each backoff.
func (s *strand) computeUrgentTime() time.Duration {
	if s.isAtLastAttempt() {
		return stream.Never
	}
	return s.member.tier.getWallTime() + s.retention/2 - min(s.measureHeadAge(), s.retention)
}

// computeGiveUpAge returns the failure.giveUpAge after a failed attempt. It leaves the time for a further attempt that
// starts just before, since the gateway keeps no copy of a message that is in a call.
func (s *strand) computeGiveUpAge(failed *delivery) time.Duration {
	m := s.member
	if failed.unixMicro == 0 || s.failure.startUnixMicro-failed.unixMicro >= s.retention.Microseconds() {
		// The message was stored at an estimated age beyond its retention, so that estimate is useless.
		return 0
	}
	attemptDuration := max(m.tier.getTime()-failed.sentAt, min(m.request.Timeout, s.retention/10))
	return max(s.retention-attemptDuration-min(maxGiveUpMargin, s.retention/10), time.Millisecond)
}

// isHeadExpiring reports whether the first queued message has failed, and must become a dead letter now.
func (s *strand) isHeadExpiring() bool {
	f := s.failure
	return f != nil && f.giveUpAge > 0 && !f.hasReachedGiveUpAge && s.inFlightCount == 0 &&
		s.isRetry(s.queue.getHead().end) && s.measureHeadAge() >= f.giveUpAge
}

// limitDelay ends the delay of a failed message when it is to be given up.
func (s *strand) limitDelay(delay time.Duration) time.Duration {
	f := s.failure
	if f.giveUpAge == 0 || f.hasReachedGiveUpAge || !f.interrupted.token.IsZero() {
		return delay
	}
	return min(delay, max(f.giveUpAge-s.member.tier.measureAge(f.messageUnixMicro)+time.Millisecond, 0))
}

// giveUpExpiringRetries finds the messages that have reached their giveUpAge while they waited for a turn.
func (m *Member) giveUpExpiringRetries() {
	if m.countTurns() == 0 {
		return
	}
	var expiring []*strand
	for s := range m.coordination.listStrands {
		if s.head == headListed && s.isHeadExpiring() {
			expiring = append(expiring, s)
		}
	}
	for _, s := range expiring {
		s.unlistHead()
		s.listHead()
	}
}
