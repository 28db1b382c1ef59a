package eventloop

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/pires/go-proxyproto"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// maxHandshakeBytes limits what a client may send before its handshake is complete.
	maxHandshakeBytes = 64 << 10
	// A handshake that has read more than largeHandshakeBytes holds several times the memory of a connection. One may wait
	// for each connectionsPerLargeHandshake of the connection limit, and a further one is closed.
	largeHandshakeBytes          = 8 << 10
	connectionsPerLargeHandshake = 16
)

// handshakeScheduler paces client handshakes so that a reconnect storm cannot stall delivery.
//
// A handshake runs on its own goroutine, but only in steps that the loop grants. A step lasts until
// the socket is not ready, so it never blocks, and a silent client holds up nobody. The pacer decides
// how many steps an iteration grants.
type handshakeScheduler struct {
	queue handshakeQueue
	// byDeadline holds every handshake until it reaches the front, finished or not.
	byDeadline fifo.Queue[*handshake]
	// grantedCount and grantedTime are the number and the charges of the steps that the latest iteration has granted.
	grantedCount int
	grantedTime  time.Duration
	// largeCount counts the unfinished handshakes with isLarge.
	largeCount int
	pacer      handshakePacer
	evictions  evictionQueues
}

// handshake is a client connection before the machine knows of it. The loop owns its fields,
// except that the goroutine owns those of socket, and the descriptor, during a step.
type handshake struct {
	loop     *Loop
	listener *Listener
	deadline time.Duration
	// queuedAt is the time at which the latest step was requested, and charge its estimated duration.
	queuedAt, charge time.Duration
	socket           *handshakeSocket // Nil until the first step and after the last.

	descriptor int
	remote     netip.AddrPort
	// ready is set if the socket has had an event since the last step began.
	ready                    bool
	hungUp, isClosedByClient bool
	queued, running, expired bool
	finished, isLarge        bool
	// isAnswered is set once the server has written, which follows the expensive part of a TLS handshake.
	isAnswered bool
	evictionState
}

func (l *Loop) beginHandshake(listener *Listener, descriptor int, remote netip.AddrPort) error {
	h := &handshake{loop: l, listener: listener, descriptor: descriptor, remote: remote, deadline: l.clock.Now + l.config.HandshakeTimeout}
	if err := l.watch(descriptor, h); err != nil {
		return err
	}
	l.handshakes.byDeadline.Push(h)
	l.addEvictionCandidate(h)
	return nil
}

func (h *handshake) handleEvents(ready events) {
	// The client speaks first, so a silent one costs no goroutine.
	h.ready = h.ready || h.socket != nil || ready&eventReadable != 0
	h.hungUp = h.hungUp || ready&eventHangUp != 0
	if !h.isClosedByClient && ready&eventClosed != 0 {
		h.isClosedByClient = true
		// An abandoned handshake leaves the backlog at once, since its socket counts against the connection limit.
		h.queued = h.queued && !h.isAbandoned()
	}
	h.scheduleStep()
}

// isAbandoned reports whether the client has closed too early for the handshake to succeed.
func (h *handshake) isAbandoned() bool {
	return h.isClosedByClient && !h.isAnswered && h.listener.config.TLS != nil
}

func (h *handshake) scheduleStep() {
	if !h.ready || h.queued || h.running {
		return
	}
	h.queued, h.queuedAt = true, h.loop.clock.Now
	h.loop.handshakes.queue.push(h)
}

// runHandshakes expires handshakes, grants steps, and returns the time by which it must run again.
// hasBacklog means that the next iteration starts at once, and has other work.
func (l *Loop) runHandshakes(hasBacklog bool) time.Duration {
	s := &l.handshakes
	s.grantedCount, s.grantedTime = 0, 0
	l.findEvictionQueue()
	for s.byDeadline.Len() > 0 && (s.byDeadline.Get(0).finished || s.byDeadline.Get(0).deadline <= l.clock.Now) {
		h := s.byDeadline.Pop()
		h.expired = true
		if !h.finished && !h.running {
			h.fail(os.ErrDeadlineExceeded)
			return 0 // Closing a socket is as slow as a write, so a mass timeout is paced too.
		}
	}
	deadline := stream.Never
	if s.byDeadline.Len() > 0 {
		deadline = s.byDeadline.Get(0).deadline
	}
	if !s.queue.isEmpty() {
		deadline = min(deadline, l.grantSteps(hasBacklog))
	}
	return deadline
}

// grantSteps returns the time by which it must run again.
func (l *Loop) grantSteps(hasBacklog bool) time.Duration {
	s, processorCount := &l.handshakes, runtime.GOMAXPROCS(0)
	if s.queue.phones.isOverdue(l.clock.Now) {
		l.clock.HandshakeBacklogAt = l.clock.Now
	}
	if processorCount == 1 {
		// A collector that is marking needs the idle time, and the handshakes' garbage keeps it busy.
		s.pacer.addCredit(l.readTime(), hasBacklog || l.marking.checkMarking(l.clock.Now))
	} else {
		// Neither the steps nor most of the marking take the loop's time.
		s.pacer.credit, s.pacer.updatedAt = maxStepTurn, l.clock.Now
	}
	for !s.queue.isEmpty() && !s.pacer.isAtLimit(processorCount) {
		if s.pacer.credit <= 0 {
			return s.pacer.getCreditTime()
		}
		h := s.queue.pop(l.clock.Now)
		switch {
		case h.finished:
		case h.isAbandoned():
			h.fail(io.EOF)
			s.pacer.credit -= closeCharge
		default:
			h.grantStep()
		}
	}
	return stream.Never // The end of a step wakes the loop.
}

func (h *handshake) grantStep() {
	s := &h.loop.handshakes
	h.queued, h.ready, h.running = false, false, true
	h.charge = s.pacer.chargeStep(h.isAnswered)
	s.grantedCount++
	s.grantedTime += h.charge
	if h.socket != nil {
		h.socket.steps <- struct{}{}
		return
	}
	socket := &handshakeSocket{handshake: h, steps: make(chan struct{}, 1)}
	h.socket = socket
	h.loop.goroutines.Go(func() {
		socket.stepStartedAt = h.loop.readTime()
		growStack()
		c := &conn{loop: h.loop, listener: h.listener, descriptor: h.descriptor, remote: h.remote}
		err := h.listener.negotiate(c, socket)
		if !socket.aborted {
			duration := h.loop.readTime() - socket.stepStartedAt
			h.loop.Post(func() { h.finish(c, err, duration) })
		}
	})
}

func (h *handshake) endStep(duration time.Duration) {
	h.running = false
	h.loop.handshakes.pacer.recordStep(h.isAnswered, h.charge, duration)
}

// suspend runs when a step has ended because the socket was not ready. countedBytes is what the handshake has read
// toward largeHandshakeBytes. The arguments are copies: the goroutine continues without a step when the loop closes.
func (h *handshake) suspend(countedBytes int, isAnswered bool, duration time.Duration) {
	h.endStep(duration)
	h.isAnswered = isAnswered
	s := &h.loop.handshakes
	if !h.finished && !h.isLarge && countedBytes > largeHandshakeBytes {
		h.isLarge = true
		s.largeCount++
	}
	switch maxLargeCount := max(h.loop.statistics.MaxClientConnections/connectionsPerLargeHandshake, 1); {
	case h.expired:
		h.fail(os.ErrDeadlineExceeded)
	case h.isLarge && s.largeCount > maxLargeCount:
		h.fail(fmt.Errorf("%d other handshakes above %d bytes are unfinished", maxLargeCount, largeHandshakeBytes))
	default:
		h.loop.addEvictionCandidate(h)
		h.scheduleStep()
	}
}

func (h *handshake) markFinished() {
	if h.isLarge {
		h.loop.handshakes.largeCount--
	}
	h.finished, h.isLarge, h.socket = true, false, nil
}

// finish runs when the goroutine has ended.
func (h *handshake) finish(c *conn, err error, duration time.Duration) {
	h.endStep(duration)
	if err != nil {
		h.fail(err)
		return
	}
	h.markFinished()
	h.loop.watchers[h.descriptor], h.conn = c, c
	h.loop.addEvictionCandidate(h)
	c.readable, c.hungUp, c.handshakeStartedAt = true, h.hungUp, h.deadline-h.loop.config.HandshakeTimeout
	c.flow.IsService = h.listener.config.IsForServices
	h.loop.startConnection(c, h.listener.accept)
	if c.codec.tls == nil && c.codec.websocket == nil {
		c.codec = nil // It only carried the bytes behind the PROXY header.
	}
	// The start of an HTTP request may be all that the client has sent.
	if !c.closing {
		c.offerUnconsumed()
	}
	c.scheduleRead()
}

func (h *handshake) fail(err error) {
	h.loop.statistics.HandshakeFailureCount++
	h.loop.logger.Debug("client handshake failed", "remote_address", h.remote, "error", err)
	h.loop.logRefusedUpgrade(h.remote, err)
	discardInput(h.descriptor, h.loop.reader.buffer[:])
	h.shutDown()
}

func (h *handshake) shutDown() {
	if h.socket != nil {
		close(h.socket.steps)
	}
	h.markFinished()
	h.loop.closeDescriptor(h.descriptor)
	h.loop.statistics.ClientConnectionCount--
}

// handshakeSocket gives a handshake's goroutine blocking I/O on the non-blocking socket.
type handshakeSocket struct {
	handshake *handshake
	// steps receives a value for each step, and is closed to abort the handshake.
	steps         chan struct{}
	stepStartedAt time.Duration
	readBytes     int
	// exemptBytes do not count toward largeHandshakeBytes.
	exemptBytes int
	hasWritten  bool
	// aborted is set once the descriptor may be closed, or belong to another connection.
	aborted bool
}

var errHandshakeAborted = errors.New("handshake aborted")

func (s *handshakeSocket) waitForStep() {
	loop := s.handshake.loop
	countedBytes, hasWritten := s.readBytes-s.exemptBytes, s.hasWritten
	duration := loop.readTime() - s.stepStartedAt
	loop.Post(func() { s.handshake.suspend(countedBytes, hasWritten, duration) })
	select {
	case _, granted := <-s.steps:
		s.aborted, s.stepStartedAt = !granted, loop.readTime()
	case <-loop.lifetime.Done():
		s.aborted = true
	}
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	if s.readBytes >= maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
	}
	for ; !s.aborted; s.waitForStep() {
		byteCount, err := readSocket(s.handshake.descriptor, buffer)
		s.readBytes += byteCount
		if byteCount == 0 && err == nil {
			return 0, io.EOF
		}
		if !isRetryable(err) {
			return byteCount, err
		}
	}
	return 0, errHandshakeAborted
}

func (s *handshakeSocket) Write(data []byte) (int, error) {
	s.hasWritten = true
	writtenBytes := 0
	for writtenBytes < len(data) {
		if s.aborted {
			return writtenBytes, errHandshakeAborted
		}
		byteCount, err := writeSocket(s.handshake.descriptor, [][]byte{data[writtenBytes:]})
		writtenBytes += byteCount
		if isRetryable(err) {
			s.waitForStep()
		} else if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// negotiate runs the listener's handshakes on raw and records their outcome in c.
func (s *Listener) negotiate(c *conn, raw *handshakeSocket) error {
	var socket io.ReadWriter = raw
	var buffered *bufio.Reader
	if s.config.ProxyProtocol {
		buffered = bufio.NewReader(socket)
		header, err := proxyproto.Read(buffered)
		if err != nil {
			return fmt.Errorf("PROXY header: %w", err)
		}
		if source, _, ok := header.TCPAddrs(); ok && header.Command.IsProxy() {
			c.remote = getAddrPort(source)
		}
		socket = struct {
			io.Reader
			io.Writer
		}{buffered, socket}
	}
	c.codec = newCodec(socket)
	if s.config.TLS != nil {
		c.codec.tls = tls.Server(&c.codec.records, s.config.TLS)
		// The loop enforces the timeout and aborts the socket, so no context is needed.
		if err := c.codec.tls.Handshake(); err != nil {
			return fmt.Errorf("TLS handshake: %w", err)
		}
		socket = c.codec.tls
		if raw.readBytes > largeHandshakeBytes {
			c.codec.handshakeBytes = 2 * raw.readBytes // One buffer has the records, and one the messages.
		}
	}
	if s.config.WebSocket != nil {
		if err := s.negotiateWebSocket(c, socket, raw); err != nil {
			return err
		}
	}
	if buffered != nil {
		c.codec.records.input, _ = buffered.Peek(buffered.Buffered())
	}
	return nil
}

// CountHandshakeBytes implements stream.CountHandshakeBytes.
func (c *conn) CountHandshakeBytes() int {
	if c.codec == nil {
		return 0
	}
	return c.codec.handshakeBytes
}
