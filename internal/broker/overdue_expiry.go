package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// Retention rules advance with log time, which stands still in an outage. A message is overdue if it is older than its rule by the
// endHistory, and has not expired. The leader expires such messages with a command. A replica that is not live refuses to read them.
// It reports no gap, since it may not know that their rule was unset.

// policyCatchUpDelay is the time in which a broker that was cut off or paused learns that a rule was unset or raised meanwhile.
const policyCatchUpDelay = 5 * time.Second

// setRetentionPolicy adopts the policy of the table that follows that of b.tableVersion.
func (b *Broker) setRetentionPolicy(policy wire.RetentionPolicy) {
	// A policy has the version of the catalog's change. Skipped changes may have unset a rule and set it again.
	isContinuous := policy.Version == b.sweep.retentionPolicy.Version || policy.Version == b.tableVersion+1
	knownSince := make(map[wire.RetentionRule]time.Duration, len(policy.Rules))
	for _, rule := range policy.Rules {
		knownSince[rule] = b.clock.Now
		if since, isKnown := b.sweep.ruleKnownSince[rule]; isKnown && isContinuous {
			knownSince[rule] = since
		}
	}
	b.sweep.retentionPolicy, b.sweep.ruleKnownSince = policy, knownSince
}

// findAgedOffset returns an offset before which all messages have age under rule. Those from before the rule count as published with it.
func (s *shard) findAgedOffset(rule wire.RetentionRule, age time.Duration) uint64 {
	publishedBy := s.broker.clock.Now - age
	if publishedBy < max(s.broker.sweep.ruleKnownSince[rule], s.expiryPausedAt) {
		return 0
	}
	return s.endHistory.findEnd(publishedBy)
}

// proposeOverdueExpiry proposes nothing while log time keeps up with the local clock.
func (s *shard) proposeOverdueExpiry() {
	b, policy := s.broker, &s.broker.sweep.retentionPolicy
	if !s.group.IsLeader() || b.isTimeFrozen() || policy.Version < s.state.GetRetentionVersion() {
		return
	}
	if b.clock.Now-max(s.leaderlessSince, b.clock.FailoverPauseEndedAt) < policyCatchUpDelay || s.leader != s.group.GetLeader() {
		return
	}
	for _, rule := range policy.Rules {
		maxAge := rule.Retention + rule.Retention/topic.SamplesPerRetention
		if s.state.IsRuleBehind(rule, s.findAgedOffset(rule, maxAge), s.group.GetLogTime()) {
			s.proposeControl(0, wire.ExpireOverdueCommand{Rule: rule, PolicyVersion: policy.Version, EndOffset: s.findAgedOffset(rule, rule.Retention)}.Append(nil))
		}
	}
	if policy.Version > s.state.GetRetentionVersion() && s.state.IsAtRuleLimit() {
		window := wire.RetentionRule{Retention: b.cluster.Retention}
		if endOffset := s.endHistory.findEnd(b.clock.Now - window.Retention - window.Retention/100); endOffset > s.state.GetStartOffset() {
			s.proposeControl(0, wire.ExpireOverdueCommand{Rule: window, EndOffset: endOffset}.Append(nil))
		}
	}
}

// overdueRange says that the matches of filter before endOffset are older than their rule.
type overdueRange struct {
	filter    []byte
	endOffset uint64
}

type overdueRanges []overdueRange

// listOverdueRanges returns nil while the replica is live.
func (s *shard) listOverdueRanges() (ranges overdueRanges) {
	if s.isLive() {
		return nil
	}
	for _, rule := range s.broker.sweep.retentionPolicy.Rules {
		if endOffset := s.findAgedOffset(rule, rule.Retention); endOffset > s.state.GetStartOffset() {
			ranges = append(ranges, overdueRange{[]byte(rule.Filter), endOffset})
		}
	}
	return ranges
}

// findEndOffset returns the offset before which a topic's messages are older than their rule, or 0.
func (r overdueRanges) findEndOffset(name []byte) (endOffset uint64) {
	for _, overdue := range r {
		if overdue.endOffset > endOffset && filter.Match(overdue.filter, name) {
			endOffset = overdue.endOffset
		}
	}
	return endOffset
}
