// Package wire encodes the frames of the client protocol and of peer links, and the entries of a
// shard's log. Integers are little-endian.
//
// Each frame type has an Append method, which adds the whole frame to a buffer, and a Decode method,
// which parses a body without copying: decoded byte slices alias the body, and a caller that retains
// one must copy it. Decoders ignore trailing bytes after a fixed-size body, so that a later version
// can add fields.
package wire

import (
	"encoding/binary"
	"fmt"
)

// Type identifies a frame.
type Type uint8

const (
	// HeaderBytes is the size of a frame's header: the type, then the body size in 24 bits.
	HeaderBytes = 4
	// MaxClientBodyBytes admits the largest payload with the largest topic name and headers.
	MaxClientBodyBytes = MaxPayloadBytes + 64<<10
	// MaxPeerBodyBytes admits a batch that one largest message took past its size target.
	MaxPeerBodyBytes = 4 << 20
	// MaxEncodableBodyBytes is the largest size that a header can state.
	MaxEncodableBodyBytes = 1<<24 - 1
)

// TypeOversized replaces a frame with a body above MaxPeerBodyBytes. Its body is the type of that frame.
const TypeOversized Type = 79

// BeginFrame appends a header whose size EndFrame fills in, and returns the header's offset.
func BeginFrame(buffer []byte, frameType Type) (extended []byte, start int) {
	return append(buffer, byte(frameType), 0, 0, 0), len(buffer)
}

// EndFrame records that the frame at start ends at the end of buffer. A body above MaxPeerBodyBytes is a fault of its
// encoder. The frame then becomes one of TypeOversized, so that only its own request or shard fails, and not the link.
func EndFrame(buffer []byte, start int) []byte {
	frame := buffer[start:]
	bodyBytes := len(frame) - HeaderBytes
	if bodyBytes > MaxPeerBodyBytes {
		return append(buffer[:start], byte(TypeOversized), 1, 0, 0, frame[0])
	}
	frame[3], frame[2], frame[1] = byte(bodyBytes>>16), byte(bodyBytes>>8), byte(bodyBytes)
	return buffer
}

// AppendEmptyFrame appends a frame without a body.
func AppendEmptyFrame(buffer []byte, frameType Type) []byte {
	return append(buffer, byte(frameType), 0, 0, 0)
}

// FrameSizeError reports a header that announces a body above the limit.
type FrameSizeError struct {
	Type       Type
	BodyBytes  int
	LimitBytes int
}

func (e *FrameSizeError) Error() string {
	return fmt.Sprintf("frame of type %d has a body of %d bytes, above the limit of %d bytes", e.Type, e.BodyBytes, e.LimitBytes)
}

// RawFrame is a frame whose body has not been decoded.
type RawFrame struct {
	Type Type
	Body []byte
}

// SplitFrame returns the first frame of data, or frameBytes = 0 if it is incomplete. An oversized
// frame is refused from its header alone.
func SplitFrame(data []byte, limitBytes int) (frameType Type, body []byte, frameBytes int, err error) {
	if len(data) < HeaderBytes {
		return 0, nil, 0, nil
	}
	header := binary.LittleEndian.Uint32(data)
	bodyBytes := int(header >> 8)
	if bodyBytes > limitBytes {
		return 0, nil, 0, &FrameSizeError{Type: Type(header), BodyBytes: bodyBytes, LimitBytes: limitBytes}
	}
	frameBytes = HeaderBytes + bodyBytes
	if len(data) < frameBytes {
		return 0, nil, 0, nil
	}
	return Type(header), data[HeaderBytes:frameBytes:frameBytes], frameBytes, nil
}

// ExtendFrame records that byteCount more bytes of the frame at start follow buffer. They must end its last field.
func ExtendFrame(buffer []byte, start, byteCount int) []byte {
	binary.LittleEndian.PutUint32(buffer[start:], binary.LittleEndian.Uint32(buffer[start:])+uint32(byteCount)<<8)
	return buffer
}
