package client

import (
	"context"
	"time"
)

// The answer to a save follows the deliveries in the socket, of which a backlog has megabytes. So while a save is late, the
// reader queues the messages of its subscription's handler, and another goroutine calls that until the queue is empty.

const (
	lateSaveDelay = 100 * time.Millisecond
	// The reader is draining a backlog if it receives minDrainedBytes in a call, and then in each readerTurn.
	minDrainedBytes = 8 << 10
	// readerTurn is the time for which the handler then leaves Conn.dispatchMutex to it.
	readerTurn = time.Millisecond
)

// startAwaitingAnswer runs under checkpointWriter.lock, and so does finish.
func (w *checkpointWriter) startAwaitingAnswer() (finish func()) {
	timer := time.AfterFunc(lateSaveDelay, func() { w.lateSaveCount.Add(1) })
	return func() {
		if !timer.Stop() {
			w.lateSaveCount.Add(-1)
		}
	}
}

func (w *checkpointWriter) isSaveLate() bool { return w.lateSaveCount.Load() > 0 }

// selectQueue reports whether the next item goes to the queue. It runs under Conn.dispatchMutex.
func (s *Subscription) selectQueue() bool {
	if s.handler == nil || s.queue == nil {
		return s.handler == nil
	}
	if !s.hasQueuedCalls && s.progress.checkpoint.isSaveLate() {
		s.hasQueuedCalls = true
		s.conn.goroutines.Go(s.runQueuedCalls)
	}
	return s.hasQueuedCalls
}

// runQueuedCalls lets the reader drain a backlog for up to the duration of each call, since it would otherwise get one read per call.
func (s *Subscription) runQueuedCalls() {
	for checkedBytes := s.conn.receivedBytes.Load(); ; {
		startedAt := time.Now()
		if !s.runQueuedCall() {
			return
		}
		for budget := time.Since(startedAt); ; budget -= readerTurn {
			previousBytes := checkedBytes
			checkedBytes = s.conn.receivedBytes.Load()
			if budget < 2*readerTurn || checkedBytes-previousBytes < minDrainedBytes || !s.progress.checkpoint.isSaveLate() {
				break
			}
			time.Sleep(readerTurn)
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
