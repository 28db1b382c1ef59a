package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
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

// GetRetained returns the retained message of one topic, or an error that matches ErrNotFound. It reads through the
// shard's log, so the result includes every publish that was acknowledged before the call, unless it has
// Message.IsPossiblyStale. It needs the permission to subscribe, and waits for an unavailable shard until ctx ends.
func (c *Conn) GetRetained(ctx context.Context, topic string) (Message, error) {
	answer, err := c.readUntilAnswered(ctx, func(waiter readWaiter) (uint32, error) {
		return c.core.ReadRetained(topic, waiter)
	})
	if err == nil && answer.Position.IsZero() {
		err = ErrNotFound
	}
	if err != nil {
		return Message{}, fmt.Errorf("get the retained message of topic %.200q: %w", topic, err)
	}
	message := Message{Topic: topic, Position: answer.Position}
	message.setContent(answer.Content, new(nameCache))
	return message, nil
}
