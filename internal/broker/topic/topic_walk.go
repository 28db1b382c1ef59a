package topic

import (
	"bytes"
	"slices"
)

// A walk over more than maxWalkedTopicCount topics is too long for one scan. So each scan of a selector advances its
// walk by that many, and reads the stream until the walk is complete. Walks are local to a replica.

const (
	// maxWalkCount bounds the memory of a shard's walks. Further selectors read the stream until one has ended.
	maxWalkCount = 256
	// A walk that maxIdleScanCount scans of its shard have not used is abandoned.
	maxIdleScanCount = 16 * maxWalkCount
)

// topicWalk collects the topics with a match of selector from startOffset to endOffset. Those have existed since the
// start of the walk, when the stream ended at endOffset, and a topic keeps its slot.
type topicWalk struct {
	selector               Selector
	startOffset, endOffset uint64
	// slots has those before nextSlot, which is noSlot at the end. Their topics may have expired since.
	slots    []int
	nextSlot int
	// lastScanCount is that of the walkSet at the last use.
	lastScanCount uint64
}

type walkSet struct {
	walks     []*topicWalk
	scanCount uint64
}

// continueWalk returns the walk that covers offset once it is complete, and otherwise nil.
func (s *Shard) continueWalk(selector Selector, offset uint64) *topicWalk {
	walk := s.findOrStartWalk(selector, offset)
	if walk == nil || len(walk.slots) > maxMatchingTopicCount {
		return nil
	}
	if walk.nextSlot != noSlot {
		walk.slots, walk.nextSlot = s.walkSlots(walk.slots, selector, walk.startOffset, walk.nextSlot, maxWalkedTopicCount,
			maxMatchingTopicCount)
	}
	if walk.nextSlot != noSlot {
		return nil
	}
	return walk
}

// findOrStartWalk returns nil if reading the stream costs less than a new walk, or if the shard has too many.
func (s *Shard) findOrStartWalk(selector Selector, offset uint64) *topicWalk {
	set := &s.walks
	set.scanCount++
	for _, walk := range set.walks {
		if walk.startOffset <= offset && offset < walk.endOffset && walk.selector.equals(selector) {
			walk.lastScanCount = set.scanCount
			return walk
		}
	}
	set.walks = slices.DeleteFunc(set.walks, func(walk *topicWalk) bool {
		return set.scanCount-walk.lastScanCount > maxIdleScanCount
	})
	// The scans read as many bytes as the walk costs, so it gains only if the stream has twice as many.
	walkBytes := uint64(s.topics.used.Count()) * walkedTopicBytes
	if len(set.walks) == maxWalkCount || offset+2*walkBytes >= s.GetEndOffset() {
		return nil
	}
	walk := &topicWalk{
		selector: selector.clone(), startOffset: offset, endOffset: s.GetEndOffset(), lastScanCount: set.scanCount,
	}
	set.walks = append(set.walks, walk)
	return walk
}

// walkSlots appends the topics from firstSlot on that have had a message for selector from offset on. It ends after
// maxVisitCount topics, or once slots has more than maxCount. nextSlot is noSlot if it has visited the last topic.
func (s *Shard) walkSlots(
	slots []int, selector Selector, offset uint64, firstSlot, maxVisitCount, maxCount int,
) (_ []int, nextSlot int) {
	used := &s.topics.used
	slot := used.FindNext(firstSlot)
	for ; slot >= 0 && maxVisitCount > 0 && len(slots) <= maxCount; slot = used.FindNext(slot + 1) {
		if maxVisitCount--; s.hasMatchFrom(slot, selector, offset) {
			slots = append(slots, slot)
		}
	}
	return slots, max(slot, noSlot)
}

func (s Selector) clone() Selector {
	s.Filter, s.GroupID, s.Excluded = bytes.Clone(s.Filter), bytes.Clone(s.GroupID), s.Excluded.Clone()
	return s
}
