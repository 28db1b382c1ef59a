package topic

import (
	"iter"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// IterateStoppedGenerations yields each earlier generation that a stop has ended and that may have unexpired messages
// at logTime, with the age of its archives.
func (s *Shard) IterateStoppedGenerations(logTime time.Duration) iter.Seq2[wire.Generation, time.Duration] {
	return func(yield func(wire.Generation, time.Duration) bool) {
		for _, ended := range s.restarts.generations {
			age := ended.age + s.GetArchiveClock(logTime)
			if ended.end.Offset > 0 && age < s.config.Retention && !yield(ended.end.Generation, age) {
				return
			}
		}
	}
}

// ListRemovals returns the purges and the retention rules that have removed messages within the window.
func (s *Shard) ListRemovals() (removals []wire.Removal) {
	for _, rule := range s.removals.rules {
		if rule.endOffset > s.GetStartOffset() {
			removals = append(removals, wire.Removal{Filter: rule.filter, Reason: rule.reason, EndOffset: rule.endOffset})
		}
	}
	return removals
}

// ExceedsRuleLimit reports whether MergeRemoval could add a rule beyond the number that a log can add.
func (s *Shard) ExceedsRuleLimit(removal wire.Removal) bool {
	if removal.Reason == wire.GapPurged {
		return s.removals.countRules(wire.GapPurged) >= maxPurgeRuleCount
	}
	return s.IsAtRuleLimit() && s.removals.findRetentionRule(removal.Filter) == nil
}

// MergeRemoval adds an element of ListRemovals, from another archive of the generation, to an archived shard. The
// retained messages stay, since an inheritance may be copying them.
func (s *Shard) MergeRemoval(removal wire.Removal) {
	endOffset := min(removal.EndOffset, s.GetEndOffset())
	if endOffset <= s.GetStartOffset() || filter.Validate(removal.Filter) != nil {
		return
	}
	if removal.Reason == wire.GapPurged {
		s.mergePurge(removal.Filter, endOffset)
		return
	}
	rule := s.removals.findRetentionRule(removal.Filter)
	if rule == nil {
		rule = &removalRule{filter: removal.Filter, reason: wire.GapExpired}
		s.removals.add(rule)
	}
	if endOffset > rule.endOffset {
		s.advanceRule(rule, endOffset)
	}
}

func (s *Shard) mergePurge(pattern string, endOffset uint64) {
	patternBytes := []byte(pattern)
	coversPurge := func(rule *removalRule) bool {
		return rule.reason == wire.GapPurged && rule.endOffset >= endOffset &&
			(rule.filter == pattern || filter.Match([]byte(rule.filter), patternBytes))
	}
	// A purge that ends earlier is in the part of the log that this shard has applied.
	if endOffset == s.GetEndOffset() && !slices.ContainsFunc(s.removals.rules, coversPurge) {
		s.addPurgeRule(patternBytes, len(s.removals.rules)+1)
		s.releaseStreamCharges(func(charge streamCharge) bool {
			return filter.Match(patternBytes, s.findChargedTopic(charge))
		})
	}
}

// RetryAbandonedRanges makes the ranges of AbandonRange missing again.
func (s *Shard) RetryAbandonedRanges() { s.store.RetryAbandonedRanges() }
