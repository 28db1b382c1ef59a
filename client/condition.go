package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// ErrNotFound means that a topic has no retained message.
var ErrNotFound = errors.New("the topic has no retained message")

// ConflictError is the cause of a refused publish whose condition did not hold, for errors.As. Its field Current is
// the position of the topic's retained message, or zero if there is none.
type ConflictError = clientcore.ConflictError

// WithExpectedRetained publishes and retains the message only if the topic's retained message is at position, which
// comes from GetRetained, a publish, a delivery or a ConflictError. The zero Position means WithExpectedAbsent.
//
// Of all publishes that expect one position, at most one is acknowledged. The others match ErrRefused and have a
// *ConflictError. A publish never conflicts with its own earlier attempt, also in RetryPublish. An empty payload
// removes the retained message.
func WithExpectedRetained(position Position) PublishOption {
	return PublishOption{flags: wire.PublishRetain | wire.PublishConditional, value: wire.FormatCondition(position)}
}

// WithExpectedAbsent is WithExpectedRetained for a topic that has no retained message, or an expired one.
func WithExpectedAbsent() PublishOption { return WithExpectedRetained(Position{}) }

// WithStalenessReport sets *isPossiblyStale before a conditional publish gets its outcome. True means that it has
// succeeded, but the shard has lost messages within 7 days, so that another publish may have met the same condition.
func WithStalenessReport(isPossiblyStale *bool) PublishOption {
	return PublishOption{isPossiblyStale: isPossiblyStale}
}

// stalenessReport is the context of a publish with WithStalenessReport, and has the one that it would have had.
type stalenessReport struct {
	isPossiblyStale *bool
	receiver        any
}

// setReceiver sets the context that gets the outcome of request.
func setReceiver(request *producer.Request, receiver any) {
	if report, hasReport := request.Context.(*stalenessReport); hasReport {
		request.Context = &stalenessReport{report.isPossiblyStale, receiver}
	} else {
		request.Context = receiver
	}
}

// GetRetained returns the retained message of one topic, or an error that matches ErrNotFound. It reads through the
// shard's log, so the result includes every publish that was acknowledged before the call, unless it has
// Message.IsPossiblyStale, which can also accompany ErrNotFound. It needs the permission to subscribe, and waits for an
// unavailable shard until ctx ends.
func (c *Conn) GetRetained(ctx context.Context, topic string) (Message, error) {
	answer, err := c.readUntilAnswered(ctx, func(waiter readWaiter) (uint32, error) {
		return c.core.ReadRetained(topic, waiter)
	})
	var message Message
	if err == nil && answer.Position.IsZero() {
		if err = ErrNotFound; wire.HasMark(answer.Content, wire.PossiblyStaleState) {
			message.IsPossiblyStale = true
			err = fmt.Errorf("%w, but that is possibly stale, since its shard has lost messages", err)
		}
	}
	if err != nil {
		return message, fmt.Errorf("get the retained message of topic %.200q: %w", topic, err)
	}
	message = Message{Topic: topic, Position: answer.Position}
	message.setContent(answer.Content, new(nameCache))
	return message, nil
}
