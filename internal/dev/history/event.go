// Package history records what clients send and receive, and checks that record against the
// promises P1 to P5 of docs/guarantees.md.
//
// It sees only what a client can see, so the same Checker checks the simulator, a local cluster and a
// remote one. The caller records the start of an operation before it begins and every other event
// after it happened, with times from one monotonic clock. Topics must be unused before the run.
//
// A Checker takes constant amortized time per event and forgets messages a few minutes after they
// have left the retention window. It is not safe for concurrent use.
package history

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Kind is the type of an Event.
type Kind string

// The events of a publish. All set Message.
const (
	// Published starts a publish on Topic. A publisher's counters are consecutive from 1.
	Published Kind = "published"
	// Acknowledged ends a publish with its Position.
	Acknowledged Kind = "acknowledged"
	// Refused ends a publish that must never be delivered.
	Refused Kind = "refused"
	// Unknown ends a publish that may be delivered at most once.
	Unknown Kind = "unknown"
)

// The events of an MQTT will. Both set Message, whose publisher has no other.
const (
	// WillSent precedes a CONNECT with a will on Topic, which may then be delivered at most once.
	WillSent Kind = "will_sent"
	// WillDue says that the accepted connection has ended without a DISCONNECT, so that its will must be delivered.
	WillDue Kind = "will_due"
)

// The events of a subscription. All set Subscription, an ID that is not reused.
const (
	// Subscribed starts a subscription to Topic from Start; Position is the cursor of wire.StartAfter.
	Subscribed Kind = "subscribed"
	// Confirmed gives the first cursor in Position, or none if the protocol does not report it.
	Confirmed Kind = "confirmed"
	// Delivered reports Message at Position. A payload that is not intact has the zero Message.
	Delivered Kind = "delivered"
	// Gap moves the cursor to Position for Reason. Without a Position, it ends at the next delivery.
	Gap Kind = "gap"
	// Unsubscribed ends a subscription at the client's request.
	Unsubscribed Kind = "unsubscribed"
	// Failed ends a subscription with the error in Detail, which no promise permits.
	Failed Kind = "failed"
)

// The events of a consumer group.
const (
	// CallStarted and CallEnded enclose the time for which Worker handles messages of Topic under FencingToken.
	CallStarted Kind = "call_started"
	CallEnded   Kind = "call_ended"
	// WorkerLeft says that Worker has left the group, and that no fault had interrupted its connection.
	WorkerLeft Kind = "worker_left"
	// DeadLetter reports a dead letter on Topic. No message of the workload deserves one.
	DeadLetter Kind = "dead_letter"
)

// The events of a register (register.go). All set Topic, and Message, which names the operation. A zero Position stands
// for no retained message.
const (
	// RegisterReadStarted starts a read, and RegisterRead ends it with Value at Position.
	RegisterReadStarted Kind = "register_read_started"
	RegisterRead        Kind = "register_read"
	// RegisterWriteStarted starts a publish of Value, or a removal if that is zero, which expects Position.
	RegisterWriteStarted Kind = "register_write_started"
	// RegisterWritten ends it with its Position, and RegisterConflict with the current one.
	RegisterWritten  Kind = "register_written"
	RegisterConflict Kind = "register_conflict"
	// RegisterUnknown ends a write that may take effect at any later time, and RegisterFailed an operation without effect.
	RegisterUnknown Kind = "register_unknown"
	RegisterFailed  Kind = "register_failed"
)

// The events of the environment.
const (
	// Fault marks the start of the fault named by Detail. Later pauses are attributed to it.
	Fault Kind = "fault"
	// LossPermitted says that more than f replicas of Topic may have failed. An empty Topic means all.
	LossPermitted Kind = "loss_permitted"
	// MajorityLost says that Topic's group of Generation has lost its majority permanently.
	MajorityLost Kind = "majority_lost"
	// Settled says that the faults ended long ago: no operation may still be incomplete.
	Settled Kind = "settled"
)

// MessageID names one publish. The workload carries it in the payload.
type MessageID struct {
	Publisher uint32 `json:"publisher"`
	Counter   uint64 `json:"counter"`
}

// Event is one entry of a record. Its Kind says which fields are set.
type Event struct {
	Time         time.Duration   `json:"time"`
	Kind         Kind            `json:"kind"`
	Topic        string          `json:"topic,omitempty"`
	Message      MessageID       `json:"message,omitzero"`
	Value        MessageID       `json:"value,omitzero"`
	Subscription uint64          `json:"subscription,omitempty"`
	Position     wire.Position   `json:"position,omitzero"`
	Start        wire.Start      `json:"start,omitempty"`
	Reason       wire.GapReason  `json:"reason,omitempty"`
	Generation   wire.Generation `json:"generation,omitempty"`
	Worker       uint64          `json:"worker,omitempty"`
	FencingToken wire.Position   `json:"fencing_token,omitzero"`
	// Slow marks a client that the pause limit does not cover, such as one with a long keepalive. It
	// exempts a subscription, or a publish's whole topic, from the pause and latency figures.
	Slow bool `json:"slow,omitempty"`
	// AtLeastOnce lets a subscription receive a message again, at the same position.
	AtLeastOnce bool   `json:"at_least_once,omitempty"`
	Detail      string `json:"detail,omitempty"`
}

// BuildOutcome returns the event that ends a publish with position or with err.
func BuildOutcome(message MessageID, position wire.Position, err error, isUnknown bool) Event {
	switch {
	case err == nil:
		return Event{Kind: Acknowledged, Message: message, Position: position}
	case isUnknown:
		return Event{Kind: Unknown, Message: message, Detail: err.Error()}
	}
	return Event{Kind: Refused, Message: message, Detail: err.Error()}
}

// Limits are the parameters of the promises.
type Limits struct {
	// Retention is the cluster's retention window.
	Retention time.Duration `json:"retention"`
	// MaxPause is the longest permitted delivery pause; 0 only measures pauses.
	MaxPause time.Duration `json:"max_pause"`
	// MaxOutage is the longest time for which faults may cut a client off. Messages are remembered for
	// that much longer.
	MaxOutage time.Duration `json:"max_outage,omitempty"`
}
