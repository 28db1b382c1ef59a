package client

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// deliveryOverheadBytes is charged per queued item, so that the byte limit also bounds their number.
const deliveryOverheadBytes = 256

// minNoticeLimitBytes lets a small buffer take a notice for each shard and then a message. A notice about a retained
// read moves no cursor, so a pause at it would only make the resume repeat it.
const minNoticeLimitBytes = 1 << 20

// delivery is a message, a gap notice, or the progress of a filter.
type delivery struct {
	message Message
	err     error
	// span or spans advance a filter's cursor once the application has processed the delivery.
	span  wire.Span
	spans wire.Spans
	// unixMicro is the timestamp by which a message counts toward the lag, and otherwise 0.
	unixMicro int64
	// isSilent is set for progress, which the application does not see.
	isSilent bool
	// needsAcknowledgment is that field of the clientcore.Event.
	needsAcknowledgment bool
}

func (d *delivery) getSize() int {
	return len(d.message.Payload) + len(d.message.Headers.encoded) + len(d.spans) + deliveryOverheadBytes
}

// ReceiveMessages iterates over the subscription's messages. A *GapError or ErrEndOfRetained is followed
// by further messages. Any other error is the last item: ctx ended, the Conn was closed or the server ended the
// subscription. After Subscription.Close the iteration ends without an error.
//
// After a break or the end of ctx, another call continues with the next message. Only one loop may
// run at a time.
func (s *Subscription) ReceiveMessages(ctx context.Context) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		if s.handler != nil {
			yield(Message{}, errors.New("ReceiveMessages is not available on a subscription with a handler"))
			return
		}
		if !s.queue.isReceiving.CompareAndSwap(false, true) {
			yield(Message{}, errors.New("another ReceiveMessages loop is running on the subscription"))
			return
		}
		defer s.queue.isReceiving.Store(false)
		defer s.queue.finishTaken()
		s.progress.advance(s.queue.interrupted.span, s.queue.interrupted.spans)
		s.acknowledge(&s.queue.interrupted)
		s.queue.interrupted = delivery{}
		for {
			item, hasDrained, err := s.queue.take(ctx)
			if hasDrained {
				s.applyQueueState()
			}
			if s.isClosed.Load() {
				return
			}
			if err != nil {
				yield(Message{}, err)
				return
			}
			if !item.isSilent && !yield(item.message, item.err) {
				// The loop may have ended because the item failed, so a saved cursor must not cover it yet.
				s.queue.interrupted = item
				return
			}
			s.progress.advance(item.span, item.spans)
			s.acknowledge(&item)
		}
	}
}

// receiveQueue passes deliveries from the reader to ReceiveMessages. It is full from limitBytes until
// it has drained to half of that; it still accepts the rest of the read that filled it.
type receiveQueue struct {
	topic       string
	backlogs    *backlogTracker
	limitBytes  int
	available   chan struct{}
	isFull      atomic.Bool
	isReceiving atomic.Bool
	// interrupted is the item at which the last loop ended. It belongs to the running loop.
	interrupted delivery

	// mutex guards the remaining fields and the writes to isFull.
	mutex       sync.Mutex
	items       fifo.Queue[delivery]
	queuedBytes int
	// takenUnixMicro is delivery.unixMicro of the item that the loop is handling.
	takenUnixMicro int64
	backlogState   backlogState
	hasEnded       bool
	endErr         error
}

func newReceiveQueue(topic string, limitBytes int, backlogs *backlogTracker) *receiveQueue {
	return &receiveQueue{topic: topic, backlogs: backlogs, limitBytes: limitBytes, available: make(chan struct{}, 1)}
}

func (q *receiveQueue) notify() {
	select {
	case q.available <- struct{}{}:
	default:
	}
}

// push reports whether item has made the queue full or urgent.
func (q *receiveQueue) push(item *delivery) (hasChangedState bool) {
	q.mutex.Lock()
	q.items.Push(*item)
	q.queuedBytes += item.getSize()
	limitBytes := q.limitBytes
	if item.err != nil || item.isSilent {
		limitBytes = max(limitBytes, minNoticeLimitBytes)
	}
	hasChangedState = q.queuedBytes >= limitBytes && !q.isFull.Swap(true)
	if q.markBusy() {
		hasChangedState = true
	}
	q.mutex.Unlock()
	q.notify()
	return hasChangedState
}

// end makes take return err once the queue is empty.
func (q *receiveQueue) end(err error) {
	q.mutex.Lock()
	q.hasEnded, q.endErr = true, err
	q.markIdle()
	q.mutex.Unlock()
	q.notify()
}

// take waits for the next item, and reports whether taking it ended the full state.
func (q *receiveQueue) take(ctx context.Context) (item delivery, hasDrained bool, err error) {
	for ctx.Err() == nil {
		q.mutex.Lock()
		if q.items.Len() > 0 {
			item = q.items.Pop()
			q.takenUnixMicro = item.unixMicro
			q.queuedBytes -= item.getSize()
			hasDrained = q.queuedBytes <= q.limitBytes/2 && q.isFull.Load() && q.isFull.Swap(false)
			q.mutex.Unlock()
			return item, hasDrained, nil
		}
		q.markIdle()
		hasEnded, endErr := q.hasEnded, q.endErr
		q.mutex.Unlock()
		if hasEnded {
			return item, false, endErr
		}
		select {
		case <-q.available:
		case <-ctx.Done():
		}
	}
	return item, false, context.Cause(ctx)
}
