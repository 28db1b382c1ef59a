package topic

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// An erased range is a series of messages of which nothing is left in the stream, not even their topics. The back
// link of each topic's oldest remaining message tells instead whether a reader has missed one of that topic.
// The same holds for the messages before the retention window.

// maxRemovalVisitCount bounds the topics that one step of a search visits, to about 2 ms.
const maxRemovalVisitCount = 65_536

// Selector describes the messages that a reader receives.
type Selector struct {
	Filter []byte
	// GroupID is the consumer group whose redeliveries the reader receives, or empty.
	GroupID []byte
	// Key, unless it is wire.WholeShardKey, selects only the topics with that key, and their redeliveries.
	Key wire.TopicKey
	// Excluded selects the reader's latest-only topics, which count as no match. Unless it is empty, it covers those of
	// the retention rules.
	Excluded filter.List
	// HasReadArchives tells ExplainScanGap that the earlier archives are complete, and have no further match.
	HasReadArchives bool
	// coversAllGroups makes ExplainScanGap count the redeliveries to any group.
	coversAllGroups bool
}

func (s Selector) getPinScope() pinScope {
	if len(s.Excluded) > 0 {
		return ordinaryTopics
	}
	return allTopics
}

func (s Selector) equals(other Selector) bool {
	return bytes.Equal(s.Filter, other.Filter) && bytes.Equal(s.GroupID, other.GroupID) && s.Key == other.Key &&
		s.Excluded.Equal(other.Excluded)
}

// Matches reports whether the reader receives the messages of the topic name.
func (s Selector) Matches(name []byte) bool {
	groupID, topic := wire.SplitRedeliveryTopic(name)
	if s.Key != wire.WholeShardKey && s.Key != wire.ComputeTopicKey(topic) {
		return false
	}
	return filter.Match(s.Filter, name) && (groupID == nil || bytes.Equal(groupID, s.GroupID)) &&
		!s.Excluded.Matches(name)
}

// skipErased returns the end of the erased range that has the byte at offset, or offset if there is none.
func (s *Shard) skipErased(offset uint64) uint64 {
	if offset >= s.removals.endOffset {
		return offset
	}
	return offset + s.store.CountZerosAfter(offset)
}

// estimateSkipCost returns the size of the content that takes as long to copy as skipErased needs for rangeBytes.
func estimateSkipCost(rangeBytes uint64) (costBytes int) {
	const partialChunkCostBytes, emptyChunkCostBytes = 1024, 8
	return int(min(rangeBytes, partialChunkCostBytes) + rangeBytes/retention.ChunkBytes*emptyChunkCostBytes)
}

// summarizeRules describes the rules that can remove a match of pattern. digest is equal on the replicas that have
// removed the same matches. reason is that of the rules that reach beyond offset.
func (s *Shard) summarizeRules(pattern []byte, offset uint64) (digest uint64, reason wire.GapReason) {
	digest = uint64(s.config.Generation)
	for _, rule := range s.removals.rules {
		if !filter.Overlap([]byte(rule.filter), pattern) {
			continue
		}
		// A sum, because a snapshot changes the order of the rules.
		digest += xxhash.Sum64(wire.AppendUint64([]byte(rule.filter), rule.endOffset))
		if rule.endOffset > offset {
			reason = reason.Merge(rule.reason)
		}
	}
	return uint64(wire.MakeGapReceipt(digest)), reason
}

// ResumeRemovalCheck returns check if this replica has removed the same matches of pattern as the one that
// returned it had, and otherwise the zero value.
func (s *Shard) ResumeRemovalCheck(pattern []byte, check wire.RemovalCheck) wire.RemovalCheck {
	if check.IsZero() {
		return check
	}
	if digest, _ := s.summarizeRules(pattern, 0); digest != check.RuleDigest {
		return wire.RemovalCheck{}
	}
	return check
}

// BuildGapReceipt returns the receipt of a notice for all removed matches of pattern from offset on, and the reason
// that covers them. Both are zero if no rule can have removed one.
func (s *Shard) BuildGapReceipt(pattern []byte, offset uint64) (wire.GapReceipt, wire.GapReason) {
	digest, reason := s.summarizeRules(pattern, offset)
	if reason == wire.GapNone {
		return 0, wire.GapNone
	}
	return wire.GapReceipt(digest), reason
}

// FindRemovedMatch returns why messages for selector, from offset on, are removed, and wire.GapLost if only
// a match in a missing range could tell. It visits the topics from firstSlot on. wire.GapNone is final unless check
// is pending.
func (s *Shard) FindRemovedMatch(selector Selector, offset uint64, firstSlot int) (reason wire.GapReason, check wire.RemovalCheck) {
	digest, possible := s.summarizeRules(selector.Filter, offset)
	if possible == wire.GapNone {
		return wire.GapNone, check
	}
	reason, nextSlot := s.continueSearch(selector, offset, firstSlot, possible)
	if reason == wire.GapLost {
		return reason, check
	}
	return reason, wire.RemovalCheck{RuleDigest: digest, NextSlot: nextSlot}
}

// FindExpiredMatch is FindRemovedMatch for an offset before the retention window. It continues previous if that is
// a result of its own, and check is zero unless it is pending.
func (s *Shard) FindExpiredMatch(selector Selector, offset uint64, previous wire.RemovalCheck) (reason wire.GapReason, check wire.RemovalCheck) {
	switch canHaveRedeliveries := len(selector.GroupID) > 0; {
	case !canHaveRedeliveries && offset >= s.GetStartOffset():
		return wire.GapNone, check
	case s.mayHaveForgottenMatch(selector, offset):
		return wire.GapExpired, check
	}
	// The visited topics are obsolete once further messages have expired.
	firstSlot := 0
	if previous.RuleDigest == s.GetStartOffset() {
		firstSlot = int(previous.NextSlot)
	}
	reason, nextSlot := s.continueSearch(selector, offset, firstSlot, wire.GapExpired)
	if nextSlot != wire.NoRemainingSlot {
		check = wire.RemovalCheck{RuleDigest: s.GetStartOffset(), NextSlot: nextSlot}
	}
	return reason, check
}

// searchTopics is one step of FindRemovedMatch. It ends early once the reason is finalReason. Without a reason, the
// visited topics have no match in [offset, matchOffset).
func (s *Shard) searchTopics(selector Selector, offset uint64, firstSlot int, finalReason wire.GapReason) (reason wire.GapReason, nextSlot uint32, matchOffset uint64) {
	slot, isUndecided, matchOffset := s.topics.used.FindNext(firstSlot), false, s.GetEndOffset()
	for visitCount := 0; slot >= 0 && reason != finalReason && visitCount < maxRemovalVisitCount; visitCount++ {
		if removal, nextOffset := s.findRemovalInTopic(slot, selector, offset); removal == wire.GapLost {
			isUndecided = true
		} else {
			reason, matchOffset = reason.Merge(removal), min(matchOffset, nextOffset)
		}
		slot = s.topics.used.FindNext(slot + 1)
	}
	switch {
	case reason == wire.GapNone && isUndecided:
		return wire.GapLost, wire.NoRemainingSlot, offset
	case reason == wire.GapNone && slot >= 0:
		return reason, uint32(slot), matchOffset
	}
	return reason, wire.NoRemainingSlot, matchOffset
}

// findRemovalInTopic is searchTopics for the topic in slot.
func (s *Shard) findRemovalInTopic(slot int, selector Selector, offset uint64) (reason wire.GapReason, matchOffset uint64) {
	record := s.topics.get(slot)
	if record.chain.Sequence == 0 || record.chain.GetHeadOffset() < offset {
		return wire.GapNone, s.GetEndOffset()
	}
	name := s.topics.getName(slot, record)
	if !selector.Matches(name) {
		return wire.GapNone, s.GetEndOffset()
	}
	removedOffset, reason := s.removals.findRemovedOffset(name)
	if removedOffset <= s.GetStartOffset() {
		removedOffset, reason = s.GetStartOffset(), wire.GapExpired
	}
	if removedOffset <= offset {
		return wire.GapNone, offset
	}
	last, gap := s.store.FindLastBefore(&record.chain, removedOffset)
	switch {
	case gap == wire.GapLost:
		return gap, offset
	case gap == wire.GapNone && last.Offset >= offset:
		return reason, offset
	}
	return wire.GapNone, last.NextOffset
}
