package clientcore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// ErrDisconnected means that a checkpoint's save had no connection, or lost it. It can be repeated.
var ErrDisconnected = errors.New("not connected to a server with the egress role")

// IsTransientSaveError reports whether a repetition of a checkpoint's save can succeed after err.
func IsTransientSaveError(err error) bool {
	if statusErr, isStatus := errors.AsType[*StatusError](err); isStatus {
		return statusErr.Status == wire.StatusUnavailable || !statusErr.Status.IsRefusal()
	}
	return errors.Is(err, ErrDisconnected)
}

type filterState struct {
	cursor     *subscription.FilterCursor
	start      wire.Start
	checkpoint string
	// retained is set from a wire.StartRetained to its end marker.
	retained           subscription.RetainedCursor
	requestsSuccessors bool
	// requestsCurrentValues ends at a gateway that lacks them, since only live messages complete its pages.
	requestsCurrentValues bool
	// provisionalShards got a provisional cursor from the confirmation at confirmedAt.
	provisionalShards map[wire.ShardID]bool
	confirmedAt       time.Duration
}

// SubscribeFilter opens a subscription to a filter, and takes ownership of cursor. The other
// parameters are those of wire.SubscribeFilter.
func (c *Core) SubscribeFilter(pattern string, start wire.Start, checkpoint string, cursor *subscription.FilterCursor, context any) (*Subscription, error) {
	if err := cmp.Or(c.closeErr, filter.Validate(pattern)); err != nil {
		return nil, err
	}
	state := &filterState{cursor: cursor, start: start, checkpoint: checkpoint}
	if start == wire.StartRetained {
		state.retained = make(subscription.RetainedCursor)
	}
	return c.addSubscription(&Subscription{context: context, topic: pattern, filter: state}), nil
}

func (f *filterState) recordConfirmation(now time.Duration, spans wire.Spans) {
	f.provisionalShards, f.confirmedAt = make(map[wire.ShardID]bool), now
	for span := range spans.All() {
		if _, isProvisional := span.GetProvisionalClock(); isProvisional {
			f.provisionalShards[span.Shard] = true
		}
	}
}

// listCursors marks those that are still provisional.
func (f *filterState) listCursors(egress *Connection) (cursors wire.Spans) {
	for span := range f.cursor.ListCursors(nil).All() {
		if f.provisionalShards[span.Shard] && span.EndOffset == 0 && egress.core.now-f.confirmedAt <= wire.MaxProvisionalAge {
			// The estimate rounds a past time up, so it is for 1 ms earlier.
			span = wire.MakeProvisionalSpan(span.Shard, span.Generation, egress.estimateServerClock(f.confirmedAt-time.Millisecond))
		}
		cursors = cursors.Add(span)
	}
	return cursors
}

func (f *filterState) appendSubscribe(buffer []byte, s *Subscription, egress *Connection) []byte {
	frame := wire.SubscribeFilter{
		ID: s.id, Start: f.start, Partition: f.cursor.GetPartition(),
		Filter: []byte(s.topic), Checkpoint: []byte(f.checkpoint), Cursors: f.listCursors(egress),
		// CountSpareBytes assumes the plain form.
		IsPacked: egress.acceptsPackedCursors && f.retained == nil,
	}
	if f.retained != nil {
		if f.requestsSuccessors {
			frame.Retained = frame.Retained.Add(0, wire.SuccessorRequestKey)
		}
		if f.requestsCurrentValues = f.requestsCurrentValues && egress.acceptsCurrentValues; f.requestsCurrentValues {
			frame.Retained = frame.Retained.Add(0, wire.CurrentValuesRequestKey)
		}
		frame.Retained = append(frame.Retained, f.retained.EncodeProgress(frame.CountSpareBytes())...)
	} else if s.isConfirmed {
		// A shard that the confirmation gave no cursor must not skip what it has accepted since.
		frame.Start = wire.StartEarliest
	}
	return frame.Append(buffer)
}

func (c *Core) handleFilterFrame(now time.Duration, s *Subscription, frameType wire.Type, body []byte) error {
	switch frameType {
	case wire.TypeFilterMessage:
		var frame wire.FilterMessage
		if err := frame.Decode(body); err != nil {
			return err
		}
		if err := new(wire.Content).Decode(frame.Content); err != nil {
			return err
		}
		verdict := subscription.Jump
		if s.isConfirmed {
			verdict = s.filter.advanceToMessage(&frame)
		}
		c.applyVerdict(now, s, verdict, &Event{
			Kind: EventMessage, Context: s.context, Position: frame.Position, Content: frame.Content, Topic: frame.Topic, Span: frame.Span,
		})
	case wire.TypeFilterProgress:
		var frame wire.FilterProgress
		if err := frame.Decode(body); err != nil {
			return err
		}
		c.handleFilterProgress(now, s, &frame)
	}
	return nil
}

func (f *filterState) advanceToMessage(frame *wire.FilterMessage) subscription.Verdict {
	if f.retained != nil && frame.IsRetained() {
		key := frame.Topic
		if f.requestsSuccessors {
			key = wire.MakeMessageKey(frame.Topic, frame.Position)
		}
		return f.retained.AdvanceToRetained(frame.Span.Shard, key)
	}
	verdict := f.cursor.Check(frame.Span, false)
	if verdict == subscription.Accepted {
		f.cursor.Advance(frame.Span)
		f.retained.AdvanceToLive(frame.Span.Shard)
	}
	return verdict
}

func (c *Core) handleFilterProgress(now time.Duration, s *Subscription, frame *wire.FilterProgress) {
	event := Event{Kind: EventProgress, Context: s.context, Content: frame.Spans}
	switch {
	case frame.Kind == wire.ProgressRetainedShardEnd:
		s.filter.retained.FinishShards(frame.Spans)
		return
	case frame.Kind == wire.ProgressGap || frame.Kind == wire.ProgressExpiredSuccessors:
		event.Kind, event.Reason, event.IsBeforeSubscribe = EventGap, frame.Gap, frame.Kind == wire.ProgressExpiredSuccessors
	case frame.Kind == wire.ProgressConfirmation && !s.isConfirmed:
		event.Kind = EventSubscribed
		s.filter.recordConfirmation(now, frame.Spans)
	case frame.Kind == wire.ProgressRetainedEnd && s.isConfirmed:
		event.Kind, s.filter.retained = EventRetainedEnd, nil
	}
	verdict := subscription.Accepted
	for span := range frame.Spans.All() {
		if s.filter.cursor.Check(span, event.Kind == EventGap) == subscription.Jump {
			verdict = subscription.Jump
		}
	}
	if verdict == subscription.Accepted && (s.isConfirmed || event.Kind == EventSubscribed) {
		s.filter.cursor.AdvanceAll(frame.Spans)
	}
	c.applyVerdict(now, s, verdict, &event)
}

// maxSentSaveCount is below the number of saves at which a gateway answers StatusBusy. Later ones wait.
const maxSentSaveCount = 8

type checkpointSave struct {
	wire.SaveCheckpoint
	context any
}

// SaveCheckpoint makes one attempt to store cursors in the checkpoint of s, and takes ownership of them.
// Unless it returns an error, one EventCheckpointSaved with context follows.
func (c *Core) SaveCheckpoint(s *Subscription, cursors wire.Spans, context any) error {
	return c.WriteCheckpoint(s.topic, s.filter.checkpoint, cursors, context)
}

// SaveCheckpointWithFlags is SaveCheckpoint with some of wire.SaveFlags.
func (c *Core) SaveCheckpointWithFlags(s *Subscription, cursors wire.Spans, flags uint32, context any) error {
	return c.queueCheckpointWrite(s.topic, s.filter.checkpoint, cursors, flags, context)
}

// WriteCheckpoint is SaveCheckpoint without a subscription. With wire.DeletionCursors, it deletes the checkpoint.
func (c *Core) WriteCheckpoint(pattern, name string, cursors wire.Spans, context any) error {
	return c.queueCheckpointWrite(pattern, name, cursors, 0, context)
}

func (c *Core) queueCheckpointWrite(pattern, name string, cursors wire.Spans, requestFlags uint32, context any) error {
	if c.egress == nil && c.isRoleAbsent(wire.RoleEgress) {
		return cmp.Or(c.closeErr, errNoEgressRole)
	}
	c.neededRoles |= wire.RoleEgress
	if c.egress == nil {
		return cmp.Or(c.closeErr, ErrDisconnected)
	}
	c.lastCheckpointRequest = (c.lastCheckpointRequest + 1) &^ wire.SaveFlags
	frame := wire.SaveCheckpoint{Request: c.lastCheckpointRequest | requestFlags, Filter: []byte(pattern), Checkpoint: []byte(name), Cursors: cursors}
	c.checkpointSaves = append(c.checkpointSaves, checkpointSave{frame, context})
	if len(c.checkpointSaves) <= maxSentSaveCount {
		c.egress.control = frame.Append(c.egress.control)
	}
	return nil
}

func (c *Core) handleCheckpointResult(body []byte) error {
	var frame wire.CheckpointResult
	if err := frame.Decode(body); err != nil {
		return err
	}
	index := slices.IndexFunc(c.checkpointSaves, func(save checkpointSave) bool { return save.Request == frame.Request })
	if index < 0 {
		return nil
	}
	event := Event{Kind: EventCheckpointSaved, Context: c.checkpointSaves[index].context}
	if frame.Status != wire.StatusAcknowledged {
		event.Err = &StatusError{Status: frame.Status, Detail: frame.Detail}
	}
	c.checkpointSaves = slices.Delete(c.checkpointSaves, index, index+1)
	if len(c.checkpointSaves) >= maxSentSaveCount {
		c.egress.control = c.checkpointSaves[maxSentSaveCount-1].Append(c.egress.control)
	}
	c.config.HandleEvent(event)
	return nil
}

func (c *Core) failCheckpointSaves() {
	for _, save := range c.checkpointSaves {
		c.config.HandleEvent(Event{Kind: EventCheckpointSaved, Context: save.context, Err: cmp.Or(c.closeErr, ErrDisconnected)})
	}
	c.checkpointSaves = nil
}
