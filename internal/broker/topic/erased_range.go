package topic

import (
	"cmp"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// An erased range is a series of messages of which nothing is left in the stream, not even their topics. The back
// link of each topic's oldest remaining message tells instead whether a reader has missed one of that topic.

// maxRemovalVisitCount bounds the topics that FindRemovedMatch visits, to about 2 ms.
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

// FindRemovedMatch returns why messages that match pattern, from offset on, are removed, or wire.GapNone if none is.
// It returns wire.GapLost if only a match in a missing range could tell.
// In a shard with more than maxRemovalVisitCount topics, it assumes a match under each rule that allows one.
func (s *Shard) FindRemovedMatch(pattern []byte, offset uint64) wire.GapReason {
	var found, possible, fallback wire.GapReason
	for _, rule := range s.removals.rules {
		if rule.endOffset > offset && filter.Overlap([]byte(rule.filter), pattern) {
			possible = possible.Merge(rule.reason)
		}
	}
	if s.TopicCount() > maxRemovalVisitCount {
		return possible
	}
	for slot := s.topics.used.FindNext(0); slot >= 0 && found != possible; slot = s.topics.used.FindNext(slot + 1) {
		record := s.topics.get(slot)
		if record.chain.Sequence == 0 || record.chain.GetHeadOffset() < offset {
			continue
		}
		name := s.topics.getName(slot, record)
		if !filter.Match(pattern, name) {
			continue
		}
		removedOffset, reason := s.removals.findRemovedOffset(name)
		if removedOffset <= offset || found.Merge(reason) == found {
			continue
		}
		switch lastOffset, gap := s.store.FindLastOffsetBefore(&record.chain, removedOffset); {
		case gap == wire.GapLost:
			fallback = gap
		case gap == wire.GapNone && lastOffset >= offset:
			found = found.Merge(reason)
		}
	}
	return cmp.Or(found, fallback)
}
