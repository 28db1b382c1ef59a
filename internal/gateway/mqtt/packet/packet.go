// Package packet is the server's side of the MQTT 3.1, 3.1.1 and 5 codec: it decodes what clients send and
// encodes what servers send. Section numbers refer to the MQTT 5 specification.
//
// Decoded byte slices alias the input, and neither direction allocates. The libraries that were
// considered read from an io.Reader and allocate for each packet (journal/mqtt.md).
package packet

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"unicode/utf8"
)

// Version is the protocol level of a connection.
type Version uint8

// The supported versions.
const (
	// Version31 has the packets of Version311. Paho falls back to it after a refused or closed CONNECT, and
	// reports only the second answer.
	Version31  Version = 3
	Version311 Version = 4
	Version5   Version = 5
)

// Type is the kind of a control packet.
type Type uint8

// The packet types (2.1.2).
const (
	TypeConnect Type = 1 + iota
	TypeConnack
	TypePublish
	TypePuback
	TypePubrec
	TypePubrel
	TypePubcomp
	TypeSubscribe
	TypeSuback
	TypeUnsubscribe
	TypeUnsuback
	TypePingreq
	TypePingresp
	TypeDisconnect
)

// Reason is an MQTT 5 reason code (2.4).
type Reason uint8

// The reason codes in use.
const (
	ReasonSuccess               Reason = 0x00
	ReasonNoSubscriptionExisted Reason = 0x11
	ReasonUnspecified           Reason = 0x80
	ReasonMalformed             Reason = 0x81
	ReasonProtocolError         Reason = 0x82
	ReasonImplementationError   Reason = 0x83
	ReasonUnsupportedVersion    Reason = 0x84
	ReasonInvalidClientID       Reason = 0x85
	ReasonBadPassword           Reason = 0x86
	ReasonNotAuthorized         Reason = 0x87
	ReasonServerUnavailable     Reason = 0x88
	ReasonBadAuthentication     Reason = 0x8c
	ReasonSessionTakenOver      Reason = 0x8e
	ReasonInvalidFilter         Reason = 0x8f
	ReasonInvalidTopic          Reason = 0x90
	ReasonReceiveMaximum        Reason = 0x93
	ReasonInvalidTopicAlias     Reason = 0x94
	ReasonPacketTooLarge        Reason = 0x95
	ReasonQuotaExceeded         Reason = 0x97
)

// IsFailure reports whether the code refuses a request.
func (r Reason) IsFailure() bool { return r >= ReasonUnspecified }

// Error is a failure together with the code that tells it to the client.
type Error struct {
	Reason Reason
	Detail string
}

// NewError returns an Error with a formatted detail.
func NewError(reason Reason, format string, arguments ...any) *Error {
	return &Error{Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Detail }

// maxVarintBytes is the longest Variable Byte Integer (1.5.5).
const maxVarintBytes = 4

// Packet is one undecoded control packet.
type Packet struct {
	Type  Type
	Flags uint8
	Body  []byte
}

// Split returns the first packet of data, or packetBytes = 0 if it is incomplete. An oversized packet
// is refused from its header alone.
func Split(data []byte, limitBytes int) (next Packet, packetBytes int, err *Error) {
	if len(data) < 2 {
		return next, 0, nil
	}
	next.Type, next.Flags = Type(data[0]>>4), data[0]&0x0f
	bodyBytes, lengthBytes := binary.Uvarint(data[1:min(len(data), 1+maxVarintBytes)])
	packetBytes = 1 + lengthBytes + int(bodyBytes)
	switch {
	case lengthBytes == 0 && len(data) > maxVarintBytes:
		return next, 0, NewError(ReasonMalformed, "packet length has more than %d bytes", maxVarintBytes)
	case packetBytes > limitBytes:
		return next, 0, NewError(ReasonPacketTooLarge, "packet of type %d has %d bytes, above the limit of %d bytes", next.Type, packetBytes, limitBytes)
	case lengthBytes == 0 || packetBytes > len(data):
		return next, 0, nil
	}
	next.Body = data[1+lengthBytes : packetBytes : packetBytes]
	return next, packetBytes, nil
}

// CheckFlags validates the flags of any packet but a PUBLISH. MQTT 3.1 sets DUP on each repeated request.
func (p Packet) CheckFlags(version Version) *Error {
	expected := getFixedFlags(p.Type)
	isRepeatedRequest := version == Version31 && expected != 0 && p.Flags == expected|publishDuplicate
	if p.Type == TypePublish || p.Flags == expected || isRepeatedRequest {
		return nil
	}
	return NewError(ReasonMalformed, "packet of type %d has flags %#x, expected %#x", p.Type, p.Flags, expected)
}

func getFixedFlags(packetType Type) uint8 {
	if packetType == TypePubrel || packetType == TypeSubscribe || packetType == TypeUnsubscribe {
		return 2
	}
	return 0
}

// isValidString reports whether text is a valid UTF-8 Encoded String (1.5.4).
func isValidString(text []byte) bool { return utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 }

// reader keeps its first error and then returns zero values, so that a decoder checks once, with finish.
type reader struct {
	data []byte
	err  *Error
}

func (r *reader) fail(reason Reason, format string, arguments ...any) {
	r.data = nil
	if r.err == nil {
		r.err = NewError(reason, format, arguments...)
	}
}

func (r *reader) finish(packetName string) *Error {
	if len(r.data) > 0 {
		r.fail(ReasonMalformed, "%d bytes follow the last field", len(r.data))
	}
	if r.err != nil {
		r.err.Detail = packetName + ": " + r.err.Detail
	}
	return r.err
}

func (r *reader) readBytes(count int) (field []byte) {
	if count > len(r.data) {
		r.fail(ReasonMalformed, "a field needs %d bytes and %d remain", count, len(r.data))
		return nil
	}
	field, r.data = r.data[:count:count], r.data[count:]
	return field
}

// readInteger reads a big-endian integer of up to 4 bytes.
func (r *reader) readInteger(byteCount int) (value uint32) {
	for _, next := range r.readBytes(byteCount) {
		value = value<<8 | uint32(next)
	}
	return value
}

func (r *reader) readVarint() uint32 {
	value, byteCount := binary.Uvarint(r.data[:min(len(r.data), maxVarintBytes)])
	r.data = r.data[byteCount:]
	if byteCount == 0 {
		r.fail(ReasonMalformed, "a variable byte integer is truncated or has more than %d bytes", maxVarintBytes)
	}
	return uint32(value)
}

func (r *reader) readBinary() []byte { return r.readBytes(int(r.readInteger(2))) }

func (r *reader) readString() []byte {
	text := r.readBinary()
	if !isValidString(text) {
		r.fail(ReasonMalformed, "string %.64q is not UTF-8 or contains NUL", string(text))
	}
	return text
}

func (r *reader) readPacketID() uint16 {
	id := uint16(r.readInteger(2))
	if id == 0 {
		r.fail(ReasonProtocolError, "packet identifier is 0")
	}
	return id
}

func appendBinary[Bytes []byte | string](buffer []byte, value Bytes) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(value))), value...)
}

func appendHeader(buffer []byte, packetType Type, flags uint8, bodyBytes int) []byte {
	return binary.AppendUvarint(append(buffer, byte(packetType)<<4|flags), uint64(bodyBytes))
}

func countVarintBytes(value int) (byteCount int) {
	for byteCount = 1; value >= 0x80; byteCount++ {
		value >>= 7
	}
	return byteCount
}
