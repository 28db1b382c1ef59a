package topic

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A page of retained messages ends at retainedPageBytes, or after retainedPageVisitCount topics
// whether or not they match. That keeps one command from delaying a broker's other work.
const (
	retainedPageBytes      = 64 << 10
	retainedPageVisitCount = 1024
)

// findLiteralPrefix returns the start of every topic that matches pattern. It omits the separator before a wildcard,
// because "a/#" also matches "a".
func findLiteralPrefix(pattern []byte) []byte {
	if wildcardIndex := bytes.IndexAny(pattern, "+#"); wildcardIndex >= 0 {
		return pattern[:max(wildcardIndex-1, 0)]
	}
	return pattern
}

// listMatches returns the page of the messages that match pattern and whose topic follows afterName. With
// skipsRanges, a name that does not match also rules out those up to filter.AppendNextCandidate.
func (s *retainedSet) listMatches(pattern, afterName []byte, skipsRanges bool) *wire.RetainedList {
	prefix := findLiteralPrefix(pattern)
	firstIndex, _ := s.findIndex(prefix)
	if bytes.Compare(afterName, prefix) >= 0 {
		var isStored bool
		if firstIndex, isStored = s.findIndex(afterName); isStored {
			firstIndex++
		}
	}
	list := new(wire.RetainedList)
	candidates, visitCount, pageBytes := s.messages[firstIndex:], 0, 0
	var nameStorage [128]byte
	for index := 0; index < len(candidates); visitCount++ {
		prefetchFollowingEntries(candidates, index)
		entry := candidates[index]
		if !bytes.HasPrefix(entry.Topic, prefix) {
			break
		}
		if visitCount == retainedPageVisitCount || pageBytes >= retainedPageBytes {
			list.ContinueAfter = candidates[index-1].Topic
			break
		}
		index++
		if filter.Match(pattern, entry.Topic) {
			list.Messages = append(list.Messages, entry.RetainedMessage)
			pageBytes += len(entry.Topic) + len(entry.Content)
		} else if skipsRanges {
			list.SkippedCount++
			index += countEntriesBefore(candidates[index:], filter.AppendNextCandidate(nameStorage[:0], pattern, entry.Topic))
		}
	}
	return list
}

// countEntriesBefore searches from the start in growing steps, so that a short skip takes few comparisons.
func countEntriesBefore(entries []*retainedEntry, name []byte) int {
	firstIndex, stepCount := 0, 1
	for firstIndex+stepCount <= len(entries) && bytes.Compare(entries[firstIndex+stepCount-1].Topic, name) < 0 {
		firstIndex, stepCount = firstIndex+stepCount, 2*stepCount
	}
	index, _ := slices.BinarySearchFunc(entries[firstIndex:min(firstIndex+stepCount-1, len(entries))], name, compareTopic)
	return firstIndex + index
}

func (s *Shard) getStreamEnd() wire.ShardCursor {
	return wire.ShardCursor{Generation: s.config.Generation, Offset: s.GetEndOffset()}
}

func (s *Shard) listRetainedBefore(command wire.ListRetainedCommand) (wire.Status, wire.Position, []byte) {
	if s.retained.maxValueBytes == NoReader {
		return wire.StatusBusy, wire.Position{}, nil
	}
	cursor := command.Before
	if cursor.Compare(s.getStreamEnd()) > 0 {
		cursor = s.getStreamEnd()
	}
	// A reader of the stream gets the messages from firstOffset on.
	firstOffset := s.GetStartOffset()
	if cursor.Generation == s.config.Generation {
		firstOffset = max(firstOffset, cursor.Offset)
	}
	var list *wire.RetainedList
	if command.IsInHashOrder {
		list = s.retained.listMatchesByHash(command.Filter, command.AfterTopic)
	} else {
		list = s.retained.listMatches(command.Filter, command.AfterTopic, true)
	}
	preceding := list.Messages[:0]
	for _, message := range s.omitExpiredRetained(list).Messages {
		firstOffset := s.skipRemoved(message.Topic, firstOffset)
		offset, gap := s.findRecentOffset(&message, firstOffset)
		switch end := (wire.ShardCursor{Generation: s.config.Generation, Offset: offset + 1}); {
		case gap == wire.GapLost && s.CountMissingBytes() > 0 && s.store.HasHoleAfter(firstOffset):
			return wire.StatusBusy, wire.Position{}, nil
		case gap != wire.GapNone || offset < firstOffset:
			preceding = append(preceding, message)
		case cursor.Compare(end) < 0:
			cursor = end
		}
	}
	list.Messages = preceding
	if command.IncludesSuccessors && !s.addSuccessors(list, command, firstOffset) {
		return wire.StatusBusy, wire.Position{}, nil
	}
	return s.retained.encodeResult(cursor.ConvertToPosition(), list)
}

// skipRemoved returns the first offset from offset on at which a reader of the stream gets the topic's messages. A retention
// rule removes the stored copy of a retained message, and each replica erases that copy at another time.
func (s *Shard) skipRemoved(name []byte, offset uint64) uint64 {
	removedOffset, _ := s.removals.findRemovedOffset(name)
	return max(offset, removedOffset)
}

// findRecentOffset returns the offset of a retained message, or a gap for most messages that precede firstOffset.
func (s *Shard) findRecentOffset(message *wire.RetainedMessage, firstOffset uint64) (uint64, wire.GapReason) {
	_, record := s.topics.find(message.Topic)
	switch {
	case record == nil || s.getHead(record).Epoch != message.Position.Epoch || record.chain.GetHeadOffset() < firstOffset:
		return 0, wire.GapExpired
	case message.Position.Sequence >= record.chain.Sequence:
		return record.chain.GetHeadOffset(), wire.GapNone
	}
	return s.store.FindOffset(&record.chain, message.Position.Sequence, s.skipRemoved(message.Topic, 0))
}
