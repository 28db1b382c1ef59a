// Package stream is the boundary between the sans-I/O tiers and their driver: the socket event loop
// in production, the simulator in tests.
//
// A driver calls every Handler, Machine and Job method from one goroutine, never from inside a Conn or
// Network method, so a tier needs no lock and is never re-entered.
package stream

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Never is the deadline of a Machine that has no timer.
const Never time.Duration = math.MaxInt64

// Urgency tells the driver how long queued bytes may wait for more bytes to share their packet.
// Bytes on one connection always leave in order, at the highest urgency among them.
type Urgency int8

const (
	// Held is for bytes that cause no write. Their owner later commits with another urgency, if need be no bytes.
	Held Urgency = iota - 1
	// Deferred is for bytes that no delivery waits for, such as acknowledgments. They leave at once
	// on an idle node and may wait a few milliseconds on a busy one.
	Deferred
	// Normal is for deliveries to clients. They belong to the Class of the Job that commits them, or to Delivery.
	Normal
	// Immediate is for peer links. They are written first in each loop iteration.
	Immediate
)

// Conn is one ordered byte stream. Its send queue is unbounded: the tier that writes to it checks
// QueuedBytes and states the overflow policy. After Close or HandleClose, writes are discarded.
type Conn interface {
	// Buffer returns the tail of the send queue with room for at least sizeHint+256 more bytes. The
	// caller appends to it and passes the result to Commit before any other call to the driver.
	Buffer(sizeHint int) []byte
	// Commit queues the bytes that the caller appended to the slice returned by Buffer.
	Commit(buffer []byte, urgency Urgency)
	// CountQueuedBytes returns the number of committed bytes that the kernel has not accepted yet.
	CountQueuedBytes() int
	// CountCommittedBytes returns the total since the start of the connection.
	CountCommittedBytes() uint64
	// CountUnacknowledgedBytes returns the number of committed bytes that the other end's TCP has not acknowledged. A
	// client's TLS record or WebSocket frame counts whole. It costs a system call, and keeps its value after a close.
	CountUnacknowledgedBytes() int
	// CountUnsentBytes returns CountQueuedBytes plus the bytes that TCP has yet to transmit for the first time,
	// including their TLS and WebSocket framing. It costs a system call.
	CountUnsentBytes() int
	// NotifyWhenDrained requests one HandleDrain call once QueuedBytes is zero.
	NotifyWhenDrained()
	// SetReadPaused stops or restarts HandleData calls. On restart, unconsumed bytes are offered again.
	SetReadPaused(paused bool)
	// Close writes what the kernel accepts at once and closes. HandleClose follows with a nil error.
	Close()
	// GetRemoteAddress returns the other end's host and port, for logs.
	GetRemoteAddress() string
}

// SocketDescriber is a Conn that has an operating system's socket.
type SocketDescriber interface {
	// DescribeSocket returns the byte counts, queues and TCP state as key=value pairs, for logs. It costs
	// system calls, and returns "" in HandleClose.
	DescribeSocket() string
}

// LocalityReporter is a Conn that may stay within the host.
type LocalityReporter interface {
	// IsLocal reports whether the bytes pass through shared memory instead of the network.
	IsLocal() bool
}

// IsLocal reports whether conn stays within the host.
func IsLocal(conn Conn) bool {
	reporter, canReport := conn.(LocalityReporter)
	return canReport && reporter.IsLocal()
}

// Handler receives the events of one Conn.
type Handler interface {
	// HandleData receives all unconsumed bytes and returns how many it consumed; the rest is offered
	// again with the next bytes. data is valid only during the call, in which the handler may modify
	// it. The handler enforces its frame size limit, which bounds the driver's buffer.
	HandleData(data []byte) (consumedBytes int)
	// HandleDrain answers NotifyWhenDrained.
	HandleDrain()
	// HandleClose is the last call, made exactly once.
	HandleClose(err error)
}

// Acceptor creates the Handler of a new connection. It may write to conn.
type Acceptor func(conn Conn) Handler

// Pacing lets more frames share a packet and a wake-up while the network queues. The zero value ends it.
type Pacing struct {
	// DeliveryInterval spaces the writes to busy clients. The driver may shorten it.
	DeliveryInterval time.Duration
	// IterationInterval spaces the iterations of an event loop.
	IterationInterval time.Duration
}

// ErrRefused marks a failure of Network.DialPeer at a reachable machine: no process listens at the address, or it is
// starting or has too many handshakes.
var ErrRefused = errors.New("connection refused")

// ErrNoListener is the ErrRefused of an address at which no process listens.
var ErrNoListener = fmt.Errorf("%w: no process listens", ErrRefused)

// Network is what a tier can ask of its driver.
type Network interface {
	// DialPeer opens a link connection to a node. Later, exactly one of accept and fail is called.
	DialPeer(address string, accept Acceptor, fail func(err error))
	// SetPacing passes the driver's part of the links' pacer.
	SetPacing(pacing Pacing)
	// Offload runs work on another goroutine and then done on the driver's.
	Offload(work, done func())
	// Schedule runs the steps of job until one reports no more work. It does nothing if job is scheduled.
	Schedule(job *Job)
}

// Machine is the state machine that a driver runs.
type Machine interface {
	// Poll runs once per loop iteration, after the reads and before the writes. It returns the Clock
	// time by which it must run again; a time that is not in the future means more work is ready.
	Poll() (deadline time.Duration)
}
