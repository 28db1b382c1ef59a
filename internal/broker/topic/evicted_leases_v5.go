package topic

import (
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// An evicted lease leaves its cursor behind until the messages before that have expired, so a group that returns
// repeats none. The cursors are in keyed records, called buckets, so that snapshots need no further code.
const (
	evictedCursorsPrefix = "group/evicted/"
	evictedCursorBytes   = 20
	// evictedBucketCount divides the bytes that one eviction copies.
	evictedBucketCount = 8
)

type evictedCursor struct {
	// keyHash is the hash of the lease's key.
	keyHash, offset uint64
	// expiresAt is a log time. The encoding rounds it up to seconds.
	expiresAt time.Duration
}

func (c evictedCursor) append(buffer []byte) []byte {
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, c.keyHash), c.offset)
	return wire.AppendUint32(buffer, uint32((c.expiresAt+time.Second-1)/time.Second))
}

func makeEvictedBucketKey(keyHash uint64) []byte {
	return strconv.AppendUint([]byte(evictedCursorsPrefix), keyHash%evictedBucketCount, 10)
}

// listEvictedCursors iterates over the unexpired cursors of bucket, which may be nil.
func (s *Shard) listEvictedCursors(bucket *keyedRecord) iter.Seq[evictedCursor] {
	return func(yield func(evictedCursor) bool) {
		// The offsets of an inherited bucket belong to another stream.
		if bucket == nil || s.getRecordVersion(bucket).IsInherited() {
			return
		}
		for entry := range slices.Chunk(bucket.value, evictedCursorBytes) {
			r := wire.NewReader(entry)
			cursor := evictedCursor{keyHash: r.ReadUint64(), offset: r.ReadUint64(), expiresAt: time.Duration(r.ReadUint32()) * time.Second}
			if cursor.expiresAt > s.now && !yield(cursor) {
				return
			}
		}
	}
}

func (s *Shard) findEvictedOffset(leaseKey []byte) (offset uint64, found bool) {
	s.findRecord(makeEvictedBucketKey(xxhash.Sum64(leaseKey))) // This removes an expired bucket, as all replicas must.
	return s.GetEvictedOffset(string(leaseKey))
}

// GetEvictedOffset returns the cursor that the eviction of a lease has kept. It changes no state.
func (s *Shard) GetEvictedOffset(leaseKey string) (offset uint64, found bool) {
	keyHash := xxhash.Sum64String(leaseKey)
	for cursor := range s.listEvictedCursors(s.records.byKey[string(makeEvictedBucketKey(keyHash))]) {
		if cursor.keyHash == keyHash {
			return cursor.offset, cursor.offset > s.GetStartOffset()
		}
	}
	return 0, false
}

// evictLease applies a wire.RecordEvictLease. It keeps the lease if its bucket is full.
func (s *Shard) evictLease(command *wire.RecordCommand) wire.Status {
	defer s.updateDeadline()
	lease, keyHash := s.findRecord(command.Key), xxhash.Sum64(command.Key)
	if command.Expected != s.getRecordVersion(lease) {
		return wire.StatusConflict
	}
	bucketKey := makeEvictedBucketKey(keyHash)
	bucket, next := s.findRecord(bucketKey), &keyedRecord{key: string(bucketKey), writtenAt: s.now}
	next.value = make([]byte, 0, len(s.GetRecordValue(next.key))+evictedCursorBytes)
	addCursor := func(cursor evictedCursor) {
		next.value = cursor.append(next.value)
		next.expiresAt = max(next.expiresAt, cursor.expiresAt)
	}
	for cursor := range s.listEvictedCursors(bucket) {
		if cursor.keyHash != keyHash {
			addCursor(cursor)
		}
	}
	usage, lifetime := wire.DecodeLeaseUsage(s.GetRecordValue(string(command.Key))), time.Duration(command.TimeToLiveMillis)*time.Millisecond
	// A group that has acknowledged nothing may have started after messages that are still stored.
	needsCursor := !usage.IsUnused || usage.Cursor.Offset > s.GetStartOffset()
	if lifetime > 0 && needsCursor && usage.Cursor.Generation == s.config.Generation && usage.Cursor.Offset > 0 {
		addCursor(evictedCursor{keyHash: keyHash, offset: usage.Cursor.Offset, expiresAt: s.now + lifetime})
	}
	switch {
	case len(next.value) > wire.MaxRecordValueBytes:
		return wire.StatusMemoryLimit
	case len(next.value) == 0:
		s.records.remove(bucket)
	default:
		s.records.replace(bucket, next)
	}
	if groupID, isLease := strings.CutPrefix(string(command.Key), wire.GroupLeasePrefix); isLease {
		// An eviction does not end the group.
		s.deadLetters.ExtendGroup(groupID, s.findGroupExpiry(groupID))
	}
	s.records.remove(lease)
	return wire.StatusAcknowledged
}
