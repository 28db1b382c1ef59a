package filterfeed

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/wire"
)

// A page does not name the retained messages that it omits. A sink that skips some live messages must know which of
// them those are. So each page of such a shard is first read at the cursor that follows the skipped messages.

// omissionSearch is one shard's part of those reads.
type omissionSearch struct {
	before     wire.ShardCursor
	afterTopic []byte
	// isPending is set while the shard's read is one of this search.
	isPending, isComplete bool
	// positions has the retained messages that precede before, and that no page has had.
	positions map[wire.Position]bool
}

// FindOmittedMessages makes IsOmittedMessage answer for the messages of shard that precede before. It must precede
// the confirmation of a subscription with wire.StartRetained.
func (s *Subscription) FindOmittedMessages(shard wire.ShardID, before wire.ShardCursor) {
	search := &omissionSearch{before: before, isPending: true, positions: map[wire.Position]bool{}}
	s.startup.shards[s.feed.partition.GetShardIndex(shard)].retained.omissions = search
}

// FindAllOmittedMessages is FindOmittedMessages up to the end of the shard's stream.
func (s *Subscription) FindAllOmittedMessages(shard wire.ShardID) {
	s.FindOmittedMessages(shard, streamEnd)
}

// IsOmittedMessage reports whether a page has omitted the retained message at position for its live copy.
func (s *Subscription) IsOmittedMessage(shard wire.ShardID, position wire.Position) bool {
	if s.startup == nil {
		return false
	}
	search := s.startup.shards[s.feed.partition.GetShardIndex(shard)].retained.omissions
	return search != nil && search.positions[position]
}

// isReading accepts a nil receiver.
func (o *omissionSearch) isReading() bool { return o != nil && o.isPending }

// acceptPage returns false if page is the search's own, or must be read again because the search has yet to reach
// its end. It accepts a nil receiver.
func (o *omissionSearch) acceptPage(page *wire.RetainedList) bool {
	switch {
	case o == nil || o.isComplete:
		return true
	case o.isPending:
		for _, message := range page.Messages {
			o.positions[message.Position] = true
		}
		o.afterTopic, o.isPending, o.isComplete = bytes.Clone(page.ContinueAfter), false, len(page.ContinueAfter) == 0
		return false
	}
	o.isPending = true
	return len(page.ContinueAfter) > 0 && bytes.Compare(page.ContinueAfter, o.afterTopic) <= 0
}

// removePosition takes a message that is not omitted. It accepts a nil receiver.
func (o *omissionSearch) removePosition(position wire.Position) {
	if o != nil {
		delete(o.positions, position)
	}
}
