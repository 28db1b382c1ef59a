package simnet

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	maxSegmentBytes = 64 << 10
	// releasedByte overwrites bytes that a handler must no longer refer to.
	releasedByte = 0xdb
)

// segment is a run of bytes in transit; one without bytes ends the stream.
type segment struct {
	byteCount int
	arrivesAt time.Duration
}

// conn is one end of a connection. It implements stream.Conn and scheduler.Socket.
type conn struct {
	process *Process
	peer    *conn
	handler stream.Handler
	isRing  bool
	flow    scheduler.Flow
	window  congestionWindow
	// isFromClient marks the server's end of a client's connection.
	isFromClient bool
	// dialedAt is the World's time at which the dial began.
	dialedAt time.Duration

	// queue holds the bytes that the kernel has not accepted.
	queue        []byte
	notifyDrain  bool
	hasSentEnd   bool
	isClosed     bool
	isReleased   bool
	isReadPaused bool
	// isAwaitingArrival is set if congestion has prevented the latest write.
	isAwaitingArrival bool
	// unacknowledgedBytes were committed and have not reached an open connection.
	unacknowledgedBytes int
	committedBytes      uint64

	// input holds, in this order, bytes offered but not consumed, bytes that arrived, and segments.
	input                      []byte
	offeredBytes, arrivedBytes int
	segments                   []segment
	isReceiving                bool
	mustOfferAgain             bool
	hasReceivedEnd             bool
	isReadScheduled            bool
	// chargedBytes is what a handler that is a stream.BufferOwner has been charged.
	chargedBytes int
	// receive is receiveSegment, bound once.
	receive func()
}

func (c *conn) open(accept stream.Acceptor) {
	c.receive, c.flow.Socket = c.receiveSegment, c
	c.process.conns = append(c.process.conns, c)
	c.process.Call(func() { c.handler = accept(c) })
}

func (c *conn) Buffer(sizeHint int) []byte { return slices.Grow(c.queue, sizeHint+256) }

func (c *conn) Commit(buffer []byte, urgency stream.Urgency) {
	c.unacknowledgedBytes += len(buffer) - len(c.queue)
	c.committedBytes += uint64(len(buffer) - len(c.queue))
	if c.isClosed {
		return
	}
	c.queue = buffer
	c.chargeBuffers()
	c.process.scheduler.ScheduleWrite(&c.flow, urgency)
}

// chargeBuffers reports the change of the send queue and of the unconsumed bytes.
func (c *conn) chargeBuffers() {
	heldBytes := len(c.queue) + c.offeredBytes
	if c.isClosed {
		heldBytes = 0
	}
	if owner, isOwner := c.handler.(stream.BufferOwner); isOwner && heldBytes != c.chargedBytes {
		owner.ChargeBuffers(heldBytes-c.chargedBytes, heldBytes-c.chargedBytes)
		c.chargedBytes = heldBytes
	}
}

func (c *conn) CountQueuedBytes() int { return len(c.queue) }

func (c *conn) CountCommittedBytes() uint64 { return c.committedBytes }

func (c *conn) CountUnacknowledgedBytes() int { return c.unacknowledgedBytes }

func (c *conn) CountUnsentBytes() int { return len(c.queue) }

func (c *conn) NotifyWhenDrained() {
	c.notifyDrain = true
	c.process.wake(0)
}

func (c *conn) SetReadPaused(paused bool) {
	if c.isReadPaused && !paused {
		c.mustOfferAgain = true
		c.process.wake(0)
	}
	c.isReadPaused = paused
}

func (c *conn) Close() {
	if !c.isClosed {
		c.flush()
		c.discardUnsentSegments()
		c.sendEnd()
		c.isClosed, c.queue = true, nil
		c.chargeBuffers()
		c.process.wake(0)
	}
}

func (c *conn) GetRemoteAddress() string { return c.peer.process.Address }

// GetRequestAge implements stream.RequestAgeReporter.
func (c *conn) GetRequestAge() time.Duration { return c.process.world.now - c.dialedAt }

// HasPeerClosed implements stream.RequestAgeReporter.
func (c *conn) HasPeerClosed() bool { return c.hasReceivedEnd }

func (c *conn) hasInput() bool {
	hasBytesToOffer := c.arrivedBytes > c.offeredBytes || c.mustOfferAgain && c.arrivedBytes > 0
	return hasBytesToOffer && !c.isClosed && !c.isReadPaused
}

// ReadOnce implements scheduler.Socket.
func (c *conn) ReadOnce() {
	c.isReadScheduled = false
	if !c.hasInput() {
		return
	}
	if c.mustDeferRead() {
		c.process.wake(0)
		return
	}
	if c.isFromClient {
		c.flow.RecordClientRead(false)
	}
	readBytes := c.chargeRead()
	c.mustOfferAgain = false
	c.releaseInput(readBytes, c.handler.HandleData(c.input[:readBytes:readBytes]))
	if c.arrivedBytes > c.offeredBytes {
		c.process.wake(0)
	}
	c.unblockSender()
}

func (c *conn) unblockSender() {
	if sender := c.peer; sender.flow.IsBlocked {
		sender.process.scheduler.Unblock(&sender.flow)
		sender.process.wake(0)
	}
}

// dispatchEvents calls the handler.
func (c *conn) dispatchEvents() {
	if c.isReadScheduled {
		return
	}
	if c.isFromClient && c.flow.IsOpening() && c.hasInput() {
		c.isReadScheduled = true
		c.process.scheduler.ScheduleRead(&c.flow)
		return
	}
	c.ReadOnce()
	switch {
	case c.isClosed:
		c.isReleased = true
		c.handler.HandleClose(nil)
	case c.hasReceivedEnd && c.arrivedBytes > c.offeredBytes && !c.isReadPaused: // The end follows the unread bytes.
	case c.hasReceivedEnd && (!c.isReadPaused || c.hasFailedWrite()):
		c.sendEnd()
		c.isClosed, c.isReleased, c.queue = true, true, nil
		c.chargeBuffers()
		c.handler.HandleClose(io.EOF)
	case c.notifyDrain && len(c.queue) == 0:
		c.notifyDrain = false
		c.handler.HandleDrain()
	}
}

// hasFailedWrite takes a connection whose other end has closed. The event loop still reads a client's last requests
// after that, so only a client's output that can never leave counts.
func (c *conn) hasFailedWrite() bool {
	return len(c.queue) > 0 && (!c.isFromClient || c.flow.IsBlocked)
}

func (c *conn) releaseInput(readBytes, consumedBytes int) {
	c.arrivedBytes -= consumedBytes
	c.offeredBytes = readBytes - consumedBytes
	c.chargeBuffers()
	if consumedBytes == 0 {
		return
	}
	c.process.busyPollCount = 0
	remainingBytes := copy(c.input, c.input[consumedBytes:])
	released := c.input[remainingBytes:]
	released[0] = releasedByte
	for filled := 1; filled < len(released); filled *= 2 {
		copy(released[filled:], released[:filled])
	}
	c.input = c.input[:remainingBytes]
}

func (c *conn) getFreeWindow() int {
	windowBytes := c.process.world.Conditions.WindowBytes
	if c.isRing {
		windowBytes = min(windowBytes, ringBytes)
	}
	return windowBytes - (len(c.peer.input) - c.peer.offeredBytes)
}

// WriteOnce implements scheduler.Socket.
func (c *conn) WriteOnce() (hasQueuedBytes bool) {
	c.isAwaitingArrival = c.isCongested()
	if !c.isAwaitingArrival {
		c.flush()
	}
	c.chargeBuffers()
	c.flow.IsBlocked = len(c.queue) > 0
	if c.notifyDrain && len(c.queue) == 0 {
		c.process.wake(0)
	}
	return len(c.queue) > 0
}

func (c *conn) flush() {
	p, w := c.process, c.process.world
	writtenBytes := c.limitWrite(min(len(c.queue), c.getFreeWindow()))
	if writtenBytes <= 0 || c.hasSentEnd {
		return
	}
	p.busyPollCount = 0
	writeCost := w.Conditions.WriteCost
	if c.isRing {
		writeCost = min(writeCost, ringLatency)
	}
	writtenAt := p.spendTime(writeCost)
	w.addToTrace(c.queue[:writtenBytes])
	c.peer.input = append(c.peer.input, c.queue[:writtenBytes]...)
	if writtenBytes == len(c.queue) {
		c.queue = c.queue[:0]
	} else {
		c.queue = c.queue[writtenBytes:]
	}
	if c.isRing {
		c.peer.addSegment(segment{byteCount: writtenBytes, arrivesAt: writtenAt + ringLatency})
		return
	}
	w.recordHostTraffic(p.Address, c.peer.process.Address, writtenBytes)
	for remainingBytes := writtenBytes; remainingBytes > 0; {
		byteCount := min(remainingBytes, cmp.Or(p.Output.PacketBytes, maxSegmentBytes))
		if w.random.Float64() < w.Conditions.SplitProbability {
			byteCount = 1 + w.random.IntN(byteCount)
		}
		p.sendableAt = max(p.sendableAt, writtenAt)
		if rate := w.Conditions.BytesPerSecond; rate > 0 {
			p.sendableAt += time.Duration(byteCount) * time.Second / time.Duration(rate)
		}
		delay := w.drawDelay()
		if maxDelay := p.MaxQueueingDelay + c.peer.process.MaxQueueingDelay; maxDelay > 0 {
			delay += w.DrawDuration(maxDelay)
		}
		passedAt := c.passBottlenecks(c.passInterfaces(c.passWindow(p.sendableAt), byteCount), byteCount)
		c.peer.addSegment(segment{byteCount: byteCount, arrivesAt: passedAt + delay})
		remainingBytes -= byteCount
	}
}

func (c *conn) sendEnd() {
	if w := c.process.world; !c.hasSentEnd {
		c.hasSentEnd = true
		c.peer.addSegment(segment{arrivesAt: w.now + w.drawDelay() + c.process.Output.getControlDelay()})
	}
}

func (c *conn) addSegment(s segment) {
	c.segments = append(c.segments, s)
	if w := c.process.world; !c.isReceiving {
		c.isReceiving = true
		w.Schedule(s.arrivesAt-w.now, c.receive)
	}
}

// dropSegments loses a random suffix of the bytes that are in transit to c.
func (c *conn) dropSegments() {
	c.segments = c.segments[:c.process.world.random.IntN(len(c.segments)+1)]
	keptBytes := c.arrivedBytes
	for _, s := range c.segments {
		keptBytes += s.byteCount
	}
	c.input = c.input[:keptBytes]
	c.peer.hasSentEnd = false
}

// receiveSegment runs while isReceiving, each time that the first segment is due.
func (c *conn) receiveSegment() {
	p, w := c.process, c.process.world
	if len(c.segments) > 0 && w.IsBlocked(c.peer.process.Address, p.Address) {
		w.stalled = append(w.stalled, c)
		return
	}
	count := 0
	for ; count < len(c.segments) && c.segments[count].arrivesAt <= w.now; count++ {
		c.arrivedBytes += c.segments[count].byteCount
		if !c.isClosed && !c.peer.isClosed {
			c.peer.unacknowledgedBytes -= c.segments[count].byteCount
		}
		c.hasReceivedEnd = c.hasReceivedEnd || c.segments[count].byteCount == 0
	}
	c.segments = slices.Delete(c.segments, 0, count)
	c.isReceiving = len(c.segments) > 0
	if c.isReceiving {
		w.Schedule(c.segments[0].arrivesAt-w.now, c.receive)
	}
	if c.peer.isAwaitingArrival && !c.peer.isClosed && !c.peer.isCongested() {
		c.unblockSender()
	}
	if !c.isClosed {
		p.wake(0)
	} else if !w.processes[p.Address].isPoweredOff {
		c.sendEnd()
	}
}
