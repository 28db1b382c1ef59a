package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Session is all that a tier sees of another node, whatever carries the bytes. It delivers frames in
// order and without loss until it ends, and both ends notice its end. After that, writes are discarded.
//
// A new session with the same node is a different value, so tiers compare Sessions and use them as map keys.
type Session interface {
	// GetInfo describes the node at the other end. The caller must not modify the result.
	GetInfo() *wire.NodeInfo
	// GetVersion returns the peer protocol version that both ends speak.
	GetVersion() int

	// Buffer returns the tail of the send queue, as stream.Conn.Buffer does.
	Buffer(sizeHint int) []byte
	// Commit queues the whole frames that the caller appended to the result of Buffer.
	Commit(buffer []byte, urgency stream.Urgency)
	// Send queues a small frame for an immediate write. frame escapes to the heap, so the message path
	// uses Buffer and Commit.
	Send(frame Frame)
	// CountQueuedBytes returns the size of the send queue. The queue has no limit, so each sender checks it.
	CountQueuedBytes() int
	// HasCatchUpCredit limits the bytes of RecordCatchUp that are in flight in a congested network (window.go).
	HasCatchUpCredit() bool
	RecordCatchUp(byteCount int)
	// HasBacklog and CountSpareBytes limit the frames that nothing waits for. RecordCatchUp lowers the latter, which
	// is math.MaxInt unless one end is short of capacity.
	HasBacklog() bool
	CountSpareBytes() int
	// CountPacedBytes is at least CountSpareBytes, and permits a short queue during a backlog too.
	CountPacedBytes() int

	// HasQueue reports whether frames have recently begun to wait longer than on the sessions with most other hosts.
	HasQueue() bool
	// EstimateRoundTrip returns the current round trip, which includes the queues.
	EstimateRoundTrip() time.Duration

	// GetMaxFrameAge bounds the time that the frame being dispatched has spent in transit.
	GetMaxFrameAge() time.Duration
	// HasMissedHeartbeat reports whether nothing had arrived for 1.5 heartbeat periods at the last tick.
	HasMissedHeartbeat() bool
	// IsIdle reports whether neither node serves a client, and the session has rare heartbeats (idle.go).
	IsIdle() bool
	// IsClosed reports whether the session has ended.
	IsClosed() bool
	// IsLocal reports whether the session is with this node itself, or passes through shared memory. Its
	// frames then cost no packet.
	IsLocal() bool

	// IsSuspected, IsQuarantined and IsRecovering give the slow-host verdict on the node's host (quarantine.go).
	IsSuspected() bool
	IsQuarantined() bool
	IsOverdue() bool
	IsRecovering() bool
	// IsFasterThanThisHost reports whether most of the node's links are fast, while this host is a slow outlier.
	IsFasterThanThisHost() bool
}

// Frame is anything that appends itself to a buffer as a whole frame.
type Frame interface {
	Append(buffer []byte) []byte
}
