package client

import (
	"context"
	"time"
)

// The answer to a save follows the deliveries in the socket, of which a backlog has megabytes. So while a save is late, the
// reader queues the messages of its subscription's handler, and another goroutine calls that until the queue is empty.

const (
	lateSaveDelay = 100 * time.Millisecond
	// A handler is behind once its queue has not been empty for minBacklogDuration.
	minBacklogDuration = 20 * time.Millisecond
	// maxLateSaveWait limits how long a handler that is behind leaves Conn.dispatchMutex to the reader, once for each save.
	// The save may also be late because a shard is unavailable.
	maxLateSaveWait = 250 * time.Millisecond
)

// awaitedSave is an attempt of a save that has no answer yet.
type awaitedSave struct {
	// late is closed after lateSaveDelay, and ended when the wait for the answer ends.
	late, ended chan struct{}
}

func (a *awaitedSave) isLate() bool {
	if a == nil {
		return false
	}
	select {
	case <-a.late:
		return true
	default:
		return false
	}
}

// startAwaitingAnswer runs under checkpointWriter.lock, and so does finish.
func (w *checkpointWriter) startAwaitingAnswer() (finish func()) {
	save := &awaitedSave{late: make(chan struct{}), ended: make(chan struct{})}
	timer := time.AfterFunc(lateSaveDelay, func() { close(save.late) })
	w.awaited.Store(save)
	return func() {
		timer.Stop()
		w.awaited.Store(nil)
		close(save.ended)
	}
}

// selectQueue reports whether the next item goes to the queue. It runs under Conn.dispatchMutex.
func (s *Subscription) selectQueue() bool {
	if s.handler == nil || s.queue == nil {
		return s.handler == nil
	}
	if !s.hasQueuedCalls && s.progress.checkpoint.awaited.Load().isLate() {
		s.hasQueuedCalls = true
		s.conn.goroutines.Go(s.runQueuedCalls)
	}
	return s.hasQueuedCalls
}

func (s *Subscription) runQueuedCalls() {
	var previous *awaitedSave
	for startedAt := time.Now(); s.runQueuedCall(); {
		if save := s.progress.checkpoint.awaited.Load(); save != previous && save.isLate() && time.Since(startedAt) > minBacklogDuration {
			previous = save
			select {
			case <-save.ended:
			case <-time.After(maxLateSaveWait):
			}
		}
	}
}

// runQueuedCall returns false once the reader calls the handler again.
func (s *Subscription) runQueuedCall() bool {
	s.conn.dispatchMutex.Lock()
	defer s.conn.dispatchMutex.Unlock()
	if !s.queue.hasLiveItem() {
		s.queue.finishTaken()
		s.hasQueuedCalls = false
		return false
	}
	item, hasDrained, _ := s.queue.take(context.Background()) // Only an empty queue fails.
	if hasDrained {
		s.applyQueueState()
	}
	if !s.isClosed.Load() {
		s.callHandler(&item)
	}
	return true
}

// hasLiveItem is false after the end, which a handler gets at once. Its cursor does not cover the remaining items.
func (q *receiveQueue) hasLiveItem() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.items.Len() > 0 && !q.hasEnded
}
