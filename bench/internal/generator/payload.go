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
	// paddingOffsetCount is the number of distinct paddings of one length.
	paddingOffsetCount = 64 << 10
)

// header identifies a publish. It is followed by a checksum of the whole payload, and by random bytes.
type header struct {
	class      uint32
	publisher  uint32
	counter    uint32
	generation uint32
	scheduled  time.Duration
}

// payloadEncoder builds payloads in one reused buffer.
type payloadEncoder struct {
	buffer  []byte
	padding []byte
}

func newPayloadEncoder(seed int64) *payloadEncoder {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	encoder := &payloadEncoder{make([]byte, workload.MaxPayloadBytes), make([]byte, workload.MaxPayloadBytes+paddingOffsetCount)}
	_, _ = rand.NewChaCha8(key).Read(encoder.padding) // It cannot fail.
	return encoder
}

// encodePayload returns a slice that is valid until the next call.
func (e *payloadEncoder) encodePayload(h header, size int, random *workload.Random) []byte {
	payload := e.buffer[:size]
	binary.LittleEndian.PutUint32(payload[0:], h.class)
	binary.LittleEndian.PutUint32(payload[4:], h.publisher)
	binary.LittleEndian.PutUint32(payload[8:], h.counter)
	binary.LittleEndian.PutUint32(payload[12:], h.generation)
	binary.LittleEndian.PutUint64(payload[16:], uint64(h.scheduled))
	copy(payload[headerBytes:], e.padding[random.DrawIndex(paddingOffsetCount):])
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
