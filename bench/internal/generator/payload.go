package generator

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	checksumOffset = 24
	headerBytes    = workload.MinPayloadBytes
	// scratchBytes is the capacity after a body that fillRandom and fillJSON may overwrite.
	scratchBytes = 128
)

// header identifies a publish. It is followed by a checksum of the whole payload, and by the body.
type header struct {
	class      uint32
	publisher  uint32
	counter    uint32
	generation uint32
	scheduled  time.Duration
}

// PayloadFormat selects the body of a payload, which follows its header.
type PayloadFormat string

// The payload formats.
const (
	PayloadRandom PayloadFormat = "random"
	PayloadJSON   PayloadFormat = "json"
)

// PayloadFormats lists the valid formats.
var PayloadFormats = []PayloadFormat{PayloadRandom, PayloadJSON}

// payloadEncoder builds payloads in one reused buffer. Every body is generated anew, because bodies that are
// cut from a pool overlap, and a server that compresses would gain from that.
type payloadEncoder struct {
	format PayloadFormat
	buffer []byte
	// header describes the current payload. As a local variable, it would escape to the heap.
	header header
}

func newPayloadEncoder(format PayloadFormat) *payloadEncoder {
	return &payloadEncoder{format: format, buffer: make([]byte, workload.MaxPayloadBytes+scratchBytes)}
}

func fillRandom(body []byte, random *rand.PCG) {
	for offset := 0; offset < len(body); offset += 8 {
		binary.LittleEndian.PutUint64(body[offset:offset+8], random.Uint64())
	}
}

// encodePayload returns a slice that is valid until the next call.
func (e *payloadEncoder) encodePayload(h header, size int, random *workload.Random) []byte {
	payload := e.buffer[:size]
	binary.LittleEndian.PutUint32(payload[0:], h.class)
	binary.LittleEndian.PutUint32(payload[4:], h.publisher)
	binary.LittleEndian.PutUint32(payload[8:], h.counter)
	binary.LittleEndian.PutUint32(payload[12:], h.generation)
	binary.LittleEndian.PutUint64(payload[16:], uint64(h.scheduled))
	// The body takes one draw from random in either format, so the format does not change the sizes of later payloads.
	bodyRandom := random.DrawSource()
	if e.format == PayloadJSON {
		e.header = h
		fillJSON(payload[headerBytes:], &e.header, &bodyRandom)
	} else {
		fillRandom(payload[headerBytes:], &bodyRandom)
	}
	binary.LittleEndian.PutUint64(payload[checksumOffset:], computeChecksum(payload))
	return payload
}

func computeChecksum(payload []byte) uint64 {
	return xxhash.Sum64(payload[:checksumOffset]) ^ xxhash.Sum64(payload[headerBytes:])
}

// decodePayload returns false if the payload is truncated or altered.
func decodePayload(payload []byte) (header, bool) {
	if len(payload) < headerBytes || binary.LittleEndian.Uint64(payload[checksumOffset:]) != computeChecksum(payload) {
		return header{}, false
	}
	return header{
		class:      binary.LittleEndian.Uint32(payload[0:]),
		publisher:  binary.LittleEndian.Uint32(payload[4:]),
		counter:    binary.LittleEndian.Uint32(payload[8:]),
		generation: binary.LittleEndian.Uint32(payload[12:]),
		scheduled:  time.Duration(binary.LittleEndian.Uint64(payload[16:])),
	}, true
}
