package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// HistoryOption narrows the result of ReadHistory.
type HistoryOption func(*historySettings)

type historySettings struct {
	query subscription.HistoryQuery
	// err is an invalid argument of an option.
	err error
}

// WithSince starts with the first stored message whose Timestamp is not before since.
func WithSince(since time.Time) HistoryOption {
	return func(s *historySettings) { s.query.SinceUnixMicro = max(since.UnixMicro(), 0) }
}

// WithAfter starts with the message that follows position. The zero Position starts with the oldest one.
func WithAfter(position Position) HistoryOption {
	return func(s *historySettings) { s.query.After = position }
}

// WithLimit ends the history after its first messageCount messages.
func WithLimit(messageCount int) HistoryOption {
	return func(s *historySettings) {
		if s.query.Limit = messageCount; messageCount < 1 {
			s.err = fmt.Errorf("limit is %d, expected at least 1", messageCount)
		}
	}
}

// History is a read of one topic's stored messages. It holds no resource outside a ReceiveMessages loop, and is not
// safe for concurrent use.
type History struct {
	// Head is the position of the last message at the time of ReadHistory. Its Sequence is 0 if there is none.
	Head Position
	// WindowStart is the start of the topic's retention window, or the end of a later loss, purge or shorter rule.
	// Older messages can be gone without a *GapError, since the cluster also forgets idle topics.
	WindowStart time.Time

	conn     *Conn
	topic    string
	progress subscription.History
	// initialGap is nil unless the next loop starts with it.
	initialGap *GapError
}

// ReadHistory starts a read of the messages that topic stores. It includes every publish that was acknowledged before
// the call, and none that starts after the return. It needs the permission to subscribe, and waits for an unavailable
// shard until ctx ends.
func (c *Conn) ReadHistory(ctx context.Context, topic string, options ...HistoryOption) (*History, error) {
	h, err := c.findHistory(ctx, topic, options)
	if err != nil {
		return nil, fmt.Errorf("read the history of topic %.200q: %w", topic, err)
	}
	return h, nil
}

func (c *Conn) findHistory(ctx context.Context, topic string, options []HistoryOption) (*History, error) {
	var settings historySettings
	for _, option := range options {
		option(&settings)
	}
	if settings.err != nil {
		return nil, settings.err
	}
	requestedAt := time.Now()
	answer, err := c.readUntilAnswered(ctx, func(waiter readWaiter) (uint32, error) {
		return c.core.FindHistory(topic, settings.query.SinceUnixMicro, waiter)
	})
	if err != nil {
		return nil, err
	}
	var bounds wire.HistoryBounds
	if err = bounds.Decode(answer.Content); err != nil {
		return nil, err
	}
	progress, isAfterExpired, err := subscription.NewHistory(settings.query, bounds)
	if err != nil {
		return nil, err
	}
	h := &History{Head: bounds.Head, conn: c, topic: topic, progress: progress}
	if isAfterExpired {
		h.initialGap = &GapError{Topic: topic, Reason: GapExpired, After: settings.query.After}
	}
	if progress.GetCursor().IsZero() && !progress.IsComplete() {
		err = h.findStart(ctx, requestedAt)
	}
	h.WindowStart = h.progress.GetWindowStart()
	return h, err
}

// findStart subscribes to learn the position before the oldest stored message. Without that cursor, a later
// subscription would not report the messages that expire until then.
func (h *History) findStart(ctx context.Context, requestedAt time.Time) error {
	s, err := h.openSubscription(ctx, 1)
	if err != nil {
		return err
	}
	defer s.Close()
	if reason := h.progress.Confirm(s.StartPosition(), time.Since(requestedAt)); reason != wire.GapNone {
		h.initialGap = &GapError{Topic: h.topic, Reason: reason, Next: s.StartPosition()}
	}
	return nil
}

func (h *History) openSubscription(ctx context.Context, maxMessageCount int) (*Subscription, error) {
	return h.conn.Subscribe(ctx, h.topic, func(s *subscribeSettings) {
		s.start, s.after = h.progress.GetStart()
		s.reportsRestarts, s.maxMessageCount = true, uint32(maxMessageCount)
	})
}

// Position returns how far the read has got, for WithAfter or WithResumeAfter. It is zero only if a full broker could
// not record an unknown topic.
func (h *History) Position() Position { return h.progress.GetCursor() }

// ReceiveMessages iterates over the messages in order, and ends at Head or at the limit. It buffers about 4 MiB, and
// continues across reconnects. A *GapError is followed by further messages. Any other error is the last item, and
// means that the history is incomplete.
//
// After a break or an error, another call continues with the next message.
func (h *History) ReceiveMessages(ctx context.Context) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		if gap := h.initialGap; gap != nil {
			h.initialGap = nil
			yield(Message{Topic: h.topic}, gap)
		}
		// A subscription can end early, since the messages before WithSince use up its limit too.
		pageSize := h.progress.CountRemainingMessages()
		for !h.progress.IsComplete() && h.receivePage(ctx, min(pageSize, math.MaxInt32), yield) {
			pageSize *= 2
		}
	}
}

// receivePage reads up to pageSize messages, or all if that is 0. It reports whether another page may follow.
func (h *History) receivePage(ctx context.Context, pageSize int, yield func(Message, error) bool) (mayContinue bool) {
	s, err := h.openSubscription(ctx, pageSize)
	if err != nil {
		yield(Message{}, err)
		return false
	}
	defer s.Close()
	messageCount := 0
	for message, err := range s.ReceiveMessages(ctx) {
		if (h.advance(&message, err) && !yield(message, err)) || h.progress.IsComplete() {
			return false
		}
		if err == nil {
			if messageCount++; messageCount == pageSize {
				return true
			}
		}
	}
	return false
}

// advance processes an item of the subscription, and reports whether the application gets it.
func (h *History) advance(message *Message, err error) (isSelected bool) {
	if err == nil {
		return h.progress.AdvanceToMessage(message.Position, message.Timestamp.UnixMicro())
	}
	gap, isGap := errors.AsType[*GapError](err)
	if isGap {
		h.progress.MoveCursor(gap.Next)
	}
	return !isGap || gap.Reason != wire.GapRestart
}
