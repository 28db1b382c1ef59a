package eventloop

import (
	"os"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// One write takes at most this much, so that a connection cannot monopolize an iteration.
	maxPeerWriteBytes   = 1 << 20
	maxClientWriteBytes = 256 << 10
	// A slice limits the Normal writes of one iteration, and separately its Deferred writes.
	minWriteSlice = 100 * time.Microsecond
	maxWriteSlice = 250 * time.Microsecond
	// sparseInterval marks a connection that gains no larger batch by waiting for the others' round.
	sparseInterval = 10 * time.Millisecond
	// deferredDelay is how long a busy loop lets Deferred bytes wait for others.
	deferredDelay = 2 * time.Millisecond
	// While deliveries wait for the loop, a client that keeps sending waits up to maxDeferralCount times as long.
	maxDeferralCount = 4
	// A busy loop writes 1/deferredSpread of the due connections per iteration, so that no iteration is long.
	deferredSpread = 4
)

// writer holds the connections that have bytes to write and room for them.
type writer struct {
	// queues is indexed by urgency. A connection whose urgency rose stays in the lower queue too.
	queues [stream.Immediate + 1]fifo.Queue[*conn]
	// sparse takes the place of the Normal queue for a connection that was not written for sparseInterval.
	// The two take turns.
	sparse       fifo.Queue[*conn]
	isSparseTurn bool
	// The first dueCount connections of the Deferred queue are due, and the others at deferredDeadline.
	dueCount         int
	deferredDeadline time.Duration

	vectors [maxVectorCount][]byte
	// scratch is where a codec assembles a frame, and where writes to closed connections go.
	scratch []byte
}

func (w *writer) getScratch(size int) []byte {
	if cap(w.scratch) < size {
		w.scratch = make([]byte, 0, max(size, 2*cap(w.scratch)))
	}
	return w.scratch[:0]
}

// PendingWriteCount implements stream.Network.
func (l *Loop) PendingWriteCount() int { return l.writer.countNormal() }

func (w *writer) countNormal() int { return w.queues[stream.Normal].Len() + w.sparse.Len() }

func (c *conn) scheduleWrite() {
	if c.inWriteQueue[c.urgency] || c.blocked {
		return
	}
	w := &c.loop.writer
	if c.urgency == stream.Deferred {
		if w.queues[stream.Deferred].Len() == w.dueCount {
			w.deferredDeadline = c.loop.clock.Now + deferredDelay
		}
		c.hasNewInput = false
		c.deferralCount++
	}
	c.inWriteQueue[c.urgency] = true
	if c.urgency == stream.Normal && c.loop.clock.Now-c.writtenAt >= sparseInterval {
		w.sparse.Push(c)
	} else {
		w.queues[c.urgency].Push(c)
	}
}

// writeConnections writes in order of urgency and returns the time by which it must run again.
func (l *Loop) writeConnections() time.Duration {
	w := &l.writer
	immediate, deferred := &w.queues[stream.Immediate], &w.queues[stream.Deferred]
	startedAt := l.readTime()
	for remaining := immediate.Len(); remaining > 0; remaining-- {
		immediate.Pop().writeInTurn(stream.Immediate)
	}
	slice := l.selectWriteSlice(l.readTime() - startedAt)
	l.writeForSlice(slice, w.countNormal(), w.serveNormal)
	if l.load.level < loadBusy || l.clock.Now >= w.deferredDeadline {
		w.dueCount = deferred.Len()
	}
	maxCount := w.dueCount
	if l.load.level == loadBusy {
		maxCount = (maxCount + deferredSpread - 1) / deferredSpread
	}
	l.writeForSlice(slice, maxCount, w.serveDeferred)
	switch {
	case immediate.Len()+w.countNormal()+w.dueCount > 0:
		return 0
	case deferred.Len() > 0:
		return w.deferredDeadline
	}
	return stream.Never
}

// selectWriteSlice weighs the wait of each peer hop, which a short slice reduces, against the peer writes,
// which it repeats more often (journal/node-time-budget.md).
func (l *Loop) selectWriteSlice(peerWriteDuration time.Duration) time.Duration {
	if l.writer.sparse.Len() > 0 {
		return maxWriteSlice // A fan-out's queue grows with shorter slices, and delays small topics.
	}
	// Under overload, publishers must not get more of the loop than subscribers.
	return min(max(minWriteSlice+peerWriteDuration, l.reader.clientDuration), maxWriteSlice)
}

// writeForSlice calls serve maxCount times, or until slice has passed.
func (l *Loop) writeForSlice(slice time.Duration, maxCount int, serve func()) {
	if maxCount == 0 {
		return
	}
	sliceEnd := l.readTime() + slice
	for range maxCount {
		if serve(); l.readTime() >= sliceEnd {
			return
		}
	}
}

func (w *writer) serveNormal() {
	queue := &w.queues[stream.Normal]
	if w.isSparseTurn = w.sparse.Len() > 0 && (!w.isSparseTurn || queue.Len() == 0); w.isSparseTurn {
		queue = &w.sparse
	}
	queue.Pop().writeInTurn(stream.Normal)
}

// serveDeferred writes the first due connection, or defers it again. A client that still sends does not
// wait for its acknowledgments, and writing them every deferredDelay takes 5% of a saturated node's time.
func (w *writer) serveDeferred() {
	c := w.queues[stream.Deferred].Pop()
	w.dueCount--
	isSaturated := w.countNormal() > 0
	if isSaturated && c.hasNewInput && !c.isPeer && c.urgency == stream.Deferred && c.deferralCount < maxDeferralCount && c.QueuedBytes() > 0 {
		c.inWriteQueue[stream.Deferred] = false
		c.scheduleWrite()
		return
	}
	c.writeInTurn(stream.Deferred)
}

// writeInTurn serves a connection that was taken from the queue of urgency.
func (c *conn) writeInTurn(urgency stream.Urgency) {
	c.inWriteQueue[urgency] = false
	if c.closing || c.blocked {
		return
	}
	c.write()
	if c.QueuedBytes() > 0 {
		c.urgency = max(c.urgency, stream.Normal) // The rest has waited already.
		c.scheduleWrite()
		return
	}
	c.queue.clear() // Returns a chunk that Buffer reserved and nothing filled.
	c.urgency, c.deferralCount = stream.Deferred, 0
	if c.isDrainRequested {
		c.scheduleNotification()
	}
}

func (c *conn) writeUntilBlocked() {
	for c.blocked = false; !c.blocked && c.QueuedBytes() > 0; {
		c.write()
	}
}

// write makes at most one system call.
func (c *conn) write() {
	if c.isReset {
		c.discardOutput()
		return
	}
	w := &c.loop.writer
	queue := &c.queue
	if c.codec != nil {
		c.codec.encode(queue, w)
		queue = &c.codec.encoded
	}
	maxBytes := maxClientWriteBytes
	if c.isPeer {
		maxBytes = maxPeerWriteBytes
	}
	vectors, byteCount := queue.gather(w.vectors[:0], maxBytes)
	if byteCount == 0 {
		return
	}
	queue.expectedBytes = min(byteCount, maxGrowthBytes)
	writtenBytes, err := c.writeVectors(vectors)
	c.writtenAt = c.loop.clock.Now
	queue.discard(writtenBytes)
	// After a short write the kernel reports when there is room again.
	c.blocked = writtenBytes < byteCount
	switch {
	case err == nil || isRetryable(err):
	case !c.isPeer && isConnectionReset(err) && c.hasPendingInput():
		c.handleReset()
	default:
		c.closeWithError(os.NewSyscallError("write", err))
	}
}
