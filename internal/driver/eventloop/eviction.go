package eventloop

import (
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

// answerTimeout is the time that a client has at the connection limit, from the server's first answer to its token.
// Without it, each arrival of a storm would discard the key exchange that the node has just made.
const answerTimeout = 2 * time.Second

var errEvicted = errors.New("closed for a new client, since the node is at its connection limit and has no token yet")

// evictionQueues find the connection that gives way to a new one at the connection limit, so that connections without
// a token exclude no client that has one.
//
// Invariants:
//   - An authenticated connection is never evicted, nor is one that waits for the node: a storm keeps its backlog.
//   - Each other connection that began with a handshake is in a queue. Entries that no longer qualify stay until they
//     reach the front.
type evictionQueues struct {
	// unanswered has the handshakes that have cost no cryptography yet. They are evicted first, and at any age.
	unanswered fifo.Queue[*handshake]
	// answered is in the order of handshake.evictableAt.
	answered fifo.Queue[*handshake]
}

// evictionState is the part of a handshake that evictionQueues use. It outlasts the handshake.
type evictionState struct {
	isInUnanswered bool
	// evictableAt is 0 until the handshake has entered evictionQueues.answered.
	evictableAt time.Duration
	// conn is the result of a handshake that has succeeded.
	conn *conn
}

// SetAnonymous implements stream.SetAnonymous.
func (c *conn) SetAnonymous(isAnonymous bool) { c.isAnonymous = isAnonymous }

// addEvictionCandidate follows the accept and each step of h.
func (l *Loop) addEvictionCandidate(h *handshake) {
	switch q := &l.handshakes.evictions; {
	case h.evictableAt != 0:
	case h.isAnswered || h.finished:
		h.evictableAt = l.clock.Now + answerTimeout
		q.answered.Push(h)
	case !h.isInUnanswered:
		h.isInUnanswered = true
		q.unanswered.Push(h)
	}
}

// isAnonymous reports whether the connection is open and has no token.
func (h *handshake) isAnonymous() bool {
	return !h.finished || (h.conn != nil && h.conn.isAnonymous && !h.conn.closing)
}

// isWaitingForNode reports whether the loop knows of work that it owes the connection.
func (h *handshake) isWaitingForNode() bool {
	if c := h.conn; c != nil {
		return c.paused || c.inReadQueue || c.inNotifyQueue
	}
	return h.queued || h.running
}

// findEvictionQueue returns the queue whose first connection is the next to be evicted, or nil. It drops the entries
// before that one, so each iteration calls it.
func (l *Loop) findEvictionQueue() *fifo.Queue[*handshake] {
	q := &l.handshakes.evictions
	for q.answered.Len() > 0 {
		h := q.answered.Get(0)
		if h.isAnonymous() && (l.clock.Now < h.evictableAt || !h.isWaitingForNode()) {
			break
		}
		l.skipEvictionCandidate(&q.answered)
	}
	for q.unanswered.Len() > 0 {
		if h := q.unanswered.Get(0); h.evictableAt == 0 && !h.finished && !h.isWaitingForNode() {
			return &q.unanswered
		}
		l.skipEvictionCandidate(&q.unanswered)
	}
	if q.answered.Len() > 0 && l.clock.Now >= q.answered.Get(0).evictableAt {
		return &q.answered
	}
	return nil
}

// skipEvictionCandidate spares the first connection of queue. An unanswered one returns after its next step, and an
// answered one gets another answerTimeout.
func (l *Loop) skipEvictionCandidate(queue *fifo.Queue[*handshake]) {
	switch h := queue.Pop(); {
	case queue == &l.handshakes.evictions.unanswered:
		h.isInUnanswered = false
	case h.isAnonymous():
		h.evictableAt = l.clock.Now + answerTimeout
		queue.Push(h)
	}
}

// isFull reports whether the next client would be refused.
func (l *Loop) isFull() bool {
	return l.statistics.ClientConnectionCount >= l.statistics.MaxClientConnections && l.findEvictionQueue() == nil
}

// evictConnection reports whether it has closed a connection.
func (l *Loop) evictConnection() bool {
	for queue := l.findEvictionQueue(); queue != nil; queue = l.findEvictionQueue() {
		// Input may have arrived since the latest poll, as it has for most connections of one slice of accepts.
		if hasSocketInput(queue.Get(0).descriptor) {
			l.skipEvictionCandidate(queue)
			continue
		}
		if h := queue.Pop(); h.conn == nil {
			h.fail(errEvicted)
		} else {
			l.statistics.HandshakeFailureCount++
			h.conn.closing, h.conn.closeErr = true, errEvicted
			h.conn.notifyHandler()
		}
		return true
	}
	return false
}
