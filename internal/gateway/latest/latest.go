// Package latest is latest-only delivery for every client protocol: a subscriber that is slower than a topic's
// publishers gets the newest message instead of a growing backlog.
//
// Bytes that were written to a socket cannot be replaced. So each topic has at most one unacknowledged message, and the
// next one is chosen only when the acknowledgment arrives. A TopicReader does that for a topic, and a Window for the
// topics of a filter. A Transit supplies the acknowledgments for a protocol that has none.
//
// Invariants: a topic's positions increase from one Send to the next, and its newest message is sent once the previous
// one is acknowledged, unless it has expired, was purged or is lost. A message with the retain flag is sent even
// after it has left the stream.
//
// The package is sans-I/O and runs on the driver's goroutine.
package latest

import "github.com/hivelane/hivelane/internal/wire"

// Message is a delivery. Its slices are valid only during the call that passes it.
type Message struct {
	Topic    []byte
	Position wire.Position
	// Span is zero unless the subscription is to a filter.
	Span wire.Span
	// Content is an encoded wire.Content.
	Content []byte
	// SkippedCount is the number of earlier messages that this one has replaced on this node.
	SkippedCount uint64
}

// Receipt stands for a message that was sent.
type Receipt interface {
	// Acknowledge records that the client has the message, and must be called once. It calls no Sink, so Send may call
	// it. The subscription's Resume then sends the next message.
	Acknowledge()
}

// Sink is the protocol's side of a subscription. Its methods must not call Resume or Close.
type Sink interface {
	// CanSend reports whether the connection has room for a message. If not, the protocol calls Resume once it has.
	CanSend() bool
	// Send writes a message, or queues a copy of it.
	Send(message Message, receipt Receipt)
}
