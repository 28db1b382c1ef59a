package client

import (
	"context"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
)

// eventBatches are held only from the first queued event to the end of its dispatch.
var eventBatches = sync.Pool{New: func() any { return new([]clientcore.Event) }}

// queueEvent runs under mutex.
func (c *Conn) queueEvent(event *clientcore.Event) {
	if s, isSubscription := event.Context.(*Subscription); isSubscription && c.calls.isActive.Load() {
		c.calls.pushEvent(s, event)
		return
	}
	if c.events == nil {
		c.events = eventBatches.Get().(*[]clientcore.Event)
	}
	*c.events = append(*c.events, *event)
}

// dispatchAndUnlock runs the queued callbacks. The caller holds dispatchMutex and mutex.
func (c *Conn) dispatchAndUnlock() {
	defer c.dispatchMutex.Unlock()
	batch := c.events
	c.events, c.hasDispatcher = nil, false
	c.mutex.Unlock()
	if batch == nil {
		return
	}
	var lateSince time.Time
	for index := range *batch {
		if lateSince.IsZero() && c.calls.isAnswerLate() {
			lateSince = time.Now()
		}
		event := &(*batch)[index]
		// The queue starts before a call, during which the readers fill it. A read may have only one message.
		if c.wasDispatchSlow && hasHandler(event) {
			c.wasDispatchSlow = false
			c.startQueuedCalls((*batch)[index:])
			break
		}
		switch receiver := event.Context.(type) {
		case func(Position, error):
			receiver(event.Position, event.Err)
		case *Subscription:
			receiver.dispatchEvent(event, &c.names)
		case *flushRequest:
			close(receiver.done)
		}
		if !lateSince.IsZero() && time.Since(lateSince) >= minSlowDispatchDuration && hasHandler(event) {
			c.wasDispatchSlow = true
		}
	}
	c.backlogs.handling.Store(nil)
	clear(*batch)
	*batch = (*batch)[:0]
	eventBatches.Put(batch)
}

func hasHandler(event *clientcore.Event) bool {
	s, isSubscription := event.Context.(*Subscription)
	return isSubscription && s.handler != nil
}

// waitForCallbacks returns once the running callback and those of the resolved publishes have returned.
func (c *Conn) waitForCallbacks(ctx context.Context) error {
	c.mutex.Lock()
	request := c.finalFlush
	if request == nil {
		request = &flushRequest{done: make(chan struct{})}
		c.queueEvent(&clientcore.Event{Context: request})
	}
	c.pollAndUnlock()
	select {
	case <-request.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// maxCachedNameCount bounds a nameCache, which is emptied on overflow.
const maxCachedNameCount = 1 << 16

// nameCache saves the allocation of a string for a publisher or a topic that was seen before.
type nameCache map[string]string

func (n *nameCache) getString(name []byte) string {
	if len(name) == 0 {
		return ""
	}
	text, found := (*n)[string(name)]
	if !found {
		if *n == nil || len(*n) == maxCachedNameCount {
			*n = make(nameCache)
		}
		text = string(name)
		(*n)[text] = text
	}
	return text
}
