package topic

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// forgottenRemovals cannot tell similar topics apart, so the shard is exact for the topics that it still knows. A
// forgotten tombstone of this generation that is its topic's last message is in one of two places:
//
//   - In tombstoneSet.heads, while the topic has its record.
//   - Afterwards in the offsets of the matching pins, as if the topic had never been latest-only.
//
// One of a stopped generation is in the ends of those pins, and in the flag of its topic's earlierHead.

// maxRemovalHeadVisitCount bounds the work of one scan to about 0.5 ms. Beyond it, forgottenRemovals decides.
const maxRemovalHeadVisitCount = maxRemovalVisitCount / 4

// removalHead is a removal at offset, of the topic in slot. It is stale once that is not the slot's last message.
type removalHead struct {
	offset uint64
	slot   uint32
}

// removalHeads is sorted by offset, and has at most twice as many entries as the shard has topics.
type removalHeads []removalHead

func (h removalHeads) search(offset uint64) (index int, found bool) {
	return slices.BinarySearchFunc(h, offset, func(head removalHead, offset uint64) int {
		return cmp.Compare(head.offset, offset)
	})
}

func (h removalHeads) countMemoryBytes() int64 {
	return int64(len(h)) * int64(unsafe.Sizeof(removalHead{}))
}

func (s *Shard) isStaleRemovalHead(head removalHead) bool {
	if !s.topics.used.Contains(int(head.slot)) {
		return true
	}
	chain := &s.topics.get(int(head.slot)).chain
	return chain.Sequence == 0 || chain.GetHeadOffset() != head.offset
}

func (s *Shard) dropStaleRemovalHeads() {
	if heads := &s.retained.tombstones.heads; len(*heads) > 2*s.CountTopics() {
		*heads = slices.Clone(slices.DeleteFunc(*heads, s.isStaleRemovalHead))
	}
}

// forgetOldestTombstone takes a set that is not empty.
func (s *Shard) forgetOldestTombstone() {
	t := &s.retained.tombstones
	oldest := t.entries[0]
	end := wire.ShardCursor{Generation: oldest.start.Generation, Offset: oldest.start.Offset + 1}
	t.forgotten.add(oldest.Topic, removalBound{end, oldest.Position.Epoch})
	t.remove(oldest)
	switch slot, record := s.topics.find(oldest.Topic); {
	case end.Generation != s.config.Generation:
		s.forgetEarlierRemoval(oldest, end)
	case record == nil || record.chain.Sequence == 0:
		s.raisePinScopes(oldest.Topic, end.Offset, pinScopeCount)
	case record.chain.GetHeadOffset() == oldest.start.Offset:
		t.heads = append(t.heads, removalHead{oldest.start.Offset, uint32(slot)})
		s.dropStaleRemovalHeads()
	}
}

func (s *Shard) forgetEarlierRemoval(removal *tombstone, end wire.ShardCursor) {
	if !s.isCurrentTombstone(removal) {
		return
	}
	s.raiseMatchEnds(removal.Topic, pinScopeCount, end)
	if head, isKnown := s.findEarlierHead(removal.Topic); isKnown && head.Sequence > 0 {
		s.setEarlierHead(removal.Topic, head.markForgottenRemoval())
	}
}

// mayEndWithForgottenRemoval is false only if the shard knows the last message of the topic name.
func (s *Shard) mayEndWithForgottenRemoval(name []byte) bool {
	if _, record := s.topics.find(name); record != nil && record.chain.Sequence > 0 {
		return s.endsWithForgottenRemoval(record)
	}
	head, _ := s.findEarlierHead(name)
	return head.Sequence == 0 || head.isForgottenRemoval()
}

// mayLackEarlierRemoval is mayLackForgottenRemoval for the generations before this one, of which start is a cursor.
func (s *Shard) mayLackEarlierRemoval(pattern []byte, start wire.ShardCursor) bool {
	wasStopped := slices.ContainsFunc(s.restarts.generations, func(ended endedGeneration) bool {
		return ended.end.Generation == start.Generation
	})
	ends := s.findMatchEnd(s.pins.findSlot(filter.ComputePinKey(pattern)))
	return !wasStopped || start.Compare(ends[ordinaryTopics]) < 0
}

// endsWithForgottenRemoval takes a record that has a message.
func (s *Shard) endsWithForgottenRemoval(record *topicRecord) bool {
	_, found := s.retained.tombstones.heads.search(record.chain.GetHeadOffset())
	return found
}

// mayLackForgottenRemoval reports whether a forgotten tombstone may be the expired state of a topic in scanned that
// matches latestOnly.
func (s *Shard) mayLackForgottenRemoval(scanned *ScannedRange, latestOnly filter.List) bool {
	t, start := &s.retained.tombstones, scanned.Start
	if start.Compare(t.forgotten.findCommonBound(scanned.Filter, latestOnly).end) >= 0 {
		return false
	}
	if start.Generation != s.config.Generation {
		if s.mayLackEarlierRemoval(scanned.Filter, start) {
			return true
		}
		start = s.makeCursor(0)
	}
	firstIndex, _ := t.heads.search(start.Offset)
	if len(t.heads)-firstIndex > maxRemovalHeadVisitCount ||
		s.mayHaveForgottenMatch(Selector{Filter: scanned.Filter, Excluded: latestOnly}, start.Offset) {
		return true
	}
	return slices.ContainsFunc(t.heads[firstIndex:], func(head removalHead) bool {
		if s.isStaleRemovalHead(head) {
			return false
		}
		name := s.topics.getName(int(head.slot), s.topics.get(int(head.slot)))
		return filter.Match(scanned.Filter, name) && latestOnly.Matches(name)
	})
}

// removalHeadSnapshotSection follows tombstoneSnapshotSection, which replaces the whole set.
var removalHeadSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(buffer, uint32(len(s.retained.tombstones.heads)))
	},
	readHeader: readEntryCount,
	findEntry:  func(s *Shard, index int) int { return findBelow(index, len(s.retained.tombstones.heads)) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		head := s.retained.tombstones.heads[index]
		return wire.AppendUint32(wire.AppendUint64(buffer, head.offset), head.slot)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		heads, head := &s.retained.tombstones.heads, removalHead{r.ReadUint64(), r.ReadUint32()}
		if index, _ := heads.search(head.offset); isTruncated(r) || index < len(*heads) {
			return newSnapshotError("removal with offset=%d is truncated or out of order", head.offset)
		}
		*heads = append(*heads, head)
		return nil
	},
}
