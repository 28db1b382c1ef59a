package topic

import (
	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// An erased range is a series of messages of which nothing is left in the stream, not even their topics. The back
// link of each topic's oldest remaining message tells instead whether a reader has missed one of that topic.

// maxRemovalVisitCount bounds the topics that one call of FindRemovedMatch visits, to about 2 ms.
const maxRemovalVisitCount = 65_536

// skipErased returns the end of the erased range that has the byte at offset, or offset if there is none.
func (s *Shard) skipErased(offset uint64) uint64 {
	if offset >= s.removals.endOffset || !s.erasesCompletely() {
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
	return digest, reason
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

// FindRemovedMatch returns why messages that match pattern, from offset on, are removed, and wire.GapLost if only
// a match in a missing range could tell. It visits the topics from firstSlot on. wire.GapNone is final unless check
// is pending.
func (s *Shard) FindRemovedMatch(pattern []byte, offset uint64, firstSlot int) (reason wire.GapReason, check wire.RemovalCheck) {
	digest, possible := s.summarizeRules(pattern, offset)
	if possible == wire.GapNone {
		return wire.GapNone, check
	}
	slot, isUndecided := s.topics.used.FindNext(firstSlot), false
	for visitCount := 0; slot >= 0 && reason != possible && visitCount < maxRemovalVisitCount; visitCount++ {
		if removal := s.findRemovalInTopic(slot, pattern, offset); removal == wire.GapLost {
			isUndecided = true
		} else {
			reason = reason.Merge(removal)
		}
		slot = s.topics.used.FindNext(slot + 1)
	}
	switch {
	case reason == wire.GapNone && isUndecided:
		return wire.GapLost, check
	case reason == wire.GapNone && slot >= 0:
		return reason, wire.RemovalCheck{RuleDigest: digest, NextSlot: uint32(slot)}
	}
	return reason, wire.RemovalCheck{RuleDigest: digest, NextSlot: wire.NoRemainingSlot}
}

// findRemovalInTopic is FindRemovedMatch for the topic in slot.
func (s *Shard) findRemovalInTopic(slot int, pattern []byte, offset uint64) wire.GapReason {
	record := s.topics.get(slot)
	if record.chain.Sequence == 0 || record.chain.GetHeadOffset() < offset {
		return wire.GapNone
	}
	name := s.topics.getName(slot, record)
	if !filter.Match(pattern, name) {
		return wire.GapNone
	}
	removedOffset, reason := s.removals.findRemovedOffset(name)
	if removedOffset <= offset {
		return wire.GapNone
	}
	switch lastOffset, gap := s.store.FindLastOffsetBefore(&record.chain, removedOffset); {
	case gap == wire.GapLost:
		return gap
	case gap == wire.GapNone && lastOffset >= offset:
		return reason
	}
	return wire.GapNone
}
