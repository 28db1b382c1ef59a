package topic

import (
	"iter"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// RecordInfo describes a keyed record. Nobody modifies Value, so it may be retained.
type RecordInfo struct {
	Key     string
	Value   []byte
	Version wire.RecordVersion
	// WrittenAt is a log time.
	WrittenAt time.Duration
}

// ListRecords iterates over the keyed records whose keys start with prefix. The caller must not call Apply meanwhile.
func (s *Shard) ListRecords(prefix string) iter.Seq[RecordInfo] {
	return func(yield func(RecordInfo) bool) {
		for _, record := range s.records.queue {
			if !strings.HasPrefix(record.key, prefix) {
				continue
			}
			if !yield(RecordInfo{Key: record.key, Value: record.value, Version: s.getRecordVersion(record), WrittenAt: record.writtenAt}) {
				return
			}
		}
	}
}

// GetRecordValue returns the value of a keyed record, or nil if there is none.
func (s *Shard) GetRecordValue(key string) []byte {
	if record := s.records.byKey[key]; record != nil {
		return record.value
	}
	return nil
}

// CountLeases returns the number of consumer groups that have a lease record on the shard.
func (s *Shard) CountLeases() int { return s.records.leaseCount }

// countGroupRecord counts record if it is a group's. sign is 1 for an addition and -1 for a removal.
func (s *recordSet) countGroupRecord(record *keyedRecord, sign int) {
	switch {
	case strings.HasPrefix(record.key, wire.GroupLeasePrefix):
		s.leaseCount += sign
		s.ledger.LeaseBytes += int64(sign) * record.getUsage().bytes
	case strings.HasPrefix(record.key, evictedCursorsPrefix):
		s.ledger.LeaseBytes += int64(sign) * record.getUsage().bytes
	case strings.HasPrefix(record.key, wire.GroupMembersPrefix), strings.HasPrefix(record.key, wire.GroupNamePrefix):
		s.ledger.MembershipBytes += int64(sign) * record.getUsage().bytes
	}
}
