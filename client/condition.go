package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	initialReadRetryDelay = 2 * time.Millisecond
	maxReadRetryDelay     = 200 * time.Millisecond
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
	message, err := c.readUntilAnswered(ctx, topic)
	if err != nil {
		return Message{}, fmt.Errorf("get the retained message of topic %.200q: %w", topic, err)
	}
	return message, nil
}

func (c *Conn) readUntilAnswered(ctx context.Context, topic string) (Message, error) {
	var lastAnswer error
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		event := c.readOnce(ctx, topic)
		statusErr, isStatus := errors.AsType[*clientcore.StatusError](event.Err)
		switch {
		case event.Err == nil && event.Position.IsZero():
			return Message{}, ErrNotFound
		case event.Err == nil:
			message := Message{Topic: topic, Position: event.Position}
			message.setContent(event.Content, new(nameCache))
			return message, nil
		case isStatus && statusErr.Status.MayReadAgain():
			lastAnswer = statusErr
		case ctx.Err() == nil:
			return Message{}, event.Err
		}
		select {
		case <-time.After(timer.ComputeBackoff(initialReadRetryDelay, maxReadRetryDelay, failureCount, rand.Uint64())):
		case <-ctx.Done():
		}
	}
	if lastAnswer != nil {
		return Message{}, fmt.Errorf("%w; last answer: %w", context.Cause(ctx), lastAnswer)
	}
	return Message{}, context.Cause(ctx)
}

// readWaiter receives the answer to one read.
type readWaiter chan clientcore.Event

// deliverEvent runs under mutex.
func (w readWaiter) deliverEvent(event clientcore.Event) {
	event.Content = bytes.Clone(event.Content)
	w <- event
}

func (c *Conn) readOnce(ctx context.Context, topic string) clientcore.Event {
	waiter := make(readWaiter, 1)
	c.mutex.Lock()
	id, err := c.core.ReadRetained(topic, waiter)
	c.pollAndUnlock()
	if err != nil {
		return clientcore.Event{Err: err}
	}
	select {
	case event := <-waiter:
		return event
	case <-ctx.Done():
		c.mutex.Lock()
		c.core.CancelRetainedRead(id)
		c.pollAndUnlock()
		return clientcore.Event{Err: context.Cause(ctx)}
	}
}
