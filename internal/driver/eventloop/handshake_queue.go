package eventloop

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

const (
	// maxServiceStepCount is the number of services' steps after which a waiting phone gets one. The class is only a
	// port, so a flood on it must not lock the others out.
	maxServiceStepCount = 7
	// maxOrderedWait is the wait beyond which a backlog is served from its newest handshake. In the order of arrival,
	// each step would go to a client that is about to time out, and few handshakes would succeed.
	maxOrderedWait = time.Second
)

// handshakeQueue orders the handshakes that wait for a step (journal/handshakes.md). A handshake that has ended
// meanwhile stays until it is popped.
type handshakeQueue struct {
	services, phones handshakeClass
	// serviceStepCount counts the services' steps since the phones last had a step or no handshake.
	serviceStepCount int
}

// handshakeClass holds the waiting handshakes of the services or of the phones.
type handshakeClass struct {
	// ending has the answered and the abandoned handshakes. They go first, since little of their work remains.
	ending fifo.Queue[*handshake]
	// backlog has the others, in their order of arrival.
	backlog fifo.Queue[*handshake]
}

func (q *handshakeQueue) isEmpty() bool { return q.services.isEmpty() && q.phones.isEmpty() }

func (q *handshakeQueue) push(h *handshake) {
	class := &q.phones
	if h.listener.config.IsForServices {
		class = &q.services
	}
	if h.isAnswered || h.isAbandoned() {
		class.ending.Push(h)
	} else {
		class.backlog.Push(h)
	}
}

// pop removes the handshake that gets the next step. The queue must not be empty.
func (q *handshakeQueue) pop(now time.Duration) *handshake {
	switch {
	case q.phones.isEmpty():
		q.serviceStepCount = 0
		return q.services.pop(now)
	case q.services.isEmpty() || q.serviceStepCount == maxServiceStepCount:
		q.serviceStepCount = 0
		return q.phones.pop(now)
	}
	q.serviceStepCount++
	return q.services.pop(now)
}

func (c *handshakeClass) isEmpty() bool { return c.ending.Len()+c.backlog.Len() == 0 }

func (c *handshakeClass) pop(now time.Duration) *handshake {
	if c.ending.Len() > 0 {
		return c.ending.Pop()
	}
	if c.isOverdue(now) {
		return c.backlog.PopBack()
	}
	return c.backlog.Pop()
}

// isOverdue reports whether the oldest handshake has waited for over maxOrderedWait.
func (c *handshakeClass) isOverdue(now time.Duration) bool {
	return c.backlog.Len() > 0 && !c.backlog.Get(0).finished && now-c.backlog.Get(0).queuedAt > maxOrderedWait
}
