package topic

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A filter with few topics in a shard need not read the shard's stream: the prefix index has its topics, and their
// back links have its messages. The searches here only say where no match is. Whatever is at a match, or at an offset
// that they cannot decide, is left to Scan and its rules for gaps.

const (
	// maxCandidateCount limits the topics with a filter's prefix, and maxMatchingTopicCount those that match. Beyond
	// either, reading the stream costs about as much.
	maxCandidateCount     = 256
	maxMatchingTopicCount = 64
	// maxQuietCandidateCount is lower, since one frame opens a feed on all of a broker's shards.
	maxQuietCandidateCount = 8
	// maxWalkedTopicCount limits one scan's walk over all topics, for a filter that the index cannot narrow. A visit
	// takes about as long as reading a message, which has at least walkedTopicBytes in most streams.
	maxWalkedTopicCount = 4096
	walkedTopicBytes    = 128
)

// FilterQuery is a valid filter with the hashes by which any shard finds its topics.
type FilterQuery struct {
	filter []byte
	// prefix is the filter's levels before the first wildcard, up to maxPrefixDepth. It is nil if there is none.
	prefix     []byte
	prefixHash uint32
	prefixKey  prefixKey
	pinKey     filter.PinKey
	pinHash    uint32
}

// NewFilterQuery retains pattern.
func NewFilterQuery(pattern []byte) FilterQuery {
	query, depth, end := FilterQuery{filter: pattern, pinKey: filter.ComputePinKey(pattern)}, 0, -1
	query.pinHash = hashPinKey(query.pinKey)
	for level := range bytes.SplitSeq(pattern, []byte{'/'}) {
		if string(level) == "+" || string(level) == "#" || depth == maxPrefixDepth {
			break
		}
		depth, end = depth+1, end+1+len(level)
	}
	if depth > 0 {
		query.prefix, query.prefixHash = pattern[:end], hashName(pattern[:end])
		query.prefixKey = makePrefixKey(query.prefixHash, depth)
	}
	return query
}

// SelectAll returns the argument of ExplainScanGap whose answer holds for every reader of the filter.
func (q *FilterQuery) SelectAll() Selector { return Selector{Filter: q.filter, coversAllGroups: true} }

// listCandidates returns, in the capacity of slots, a superset of the topics that match query, or false if they do
// not fit.
func (t *topicTable) listCandidates(query *FilterQuery, slots []int) (_ []int, isComplete bool) {
	if query.prefix == nil {
		return nil, false
	}
	// "a/#" also matches "a".
	if slot, record := t.findHashed(query.prefix, query.prefixHash); record != nil {
		slots = append(slots, slot)
	}
	return t.prefixes.appendSlots(slots, query.prefixKey)
}

// listMatchingSlots returns the topics that have had a message for selector from offset on, or false if there are too
// many. The result is nil if it has not searched.
func (s *Shard) listMatchingSlots(selector Selector, offset uint64) (_ []int, isComplete bool) {
	var candidates [maxCandidateCount]int
	query := NewFilterQuery(selector.Filter)
	slots, isComplete := s.topics.listCandidates(&query, candidates[:0])
	switch {
	case isComplete:
		slots = slices.DeleteFunc(slots, func(slot int) bool { return !s.hasMatchFrom(slot, selector, offset) })
	case selector.Key != wire.WholeShardKey && s.topics.used.Count() <= maxRemovalVisitCount:
		// No index has the keys. Without this search, each blocked topic of a group would read the whole stream.
		slots = s.walkMatchingSlots(selector, offset, maxMatchingTopicCount)
	default:
		return nil, false
	}
	return slices.Clone(slots), len(slots) <= maxMatchingTopicCount
}

// walkMatchingSlots is listMatchingSlots without the index. It ends once it has more than maxCount slots.
func (s *Shard) walkMatchingSlots(selector Selector, offset uint64, maxCount int) []int {
	slots, _ := s.walkSlots(nil, selector, offset, 0, maxSlotCount, maxCount)
	return slots
}

func (s *Shard) hasMatchFrom(slot int, selector Selector, offset uint64) bool {
	record := s.topics.get(slot)
	isBehind := record.chain.Sequence == 0 || record.chain.GetHeadOffset() < offset
	return !isBehind && selector.Matches(s.topics.getName(slot, record))
}

// FindQuietOffset returns an offset from which no message has matched query, for any reader: no stored message, and no
// removed, expired or missing one. It is GetEndOffset if the index cannot tell.
func (s *Shard) FindQuietOffset(query *FilterQuery) uint64 {
	var candidates [maxQuietCandidateCount]int
	slots, isComplete := s.topics.listCandidates(query, candidates[:0])
	if !isComplete {
		return s.GetEndOffset()
	}
	offset := max(s.findPinnedOffset(query, allTopics), s.pins.forgottenRedeliveries.getLastEnd().Offset)
	for _, slot := range slots {
		record := s.topics.get(slot)
		if record.chain.Sequence > 0 && filter.Match(query.filter, s.topics.getName(slot, record)) {
			offset = max(offset, record.chain.GetHeadOffset()+1)
		}
	}
	return offset
}

// PrefetchQuietOffset starts to load the hash buckets that FindQuietOffset reads.
func (s *Shard) PrefetchQuietOffset(query *FilterQuery) {
	s.topics.prefetchBucket(query.prefixHash)
	s.topics.prefixes.firstSlots.prefetchBucket(uint32(query.prefixKey))
}

// MatchFinder skips the parts of a shard's stream in which a selector has no match. It is valid until the shard
// changes.
type MatchFinder struct {
	shard  *Shard
	topics []matchingTopic
	// headOffsets is ascending, and has the newest messages of the latest-only topics, which are not in topics.
	headOffsets []uint64
	// endOffset ends the range for which the finder has all topics.
	endOffset uint64
}

type matchingTopic struct {
	record *topicRecord
	// removedOffset is the offset before which the topic's messages are removed.
	removedOffset uint64
	// nextOffset is the last result of findNextOffset. It holds for any offset up to itself.
	nextOffset uint64
}

// NewMatchFinder returns a finder for the offsets from offset on, or nil if selector has too many topics there. Of a
// topic that matches latestOnly, only the newest message counts, and only while it is not removed.
func (s *Shard) NewMatchFinder(selector Selector, latestOnly filter.List, offset uint64) *MatchFinder {
	slots, isComplete := s.listMatchingSlots(selector, offset)
	finder := &MatchFinder{shard: s, endOffset: s.GetEndOffset()}
	switch topicCount := s.topics.used.Count(); {
	case isComplete:
	case topicCount > maxWalkedTopicCount && slots != nil:
		return nil
	case topicCount > maxWalkedTopicCount:
		walk := s.continueWalk(selector, offset)
		if walk == nil {
			return nil
		}
		finder.endOffset = walk.endOffset
		slots = slices.DeleteFunc(slices.Clone(walk.slots), func(slot int) bool {
			return !s.topics.used.Contains(slot) || !s.hasMatchFrom(slot, selector, offset)
		})
	case len(latestOnly) > 0:
		slots = s.walkMatchingSlots(selector, offset, topicCount)
	case slots == nil && offset+uint64(topicCount)*walkedTopicBytes < s.GetEndOffset():
		slots = s.walkMatchingSlots(selector, offset, maxMatchingTopicCount)
	default:
		return nil
	}
	for _, slot := range slots {
		record := s.topics.get(slot)
		name := s.topics.getName(slot, record)
		switch removedOffset, _ := s.removals.findRemovedOffset(name); {
		case !latestOnly.Matches(name):
			finder.topics = append(finder.topics, matchingTopic{record: record, removedOffset: removedOffset})
		case record.chain.GetHeadOffset() >= removedOffset:
			finder.headOffsets = append(finder.headOffsets, record.chain.GetHeadOffset())
		}
	}
	if len(finder.topics) > maxMatchingTopicCount {
		return nil
	}
	slices.Sort(finder.headOffsets)
	return finder
}

// SkipToMatch returns the start of a message or the end of the stream, with no match between offset and it. offset is
// within the retention window and does not fall between calls. Once skipsRemoved is set, removed matches do not count.
func (f *MatchFinder) SkipToMatch(offset uint64, skipsRemoved bool) uint64 {
	matchOffset := max(f.endOffset, offset)
	if index, _ := slices.BinarySearch(f.headOffsets, offset); index < len(f.headOffsets) {
		matchOffset = min(matchOffset, f.headOffsets[index])
	}
	for index := range f.topics {
		topic := &f.topics[index]
		if topic.nextOffset <= offset {
			topic.nextOffset = f.findNextOffset(topic, offset, skipsRemoved)
		}
		if matchOffset = min(matchOffset, topic.nextOffset); matchOffset == offset {
			break
		}
	}
	return matchOffset
}

// findNextOffset returns offset itself if a back link is in a missing range, or if a removed match counts. The links of
// removed messages may be erased, so only a scan finds the first of those.
func (f *MatchFinder) findNextOffset(topic *matchingTopic, offset uint64, skipsRemoved bool) uint64 {
	end := max(offset, topic.removedOffset)
	last, gap := f.shard.store.FindLastBefore(&topic.record.chain, end)
	hasRemovedMatch := gap == wire.GapNone && last.Offset >= offset
	if gap == wire.GapLost || (hasRemovedMatch && !skipsRemoved) {
		return offset
	}
	return last.NextOffset
}

// searchMatchingSlots is searchTopics for a selector whose topics are in slots.
func (s *Shard) searchMatchingSlots(slots []int, selector Selector, offset uint64) (reason wire.GapReason) {
	isUndecided := false
	for _, slot := range slots {
		if removal, _ := s.findRemovalInTopic(slot, selector, offset); removal == wire.GapLost {
			isUndecided = true
		} else {
			reason = reason.Merge(removal)
		}
	}
	if reason == wire.GapNone && isUndecided {
		return wire.GapLost
	}
	return reason
}
