package client

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
)

// The answer to a publish or a save follows the deliveries in the socket, of which a slow handler's backlog has megabytes.
// So once an answer is late, the readers queue copies of the subscriptions' events, and another goroutine dispatches
// those until the queue is empty.

const (
	lateSaveDelay = 100 * time.Millisecond
	// latePublishDelay is below the latency that the producer takes for an overload.
	latePublishDelay = 250 * time.Millisecond
	// minSlowDispatchDuration is the time for the callbacks of one read from which they may be the cause of a late answer.
	minSlowDispatchDuration = time.Millisecond
	// maxQueuedCallBytes stops the readers, since each subscription can exceed its share by one read.
	maxQueuedCallBytes = 4 * defaultReceiveBufferBytes
)

// callQueue has the events that the readers have left to runQueuedCalls.
type callQueue struct {
	lateSaveCount atomic.Int32
	isPublishLate atomic.Bool

	// Conn.mutex guards the remaining fields and the writes to isActive, which is set while runQueuedCalls runs.
	isActive    atomic.Bool
	events      fifo.Queue[clientcore.Event]
	queuedBytes int
	// subscriptionCount counts those with an event. The core has not paused those in pausing yet.
	subscriptionCount int
	pausing           []*Subscription
	// drained wakes the readers that wait for space.
	drained sync.Cond
}

func (q *callQueue) startAwaitingSave() (finish func()) {
	timer := time.AfterFunc(lateSaveDelay, func() { q.lateSaveCount.Add(1) })
	return func() {
		if !timer.Stop() {
			q.lateSaveCount.Add(-1)
		}
	}
}

func (q *callQueue) recordOldestPublishAge(age time.Duration) {
	if isLate := age >= latePublishDelay; isLate != q.isPublishLate.Load() {
		q.isPublishLate.Store(isLate)
	}
}

func (q *callQueue) isAnswerLate() bool { return q.isPublishLate.Load() || q.lateSaveCount.Load() > 0 }

func countEventBytes(event *clientcore.Event) int {
	return len(event.Content) + len(event.Topic) + deliveryOverheadBytes
}

// pushEvent copies an event of s. It runs within a call of the core, so it leaves the pause to applyPauses. Only a
// subscription above its share pauses, since one that resumes slowly would otherwise always find the queue full.
func (q *callQueue) pushEvent(s *Subscription, event clientcore.Event) {
	event.Content, event.Topic = bytes.Clone(event.Content), bytes.Clone(event.Topic)
	q.events.Push(event)
	if s.queuedCallBytes == 0 {
		q.subscriptionCount++
	}
	s.queuedCallBytes += countEventBytes(&event)
	q.queuedBytes += countEventBytes(&event)
	exceedsShare := q.queuedBytes >= s.receiveBufferBytes && s.queuedCallBytes >= q.queuedBytes/q.subscriptionCount
	if exceedsShare && s.resumeCallBytes == 0 {
		s.resumeCallBytes, q.pausing = s.queuedCallBytes/2, append(q.pausing, s)
	}
}

func (q *callQueue) applyPauses() {
	for _, s := range q.pausing {
		s.updatePause()
	}
	q.pausing = nil
}

// popEvent reports whether it has resumed the event's subscription.
func (q *callQueue) popEvent() (event clientcore.Event, hasResumed bool) {
	event = q.events.Pop()
	s := event.Context.(*Subscription)
	s.queuedCallBytes -= countEventBytes(&event)
	q.queuedBytes -= countEventBytes(&event)
	if s.queuedCallBytes == 0 {
		q.subscriptionCount--
	}
	if hasResumed = s.queuedCallBytes < s.resumeCallBytes; hasResumed {
		s.resumeCallBytes = 0
		s.updatePause()
	}
	return event, hasResumed
}

// lockActiveQueue waits until the callQueue has space. It returns true, with mutex locked, if that is then active.
func (c *Conn) lockActiveQueue() bool {
	if !c.calls.isActive.Load() {
		return false
	}
	c.mutex.Lock()
	for c.calls.isActive.Load() {
		if c.calls.queuedBytes < maxQueuedCallBytes && (c.events == nil || len(*c.events) < maxQueuedCallBytes/deliveryOverheadBytes) {
			return true
		}
		c.calls.drained.Wait()
	}
	c.mutex.Unlock()
	return false
}

// startQueuedCalls takes the undispatched events of a batch. It runs under dispatchMutex. The first is for a handler,
// so the queue is not active: it would have had that event.
func (c *Conn) startQueuedCalls(remaining []clientcore.Event) {
	c.mutex.Lock()
	defer c.pollAndUnlock()
	c.calls.isActive.Store(true)
	if c.events != nil {
		remaining, c.events = slices.Concat(remaining, *c.events), nil
	}
	for index := range remaining {
		c.queueEvent(&remaining[index])
	}
	c.goroutines.Go(c.runQueuedCalls)
}

// runQueuedCalls also runs the callbacks of publishes, which do not wait for the queue.
func (c *Conn) runQueuedCalls() {
	for c.runQueuedCall() {
		c.dispatchMutex.Lock()
		c.mutex.Lock()
		c.dispatchAndUnlock()
	}
}

// runQueuedCall returns false once the readers dispatch again.
func (c *Conn) runQueuedCall() bool {
	c.dispatchMutex.Lock()
	defer c.dispatchMutex.Unlock()
	c.mutex.Lock()
	c.calls.drained.Broadcast()
	if c.calls.events.Len() == 0 {
		c.calls.events = fifo.Queue[clientcore.Event]{}
		c.calls.isActive.Store(false)
		c.backlogs.handling.Store(nil)
		c.pollAndUnlock()
		return false
	}
	event, hasResumed := c.calls.popEvent()
	if hasResumed {
		c.poll(c.clock.getTime())
	}
	isClosed := c.finalFlush != nil
	c.mutex.Unlock()
	// Conn.Close does not wait for a handler's backlog, which its cursor does not cover.
	if s := event.Context.(*Subscription); !isClosed || s.handler == nil || event.Kind == clientcore.EventSubscriptionEnded {
		s.dispatchEvent(&event, &c.names)
	}
	return true
}
