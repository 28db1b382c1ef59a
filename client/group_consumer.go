package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// localRetryDelay replaces the gateway's backoff on a gateway of an earlier release.
const localRetryDelay = time.Second

// RetryError is the result of a group's handler that asks for its messages again. See RetryAfter.
type RetryError struct {
	Delay time.Duration
}

func (e *RetryError) Error() string { return fmt.Sprintf("retry after %v", e.Delay) }

// RetryAfter returns the error with which a group's handler asks for its messages again after delay, and stays in
// the group. The handler may wrap it. Later messages of the same topics wait, and other topics continue. A delay of
// 0 selects a backoff from 100 ms to 2 s, and one above an hour counts as an hour. The call counts as a failed attempt.
func RetryAfter(delay time.Duration) error { return &RetryError{Delay: delay} }

// Consume calls handler for one message at a time. A result of nil acknowledges the message. If gap is not nil,
// there is no message: the group has missed some, and nil acknowledges that notice.
//
// When ctx ends, Consume lets the running calls finish, leaves the group with nothing repeated, and returns nil.
// When handler fails with another error than RetryAfter's, Consume counts a failed attempt, leaves the group, and
// returns the error. It reconnects by itself. Unlike a subscription's handler, handler may block and may use the Conn.
//
// A call is hung once it has run for twice the member's timeout. If only hung calls are left, Consume leaves the group
// and returns an error without waiting for them. The process should then exit, since nothing else can end them.
func (m *GroupMember) Consume(ctx context.Context, handler func(message GroupMessage, gap *GapError) error) error {
	return m.ConsumeBatches(ctx, 1, func(messages []GroupMessage, gap *GapError) error {
		if gap != nil {
			return handler(GroupMessage{}, gap)
		}
		return handler(messages[0], nil)
	})
}

// ConsumeBatches is Consume for up to maxCount messages or about 4 MiB per call, which succeed or fail together. It
// passes those that have arrived, and waits for no more. A gap is passed without messages.
func (m *GroupMember) ConsumeBatches(ctx context.Context, maxCount int, handler func(messages []GroupMessage, gap *GapError) error) error {
	if maxCount < 1 {
		return fmt.Errorf("batch size is %d, expected at least 1", maxCount)
	}
	if !m.isConsuming.CompareAndSwap(false, true) {
		return errors.New("the group member is consuming already, or has left")
	}
	defer m.Close()
	u := &groupConsumer{member: m, handler: handler, remainingCount: m.settings.messageLimit}
	u.batchSize = int(min(int64(maxCount), u.remainingCount))
	m.conn.mutex.Lock()
	m.conn.core.GrantCredit(m.state, u.batchSize, m.settings.concurrency)
	m.conn.pollAndUnlock()
	return u.runWorkers(ctx)
}

// groupConsumer is the state of one ConsumeBatches call.
type groupConsumer struct {
	member    *GroupMember
	batchSize int
	handler   func(messages []GroupMessage, gap *GapError) error

	// Conn.mutex guards the remaining fields.
	// remainingCount is the message limit minus the acknowledged messages, of which takenCount are in a call.
	remainingCount, takenCount int64
	// err is the first error.
	err              error
	isFlushScheduled bool
}

// groupWorker makes one call of the handler at a time.
type groupWorker struct {
	*groupConsumer
	batch    clientcore.GroupBatch
	messages []GroupMessage
	names    nameCache
}

// runWorkers waits for the workers on the caller's goroutine, so that it can return while their calls are hung.
func (u *groupConsumer) runWorkers(ctx context.Context) error {
	m, c := u.member, u.member.conn
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// Every worker may be in a call when ctx ends.
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		c.core.DrainMember(m.state)
		c.pollAndUnlock()
	})
	exits := make(chan any, m.settings.concurrency)
	for range m.settings.concurrency {
		go u.runWorker(ctx, stop, exits)
	}
	hangCheck := time.NewTicker(m.settings.timeout / 4)
	defer hangCheck.Stop()
	for workerCount := m.settings.concurrency; workerCount > 0; {
		select {
		case panicValue := <-exits:
			if workerCount--; panicValue != nil {
				panic(panicValue)
			}
		case <-hangCheck.C:
			c.mutex.Lock()
			hungCount, handlerErr := m.state.CountHungCalls(c.clock.getTime()), u.err
			c.mutex.Unlock()
			if hungCount == workerCount {
				return errors.Join(handlerErr, fmt.Errorf(
					"group member of %q: %d calls of the handler have not returned within twice the timeout of %v",
					m.pattern, hungCount, m.settings.timeout))
			}
		}
	}
	return u.err
}

// runWorker sends nil to exits, or the panic of a serial handler, from which the caller of Consume may recover.
func (u *groupConsumer) runWorker(ctx context.Context, stop context.CancelFunc, exits chan<- any) {
	defer func() {
		stop()
		panicValue := recover()
		if panicValue != nil && u.member.settings.concurrency > 1 {
			panic(panicValue)
		} else if panicValue != nil {
			// The other goroutine's stack does not have the handler.
			slog.Error("a group's handler panicked", "value", panicValue, "stack", string(debug.Stack()))
		}
		exits <- panicValue
	}()
	w := groupWorker{groupConsumer: u}
	for w.waitForBatch(ctx) {
		w.handleBatch(ctx)
	}
}

// waitForBatch returns false once the consumer is to stop.
func (w *groupWorker) waitForBatch(ctx context.Context) bool {
	m, c := w.member, w.member.conn
	for {
		c.mutex.Lock()
		if m.endErr != nil && w.err == nil && ctx.Err() == nil {
			w.err = fmt.Errorf("group member of %q ended: %w", m.pattern, m.endErr)
		}
		isStopping := ctx.Err() != nil || w.err != nil || w.remainingCount == 0 || m.hasEnded
		maxCount := int(min(int64(w.batchSize), w.remainingCount-w.takenCount))
		if !isStopping && c.core.TakeBatch(c.clock.getTime(), m.state, maxCount, &w.batch) {
			w.takenCount += w.countMessages()
			w.scheduleFlush()
			hasDeliveries := m.state.HasDeliveries()
			c.mutex.Unlock()
			if m.settings.concurrency > 1 && hasDeliveries {
				m.signalAvailability() // Another worker may find a batch too.
			}
			return true
		}
		c.core.FlushResults(m.state)
		c.pollAndUnlock()
		if isStopping {
			return false
		}
		select {
		case <-m.available:
		case <-ctx.Done():
		}
	}
}

// scheduleFlush keeps an acknowledgment from waiting for the end of a slow call. It runs under Conn.mutex.
func (u *groupConsumer) scheduleFlush() {
	if u.isFlushScheduled || !u.member.state.HasUnsentResult() {
		return
	}
	u.isFlushScheduled = true
	time.AfterFunc(clientcore.AcknowledgmentInterval, func() {
		c := u.member.conn
		c.mutex.Lock()
		u.isFlushScheduled = false
		c.core.FlushResults(u.member.state)
		c.pollAndUnlock()
	})
}

// countMessages does not count a gap notice.
func (w *groupWorker) countMessages() int64 {
	if len(w.batch.Messages) == 0 || w.batch.Messages[0].Gap != wire.GapNone {
		return 0
	}
	return int64(len(w.batch.Messages))
}

var errHandlerPanicked = errors.New("the handler panicked")

func (w *groupWorker) handleBatch(ctx context.Context) {
	err := errHandlerPanicked
	defer func() { w.finishBatch(err) }()
	if change := w.batch.Assignment; change != nil {
		w.member.settings.handleAssignment(change.Gained, change.Lost)
		err = nil
		return
	}
	for {
		gap := w.decodeBatch()
		err = w.handler(w.messages, gap)
		if err == nil || !w.waitForLocalRetry(ctx, err) {
			return
		}
	}
}

// waitForLocalRetry reports whether the worker must repeat the batch itself, because its gateway cannot.
func (w *groupWorker) waitForLocalRetry(ctx context.Context, err error) bool {
	retry, isRetry := errors.AsType[*RetryError](err)
	if !isRetry || w.batch.CanReportFailure() {
		return false
	}
	select {
	case <-time.After(cmp.Or(retry.Delay, localRetryDelay)):
	case <-ctx.Done():
	case <-w.member.ended:
	}
	c := w.member.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return ctx.Err() == nil && c.core.IsBatchCurrent(w.member.state, &w.batch)
}

func (w *groupWorker) finishBatch(err error) {
	c, outcome, retryDelay := w.member.conn, wire.GroupFailed, time.Duration(0)
	retry, isRetry := errors.AsType[*RetryError](err)
	c.mutex.Lock()
	w.takenCount -= w.countMessages()
	switch {
	case err == nil:
		outcome = wire.GroupAcknowledged
		w.remainingCount -= w.countMessages()
	case isRetry:
		retryDelay = retry.Delay
	default:
		w.err = cmp.Or(w.err, err)
	}
	if c.core.FinishBatch(c.clock.getTime(), w.member.state, &w.batch, outcome, retryDelay) {
		c.pollAndUnlock()
	} else {
		c.mutex.Unlock()
	}
}

// decodeBatch sets messages, or returns the batch's gap notice.
func (w *groupWorker) decodeBatch() *GapError {
	w.messages = w.messages[:0]
	for index := range w.batch.Messages {
		frame := &w.batch.Messages[index]
		if frame.Gap != wire.GapNone {
			return makeGroupGap(w.member.pattern, frame)
		}
		message := GroupMessage{Attempt: int(frame.Attempt), Shard: int(frame.Shard), FencingToken: frame.Token}
		message.Topic, message.Position = w.names.getString(frame.Topic), frame.Position
		message.setContent(frame.Content, &w.names)
		w.messages = append(w.messages, message)
	}
	return nil
}

func makeGroupGap(pattern string, notice *wire.GroupMessage) *GapError {
	var shards []int
	for shard := range notice.GetGapShards().All {
		shards = append(shards, int(shard))
	}
	gap := &GapError{Topic: pattern, Reason: notice.Gap}
	gap.setShards(shards)
	return gap
}
