package client

import (
	"bytes"
	"iter"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Position names one message of a topic. Its Sequence starts at 1 and has no gaps within an Epoch,
// which is opaque. Its String method returns EPOCH:SEQUENCE.
type Position = wire.Position

// ParsePosition parses the result of Position.String.
func ParsePosition(text string) (Position, error) { return wire.ParsePosition(text) }

// MaxPayloadBytes is the size limit of a payload.
const MaxPayloadBytes = wire.MaxPayloadBytes

// Message is a delivered message.
type Message struct {
	Topic    string
	Position Position
	// Timestamp is the wall clock of the server that received the publish. It orders nothing.
	Timestamp time.Time
	// Publisher is the subject of the publisher's token, or empty without authentication.
	Publisher string
	// IsRetained means that the message was published as its topic's retained message, which it
	// replaces, or removes if Payload is empty.
	IsRetained bool
	// IsPossiblyStale marks a retained message from before a loss of more than f replicas. A later one that replaced
	// or removed it may have been acknowledged and lost.
	IsPossiblyStale bool
	// Headers and Payload belong to the caller of ReceiveMessages. In a handler they are valid only
	// during the call.
	Headers Headers
	Payload []byte
}

// Headers are the headers of a message. A name may repeat.
type Headers struct {
	encoded wire.Headers
	// isInHandler means that the message is valid only during a call of the handler of WithHandler.
	isInHandler bool
}

// Get returns the value of the first header with name, and whether there is one.
func (h Headers) Get(name string) (value string, found bool) {
	for headerName, headerValue := range h.encoded.All() {
		if string(headerName) == name {
			return string(headerValue), true
		}
	}
	return "", false
}

// All iterates over the names and values in order.
func (h Headers) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for name, value := range h.encoded.All() {
			if !yield(string(name), string(value)) {
				return
			}
		}
	}
}

// clone returns a copy that outlives the call of a handler.
func (m *Message) clone() Message {
	copied := *m
	copied.Headers, copied.Payload = Headers{encoded: bytes.Clone(m.Headers.encoded)}, bytes.Clone(m.Payload)
	return copied
}

// setContent fills the fields that alias encoded, which the core has validated.
func (m *Message) setContent(encoded []byte, names *nameCache) {
	var content wire.Content
	_ = content.Decode(encoded)
	m.Timestamp, m.Publisher = time.UnixMicro(content.UnixMicro), names.getString(content.Publisher)
	m.IsRetained, m.IsPossiblyStale = content.Flags&wire.PublishRetain != 0, content.IsPossiblyStale
	m.Headers, m.Payload = Headers{encoded: content.Headers}, content.Payload
}
