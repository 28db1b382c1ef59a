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
)

const (
	initialReadRetryDelay = 2 * time.Millisecond
	maxReadRetryDelay     = 200 * time.Millisecond
)

// readStarter starts one attempt of a read through a shard's log. It runs under mutex.
type readStarter func(waiter readWaiter) (id uint32, err error)

// readWaiter receives the answer to one attempt.
type readWaiter chan clientcore.Event

// deliverEvent runs under mutex.
func (w readWaiter) deliverEvent(event clientcore.Event) {
	event.Content = bytes.Clone(event.Content)
	w <- event
}

func (c *Conn) readUntilAnswered(ctx context.Context, startRead readStarter) (clientcore.Event, error) {
	var lastAnswer error
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		event := c.readOnce(ctx, startRead)
		statusErr, isStatus := errors.AsType[*clientcore.StatusError](event.Err)
		if isStatus && statusErr.Status.MayReadAgain() {
			lastAnswer = statusErr
		} else if event.Err == nil || ctx.Err() == nil {
			return event, event.Err
		}
		select {
		case <-time.After(timer.ComputeBackoff(initialReadRetryDelay, maxReadRetryDelay, failureCount, rand.Uint64())):
		case <-ctx.Done():
		}
	}
	if lastAnswer != nil {
		return clientcore.Event{}, fmt.Errorf("%w; last answer: %w", context.Cause(ctx), lastAnswer)
	}
	return clientcore.Event{}, context.Cause(ctx)
}

func (c *Conn) readOnce(ctx context.Context, startRead readStarter) clientcore.Event {
	waiter := make(readWaiter, 1)
	c.mutex.Lock()
	id, err := startRead(waiter)
	c.pollAndUnlock()
	if err != nil {
		return clientcore.Event{Err: err}
	}
	select {
	case event := <-waiter:
		return event
	case <-ctx.Done():
		c.mutex.Lock()
		c.core.CancelRead(id)
		c.pollAndUnlock()
		return clientcore.Event{Err: context.Cause(ctx)}
	}
}
