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
