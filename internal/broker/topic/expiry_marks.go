package topic

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxExpiryMarkCount limits a shard's marks to 16 KiB, for which nobody is charged. On overflow, the oldest is dropped.
const maxExpiryMarkCount = 2048

// expiryMarks has a hash of the key of each record that has expired with wire.RecordMarksExpiry, oldest first.
type expiryMarks []uint64

// hashMarkedKey resists collisions, so that no subject can set or clear another's mark.
func hashMarkedKey(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.LittleEndian.Uint64(digest[:])
}

// markExpiry follows the expiry of a record that is no will.
func (s *Shard) markExpiry(record *keyedRecord) {
	if record.willFlags&wire.RecordMarksExpiry == 0 {
		return
	}
	if len(s.expiryMarks) == maxExpiryMarkCount {
		s.expiryMarks = slices.Delete(s.expiryMarks, 0, 1)
	}
	s.expiryMarks = append(s.expiryMarks, hashMarkedKey([]byte(record.key)))
}

// append appends the entry that follows the last record of an inheritance.
func (m expiryMarks) append(buffer []byte) []byte {
	buffer = wire.AppendUint16(buffer, uint16(len(m)))
	for _, mark := range m {
		buffer = wire.AppendUint64(buffer, mark)
	}
	return buffer
}

func (s *Shard) inheritMarks(r *wire.Reader) (isValid bool) {
	marks := make(expiryMarks, r.ReadUint16())
	for index := range marks {
		marks[index] = r.ReadUint64()
	}
	if isTruncated(r) || len(marks) > maxExpiryMarkCount {
		return false
	}
	s.expiryMarks = marks
	return true
}

// find returns the index of the mark of key, or -1.
func (m expiryMarks) find(key []byte) int {
	if len(m) == 0 {
		return -1
	}
	return slices.Index(m, hashMarkedKey(key))
}

// remove follows the creation of a record.
func (m *expiryMarks) remove(key []byte) {
	if index := m.find(key); index >= 0 {
		*m = slices.Delete(*m, index, index+1)
	}
}

var expiryMarkSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint32(buffer, uint32(len(s.expiryMarks))) },
	findEntry:    func(s *Shard, index int) int { return findBelow(index, len(s.expiryMarks)) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		return wire.AppendUint64(buffer, s.expiryMarks[index])
	},
	readHeader: readEntryCount,
	readEntry: func(s *Shard, r *wire.Reader) error {
		mark := r.ReadUint64()
		if isTruncated(r) || len(s.expiryMarks) == maxExpiryMarkCount {
			return newSnapshotError("expiry mark %d is truncated or above the limit of %d", len(s.expiryMarks), maxExpiryMarkCount)
		}
		s.expiryMarks = append(s.expiryMarks, mark)
		return nil
	},
}
