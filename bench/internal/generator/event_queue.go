package generator

import (
	"time"

	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/base/timer"
)

const (
	// A slot covers about half a millisecond, and the wheel about a second.
	slotShift = 19
	slotCount = 2048
)

type event struct {
	time   time.Duration
	source eventSource
}

// eventQueue orders events by time. A timing wheel holds them unsorted until their slot is next, and only then
// do they enter a heap. One heap of all publishers would miss the cache at each level. A slot also tells which
// publishers to prefetch.
type eventQueue struct {
	// sorted has the events before slot nextSlot, which is a time shifted by slotShift.
	sorted   timer.Queue[eventSource]
	nextSlot int64
	// slots has the other events, by their slot modulo slotCount.
	slots [slotCount][]event
	count int
	// publishers is reused by sortNextSlot.
	publishers []*publisher
}

// newEventQueue takes about the time of the first event.
func newEventQueue(start time.Duration) *eventQueue {
	return &eventQueue{nextSlot: int64(start >> slotShift)}
}

func (q *eventQueue) push(t time.Duration, source eventSource) {
	if t == workload.Never {
		return
	}
	q.count++
	slot := int64(t >> slotShift)
	if slot < q.nextSlot {
		q.sorted.Add(t, source)
		return
	}
	events := &q.slots[slot&(slotCount-1)]
	*events = append(*events, event{t, source})
}

// getNextTime returns Never if the queue is empty.
func (q *eventQueue) getNextTime() time.Duration {
	for q.count > 0 && q.sorted.GetDeadline() == workload.Never {
		q.sortNextSlot()
	}
	return q.sorted.GetDeadline()
}

// pop requires an event.
func (q *eventQueue) pop() event {
	t := q.getNextTime()
	source, _ := q.sorted.TakeExpired(t)
	q.count--
	return event{t, source}
}

func (q *eventQueue) sortNextSlot() {
	events := &q.slots[q.nextSlot&(slotCount-1)]
	q.nextSlot++
	later, publishers := (*events)[:0], q.publishers[:0]
	for _, e := range *events {
		if int64(e.time>>slotShift) >= q.nextSlot {
			later = append(later, e)
			continue
		}
		q.sorted.Add(e.time, e.source)
		if p, isPublisher := e.source.(*publisher); isPublisher {
			p.prefetchFields()
			publishers = append(publishers, p)
		}
	}
	for _, p := range publishers {
		p.prefetchTopicName()
	}
	*events, q.publishers = later, publishers
}
