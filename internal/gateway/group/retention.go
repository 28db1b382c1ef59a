package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A failed message becomes a dead letter shortly before it expires. A delayed strand has neither its topic nor its age
// on the shard, so it ends its delay at the earliest time at which that can be due, and reads the message. Only then
// does it decide between a dead letter and the rest of the delay.

// maxGiveUpMargin is the time for the reread of a message that is given up, also if thousands are due together.
const maxGiveUpMargin = 15 * time.Second

// expiryEstimate is what a strand knows about the expiry of its messages.
type expiryEstimate struct {
	// retention is that of the topic when its last message was received or queued.
	retention time.Duration
	// appendedAfter, unless it is 0, is a wall time from which the age of the messages counts at the earliest. Their
	// timestamps also count the downtime of the shard.
	appendedAfter time.Duration
	// isExpiryKnown means that the strand has read a retry under the current rules.
	isExpiryKnown bool
}

// selectRetentionRules returns the current rules that can apply to the group's topics.
func (r *JoinRequest) selectRetentionRules() (rules []wire.RetentionRule) {
	if r.ListRetentionRules == nil {
		return nil
	}
	for _, rule := range r.ListRetentionRules() {
		if rule.Retention > 0 && filter.Overlap([]byte(rule.Filter), []byte(r.Filter)) {
			rules = append(rules, rule)
		}
	}
	return rules
}

func (t *Groups) findShortestRetention(rules []wire.RetentionRule) time.Duration {
	retention := t.retention
	for _, rule := range rules {
		retention = min(retention, rule.Retention)
	}
	return retention
}

// updateRetentionRules applies a change of the rules to the member's strands.
func (m *Member) updateRetentionRules() {
	rules := m.request.selectRetentionRules()
	m.shortestRetention = m.tier.findShortestRetention(rules)
	if slices.Equal(rules, m.retentionRules) {
		return
	}
	m.retentionRules = rules
	for s := range m.coordination.listStrands {
		switch s.isExpiryKnown = s.isExpiryKnown && s.queue != nil; {
		case s.queue != nil:
			topic, _ := s.queue.getHeadData()
			s.retention = m.findRetention(topic)
		case s.state == strandDelayed && s.failure != nil:
			s.startAfterDelay()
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

// measureStoredAge is measureAge without the downtime that the strand knows of.
func (s *strand) measureStoredAge(unixMicro int64) time.Duration {
	t := s.member.tier
	return min(t.measureAge(unixMicro), t.getWallTime()-s.appendedAfter)
}

// recordExpiry takes the first retry of a reread, and the filterfeed.TopicPage.ArchivedAge.
func (s *strand) recordExpiry(message *wire.FilterMessage, archivedAge time.Duration) {
	s.expiryEstimate = expiryEstimate{retention: s.member.findRetention(message.Topic), isExpiryKnown: true}
	if s.failure.messageUnixMicro = wire.ReadTimestamp(message.Content); archivedAge > 0 {
		s.appendedAfter = s.member.tier.getWallTime() - archivedAge
	}
}

func (s *strand) readHeadTimestamp() int64 {
	_, content := s.queue.getHeadData()
	return wire.ReadTimestamp(content)
}

// computeUrgentTime returns the argument of turnQueue.addTurn for the first queued message. One that keeps failing has
// no priority, since it would be first again after each backoff.
func (s *strand) computeUrgentTime() time.Duration {
	if s.isAtLastAttempt() {
		return stream.Never
	}
	t := s.member.tier
	return t.getWallTime() + s.retention/2 - min(t.measureAge(s.readHeadTimestamp()), s.retention)
}

// computeTimeToGiveUp takes a strand with a failure, and the timestamp of one of its retries. It returns stream.Never
// if no limit applies, and a lower bound without isExpiryKnown. It leaves the time for a further attempt that starts
// just before, since the gateway keeps no copy of a message that is in a call.
func (s *strand) computeTimeToGiveUp(unixMicro int64) time.Duration {
	m, f, retention := s.member, s.failure, s.retention
	switch {
	case f.attemptDuration == 0 || f.hasReachedGiveUpAge || unixMicro == 0:
		return stream.Never
	case !s.isExpiryKnown:
		retention = m.shortestRetention
	case s.appendedAfter == 0 && f.startUnixMicro-unixMicro >= (retention+retention/8).Microseconds():
		// A message outlasts its retention by up to 10%, so this timestamp is wrong. The message is at least as old as
		// its first failure.
		unixMicro = f.startUnixMicro
	}
	margin := max(f.attemptDuration, min(m.request.Timeout, retention/10)) + computeGiveUpMargin(retention)
	remaining := retention - s.measureStoredAge(unixMicro)
	if f.delay-s.measureTimeSinceFailure() > remaining-margin {
		// No attempt follows this delay, so the time goes to the member that would follow this gateway's death.
		margin = max(margin, min(m.computeReplacementTime(), retention/2))
	}
	return max(remaining-margin, 0)
}

// measureAttempt returns failure.attemptDuration, after the count of failed. A first crash is usually a pause or a loss
// of the worker's machine, so a further attempt will not take the time for which that worker was silent.
func (s *strand) measureAttempt(failed *delivery) time.Duration {
	f, duration := s.failure, s.member.tier.getTime()-failed.sentAt
	if failed.report.isCrash && f.crashCount == 1 {
		duration = max(duration-failed.report.silence, f.attemptDuration)
	}
	return max(duration, time.Millisecond)
}

func computeGiveUpMargin(retention time.Duration) time.Duration {
	return min(maxGiveUpMargin, retention/10)
}

// lacksTimeForAttempt reports whether a further attempt of the first queued message would leave its successors less
// than the time for a reread.
func (s *strand) lacksTimeForAttempt() bool {
	remaining := s.retention - s.measureStoredAge(s.readHeadTimestamp())
	return remaining <= s.failure.attemptDuration+computeGiveUpMargin(s.retention)
}

// isHeadRetry reports whether the first queued message has failed, and is the strand's first unfinished one.
func (s *strand) isHeadRetry() bool { return s.inFlightCount == 0 && s.isRetry(s.queue.getHead().end) }

// isHeadExpiring reports whether the first queued message has failed, and must become a dead letter now.
func (s *strand) isHeadExpiring() bool {
	return s.isHeadRetry() && s.computeTimeToGiveUp(s.readHeadTimestamp()) == 0
}

// limitDelay ends the delay of a failed message when it may have to be given up.
func (s *strand) limitDelay(delay time.Duration) time.Duration {
	if !s.failure.interrupted.token.IsZero() {
		return delay
	}
	return min(delay, s.computeTimeToGiveUp(s.failure.messageUnixMicro))
}

// hasExpiringDelivery reports whether a retry in flight must become a dead letter now, unless its call has started.
func (s *strand) hasExpiringDelivery() bool {
	if s.failure == nil || s.state != strandActive || s.inFlightCount == 0 || s.member.request.LacksRecall {
		return false
	}
	oldest := s.member.getDelivery(s.oldestSequence)
	return s.isRetry(oldest.end) && s.computeTimeToGiveUp(oldest.unixMicro) == 0
}

// giveUpExpiringRetries finds the messages that have become due while they waited for a turn, or in the worker.
func (m *Member) giveUpExpiringRetries() {
	if m.failingStrandCount == 0 || (m.countTurns() == 0 && m.pendingCount == 0) {
		return
	}
	var expiring []*strand
	for s := range m.coordination.listStrands {
		if s.hasExpiringDelivery() {
			// This recalls the deliveries. Unlike rewind, it still lets the success of a running call pass its messages.
			s.setState(strandRewinding)
		} else if s.head == headListed && s.isHeadExpiring() {
			expiring = append(expiring, s)
		}
	}
	for _, s := range expiring {
		s.unlistHead()
		s.listHead()
	}
}
