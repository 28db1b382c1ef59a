// Package mqttmodel is the reference model of MQTT 3.1.1 and 5 and of docs/mqtt.md. It judges a History: the packets
// that clients sent and received, each topic's messages as an SDK subscriber saw them, and the times of the faults.
// It knows nothing of how a gateway stores sessions.
//
// A client cannot see when the server acts, so the model works with bounds. A rule applies only if it holds for every
// time within them, and a rule that the manual suspends during faults applies only outside of them.
//
// The model relies on these properties of the clients:
//
//   - A client handles one connection at a time, and has at most one unanswered request per filter.
//   - Its will's topic, and a filter's QoS, No Local and delivery mode never change.
//   - Only MQTT 5 filters overlap, and have identifiers.
//   - Payloads are unique, except for empty ones and for the repetitions that the server must recognize.
//   - It repeats a clean start until it gets a CONNACK, and sends nothing that the server may refuse.
package mqttmodel

import (
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Never is the time of an event that has not happened. Durations can be added to it without an overflow.
const Never time.Duration = math.MaxInt64 / 4

// History is the input of Check.
type History struct {
	// HasShutdown is set once the whole cluster has been shut down.
	HasShutdown bool
	// Retention is the cluster's window, and MaxDelay bounds a packet's time in the network outside of faults.
	Retention, MaxDelay time.Duration
	// LatestOnlyRule is empty, or the filter of a retention rule with --mqtt-delivery latest.
	LatestOnlyRule string
	Clients        []*Client
	// Logs has every topic that gets publishes.
	Logs   []*Log
	Faults []*Fault
}

// Client is everything that used one client ID.
type Client struct {
	ID          string
	Connections []*Connection
}

// Connection is a TCP connection as its client saw it. The first transfer is a CONNECT, unless that was cut off.
type Connection struct {
	Gateway   string
	DialedAt  time.Duration
	Transfers []Transfer
	// BrokenAt is the time from which the client or its network may lose or delay packets.
	BrokenAt time.Duration
	// ClosedAt is the time at which the client closed the socket or lost its network. HasSentEnd means that it sent a
	// FIN or a reset.
	ClosedAt   time.Duration
	HasSentEnd bool
	// StalledUntil is the time up to which the network may hold bytes of either direction.
	StalledUntil time.Duration
	// ClosedByServerAt is the time at which the server's FIN or reset arrived.
	ClosedByServerAt time.Duration
}

// NewConnection returns an intact Connection.
func NewConnection(gateway string, dialedAt time.Duration) *Connection {
	return &Connection{Gateway: gateway, DialedAt: dialedAt, BrokenAt: Never, ClosedAt: Never, ClosedByServerAt: Never}
}

// Direction says what a client did with a packet.
type Direction string

// The directions. A discarded packet reached the client's host after the client had given the connection up.
const (
	Sent      Direction = "sent"
	Received  Direction = "received"
	Discarded Direction = "discarded"
)

// Transfer is one complete packet.
type Transfer struct {
	Time      time.Duration
	Direction Direction
	*Packet
}

// Log is what an SDK subscriber received on one topic from before its first publish.
type Log struct {
	Topic   string
	Entries []Entry
	// HasGap means that the subscriber got a gap notice, so Entries may be incomplete.
	HasGap bool
	// LastGapAt is the time of the last gap notice, so it follows the storing of every missed entry.
	LastGapAt time.Duration
}

// Entry is a stored message.
type Entry struct {
	Position   wire.Position
	Payload    string
	ObservedAt time.Duration
}

// Scope says which promises a fault suspends. Each scope includes the ones before it.
type Scope int

const (
	// ScopeDrain is the planned stop of a gateway. It closes connections, and otherwise counts as no fault.
	ScopeDrain Scope = iota
	// ScopeBrokers can make shards unavailable.
	ScopeBrokers
	// ScopeGateway can also kill, pause, delay or cut off a gateway.
	ScopeGateway
	// ScopeLoss is the crash of more than f replicas of a shard.
	ScopeLoss
)

// Fault lasts until the cluster has recovered from it.
type Fault struct {
	Scope Scope
	// Gateway limits ScopeGateway to one gateway, unless it is empty.
	Gateway            string
	StartedAt, EndedAt time.Duration
}

// findFault returns the first time from start to end with a fault of at least scope for gateway, or Never.
// An empty gateway stands for all.
func (h *History) findFault(scope Scope, gateway string, start, end time.Duration) time.Duration {
	first := Never
	for _, fault := range h.Faults {
		isElsewhere := scope == ScopeGateway && gateway != "" && fault.Gateway != "" && fault.Gateway != gateway
		if fault.Scope >= scope && !isElsewhere && fault.StartedAt <= end && fault.EndedAt >= start {
			first = min(first, max(fault.StartedAt, start))
		}
	}
	return first
}

func (h *History) isFaultFree(start, end time.Duration) bool {
	return h.findFault(ScopeBrokers, "", start, end) == Never
}

// mustServe reports whether the server has no reason of its own to stop reading a connection from start to end.
func (h *History) mustServe(start, end time.Duration) bool {
	return h.findFault(ScopeDrain, "", start, end) == Never
}

func (h *History) hasLoss(start, end time.Duration) bool {
	return h.findFault(ScopeLoss, "", start, end) != Never
}
