package topic

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxDeletionMarkCount limits a shard's marks to 8 KiB, for which nobody is charged. On overflow the oldest is dropped,
	// so a creation must be repeated only if that many other keys were deleted between its read and its write.
	maxDeletionMarkCount = 512
	deletionMarkBytes    = 16
)

// deletionMark is a key's latest wire.RecordDeleteFenced. version is from the sequence of the records' versions.
type deletionMark struct{ keyHash, version uint64 }

// deletionMarks decides which fences are valid; see wire.RecordVersion.IsFence.
type deletionMarks struct {
	// marks is in order of version. droppedVersion is that of the last mark that an overflow has dropped.
	marks          []deletionMark
	droppedVersion uint64
}

func (d *deletionMarks) findMark(keyHash uint64) (index int) {
	return slices.IndexFunc(d.marks, func(mark deletionMark) bool { return mark.keyHash == keyHash })
}

// findVersion returns a version that no deletion of key follows.
func (d *deletionMarks) findVersion(key []byte) uint64 {
	if index := d.findMark(hashMarkedKey(key)); index >= 0 {
		return d.marks[index].version
	}
	return d.droppedVersion
}

func (d *deletionMarks) addMark(added deletionMark) {
	if index := d.findMark(added.keyHash); index >= 0 {
		d.marks = slices.Delete(d.marks, index, index+1)
	} else if len(d.marks) == maxDeletionMarkCount {
		d.droppedVersion = d.marks[0].version
		d.marks = slices.Delete(d.marks, 0, 1)
	}
	d.marks = append(d.marks, added)
}

func (s *Shard) makeFence(version uint64) wire.RecordVersion {
	return s.getRecordVersion(&keyedRecord{version: version}).ConvertToFence()
}

func (s *Shard) isValidFence(key []byte, fence wire.RecordVersion) bool {
	if !fence.IsFence() {
		return false
	}
	oldest, newest := s.makeFence(s.deletions.findVersion(key)), s.makeFence(s.records.lastVersion)
	return fence.Epoch == newest.Epoch && oldest.Sequence <= fence.Sequence && fence.Sequence <= newest.Sequence
}

// findFence answers a wire.RecordGetOrFence that has found no record.
func (s *Shard) findFence(command *wire.RecordCommand) wire.RecordVersion {
	if s.isValidFence(command.Key, command.Expected) {
		return command.Expected
	}
	return s.makeFence(s.records.lastVersion)
}

// deleteFenced applies a wire.RecordDeleteFenced.
func (s *Shard) deleteFenced(command *wire.RecordCommand) wire.Status {
	defer s.updateDeadline()
	switch record := s.findRecord(command.Key); {
	case record != nil && command.Expected != s.getRecordVersion(record):
		return wire.StatusConflict
	case bytes.HasPrefix(command.Key, []byte(wire.GroupLeasePrefix)):
		// An eviction without a time to live also drops the cursor of an earlier one, and cannot fail.
		s.evictLease(&wire.RecordCommand{Key: command.Key, Expected: s.getRecordVersion(record)})
	default:
		s.records.remove(record)
	}
	s.records.lastVersion++
	s.deletions.addMark(deletionMark{keyHash: hashMarkedKey(command.Key), version: s.records.lastVersion})
	return wire.StatusAcknowledged
}

var deletionMarkSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(wire.AppendUint64(buffer, s.deletions.droppedVersion), uint32(len(s.deletions.marks)))
	},
	findEntry: func(s *Shard, index int) int { return findBelow(index, len(s.deletions.marks)) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		mark := s.deletions.marks[index]
		return wire.AppendUint64(wire.AppendUint64(buffer, mark.keyHash), mark.version)
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.deletions.droppedVersion = r.ReadUint64()
		return readEntryCount(s, r)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		mark := deletionMark{keyHash: r.ReadUint64(), version: r.ReadUint64()}
		if isTruncated(r) || len(s.deletions.marks) == maxDeletionMarkCount {
			return newSnapshotError("deletion mark %d is truncated or above the limit of %d", len(s.deletions.marks), maxDeletionMarkCount)
		}
		s.deletions.marks = append(s.deletions.marks, mark)
		return nil
	},
}
