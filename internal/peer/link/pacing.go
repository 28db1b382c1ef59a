package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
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
	// A loop's input then arrives without wake-ups, which take a third of a half-idle host's CPU time (journal/trunks.md).
	iterationsPerInterval = 16
	maxIterationInterval  = 1250 * time.Microsecond
	// flushSlotCount wake-ups per interval serve all links.
	flushSlotCount = 4
	// maxFlushIntervalPerLink scales the limit to the gain: a node with few links sends few packets.
	maxFlushIntervalPerLink = time.Millisecond
	// minFlushInterval is the shortest interval that is worth a timer.
	minFlushInterval = time.Millisecond
	// maxFlushesPerPoll spreads the writes of hundreds of trunks over several iterations.
	maxFlushesPerPoll = 32
	// maxHeldBytes is written at once, since a longer write saves no packet.
	maxHeldBytes = 32 << 10
	// minCompressedBytes is the smallest write that has enough repetition to be worth compressing.
	minCompressedBytes = 2 << 10

	// MaxInFlightWriteCount bounds a connection's packets in the network, apart from writes of maxHeldBytes. Its packet
	// rate therefore falls at once when the network queues, a second before the interval follows.
	MaxInFlightWriteCount = 6
	// maxInFlightWait limits that wait. The acknowledgments are behind the other direction's queue, which must not
	// silence this direction.
	maxInFlightWait = failover.TunnelAllowance
)

// pacer spaces the writes of each link while the network is congested, so that more frames share a
// packet. A node's packet rate is then bounded by its number of links instead of growing with the load.
// The clients' writes, the loop's iterations and compression follow the same interval.
type pacer struct {
	// interval is the shortest time between two writes of a link, or 0.
	interval time.Duration
	holding  []*PacedQueue
	// deadline is no later than the getFlushTime of any queue in holding.
	deadline time.Duration
	// hasNewInterval makes the current tick call each session's selectQueue.
	hasNewInterval bool
}

// PacedQueue is a SendQueue that holds the bytes of one connection until the pacer lets them leave.
type PacedQueue struct {
	manager *Manager
	write   func(held []byte, urgency stream.Urgency)
	held    []byte
	// urgency is the highest among the held bytes.
	urgency            stream.Urgency
	flushedAt, flushAt time.Duration
	// isListed is set while the queue is in pacer.holding.
	isListed      bool
	inFlightCount int
}

// NewPacedQueue returns a queue that passes its bytes to write, which must not retain them.
func (m *Manager) NewPacedQueue(write func(held []byte, urgency stream.Urgency)) *PacedQueue {
	return &PacedQueue{manager: m, write: write}
}

// Buffer implements SendQueue.
func (q *PacedQueue) Buffer(sizeHint int) []byte { return growBuffer(q.held, sizeHint) }

// Commit implements SendQueue.
func (q *PacedQueue) Commit(buffer []byte, urgency stream.Urgency) {
	var minDelay time.Duration
	if urgency == stream.Deferred {
		minDelay = deferredIntervalCount * q.manager.pacer.interval
	}
	q.CommitAfter(buffer, urgency, minDelay)
}

// CommitAfter is Commit for bytes that cause no write within minDelay.
func (q *PacedQueue) CommitAfter(buffer []byte, urgency stream.Urgency, minDelay time.Duration) {
	p := &q.manager.pacer
	flushAt := max((q.flushedAt + p.interval).Truncate(p.interval/flushSlotCount), q.manager.clock.Now+minDelay)
	if len(q.held) == 0 || flushAt < q.flushAt {
		q.flushAt = flushAt
	}
	q.held, q.urgency = buffer, max(q.urgency, urgency)
	if len(buffer) >= maxHeldBytes {
		q.Flush()
	}
	q.scheduleFlush()
}

// SetInFlightCount takes the number of unacknowledged writes, if the connection knows it.
func (q *PacedQueue) SetInFlightCount(count int) {
	q.inFlightCount = count
	q.scheduleFlush()
}

// ShouldCompress reports whether the network is the limit for a write of byteCount bytes, and not the CPU.
func (q *PacedQueue) ShouldCompress(byteCount int) bool {
	return byteCount >= minCompressedBytes && q.manager.IsPacing()
}

func (q *PacedQueue) getFlushTime() time.Duration {
	if q.inFlightCount >= MaxInFlightWriteCount {
		return max(q.flushAt, q.flushedAt+maxInFlightWait)
	}
	return q.flushAt
}

func (q *PacedQueue) scheduleFlush() {
	if len(q.held) == 0 {
		return
	}
	p := &q.manager.pacer
	p.deadline = min(p.deadline, q.getFlushTime())
	if !q.isListed {
		q.isListed = true
		p.holding = append(p.holding, q)
	}
}

// Flush writes the held bytes now.
func (q *PacedQueue) Flush() {
	if len(q.held) == 0 {
		return
	}
	if q.manager.IsPacing() {
		q.urgency = stream.Immediate // Deferred bytes have had their wait.
	}
	q.write(q.held, q.urgency)
	q.held, q.urgency = q.held[:0], stream.Deferred
	q.flushedAt = q.manager.clock.Now
	if cap(q.held) > 2*maxHeldBytes {
		q.held = nil
	}
}

// pacedSocket is the SendQueue of a session with its own socket, while the pacer has an interval.
type pacedSocket struct {
	PacedQueue
	conn SendQueue
}

func (s *pacedSocket) CountQueuedBytes() int { return len(s.held) + s.conn.CountQueuedBytes() }

func (s *pacedSocket) writeToConn(held []byte, urgency stream.Urgency) {
	s.conn.Commit(append(s.conn.Buffer(len(held)), held...), urgency)
}

// IsPacing reports whether the network queues enough for this node to space its writes.
func (m *Manager) IsPacing() bool { return m.pacer.interval > 0 }

// updatePacing runs once per tick.
func (m *Manager) updatePacing() {
	m.pacer.hasNewInterval = m.queueing.finishPeriod(m.clock.Now)
	if m.pacer.hasNewInterval {
		m.adaptFlushInterval()
	}
}

// adaptFlushInterval lowers the interval more slowly than it raises it, since pacing removes its own signal.
func (m *Manager) adaptFlushInterval() {
	// The trunks of this node's host count too, whichever node owns them.
	linkCount := max(m.tick.totals.socketCount, len(m.hostTable.hosts))
	limit := min(time.Duration(linkCount)*maxFlushIntervalPerLink, maxFlushInterval)
	target := min(max(flushIntervalGain*(m.queueing.delay-toleratedQueueingDelay), 0), limit)
	p := &m.pacer
	p.interval += max((target-p.interval)/2, (target-p.interval)/4)
	if p.interval < minFlushInterval {
		p.interval = 0
	}
	m.config.Network.SetPacing(stream.Pacing{
		DeliveryInterval:  deliveryIntervalCount * p.interval,
		IterationInterval: min(p.interval/iterationsPerInterval, maxIterationInterval),
	})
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
	flushCount := 0
	for index, q := range p.holding {
		if flushCount == maxFlushesPerPoll {
			remaining, p.deadline = append(remaining, p.holding[index:]...), m.clock.Now
			break
		}
		if q.getFlushTime() <= m.clock.Now {
			q.Flush()
			flushCount++
		}
		q.isListed = len(q.held) > 0
		if q.isListed {
			remaining, p.deadline = append(remaining, q), min(p.deadline, q.getFlushTime())
		}
	}
	clear(p.holding[len(remaining):])
	p.holding = remaining
	return p.deadline
}

// selectQueue sets p.queue after a change of the flush interval.
func (p *Peer) selectQueue() {
	if p.manager.IsPacing() && p.hasSocket() {
		p.queue = &p.paced
		return
	}
	p.queue = p.conn
	p.paced.Flush()
}
