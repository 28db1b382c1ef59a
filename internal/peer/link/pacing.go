package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// The flush interval is flushIntervalGain times the queueing delay above toleratedQueueingDelay. A node
	// that meets the latency target stays below that, and never holds a frame (journal/fleet.md).
	toleratedQueueingDelay = 1500 * time.Microsecond
	flushIntervalGain      = 10
	maxFlushInterval       = 40 * time.Millisecond
	// Deferred frames wait for up to deferredIntervalCount intervals for a write that they can join.
	deferredIntervalCount = 2
	// A message waits for a client's write once, and for a link's up to three times. So clients are written half as often.
	deliveryIntervalCount = 2
	// flushSlotCount wake-ups per interval serve all links.
	flushSlotCount = 4
	// maxFlushIntervalPerLink scales the limit to the gain: a node with few links sends few packets.
	maxFlushIntervalPerLink = time.Millisecond
	// minFlushInterval is the shortest interval that is worth a timer.
	minFlushInterval = time.Millisecond
	// maxHeldBytes is written at once, since a longer write saves no packet.
	maxHeldBytes = 32 << 10
)

// pacer spaces the writes of each link while the network is congested, so that more frames share a
// packet. A node's packet rate is then bounded by its number of links instead of growing with the load.
type pacer struct {
	// interval is the shortest time between two writes of a link, or 0.
	interval time.Duration
	holding  []*pacedQueue
	// deadline is no later than any flushAt in holding.
	deadline time.Duration
}

// pacedQueue is a session's SendQueue while the pacer has an interval.
type pacedQueue struct {
	peer               *Peer
	held               []byte
	flushedAt, flushAt time.Duration
	isListed           bool
}

func (q *pacedQueue) Buffer(sizeHint int) []byte { return growBuffer(q.held, sizeHint) }

func (q *pacedQueue) Commit(buffer []byte, urgency stream.Urgency) {
	p, flushAt := &q.peer.manager.pacer, q.flushedAt
	if urgency == stream.Deferred {
		flushAt = q.peer.clock.Now + deferredIntervalCount*p.interval
	} else {
		flushAt += p.interval
	}
	if len(q.held) == 0 || flushAt < q.flushAt {
		q.flushAt = flushAt.Truncate(p.interval / flushSlotCount)
		p.deadline = min(p.deadline, q.flushAt)
	}
	q.held = buffer
	if len(buffer) >= maxHeldBytes {
		q.flush()
	} else if !q.isListed {
		q.isListed, p.holding = true, append(p.holding, q)
	}
}

func (q *pacedQueue) QueuedBytes() int { return len(q.held) + q.peer.conn.QueuedBytes() }

func (q *pacedQueue) flush() {
	if len(q.held) == 0 {
		return
	}
	conn := q.peer.conn
	conn.Commit(append(conn.Buffer(len(q.held)), q.held...), stream.Immediate)
	q.held, q.flushedAt = q.held[:0], q.peer.clock.Now
	if cap(q.held) > 2*maxHeldBytes {
		q.held = nil
	}
}

// adaptFlushInterval lowers the interval more slowly than it raises it, since pacing removes its own signal.
func (m *Manager) adaptFlushInterval() {
	linkCount := 0
	for _, peer := range m.sessions {
		if !peer.isLocal && peer.diversion == nil {
			linkCount++
		}
	}
	// The trunks of this node's host count too, whichever node owns them.
	linkCount = max(linkCount, len(m.hostTable.hosts))
	limit := min(time.Duration(linkCount)*maxFlushIntervalPerLink, maxFlushInterval)
	target := min(max(flushIntervalGain*(m.queueing.delay-toleratedQueueingDelay), 0), limit)
	p := &m.pacer
	p.interval += max((target-p.interval)/2, (target-p.interval)/4)
	if p.interval < minFlushInterval {
		p.interval = 0
	}
	m.config.Network.SetDeliveryInterval(deliveryIntervalCount * p.interval)
	for _, peer := range m.sessions {
		peer.selectQueue()
	}
}

// FlushDueFrames passes the paced frames that are due to the driver, and returns the next deadline. It
// runs after the tiers' Poll.
func (m *Manager) FlushDueFrames() time.Duration {
	p := &m.pacer
	if m.clock.Now < p.deadline {
		return p.deadline
	}
	remaining := p.holding[:0]
	p.deadline = stream.Never
	for _, q := range p.holding {
		if q.flushAt <= m.clock.Now {
			q.flush()
		}
		q.isListed = len(q.held) > 0
		if q.isListed {
			remaining, p.deadline = append(remaining, q), min(p.deadline, q.flushAt)
		}
	}
	clear(p.holding[len(remaining):])
	p.holding = remaining
	return p.deadline
}
