package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// PublishOption modifies one publish.
type PublishOption struct {
	isHeader    bool
	name, value string
	flags       wire.PublishFlags
	// isPossiblyStale is the argument of WithStalenessReport.
	isPossiblyStale *bool
	// err is the fault of an invalid argument.
	err error
}

// WithHeader adds a header. A name may repeat. All headers together may have 32 KiB.
func WithHeader(name, value string) PublishOption {
	return PublishOption{isHeader: true, name: name, value: value}
}

// WithRetain keeps the message beyond the retention window, as the topic's MQTT retained message.
func WithRetain() PublishOption { return PublishOption{flags: wire.PublishRetain} }

// outcomeWaiter receives the outcome of a blocking publish.
type outcomeWaiter chan publishOutcome

type publishOutcome struct {
	position Position
	err      error
}

// Publish publishes payload, of up to 1 MiB, and waits for the acknowledgment: the message is then in
// memory on a majority of the topic's replicas. Any error matches ErrRefused or ErrUnknown, also when
// ctx or the publish timeout ends the wait.
func (c *Conn) Publish(ctx context.Context, topic string, payload []byte, options ...PublishOption) (Position, error) {
	request, err := buildRequest(topic, payload, options)
	if err != nil {
		return Position{}, err
	}
	return c.publishAndWait(ctx, &request)
}

// PublishAsync copies payload, queues the publish and returns. It waits, as long as ctx allows, only
// while the buffer of unresolved publishes is full. Publishes to one topic are delivered in the order
// of the calls.
//
// If it returns nil, done is called once with the outcome, as Publish would return it. Otherwise the
// error matches ErrRefused and done is not called. With a nil done, Flush reports a failure.
func (c *Conn) PublishAsync(ctx context.Context, topic string, payload []byte, done func(Position, error), options ...PublishOption) error {
	request, err := buildRequest(topic, payload, options)
	if err != nil {
		return err
	}
	if done != nil {
		setReceiver(&request, done)
	}
	_, err = c.queuePublish(ctx, &request)
	return err
}

// RetryPublish repeats the publish that ended with unknown, an ErrUnknown of this Conn, without
// duplicating it: if an earlier attempt was accepted, the result is that attempt's position. The
// outcome is ErrUnknown again if the cluster can no longer tell, which can happen once later
// publishes have been acknowledged, and always does two minutes after the first attempt.
func (c *Conn) RetryPublish(ctx context.Context, unknown error) (Position, error) {
	c.mutex.Lock()
	request, err := c.core.BuildRetry(c.clock.synchronize(), unknown)
	c.mutex.Unlock()
	if err != nil {
		return Position{}, err
	}
	return c.publishAndWait(ctx, &request)
}

func buildRequest(topic string, payload []byte, options []PublishOption) (producer.Request, error) {
	// The core only reads the topic; a conversion would allocate for a name above 32 bytes.
	request := producer.Request{Topic: unsafe.Slice(unsafe.StringData(topic), len(topic)), Payload: payload}
	for _, option := range options {
		if option.flags&wire.PublishConditional != 0 {
			if request.Flags&wire.PublishConditional != 0 {
				option.err = errors.New("the options have two conditions, expected at most one")
			}
			request.Headers = append(wire.Headers(nil).Add(wire.ConditionHeader, option.value), request.Headers...)
		}
		if option.err != nil {
			return request, &PublishError{Topic: topic, Cause: option.err}
		}
		if request.Flags |= option.flags; option.isPossiblyStale != nil {
			request.Context = &stalenessReport{isPossiblyStale: option.isPossiblyStale}
		}
		if !option.isHeader {
			continue
		}
		if size := len(option.name) + len(option.value); size > wire.MaxHeadersBytes {
			cause := fmt.Errorf("header %.100q has %d bytes, above the limit of %d bytes", option.name, size, wire.MaxHeadersBytes)
			return request, &PublishError{Topic: topic, Cause: cause}
		}
		request.Headers = request.Headers.Add(option.name, option.value)
	}
	return request, nil
}

func (c *Conn) publishAndWait(ctx context.Context, request *producer.Request) (Position, error) {
	spare := c.spareWaiter.Swap(nil)
	if spare == nil {
		spare = new(make(outcomeWaiter, 1))
	}
	defer c.spareWaiter.Store(spare)
	waiter := *spare
	setReceiver(request, waiter)
	counter, err := c.queuePublish(ctx, request)
	if err != nil {
		return Position{}, err
	}
	var outcome publishOutcome
	select {
	case outcome = <-waiter:
	case <-ctx.Done():
		c.mutex.Lock()
		// A concurrent retry may own the counter if this publish is resolved already.
		if len(waiter) == 0 {
			c.core.AbandonPublish(c.clock.getTime(), counter, context.Cause(ctx))
		}
		c.pollAndUnlock()
		outcome = <-waiter
	}
	return outcome.position, outcome.err
}

func (c *Conn) queuePublish(ctx context.Context, request *producer.Request) (counter uint64, err error) {
	isRetry := request.RetryAge > 0
	var firstSentAt time.Duration
	for isFirstPass := true; ; isFirstPass = false {
		ctxErr := ctx.Err()
		c.mutex.Lock()
		now := c.clock.getTime()
		if isFirstPass {
			firstSentAt = now - request.RetryAge
		} else if isRetry {
			request.RetryAge = now - firstSentAt
		}
		if ctxErr != nil {
			err = c.core.RejectPublish(now, request, context.Cause(ctx))
		} else {
			counter, err = c.core.Publish(now, request)
		}
		if !errors.Is(err, producer.ErrBufferFull) {
			c.pollUnlessWriting(now)
			c.mutex.Unlock()
			return counter, err
		}
		if c.bufferAvailable == nil {
			c.bufferAvailable = make(chan struct{})
		}
		bufferAvailable := c.bufferAvailable
		c.mutex.Unlock()
		select {
		case <-bufferAvailable:
		case <-ctx.Done():
		}
	}
}

// handleOutcome runs under mutex.
func (c *Conn) handleOutcome(event *clientcore.Event) {
	switch receiver := event.Context.(type) {
	case *stalenessReport:
		*receiver.isPossiblyStale, event.Context = event.IsPossiblyStale, receiver.receiver
		c.handleOutcome(event)
	case outcomeWaiter:
		receiver <- publishOutcome{event.Position, event.Err}
	case nil:
		if c.unreportedErr == nil {
			c.unreportedErr = event.Err
		}
	default:
		c.queueEvent(event)
	}
}

type flushRequest struct {
	lastCounter uint64
	done        chan struct{}
}

// Flush waits until every earlier publish has an outcome and its callback has returned. It returns
// the first failure, since the previous Flush, of a PublishAsync that has no callback.
func (c *Conn) Flush(ctx context.Context) error {
	c.mutex.Lock()
	request := c.finalFlush
	if request == nil {
		request = c.addFlush()
	}
	c.pollAndUnlock()
	select {
	case <-request.done:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		err := c.unreportedErr
		c.unreportedErr = nil
		return err
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.flushes = slices.DeleteFunc(c.flushes, func(other *flushRequest) bool { return other == request })
		return fmt.Errorf("flush: %d publishes are unresolved: %w", c.core.GetProducer().CountUnresolved(), context.Cause(ctx))
	}
}

// addFlush runs under mutex.
func (c *Conn) addFlush() *flushRequest {
	request := &flushRequest{lastCounter: c.core.GetProducer().GetLastCounter(), done: make(chan struct{})}
	c.flushes = append(c.flushes, request)
	return request
}

// wakePublishers runs under mutex. A flush completes through the event queue, after the callbacks.
func (c *Conn) wakePublishers() {
	publishes := c.core.GetProducer()
	if c.bufferAvailable != nil && !publishes.IsFull() {
		close(c.bufferAvailable)
		c.bufferAvailable = nil
	}
	for len(c.flushes) > 0 && c.flushes[0].lastCounter < publishes.GetLowestCounter() {
		c.queueEvent(&clientcore.Event{Context: c.flushes[0]})
		c.flushes = c.flushes[1:]
	}
}
