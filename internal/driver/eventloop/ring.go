package eventloop

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/ring"
)

// minRingFlushInterval bounds the cost of flushRings on a host with many rings.
const minRingFlushInterval = 10 * time.Microsecond

// ringEnd replaces the socket beneath a peer conn by shared memory. It turns the state of the rings into
// the events, results and errors of a non-blocking socket, so that the conn is scheduled like any other.
// The conn's descriptor is the channel's Unix socket, which ringEnd watches.
type ringEnd struct {
	*ring.Channel
	conn *conn
	// isPolled is set while the ring is in ringPoller.polled. Otherwise it has declared that it sleeps.
	isPolled bool
}

// ringPoller holds the rings that the loop polls, which are those that were active since its last sleep.
// So a busy loop makes no system call for a ring, and an idle ring costs nothing.
type ringPoller struct {
	polled []*ringEnd
	// poll is pollRings, bound once.
	poll func() bool
	// wakeUp is what a write to a ring's socket sends.
	wakeUp [1][]byte
	// nextFlushAt is the earliest time at which flushRings writes again.
	nextFlushAt time.Duration
}

// flushRings writes the queued bytes of the polled rings ahead of the scheduler's round. A busy loop reads for
// hundreds of microseconds, and a write to a ring is too cheap to wait for that (journal/lanes.md).
func (l *Loop) flushRings() {
	if !l.isBusyAndUnpaced() || len(l.rings.polled) == 0 {
		return
	}
	now := l.readTime()
	if now < l.rings.nextFlushAt {
		return
	}
	l.rings.nextFlushAt = now + minRingFlushInterval
	for _, r := range l.rings.polled {
		// The flow stays in the scheduler's queue, whose turn reports the drain.
		if c := r.conn; c.CountQueuedBytes() > 0 && !c.flow.IsBlocked && !c.closing {
			c.write()
		}
	}
}

// pollRings reports whether a ring had an event.
func (l *Loop) pollRings() (hasEvent bool) {
	for _, r := range l.rings.polled {
		if ready := r.Poll(r.getInterest()); ready != 0 {
			r.dispatch(ready)
			hasEvent = true
		}
	}
	return hasEvent
}

// declareSleep stops polling, and reports whether the loop may sleep. It may not if a ring has an event.
func (l *Loop) declareSleep() bool {
	p := &l.rings
	for len(p.polled) > 0 {
		last := len(p.polled) - 1
		r := p.polled[last]
		if ready := r.Sleep(r.getInterest()); ready != 0 {
			r.Resume()
			r.dispatch(ready)
			return false
		}
		r.isPolled = false
		p.polled[last] = nil
		p.polled = p.polled[:last]
	}
	return true
}

// getInterest returns the conditions that the conn does not know to hold.
func (r *ringEnd) getInterest() (interest ring.Interest) {
	if !r.conn.readable {
		interest |= ring.Readable
	}
	if r.conn.flow.IsBlocked {
		interest |= ring.Writable
	}
	return interest
}

func (r *ringEnd) dispatch(ready ring.Interest) {
	if ready&ring.Readable != 0 {
		r.conn.handleEvents(eventReadable)
	}
	if ready&ring.Writable != 0 {
		r.conn.handleEvents(eventWritable)
	}
}

// startPolling must be called whenever the declaration of Sleep is void, or getInterest may have grown.
func (r *ringEnd) startPolling() {
	if !r.isPolled {
		r.isPolled = true
		r.Resume()
		r.conn.loop.rings.polled = append(r.conn.loop.rings.polled, r)
	}
}

// handleEvents empties the socket. The bytes that a dead process has published stay readable.
func (r *ringEnd) handleEvents(ready events) {
	r.startPolling()
	for {
		byteCount, err := readSocket(r.conn.descriptor, r.conn.loop.reader.buffer[:])
		if byteCount == 0 && !isRetryable(err) {
			r.conn.handleEvents(eventReadable | eventHangUp)
		}
		if byteCount == 0 || ready&eventHangUp == 0 {
			return
		}
	}
}

func (r *ringEnd) shutDown() { r.conn.shutDown() }

// read is readSocket for a ring.
func (r *ringEnd) read(buffer []byte) (int, error) {
	r.startPolling()
	byteCount, mustWake, err := r.Read(buffer)
	if mustWake {
		r.wakeOtherEnd()
	}
	if byteCount == 0 && err == nil && !r.conn.hungUp {
		return 0, unix.EAGAIN
	}
	r.conn.loop.statistics.RingReadBytes += uint64(byteCount)
	return byteCount, err
}

// write is writeSocket for a ring.
func (r *ringEnd) write(vectors [][]byte) (int, error) {
	byteCount, mustWake, err := r.Write(vectors)
	if mustWake {
		r.wakeOtherEnd()
	}
	if byteCount < r.conn.CountQueuedBytes() {
		r.startPolling()
	}
	r.conn.loop.statistics.RingWrittenBytes += uint64(byteCount)
	return byteCount, err
}

func (r *ringEnd) wakeOtherEnd() {
	l := r.conn.loop
	l.statistics.RingWakeUpCount++
	// A full socket holds a wake-up already, and a closed one is reported by handleEvents.
	if _, err := writeSocket(r.conn.descriptor, l.rings.wakeUp[:]); err != nil && !isRetryable(err) && !isConnectionReset(err) {
		r.conn.closeWithError(fmt.Errorf("wake the other end of a ring: %w", err))
	}
}

func (r *ringEnd) release() {
	l := r.conn.loop
	l.rings.polled = slices.DeleteFunc(l.rings.polled, func(polled *ringEnd) bool { return polled == r })
	l.statistics.RingCount--
	r.Unmap()
}

// IsLocal implements stream.LocalityReporter.
func (c *conn) IsLocal() bool { return c.ring != nil }

// readBytes makes one read of the socket or the ring.
func (c *conn) readBytes(buffer []byte) (int, error) {
	if c.ring != nil {
		return c.ring.read(buffer)
	}
	byteCount, err := readSocket(c.descriptor, buffer)
	c.loop.statistics.ReadCount++
	c.loop.statistics.ReadBytes += uint64(byteCount)
	return byteCount, err
}

// writeVectors makes one write to the socket or the ring.
func (c *conn) writeVectors(vectors [][]byte) (int, error) {
	if c.ring != nil {
		return c.ring.write(vectors)
	}
	byteCount, err := writeSocket(c.descriptor, vectors)
	c.loop.statistics.WriteCount++
	c.loop.statistics.WrittenBytes += uint64(byteCount)
	return byteCount, err
}
