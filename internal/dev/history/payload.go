package history

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// MinPayloadBytes is the size of a payload without padding: a checksum and a MessageID.
const MinPayloadBytes = 8 + 4 + 8

// AppendPayload appends a payload of max(sizeBytes, MinPayloadBytes) bytes that identifies message.
// The padding depends on message, so bytes that leak from one message into another are detected.
func AppendPayload(buffer []byte, message MessageID, sizeBytes int) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, 0)
	buffer = binary.LittleEndian.AppendUint32(buffer, message.Publisher)
	buffer = binary.LittleEndian.AppendUint64(buffer, message.Counter)
	for padding := xxhash.Sum64(buffer[start:]); len(buffer)-start < sizeBytes; padding++ {
		buffer = binary.LittleEndian.AppendUint64(buffer, padding)
	}
	buffer = buffer[:start+max(sizeBytes, MinPayloadBytes)]
	binary.LittleEndian.PutUint64(buffer[start:], xxhash.Sum64(buffer[start+8:]))
	return buffer
}

// ParsePayload returns the MessageID in payload, or the zero MessageID if payload is not intact.
func ParsePayload(payload []byte) MessageID {
	if len(payload) < MinPayloadBytes || binary.LittleEndian.Uint64(payload) != xxhash.Sum64(payload[8:]) {
		return MessageID{}
	}
	return MessageID{Publisher: binary.LittleEndian.Uint32(payload[8:]), Counter: binary.LittleEndian.Uint64(payload[12:])}
}
