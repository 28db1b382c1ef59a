package topic

import (
	"slices"
	"unique"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// removalRuleBytes estimates a rule with its samples and its nodes in the trie. All shards share its filter's text.
const removalRuleBytes = 640

// removalRule removes the messages before endOffset whose topic matches filter. A purge sets endOffset once,
// and a retention rule advances it with log time. Every replica reports the removed messages as a gap from the
// same log entry on, and then erases them at its own pace (erasure.go).
type removalRule struct {
	filter string
	// filterHandle lets all shards share the text of filter, which can have 1 KiB.
	filterHandle unique.Handle[string]
	// reason is wire.GapPurged for a purge, and wire.GapExpired for a retention rule.
	reason    wire.GapReason
	endOffset uint64
	// schedule is zero for a purge.
	schedule retentionSchedule
	// erasedOffset is local: how far this replica has erased.
	erasedOffset uint64
}

type removalSet struct {
	// rules has those of each reason in the order of their creation.
	rules []*removalRule
	trie  filter.Trie[*removalRule]
	// endOffset is the offset from which no message is removed.
	endOffset uint64
	// advanceCount is the number of times in this generation that more bytes have become erasable.
	advanceCount uint32
	// policyVersion is that of the last wire.RetentionPolicy that was applied completely.
	policyVersion uint64
	// hasBackfilled is local, and means that removed messages may have arrived behind an erasedOffset.
	hasBackfilled bool
	// searches is local.
	searches []searchProgress
	// matches is scratch space.
	matches []*removalRule
}

func (s *removalSet) add(rule *removalRule) {
	rule.filterHandle = unique.Make(rule.filter)
	rule.filter = rule.filterHandle.Value()
	s.rules = append(s.rules, rule)
	s.trie.Add(rule.filter, rule)
	s.endOffset = max(s.endOffset, rule.endOffset)
}

// advance removes the matches of rule that precede endOffset.
func (s *removalSet) advance(rule *removalRule, endOffset uint64) {
	if endOffset <= rule.endOffset {
		invariant.Panicf("rule %q: endOffset=%d does not follow %d", rule.filter, endOffset, rule.endOffset)
	}
	rule.endOffset = endOffset
	s.endOffset = max(s.endOffset, endOffset)
	s.advanceCount++
}

func (s *removalSet) deleteRules(predicate func(rule *removalRule) bool) {
	s.rules = slices.DeleteFunc(s.rules, func(rule *removalRule) bool {
		isDeleted := predicate(rule)
		if isDeleted {
			s.trie.Remove(rule.filter, rule)
		}
		return isDeleted
	})
}

// deleteEndedRules deletes the rules that no longer advance, once their messages precede startOffset, and the ended searches.
func (s *removalSet) deleteEndedRules(startOffset uint64) {
	s.deleteEndedSearches(startOffset)
	s.deleteRules(func(rule *removalRule) bool { return rule.schedule.retention == 0 && rule.endOffset <= startOffset })
}

func (s *removalSet) countRules(reason wire.GapReason) (count int) {
	for _, rule := range s.rules {
		if rule.reason == reason {
			count++
		}
	}
	return count
}

// findNextRule returns the first index from index on whose rule has reason, or -1.
func (s *removalSet) findNextRule(reason wire.GapReason, index int) int {
	for index < len(s.rules) && s.rules[index].reason != reason {
		index++
	}
	return findBelow(index, len(s.rules))
}

// findRemovedOffset returns the offset before which a topic's messages are removed, and the reason for the last
// of them. Of two rules that end at that offset, the retention rule gives the reason.
func (s *removalSet) findRemovedOffset(name []byte) (removedOffset uint64, reason wire.GapReason) {
	if len(s.rules) == 0 {
		return 0, wire.GapNone
	}
	s.matches = s.trie.AppendMatches(s.matches[:0], name)
	for _, rule := range s.matches {
		if rule.endOffset > removedOffset || rule.endOffset == removedOffset && rule.reason == wire.GapExpired {
			removedOffset, reason = rule.endOffset, rule.reason
		}
	}
	return removedOffset, reason
}

// CountRemovals returns a number that grows with each purge and each advance of a retention rule. Raw ranges may have
// erased messages, so they must not be copied to a replica with a lower count, which would serve them.
func (s *Shard) CountRemovals() uint32 { return s.removals.advanceCount }
