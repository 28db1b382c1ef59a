package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// Subscription receives the messages of one topic or filter, each topic in order and without
// duplicates, across reconnects. Messages that it cannot deliver are reported by a *GapError.
type Subscription struct {
	conn  *Conn
	topic string
	// Exactly one of handler and queue is set.
	handler  func(Message, error)
	queue    *receiveQueue
	isClosed atomic.Bool
	// reportsClose passes the ErrClosed of Conn.Close to handler.
	reportsClose bool
	// reportsRestarts passes on the gaps with wire.GapRestart, which may be what ends a History.
	reportsRestarts bool
	isLatestOnly    bool
	// openedUnixMicro is the time of the call of Subscribe.
	openedUnixMicro int64
	// progress is nil unless topic is a filter.
	progress *filterProgress

	// Conn.mutex guards the remaining fields.
	state *clientcore.Subscription
	// confirmed receives the result of Subscribe, and is nil afterwards.
	confirmed     chan error
	startPosition Position
	// queuedEvents is its part of the callQueue, or nil. Unless resumeCallBytes is 0, it is paused until its part is smaller.
	queuedEvents    *eventQueue
	resumeCallBytes int
}

// Subscribe subscribes to topic and waits for the confirmation, which ctx bounds. The subscription
// receives every message that is acknowledged after that, or starts where an option says.
//
// topic may be a filter, in which "+" matches one level and a final "#" any number of levels. A filter
// costs memory and work for every shard, so prefer a topic where one will do.
func (c *Conn) Subscribe(ctx context.Context, topic string, options ...SubscribeOption) (*Subscription, error) {
	s, err := c.openSubscription(ctx, topic, options)
	if err != nil {
		return nil, fmt.Errorf("subscribe to %.200q: %w", topic, err)
	}
	return s, nil
}

func (c *Conn) openSubscription(ctx context.Context, topic string, options []SubscribeOption) (*Subscription, error) {
	settings, err := resolveSubscribeOptions(topic, options)
	if err != nil {
		return nil, err
	}
	confirmed := make(chan error, 1)
	s := &Subscription{conn: c, topic: topic, handler: settings.handler, reportsClose: settings.reportsClose, confirmed: confirmed}
	s.openedUnixMicro, s.reportsRestarts = time.Now().UnixMicro(), settings.reportsRestarts
	if s.handler == nil {
		s.queue = newReceiveQueue(topic, settings.receiveBufferBytes, &c.backlogs)
	}
	if settings.isFilter {
		if s.progress, err = newFilterProgress(topic, settings); err != nil {
			return nil, err
		}
	}
	c.mutex.Lock()
	if settings.isFilter {
		s.state, err = c.core.SubscribeFilter(topic, settings.start, settings.checkpoint, s.progress.cursor.Clone(), s)
		if err == nil && settings.requestsSuccessors {
			s.state.RequestSuccessors()
		} else if err == nil && settings.start == wire.StartRetained {
			s.state.RequestCurrentValues() // ReadRetained ends at the marker.
		}
	} else if s.state, err = c.core.Subscribe(topic, settings.start, settings.after, s); err == nil {
		s.state.LimitMessages(settings.maxMessageCount)
	}
	if err == nil && settings.isLatestOnly {
		s.isLatestOnly = true
		s.state.RequestLatestOnly()
	}
	c.pollAndUnlock()
	if err != nil {
		return nil, err
	}
	select {
	case err = <-confirmed:
		return s, err
	case <-ctx.Done():
		s.Close()
		return nil, context.Cause(ctx)
	}
}

// StartPosition returns the position that precedes the subscription's first message. It is zero for
// a filter, which has a Cursor instead.
func (s *Subscription) StartPosition() Position { return s.startPosition }

// Close ends the subscription, and any ReceiveMessages loop. It does not wait for a running handler,
// so a handler may call it. The error is always nil.
func (s *Subscription) Close() error {
	s.isClosed.Store(true)
	s.conn.mutex.Lock()
	s.conn.core.Unsubscribe(s.state)
	s.stopSaving()
	s.conn.pollAndUnlock()
	if s.queue != nil {
		s.queue.end(nil)
	}
	return nil
}

// handleEvent runs under Conn.mutex.
func (s *Subscription) handleEvent(event *clientcore.Event) {
	if event.Kind == clientcore.EventSubscriptionEnded {
		s.stopSaving()
	}
	if s.confirmed == nil {
		s.conn.queueEvent(event)
		return
	}
	// The first event is the confirmation or the end.
	s.startPosition = event.Position
	if s.progress != nil && event.Err == nil {
		s.progress.advance(wire.Span{}, event.Content)
		s.startSaving()
	}
	s.confirmed <- event.Err
	s.confirmed = nil
}

// dispatchEvent runs under Conn.dispatchMutex.
func (s *Subscription) dispatchEvent(event *clientcore.Event, names *nameCache) {
	if s.isClosed.Load() {
		return
	}
	item := delivery{message: Message{Topic: s.topic}, needsAcknowledgment: event.NeedsAcknowledgment}
	isQueued := s.handler == nil
	switch event.Kind {
	case clientcore.EventMessage:
		content := event.Content
		if isQueued {
			content = bytes.Clone(content)
		}
		if s.progress != nil {
			item.message.Topic, item.span = names.getString(event.Topic), event.Span
		}
		item.message.Position = event.Position
		item.message.setContent(content, names)
		item.unixMicro = s.selectLagTimestamp(&item.message)
	case clientcore.EventProgress:
		item.isSilent, item.spans = true, bytes.Clone(event.Content)
	case clientcore.EventRetainedEnd:
		item.err = ErrEndOfRetained
	case clientcore.EventGap:
		item.spans = bytes.Clone(event.Content)
		// A restart only moves the cursors, since no message is missing.
		if item.isSilent = event.Reason == wire.GapRestart && !s.reportsRestarts; item.isSilent {
			break
		}
		gap := &GapError{Topic: s.topic, Reason: event.Reason, After: event.Previous, Next: event.Position, IsBeforeSubscribe: event.IsBeforeSubscribe}
		var shards []int
		for span := range wire.Spans(event.Content).All() {
			shards = append(shards, int(span.Shard))
		}
		gap.setShards(shards)
		item.err = gap
	case clientcore.EventSubscriptionEnded:
		item.err = fmt.Errorf("subscription to %q ended: %w", s.topic, event.Err)
		if s.queue != nil {
			s.queue.end(item.err)
		}
		if s.handler == nil || errors.Is(event.Err, ErrClosed) && !s.reportsClose {
			return
		}
	}
	if !isQueued {
		if item.unixMicro != 0 {
			s.conn.backlogs.startHandler(s, item.unixMicro)
		}
		s.callHandler(&item)
	} else if s.queue.push(&item) {
		s.applyQueueState()
	}
}

// callHandler runs under Conn.dispatchMutex.
func (s *Subscription) callHandler(item *delivery) {
	if !item.isSilent {
		item.message.Headers.isInHandler = true
		s.handler(item.message, item.err)
	}
	s.progress.advance(item.span, item.spans)
	s.acknowledge(item)
}

// applyQueueState passes on a change of the queue's state. Reading it under Conn.mutex orders concurrent updates.
func (s *Subscription) applyQueueState() {
	s.conn.mutex.Lock()
	s.updatePause()
	s.conn.core.RequestBacklogReport()
	s.conn.pollAndUnlock()
}

// updatePause runs under Conn.mutex.
func (s *Subscription) updatePause() {
	s.conn.core.SetPaused(s.state, s.resumeCallBytes > 0 || s.queue != nil && s.queue.isFull.Load())
}
