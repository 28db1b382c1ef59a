package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed")

// Reader parses fields in sequence. Past the end of its input it returns zero values, so that a
// decoder checks for an error once, with Finish.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// ReadBytes returns the next count bytes.
func (r *Reader) ReadBytes(count int) []byte {
	if uint(count) > uint(len(r.data)-r.offset) {
		r.failed = true
		return nil
	}
	r.offset += count
	return r.data[r.offset-count : r.offset : r.offset]
}

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() uint8 {
	if r.offset >= len(r.data) {
		r.failed = true
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadBool returns whether the next byte is not zero.
func (r *Reader) ReadBool() bool { return r.ReadUint8() != 0 }

// ReadUint16 returns the next 2 bytes as an integer.
func (r *Reader) ReadUint16() uint16 {
	if len(r.data)-r.offset < 2 {
		r.failed = true
		return 0
	}
	r.offset += 2
	return binary.LittleEndian.Uint16(r.data[r.offset-2:])
}

// ReadUint32 returns the next 4 bytes as an integer.
func (r *Reader) ReadUint32() uint32 {
	if len(r.data)-r.offset < 4 {
		r.failed = true
		return 0
	}
	r.offset += 4
	return binary.LittleEndian.Uint32(r.data[r.offset-4:])
}

// ReadUint64 returns the next 8 bytes as an integer.
func (r *Reader) ReadUint64() uint64 {
	if len(r.data)-r.offset < 8 {
		r.failed = true
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

// ReadUvarint returns the next variable-length integer.
func (r *Reader) ReadUvarint() uint64 {
	value, byteCount := binary.Uvarint(r.data[r.offset:])
	if byteCount <= 0 {
		r.failed = true
		return 0
	}
	r.offset += byteCount
	return value
}

// ReadBytes16 returns a field with a 2-byte length prefix.
func (r *Reader) ReadBytes16() []byte { return r.ReadBytes(int(r.ReadUint16())) }

// ReadBytes32 returns a field with a 4-byte length prefix.
func (r *Reader) ReadBytes32() []byte { return r.ReadBytes(int(r.ReadUint32())) }

// ReadString returns a copy of a field with a 2-byte length prefix.
func (r *Reader) ReadString() string { return string(r.ReadBytes16()) }

// ReadRest returns all remaining bytes.
func (r *Reader) ReadRest() []byte { return r.ReadBytes(len(r.data) - r.offset) }

// HasMore reports whether bytes remain and no read has failed.
func (r *Reader) HasMore() bool { return !r.failed && r.offset < len(r.data) }

// Finish returns an error that names the structure if any read went past the end.
func (r *Reader) Finish(structure string) error {
	if r.failed {
		return newTruncationError(structure, len(r.data))
	}
	return nil
}

func newTruncationError(structure string, size int) error {
	return fmt.Errorf("%w %s: a field extends past its %d bytes", ErrMalformed, structure, size)
}

// readIDs appends a list with a 1-byte count to ids[:0].
func readIDs[ID ~uint64](r *Reader, ids []ID) []ID {
	ids = ids[:0]
	for range r.ReadUint8() {
		ids = append(ids, ID(r.ReadUint64()))
	}
	return ids
}

func appendIDs[ID ~uint64](buffer []byte, ids []ID) []byte {
	buffer = append(buffer, uint8(len(ids)))
	for _, id := range ids {
		buffer = AppendUint64(buffer, uint64(id))
	}
	return buffer
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendUint16 appends value in 2 bytes.
func AppendUint16(buffer []byte, value uint16) []byte {
	return binary.LittleEndian.AppendUint16(buffer, value)
}

// AppendUint32 appends value in 4 bytes.
func AppendUint32(buffer []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, value)
}

// AppendUint64 appends value in 8 bytes.
func AppendUint64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// AppendBytes16 appends value, which the caller keeps below 64 KiB, with a 2-byte length prefix.
func AppendBytes16[Bytes []byte | string](buffer []byte, value Bytes) []byte {
	return append(AppendUint16(buffer, uint16(len(value))), value...)
}

// AppendBytes32 appends value with a 4-byte length prefix.
func AppendBytes32(buffer, value []byte) []byte {
	return append(AppendUint32(buffer, uint32(len(value))), value...)
}

// extendBuffer appends byteCount bytes of undefined value, which it also returns. The encoders on the path of each
// message fill those in, which checks the capacity once and not once per field.
func extendBuffer(buffer []byte, byteCount int) (extended, added []byte) {
	extended = slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
	return extended, extended[len(buffer):]
}
