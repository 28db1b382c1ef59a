package eventloop

import (
	"net/netip"
	"time"

	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// bufferSlack is the room beyond sizeHint that stream.Conn.Buffer promises.
const bufferSlack = 256

// conn is an established connection. It implements stream.Conn and scheduler.Socket. The fields that each message
// needs come first, and share two cache lines.
type conn struct {
	loop *Loop
	// codec is nil unless the connection uses TLS or WebSocket.
	codec *codec
	// closing is set from the decision to close on, and closed once the descriptor is released.
	closing, closed bool
	isPeer          bool
	// isReset is set once a write has found that the client is gone. Later writes discard their bytes.
	isReset bool
	// isDrainRequested means that a HandleDrain call is pending; resumed, that HandleData must be called with unconsumed.
	isDrainRequested, resumed bool
	paused                    bool
	// readable is set while the socket may hold bytes.
	readable bool
	queue    sendQueue
	flow     scheduler.Flow
	// ring is nil unless the connection is a link within the host.
	ring       *ringEnd
	descriptor int

	handler stream.Handler
	// unconsumed holds received bytes that the handler has not consumed, or is nil.
	unconsumed *chunk
	// chargedInputBytes is the capacity of unconsumed, as the owner of queue knows it.
	chargedInputBytes int32
	// isBulk is set if the last read of a client had bulkReadBytes.
	isBulk bool
	hungUp bool
	// The connection is in each of the loop's queues at most once.
	inReadQueue, inNotifyQueue bool

	// listener is nil unless a handshake preceded the connection.
	listener *Listener
	closeErr error
	remote   netip.AddrPort
	// handshakeStartedAt is the time of the accept if a handshake preceded the connection, and otherwise 0.
	handshakeStartedAt time.Duration
	// abandonedBytes counts the committed bytes that were discarded after a reset or the close, or were unacknowledged
	// at the close.
	abandonedBytes int
	// The socket's SO_LINGER is 0 while one of these is set.
	resetsOnClose, resetsOnCrash bool
	// isAnonymous is the value of stream.SetAnonymous.
	isAnonymous bool
	// inputMillis is the time of the latest event that announced input while isInputPostponable. It may wrap.
	isInputPostponable bool
	inputMillis        uint32
}

// startConnection gives a connection, whose descriptor the loop watches, to the machine.
func (l *Loop) startConnection(c *conn, accept stream.Acceptor) {
	c.flow.Socket = c
	c.startHandler(accept)
	c.locateColdState()
	if c.codec != nil {
		// The handshake may have read past its end, and no event announces those bytes.
		c.receive(c.codec.takeReadAhead())
	}
}

func (c *conn) startHandler(accept stream.Acceptor) {
	c.handler = accept(c)
	owner, _ := c.handler.(stream.BufferOwner)
	c.queue.setOwner(owner)
	if c.codec != nil {
		c.codec.encoded.setOwner(owner)
	}
}

func (c *conn) Buffer(sizeHint int) []byte {
	if c.closing {
		return c.loop.writer.getScratch(sizeHint + bufferSlack)
	}
	c.prefetchWrite()
	return c.queue.reserve(sizeHint + bufferSlack)
}

func (c *conn) Commit(buffer []byte, urgency stream.Urgency) {
	if c.closing {
		c.abandonedBytes += len(buffer)
		return
	}
	c.queue.commit(buffer)
	c.loop.scheduler.ScheduleWrite(&c.flow, urgency)
}

func (c *conn) CountQueuedBytes() int {
	if c.codec != nil {
		return c.queue.byteCount + c.codec.encoded.byteCount
	}
	return c.queue.byteCount
}

func (c *conn) CountCommittedBytes() uint64 {
	return c.queue.discardedBytes + uint64(c.queue.byteCount)
}

func (c *conn) CountUnacknowledgedBytes() int {
	if c.closed {
		return c.abandonedBytes
	}
	if c.ring != nil {
		return c.CountQueuedBytes() + c.ring.CountUnreadBytes()
	}
	if c.codec != nil && !c.isPeer && !c.isReset {
		return c.abandonedBytes + c.queue.byteCount + c.codec.countUnacknowledgedPlaintext(c.descriptor)
	}
	return c.abandonedBytes + c.CountQueuedBytes() + countKernelSendBytes(c.descriptor)
}

func (c *conn) CountUnsentBytes() int {
	if c.closed || c.ring != nil {
		return c.CountUnacknowledgedBytes()
	}
	return c.CountQueuedBytes() + countKernelUnsentBytes(c.descriptor)
}

func (c *conn) NotifyWhenDrained() {
	c.isDrainRequested = true
	if c.CountQueuedBytes() == 0 {
		c.scheduleNotification()
	}
}

func (c *conn) SetReadPaused(paused bool) {
	if c.paused && !paused {
		c.resumed = true
		c.scheduleNotification()
	}
	c.paused = paused
}

func (c *conn) Close() { c.closeWithError(nil) }

func (c *conn) GetRemoteAddress() string {
	if c.ring != nil {
		return "ring"
	}
	return c.remote.String()
}

func (c *conn) shutDown() { c.closeWithError(ErrLoopStopped) }

func (c *conn) closeWithError(err error) {
	if !c.closing {
		c.closing, c.closeErr = true, err
		c.scheduleNotification()
	}
}

func (c *conn) handleEvents(ready events) {
	if ready&eventWritable != 0 {
		c.loop.scheduler.Unblock(&c.flow)
	}
	if ready&eventReadable != 0 {
		c.readable = true
		c.hungUp = c.hungUp || ready&eventHangUp != 0
		if !c.postponeRead() {
			c.scheduleRead()
		}
	}
}

func (c *conn) scheduleNotification() {
	if !c.inNotifyQueue && !c.closed {
		c.inNotifyQueue = true
		c.loop.notified.Push(c)
	}
}

// notifyHandlers makes the handler calls that were requested from inside the machine or by a write.
// Calls that these request in turn wait for the next iteration.
func (l *Loop) notifyHandlers() {
	if l.notified.Len() == 0 {
		return
	}
	sliceEnd := l.readTime() + notifySlice
	for remaining := l.notified.Len(); remaining > 0; remaining-- {
		l.notified.Pop().notifyHandler()
		if l.readTime() >= sliceEnd {
			return
		}
	}
}

func (c *conn) notifyHandler() {
	c.inNotifyQueue = false
	if c.closing {
		c.release()
		c.handler.HandleClose(c.closeErr)
		return
	}
	if c.resumed {
		c.resumed = false
		c.offerUnconsumed()
		c.closeIfInputEnded()
		c.scheduleRead()
	}
	if c.isDrainRequested && !c.closing && c.CountQueuedBytes() == 0 {
		c.isDrainRequested = false
		c.handler.HandleDrain()
	}
}

// release writes what the kernel accepts, closes the socket and returns the buffers to their pools.
func (c *conn) release() {
	c.abandonedBytes = c.CountUnacknowledgedBytes()
	c.SetResetOnCrash(false)
	c.closed = true
	c.writeUntilBlocked()
	if c.codec != nil {
		if c.CountQueuedBytes() == 0 {
			c.codec.encodeClose()
			c.writeUntilBlocked()
		}
		c.codec.encoded.clear()
	}
	if c.closeErr == nil {
		discardInput(c.descriptor, c.loop.reader.buffer[:])
	}
	c.loop.closeDescriptor(c.descriptor)
	if c.ring != nil {
		c.ring.release()
	}
	c.queue.clear()
	if c.unconsumed != nil {
		releaseChunk(c.unconsumed)
		c.setUnconsumed(nil)
	}
	if !c.isPeer {
		c.loop.statistics.ClientConnectionCount--
	}
}
