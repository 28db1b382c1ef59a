package client

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// The answer to a publish or a save follows the deliveries in the socket, of which a slow handler's backlog has megabytes.
// So once an answer is late, the readers queue copies of the subscriptions' events, and another goroutine dispatches
// those until the queue is empty. The subscriptions take turns.

const (
	lateSaveDelay = 100 * time.Millisecond
	// latePublishDelay is below the latency that the producer takes for an overload.
	latePublishDelay = 250 * time.Millisecond
	// minSlowDispatchDuration is the time for the callbacks of one read from which they may be the cause of a late answer.
	minSlowDispatchDuration = time.Millisecond
	// A pause discards what is in transit, which may then expire. So sharedCallBytes exceeds the buffers of both sockets.
	// From there, only the subscriptions above an equal share pause, since one that resumes slowly would otherwise always
	// find the queue full.
	sharedCallBytes   = 16 << 20
	pauseAllCallBytes = 24 << 20
	// maxQueuedCallBytes stops the readers, since each subscription can exceed its share by one read.
	maxQueuedCallBytes = 32 << 20
	// A turn is a time, so that a fast handler keeps its pace beside a slow one.
	turnDuration = 5 * time.Millisecond
)

// callQueue has the events that the readers have left to runQueuedCalls.
type callQueue struct {
	lateSaveCount atomic.Int32
	isPublishLate atomic.Bool

	// Conn.mutex guards the remaining fields and the writes to isActive, which is set while runQueuedCalls runs.
	isActive atomic.Bool
	// subscriptions has those with queuedEvents, which have queuedBytes together.
	subscriptions fifo.Queue[*Subscription]
	queuedBytes   int
	// turnEndsAt is 0 until the first of subscriptions has had an event of its turn.
	turnEndsAt time.Duration
	// The core has not paused those in pausing yet.
	pausing []*Subscription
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

// pushEvent copies an event of s. It runs within a call of the core, so it leaves the pause to applyPauses.
func (q *callQueue) pushEvent(s *Subscription, event *clientcore.Event) {
	if s.queuedEvents == nil {
		s.queuedEvents = new(eventQueue)
		q.subscriptions.Push(s)
	}
	events := s.queuedEvents
	q.queuedBytes -= events.byteCount
	events.pushEvent(event)
	q.queuedBytes += events.byteCount
	exceedsShare := q.queuedBytes >= sharedCallBytes && events.byteCount >= sharedCallBytes/q.subscriptions.Len()
	if (exceedsShare || q.queuedBytes >= pauseAllCallBytes) && s.resumeCallBytes == 0 {
		s.resumeCallBytes, q.pausing = events.byteCount*3/4, append(q.pausing, s)
	}
}

func (q *callQueue) applyPauses() {
	for _, s := range q.pausing {
		s.updatePause()
	}
	q.pausing = nil
}

// popEvent takes an event of the subscription whose turn it is.
func (q *callQueue) popEvent(now time.Duration) (s *Subscription, event clientcore.Event, hasResumed bool) {
	if q.turnEndsAt != 0 && now >= q.turnEndsAt {
		q.subscriptions.Push(q.subscriptions.Pop())
		q.turnEndsAt = 0
	}
	s, q.turnEndsAt = q.subscriptions.Get(0), cmp.Or(q.turnEndsAt, now+turnDuration)
	queued := s.queuedEvents
	q.queuedBytes -= queued.byteCount
	event = queued.popEvent()
	q.queuedBytes += queued.byteCount
	if queued.byteCount == 0 {
		q.subscriptions.Pop()
		s.queuedEvents, q.turnEndsAt = nil, 0
	}
	if hasResumed = queued.byteCount < s.resumeCallBytes; hasResumed {
		s.resumeCallBytes = 0
		s.updatePause()
	}
	return s, event, hasResumed
}

// lockActiveQueue waits until the callQueue has space. It returns true, with mutex locked, if that is then active.
func (c *Conn) lockActiveQueue() bool {
	if !c.calls.isActive.Load() {
		return false
	}
	c.mutex.Lock()
	for c.calls.isActive.Load() {
		if c.calls.queuedBytes < maxQueuedCallBytes && (c.events == nil || len(*c.events) < sharedCallBytes/deliveryOverheadBytes) {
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
	if c.calls.subscriptions.Len() == 0 {
		c.calls.subscriptions = fifo.Queue[*Subscription]{}
		c.calls.isActive.Store(false)
		c.backlogs.handling.Store(nil)
		c.pollAndUnlock()
		return false
	}
	s, event, hasResumed := c.calls.popEvent(c.clock.getTime())
	if hasResumed {
		c.poll(c.clock.getTime())
	}
	isClosed := c.finalFlush != nil
	c.mutex.Unlock()
	// Conn.Close does not wait for a handler's backlog, which its cursor does not cover.
	if !isClosed || s.handler == nil || event.Kind == clientcore.EventSubscriptionEnded {
		s.dispatchEvent(&event, &c.names)
	}
	return true
}

// listBacklogs returns the subscriptions whose first queued message is of maxUnixMicro or earlier.
func (q *callQueue) listBacklogs(maxUnixMicro int64) (backlogs []wire.Backlog) {
	var names nameCache
	for index := range q.subscriptions.Len() {
		s := q.subscriptions.Get(index)
		if s.queuedEvents.messageCount == 0 {
			continue
		}
		var first Message
		first.setContent(s.queuedEvents.findFirstContent(), &names)
		if unixMicro := s.selectLagTimestamp(&first); unixMicro != 0 && unixMicro <= maxUnixMicro {
			backlogs = append(backlogs, wire.Backlog{Filter: s.topic, MessageCount: s.queuedEvents.messageCount, OldestUnixMicro: unixMicro})
		}
	}
	return backlogs
}
