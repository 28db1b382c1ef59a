package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// IsRuleBehind reports whether the shard has rule, keeps messages before endOffset under it, and expires none at logTime.
func (s *Shard) IsRuleBehind(rule wire.RetentionRule, endOffset uint64, logTime time.Duration) bool {
	stored := s.findLaggingRule(rule, endOffset)
	return stored != nil && stored.schedule.getExpiryDeadline() > logTime
}

// findLaggingRule returns nil unless the shard has rule, and keeps messages before endOffset under it.
func (s *Shard) findLaggingRule(rule wire.RetentionRule, endOffset uint64) *removalRule {
	stored := s.removals.findRetentionRule(rule.Filter)
	if stored == nil || stored.schedule.retention != rule.Retention || endOffset <= max(stored.endOffset, s.GetStartOffset()) {
		return nil
	}
	return stored
}

// IsAtRuleLimit reports whether a new retention rule must wait until the window has ended an unset one.
func (s *Shard) IsAtRuleLimit() bool {
	return s.removals.countRules(wire.GapExpired) >= wire.MaxStoredRuleCount
}

func (s *Shard) applyExpireOverdue(encoded []byte) wire.Status {
	var command wire.ExpireOverdueCommand
	if command.Decode(encoded) != nil || command.Rule.Retention <= 0 || command.EndOffset > s.GetEndOffset() {
		return wire.StatusInvalid
	}
	if command.Rule == (wire.RetentionRule{Retention: s.config.Retention}) {
		s.store.ExpireBefore(command.EndOffset)
		s.expireMessages()
	} else if command.PolicyVersion >= s.GetRetentionVersion() {
		s.ExpireMatches(command.Rule, command.EndOffset)
	}
	s.updateDeadline()
	return wire.StatusAcknowledged
}

// ExpireMatches expires the messages under rule that precede endOffset. Outside Apply, only an archive may call it.
func (s *Shard) ExpireMatches(rule wire.RetentionRule, endOffset uint64) {
	if stored := s.findLaggingRule(rule, endOffset); stored != nil && endOffset <= s.GetEndOffset() {
		s.advanceRule(stored, endOffset)
	}
}

// StartsReadBefore reports whether the first message that Read would return precedes offset.
func (s *Shard) StartsReadBefore(name []byte, after wire.Position, acceptLoss bool, offset uint64) bool {
	result := s.Read(name, after, 1, acceptLoss, nil)
	if len(result.Contents) == 0 {
		return false
	}
	_, record := s.topics.find(name)
	firstOffset, gap := s.store.FindOffset(&record.chain, result.Cursor.Sequence+1, 0)
	return gap == wire.GapNone && firstOffset < offset
}
