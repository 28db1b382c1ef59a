package transport

import (
	"os"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/fifo"
	"github.com/hivelane/hivelane/internal/stream"
)

const (
	// One write takes at most this much, so that a connection cannot hog an iteration.
	maxPeerWriteBytes   = 1 << 20
	maxClientWriteBytes = 256 << 10
	// writeSlice limits the Normal writes of one iteration, and separately its Deferred writes.
	writeSlice = 250 * time.Microsecond
	// sharedWriteCount takes the place of writeSlice while two threads are active.
	sharedWriteCount = 20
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

	// vectors is scratch space for a codec.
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
	if c.inWriteQueue[c.urgency] || c.blocked || c.isWriting {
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

// writeConnections writes in order of urgency.
func (t *thread) writeConnections() {
	w := &t.writer
	if w.countNormal() > sharedWriteCount {
		t.requestHelp()
	}
	if t.load.level < loadBusy || t.clock.Now >= w.deferredDeadline {
		w.dueCount = w.queues[stream.Deferred].Len()
	}
	deferredCount := w.dueCount
	if t.load.level == loadBusy {
		deferredCount = (deferredCount + deferredSpread - 1) / deferredSpread
	}
	t.planPeerWrites()
	if t.isSharing() {
		for range min(w.countNormal(), sharedWriteCount) {
			t.planNormalWrite()
		}
		for range min(deferredCount, sharedWriteCount) {
			t.planDeferredWrite()
		}
		t.runBatch()
		return
	}
	t.runBatch()
	t.runForSlice(writeSlice, w.countNormal(), t.planNormalWrite)
	t.runForSlice(writeSlice, deferredCount, t.planDeferredWrite)
}

// getDeadline returns the time by which writeConnections must run again.
func (w *writer) getDeadline() time.Duration {
	switch {
	case w.queues[stream.Immediate].Len()+w.countNormal()+w.dueCount > 0:
		return 0
	case w.queues[stream.Deferred].Len() > 0:
		return w.deferredDeadline
	}
	return stream.Never
}

func (t *thread) planPeerWrites() {
	for queue := &t.writer.queues[stream.Immediate]; queue.Len() > 0; {
		t.planWrite(queue.Pop(), stream.Immediate)
	}
}

func (t *thread) planNormalWrite() {
	w := &t.writer
	queue := &w.queues[stream.Normal]
	if w.isSparseTurn = w.sparse.Len() > 0 && (!w.isSparseTurn || queue.Len() == 0); w.isSparseTurn {
		queue = &w.sparse
	}
	t.planWrite(queue.Pop(), stream.Normal)
}

// planDeferredWrite takes the first due connection, or defers it again. A client that still sends does not
// wait for its acknowledgments, and writing them every deferredDelay takes 5% of a saturated node's time.
func (t *thread) planDeferredWrite() {
	w := &t.writer
	c := w.queues[stream.Deferred].Pop()
	w.dueCount--
	isSaturated := w.countNormal() > 0
	if isSaturated && c.hasNewInput && !c.isPeer && c.urgency == stream.Deferred && c.deferralCount < maxDeferralCount && c.QueuedBytes() > 0 {
		c.inWriteQueue[stream.Deferred] = false
		c.scheduleWrite()
		return
	}
	t.planWrite(c, stream.Deferred)
}

// planWrite serves a connection that was taken from the queue of urgency.
func (t *thread) planWrite(c *conn, urgency stream.Urgency) {
	c.inWriteQueue[urgency] = false
	if c.closing || c.blocked || c.isWriting {
		return
	}
	t.vectors = slices.Grow(t.vectors, maxVectorCount)
	call := c.prepareWrite(t.vectors[len(t.vectors):][:0:maxVectorCount])
	t.vectors, t.writes = t.vectors[:len(t.vectors)+len(call.vectors)], append(t.writes, call)
	// Bytes that are queued during the call start with their own urgency.
	c.isWriting, c.urgency, c.deferralCount = true, stream.Deferred, 0
}

// writeCall is one write of a batch. Its bytes stay queued, and so unchanged, until it is recorded.
type writeCall struct {
	conn    *conn
	queue   *sendQueue
	vectors [][]byte
	// queuedBytes is all that the connection had, of which the vectors have byteCount.
	queuedBytes, byteCount, writtenBytes int
	urgency                              stream.Urgency
	err                                  error
}

func (c *conn) prepareWrite(vectors [][]byte) writeCall {
	call := writeCall{conn: c, queue: &c.queue, urgency: c.urgency}
	if c.codec != nil {
		c.codec.encode(call.queue, &c.loop.writer)
		call.queue = &c.codec.encoded
	}
	maxBytes := maxClientWriteBytes
	if c.isPeer {
		maxBytes = maxPeerWriteBytes
	}
	call.vectors, call.byteCount = call.queue.gather(vectors, maxBytes)
	call.queuedBytes, c.becameWritable = c.QueuedBytes(), false
	return call
}

func (w *writeCall) execute() {
	if w.byteCount > 0 {
		w.writtenBytes, w.err = writeSocket(w.conn.descriptor, w.vectors)
	}
}

func (w *writeCall) record() {
	c := w.conn
	if w.byteCount == 0 {
		return
	}
	c.writtenAt = c.loop.clock.Now
	c.loop.statistics.WriteCount++
	c.loop.statistics.WrittenBytes += uint64(w.writtenBytes)
	w.queue.expectedBytes = min(w.byteCount, maxGrowthBytes)
	w.queue.discard(w.writtenBytes)
	// After a short write the kernel reports when there is room again, which the other thread may have seen.
	c.blocked = w.writtenBytes < w.byteCount && !c.becameWritable
	if w.err != nil && !isRetryable(w.err) {
		c.closeWithError(os.NewSyscallError("write", w.err))
	}
}

func (w *writeCall) finish() {
	c := w.conn
	c.isWriting = false
	switch w.record(); {
	case c.closing:
		c.scheduleNotification()
	case c.QueuedBytes() > 0:
		if w.writtenBytes < w.queuedBytes {
			c.urgency = max(c.urgency, w.urgency, stream.Normal) // The rest has waited already.
		}
		c.scheduleWrite()
	default:
		c.queue.clear() // Returns a chunk that Buffer reserved and nothing filled.
		if c.wantsDrain {
			c.scheduleNotification()
		}
	}
}

// writeUntilBlocked writes at once, outside any batch.
func (c *conn) writeUntilBlocked() {
	for c.blocked = false; !c.blocked && c.QueuedBytes() > 0; {
		call := c.prepareWrite(c.loop.writer.vectors[:0])
		call.execute()
		call.record()
	}
}
