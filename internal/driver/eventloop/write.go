package eventloop

import (
	"os"
	"time"

	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// One write takes at most this much, so that a connection cannot monopolize an iteration.
	maxPeerWriteBytes   = 1 << 20
	maxClientWriteBytes = 256 << 10
)

// writer holds the buffers that all writes share.
type writer struct {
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

// Schedule implements stream.Network.
func (l *Loop) Schedule(job *stream.Job) { l.scheduler.Schedule(job) }

// SetPacing implements stream.Network.
func (l *Loop) SetPacing(pacing stream.Pacing) {
	l.scheduler.SetDeliveryInterval(pacing.DeliveryInterval)
	l.pacedIterationInterval = pacing.IterationInterval
}

// runSchedulerRound returns the time by which it must run again.
func (l *Loop) runSchedulerRound() time.Duration {
	return l.scheduler.RunRound(scheduler.Load{
		IsBusy: l.load.level == loadBusy, ClientReadDuration: l.reader.clientDuration,
		WorkDuration: l.reader.workDuration, RunBetweenWrites: l.readPeersIfDue,
		HandshakeStepTime: l.handshakes.grantedTime,
	})
}

// WriteOnce implements scheduler.Socket.
func (c *conn) WriteOnce() (hasQueuedBytes bool) {
	if c.closing {
		return false
	}
	c.write()
	if c.CountQueuedBytes() > 0 {
		return true
	}
	c.queue.clear() // Returns a chunk that Buffer reserved and nothing filled.
	if c.isDrainRequested {
		c.scheduleNotification()
	}
	return false
}

func (c *conn) writeUntilBlocked() {
	c.flow.IsBlocked = false
	for !c.flow.IsBlocked && c.CountQueuedBytes() > 0 {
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
		c.codec.encode(c)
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
	queue.discard(writtenBytes)
	// After a short write the kernel reports when there is room again.
	c.flow.IsBlocked = writtenBytes < byteCount
	switch {
	case err == nil || isRetryable(err):
	case !c.isPeer && isConnectionReset(err) && c.hasPendingInput():
		c.handleReset()
	default:
		c.closeWithError(os.NewSyscallError("write", err))
	}
}
