package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/timer"
)

// turnQueue orders the strands that wait for a delivery. They take turns, so that none waits for another's backlog.
// But a message is urgent once half of its retention has passed, and then counts as if it had waited since then. So
// the oldest go first, and any other strand still has its turn before its message is urgent.
//
// Its times are wall-clock times, as the timestamps of messages are.
type turnQueue struct {
	ordinary fifo.Queue[turn]
	urgent   timer.Queue[ticket]
	// first has left the two queues, and waits for removeFirst. Its strand may be nil.
	first ticket
	count int
}

type turn struct {
	ticket
	addedAt time.Duration
}

func (q *turnQueue) addTurn(added ticket, now, urgentAt time.Duration) {
	if q.count++; urgentAt < now {
		q.urgent.Add(urgentAt, added)
	} else {
		q.ordinary.Push(turn{added, now})
	}
}

// findFirst drops the invalid tickets at the front. It returns nil if none is left.
func (q *turnQueue) findFirst() *strand {
	for ; q.count > 0; q.removeFirst() {
		switch urgentAt := q.urgent.GetDeadline(); {
		case q.first.strand != nil:
		case q.ordinary.Len() > 0 && q.ordinary.GetPointer(0).addedAt <= urgentAt:
			q.first = q.ordinary.Pop().ticket
		default:
			q.first, _ = q.urgent.TakeExpired(urgentAt)
		}
		if q.first.isValid() {
			return q.first.strand
		}
	}
	return nil
}

// removeFirst follows findFirst.
func (q *turnQueue) removeFirst() {
	q.first = ticket{}
	q.count--
}
