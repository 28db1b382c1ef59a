package clientcore

import (
	"maps"

	"github.com/hivelane/hivelane/internal/wire"
)

// minPrunedCount is the size from which latestState.delivered is pruned.
const minPrunedCount = 64

var errNoLatestOnly = &StatusError{
	Status: wire.StatusInvalid,
	Detail: "the gateway runs an earlier release: latest-only delivery needs `hivelane upgrade finalize`",
}

// latestState is the state of a latest-only subscription. Its positions and cursors may jump.
type latestState struct {
	// position is the cursor of a topic. It is zero until the start is known.
	position wire.Position
	// delivered has a filter's messages that follow their shard's cursor, by topic. A resume sends them again.
	delivered map[string]deliveredMessage
	// pageValues is nil unless the subscription starts with the retained messages.
	pageValues map[wire.ShardID]*pageValues
	// pruneAtCount is the size of delivered at which the entries that the cursors have passed are removed.
	pruneAtCount int
	// unprocessedCount events await AcknowledgeEvent. The oldest obsoleteCount of them precede the last subscribe frame.
	unprocessedCount, obsoleteCount int
}

type deliveredMessage struct {
	position wire.Position
	// end is an empty span at the cursor after the message.
	end wire.Span
}

// RequestLatestOnly must directly follow a Subscribe with wire.StartAfter or wire.StartLatest, or a SubscribeFilter
// without a checkpoint. With wire.StartRetained, it takes effect after EventRetainedEnd.
func (s *Subscription) RequestLatestOnly() {
	s.latest = &latestState{pruneAtCount: minPrunedCount}
	_, s.latest.position = s.cursor.GetStart()
	if s.isReadingRetained() {
		s.latest.pageValues = make(map[wire.ShardID]*pageValues)
		s.RequestCurrentValues()
	}
}

// AcknowledgeEvent says that the application has processed the oldest such event with NeedsAcknowledgment.
func (c *Core) AcknowledgeEvent(s *Subscription) {
	s.latest.unprocessedCount--
	if s.latest.obsoleteCount > 0 {
		s.latest.obsoleteCount--
	} else if s.isSent {
		c.egress.control = (&wire.LatestAcknowledgment{ID: s.id, Count: 1}).Append(c.egress.control)
	}
}

func (s *Subscription) isReadingRetained() bool { return s.filter != nil && s.filter.retained != nil }

func (c *Core) appendLatestSubscribe(buffer []byte, s *Subscription) []byte {
	var request []byte
	switch {
	case !c.egress.acceptsLatestOnly:
		s.isSent = false
		c.endSubscription(s, errNoLatestOnly)
		return buffer
	case s.isReadingRetained():
		return s.filter.appendSubscribe(buffer, s, c.egress)
	case s.filter != nil:
		request = s.filter.appendSubscribe(nil, s, c.egress)
	case s.latest.position.IsZero():
		request = (&wire.Subscribe{ID: s.id, Start: wire.StartLatest, Topic: []byte(s.topic)}).Append(nil)
	default:
		frame := wire.Subscribe{ID: s.id, Start: wire.StartAfter, After: s.latest.position, Topic: []byte(s.topic)}
		request = frame.Append(nil)
	}
	s.latest.obsoleteCount = s.latest.unprocessedCount
	return (&wire.SubscribeLatest{Request: wire.ParseRawFrame(request)}).Append(buffer)
}

func (c *Core) handleLatestFrame(s *Subscription, frameType wire.Type, body []byte) error {
	if s.isReadingRetained() {
		err := c.handleRetainedFrame(s, frameType, body)
		if !s.isReadingRetained() {
			c.resubscribe(c.now, s)
		}
		return err
	}
	event := Event{Kind: EventProgress, Context: s.context}
	var err error
	switch {
	case frameType == wire.TypeLatestMessage:
		err = s.decodeLatestMessage(&event, body)
	case frameType == wire.TypeFilterProgress && s.filter != nil:
		err = s.decodeLatestProgress(&event, body)
	case frameType == wire.TypeSubscribed:
		var frame wire.Subscribed
		if err = frame.Decode(body); err == nil {
			s.latest.advancePosition(frame.Cursor)
			event.Kind, event.Position = EventSubscribed, frame.Cursor
		}
	case frameType == wire.TypeGap:
		var frame wire.Gap
		previous := s.latest.position
		if err = frame.Decode(body); err == nil && s.latest.advancePosition(frame.Cursor) && frame.Reason == wire.GapLost {
			event.Kind, event.Reason, event.Previous, event.Position = EventGap, frame.Reason, previous, frame.Cursor
		}
	default:
		return nil
	}
	switch {
	case err != nil:
		return err
	case !s.isConfirmed && event.Kind != EventSubscribed:
		c.resubscribe(c.now, s)
		return nil
	case s.isConfirmed && event.Kind == EventSubscribed:
		event.Kind = EventProgress
	}
	if event.NeedsAcknowledgment {
		s.latest.unprocessedCount++
	}
	s.isConfirmed, s.failureCount = true, 0
	c.config.HandleEvent(event)
	return nil
}

func (l *latestState) advancePosition(next wire.Position) (hasAdvanced bool) {
	if hasAdvanced = l.position.Before(next); hasAdvanced {
		l.position = next
	}
	return hasAdvanced
}

// decodeLatestMessage leaves event an EventProgress if the application has had the message.
func (s *Subscription) decodeLatestMessage(event *Event, body []byte) error {
	var frame wire.LatestMessage
	if err := frame.Decode(body); err != nil {
		return err
	}
	if err := new(wire.Content).Decode(frame.Content); err != nil {
		return err
	}
	event.NeedsAcknowledgment = true
	if s.filter != nil {
		resume := wire.MakeEmptySpan(frame.Shard, frame.Resume)
		isNew := !s.latest.hasPageValue(frame.Shard, frame.Topic, frame.Position) && s.recordLatestMessage(&frame)
		s.filter.cursor.Advance(resume)
		s.releasePageValues(frame.Shard)
		if !isNew {
			event.Content = wire.Spans(nil).Add(resume)
			return nil
		}
		event.Topic, event.Span = frame.Topic, resume
	} else if !s.latest.advancePosition(frame.Position) {
		return nil
	}
	event.Kind, event.Position, event.Content = EventMessage, frame.Position, frame.Content
	return nil
}

func (s *Subscription) recordLatestMessage(frame *wire.LatestMessage) (isNew bool) {
	l := s.latest
	if !l.delivered[string(frame.Topic)].position.Before(frame.Position) {
		return false
	}
	if frame.End.Compare(frame.Resume) <= 0 {
		return true
	}
	if l.delivered == nil {
		l.delivered = make(map[string]deliveredMessage)
	}
	if len(l.delivered) >= l.pruneAtCount {
		maps.DeleteFunc(l.delivered, func(_ string, message deliveredMessage) bool {
			return s.filter.cursor.HasPassed(message.end)
		})
		l.pruneAtCount = max(2*len(l.delivered), minPrunedCount)
	}
	l.delivered[string(frame.Topic)] = deliveredMessage{frame.Position, wire.MakeEmptySpan(frame.Shard, frame.End)}
	return true
}

func (s *Subscription) decodeLatestProgress(event *Event, body []byte) error {
	var frame wire.FilterProgress
	if err := frame.Decode(body); err != nil {
		return err
	}
	switch event.Content = frame.Spans; frame.Kind {
	case wire.ProgressConfirmation:
		event.Kind = EventSubscribed
	case wire.ProgressGap:
		event.Kind, event.Reason = EventGap, frame.Gap
	default:
		event.NeedsAcknowledgment = true
	}
	s.filter.cursor.AdvanceAll(frame.Spans)
	for span := range frame.Spans.All() {
		s.releasePageValues(span.Shard)
	}
	return nil
}
