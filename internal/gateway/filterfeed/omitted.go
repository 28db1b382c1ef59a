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
	positions OmittedMessages
}

// OmittedMessages has the positions of one shard's omitted messages. A search adds them with the zero value, and
// the sink may replace that with the cursor after the live copy.
type OmittedMessages map[wire.Position]wire.ShardCursor

// FindOmittedMessages adds to found the omitted messages of shard that precede before, and whose topic follows afterTopic.
// It is complete before the shard's first live message. The call must precede the confirmation of a subscription with wire.StartRetained.
func (s *Subscription) FindOmittedMessages(shard wire.ShardID, before wire.ShardCursor, afterTopic string, found OmittedMessages) {
	search := &omissionSearch{before: before, afterTopic: []byte(afterTopic), isPending: true, positions: found}
	s.startup.shards[s.feed.partition.GetShardIndex(shard)].retained.omissions = search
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
			o.positions[message.Position] = wire.ShardCursor{}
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
