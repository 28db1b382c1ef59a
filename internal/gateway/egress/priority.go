package egress

import "github.com/hivelane/hivelane/internal/base/fifo"

// Catch-ups wait for a fetch and for a turn to deliver. With an equal share of those, a subscription falls further and
// further behind once that share is below its topic's rate. So one that is near the head, or has advanced by less than
// catchUpGain times the topic's new messages, is urgent and bypasses the others. The live traffic bounds that work,
// whereas nothing bounds the readers of histories and backlogs.
const catchUpGain = 4

type priority uint8

const (
	priorityUrgent priority = iota
	priorityBulk
	priorityCount
)

// alternatingQueue has a FIFO queue for each priority. They alternate, so that neither starves the other.
type alternatingQueue[Element any] struct {
	queues [priorityCount]fifo.Queue[Element]
	next   priority
}

func (q *alternatingQueue[Element]) countElements() int {
	return q.queues[priorityUrgent].Len() + q.queues[priorityBulk].Len()
}

func (q *alternatingQueue[Element]) pushElement(element Element, p priority) {
	q.queues[p].Push(element)
}

// popElement takes a queue that is not empty.
func (q *alternatingQueue[Element]) popElement() (Element, priority) {
	p := q.next
	if q.queues[p].Len() == 0 {
		p = (p + 1) % priorityCount
	}
	q.next = (p + 1) % priorityCount
	return q.queues[p].Pop(), p
}

// updatePriority precedes each wait of a lagging subscription.
func (e *Egress) updatePriority(lag *lagState) {
	s := lag.subscription
	cursor, head := s.cursor, e.getTopic(s).head
	// Sequences of different epochs cannot be compared, so the measurement starts again.
	if cursor.Epoch != lag.initialCursor.Epoch || head.Epoch != lag.initialHead.Epoch {
		lag.initialCursor, lag.initialHead = cursor, head
	}
	isTooSlow := cursor.Sequence-lag.initialCursor.Sequence < catchUpGain*(head.Sequence-lag.initialHead.Sequence)
	lag.setUrgent(isTooSlow || lag.queue == queueNearHead)
}

func (l *lagState) setUrgent(isUrgent bool) {
	switch {
	case isUrgent && !l.isUrgent:
		l.subscriber.urgentCount++
	case !isUrgent && l.isUrgent:
		l.subscriber.urgentCount--
	}
	l.isUrgent = isUrgent
}

func selectPriority(isUrgent bool) priority {
	if isUrgent {
		return priorityUrgent
	}
	return priorityBulk
}
