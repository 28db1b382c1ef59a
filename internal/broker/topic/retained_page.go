package topic

import (
	"bytes"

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

// listMatches returns the page of the messages that match pattern and whose topic follows afterName.
func (s *retainedSet) listMatches(pattern, afterName []byte) *wire.RetainedList {
	prefix := findLiteralPrefix(pattern)
	prefixIndex, _ := s.findIndex(prefix)
	afterIndex, isStored := s.findIndex(afterName)
	if isStored {
		afterIndex++
	}
	list := new(wire.RetainedList)
	candidates, pageBytes := s.messages[max(prefixIndex, afterIndex):], 0
	for index, entry := range candidates {
		if !bytes.HasPrefix(entry.Topic, prefix) {
			break
		}
		if index == retainedPageVisitCount || pageBytes >= retainedPageBytes {
			list.ContinueAfter = candidates[index-1].Topic
			break
		}
		if filter.Match(pattern, entry.Topic) {
			list.Messages = append(list.Messages, entry.RetainedMessage)
			pageBytes += len(entry.Topic) + len(entry.Content)
		}
	}
	return list
}

func (s *Shard) getStreamEnd() wire.ShardCursor {
	return wire.ShardCursor{Generation: s.config.Generation, Offset: s.GetEndOffset()}
}

func (s *Shard) listRetainedBefore(command wire.ListRetainedCommand) (wire.Status, wire.Position, []byte) {
	cursor := command.Before
	if cursor.Compare(s.getStreamEnd()) > 0 {
		cursor = s.getStreamEnd()
	}
	// A reader of the stream gets the messages from firstOffset on.
	firstOffset := s.GetStartOffset()
	if cursor.Generation == s.config.Generation {
		firstOffset = max(firstOffset, cursor.Offset)
	}
	listMatches := s.retained.listMatches
	if command.IsInHashOrder {
		listMatches = s.retained.listMatchesByHash
	}
	list := listMatches(command.Filter, command.AfterTopic)
	preceding := list.Messages[:0]
	for _, message := range list.Messages {
		firstOffset := s.skipRemoved(message.Topic, firstOffset)
		offset, gap := s.findRecentOffset(&message, firstOffset)
		switch end := (wire.ShardCursor{Generation: s.config.Generation, Offset: offset + 1}); {
		case gap == wire.GapLost && s.CountMissingBytes() > 0:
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
