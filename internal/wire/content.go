package wire

import (
	"fmt"
	"iter"
)

const (
	// MaxPayloadBytes limits a message's payload.
	MaxPayloadBytes = 1 << 20
	// MaxHeadersBytes limits a message's encoded headers.
	MaxHeadersBytes = 32 << 10
	// MaxPublisherBytes limits the identity that is stored with a message.
	MaxPublisherBytes = 256
)

const (
	contentHasPublisher = 1 << iota
	contentHasHeaders
	contentIsPossiblyStale

	// contentFlagsShift puts Content.Flags in the upper half of the same byte.
	contentFlagsShift = 4
)

// Content is what subscribers receive of a message besides its topic and position. Ingress encodes
// it once; brokers and egress copy the encoded bytes without parsing them.
type Content struct {
	// UnixMicro is the wall clock of the ingress node.
	UnixMicro int64
	// Flags are those of the publish.
	Flags PublishFlags
	// IsPossiblyStale is set by MarkPossiblyStale. Append leaves it out, so a republished message is not marked.
	IsPossiblyStale bool
	// Publisher is the authenticated identity, or empty.
	Publisher []byte
	Headers   Headers
	Payload   []byte
}

// ReadTimestamp returns the UnixMicro of an encoded Content, or 0 if that is too short.
func ReadTimestamp(encoded []byte) (unixMicro int64) {
	r := NewReader(encoded)
	return int64(r.ReadUint64())
}

// OverwriteTimestamp changes the UnixMicro of a valid encoded Content in place.
func OverwriteTimestamp(encoded []byte, unixMicro int64) {
	AppendUint64(encoded[:0], uint64(unixMicro))
}

// Append appends the encoded content, which extends to the end of its frame or field.
func (c *Content) Append(buffer []byte) []byte {
	buffer = append(AppendUint64(buffer, uint64(c.UnixMicro)), byte(c.Flags)<<contentFlagsShift)
	flagsOffset := len(buffer) - 1
	if len(c.Publisher) > 0 {
		buffer[flagsOffset] |= contentHasPublisher
		buffer = AppendBytes16(buffer, c.Publisher)
	}
	if len(c.Headers) > 0 {
		buffer[flagsOffset] |= contentHasHeaders
		buffer = AppendBytes16(buffer, []byte(c.Headers))
	}
	return append(buffer, c.Payload...)
}

// Decode parses encoded content.
func (c *Content) Decode(encoded []byte) error {
	r := NewReader(encoded)
	c.UnixMicro, c.Publisher, c.Headers = int64(r.ReadUint64()), nil, nil
	flags := r.ReadUint8()
	c.Flags, c.IsPossiblyStale = PublishFlags(flags>>contentFlagsShift), flags&contentIsPossiblyStale != 0
	if flags&contentHasPublisher != 0 {
		c.Publisher = r.ReadBytes16()
	}
	if flags&contentHasHeaders != 0 {
		c.Headers = r.ReadBytes16()
	}
	c.Payload = r.ReadRest()
	return r.Finish("message content")
}

// Headers is an encoded list of names and values. A name may repeat.
type Headers []byte

// Add appends one header. The caller keeps the total within MaxHeadersBytes.
func (h Headers) Add(name, value string) Headers {
	return AppendBytes16(AppendBytes16(h, name), value)
}

// All iterates over the names and values in order.
func (h Headers) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for r := NewReader(h); r.HasMore(); {
			name, value := r.ReadBytes16(), r.ReadBytes16()
			if r.failed || !yield(name, value) {
				return
			}
		}
	}
}

// Validate checks the size and the encoding.
func (h Headers) Validate() error {
	_, err := h.Inspect()
	return err
}

// Inspect is Validate, and reports from the same pass whether h has a MessageExpiryHeader.
func (h Headers) Inspect() (hasExpiry bool, err error) {
	if len(h) > MaxHeadersBytes {
		return false, fmt.Errorf("headers have %d bytes, above the limit of %d bytes", len(h), MaxHeadersBytes)
	}
	r := NewReader(h)
	for r.HasMore() {
		hasExpiry = string(r.ReadBytes16()) == MessageExpiryHeader || hasExpiry
		r.ReadBytes16()
	}
	return hasExpiry, r.Finish("headers")
}
