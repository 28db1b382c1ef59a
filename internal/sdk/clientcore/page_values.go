package clientcore

import "github.com/hivelane/hivelane/internal/wire"

// A latest-only subscription with retained messages first reads the current values, which can follow its cursors. The
// stream then repeats them, and may have older messages of their topics.

// pageValues has the positions that one shard's pages have delivered, until its cursor reaches end.
type pageValues struct {
	positions map[string]wire.Position
	// end has no generation until the shard's last page.
	end wire.Span
}

// handleRetainedFrame takes a frame of a latest-only subscription before EventRetainedEnd.
func (c *Core) handleRetainedFrame(s *Subscription, frameType wire.Type, body []byte) error {
	var message wire.FilterMessage
	var progress wire.FilterProgress
	switch l := s.latest; {
	case frameType == wire.TypeFilterProgress && progress.Decode(body) == nil:
		if progress.Kind == wire.ProgressRetainedShardEnd {
			s.endPageValues(progress.Spans)
		}
	case frameType != wire.TypeFilterMessage || message.Decode(body) != nil || !s.isConfirmed:
	case message.IsRetained():
		l.recordPageValue(&message)
	case l.hasPageValue(message.Span.Shard, message.Topic, message.Position):
		// A gateway of the previous release delivers live messages before the last page.
		c.handleFilterProgress(c.now, s, &wire.FilterProgress{Spans: wire.Spans(nil).Add(message.Span)})
		return nil
	}
	return c.handleFilterFrame(c.now, s, frameType, body)
}

func (l *latestState) recordPageValue(message *wire.FilterMessage) {
	values := l.pageValues[message.Span.Shard]
	if values == nil {
		values = &pageValues{positions: make(map[string]wire.Position)}
		l.pageValues[message.Span.Shard] = values
	}
	if values.positions[string(message.Topic)].Before(message.Position) {
		values.positions[string(message.Topic)] = message.Position
	}
}

func (l *latestState) hasPageValue(shard wire.ShardID, topic []byte, position wire.Position) bool {
	values := l.pageValues[shard]
	return values != nil && !values.positions[string(topic)].Before(position)
}

func (s *Subscription) endPageValues(ends wire.Spans) {
	for end := range ends.All() {
		if values := s.latest.pageValues[end.Shard]; values != nil {
			values.end = end
			s.releasePageValues(end.Shard)
		}
	}
}

// releasePageValues follows the shard's last page, or a later move of its cursor.
func (s *Subscription) releasePageValues(shard wire.ShardID) {
	values := s.latest.pageValues[shard]
	if values != nil && (values.end.Generation == 0 || s.filter.cursor.HasPassed(values.end)) {
		delete(s.latest.pageValues, shard)
	}
}
