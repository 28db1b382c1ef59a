package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxOverflowTopicCount is the size of the topic table up to which an overflowPin applies. Their records take about
// as much memory as the filter pins.
const maxOverflowTopicCount = 4096

// overflowPin stands for all filters whose pins had no room under peer protocol 5, and lasts until its end.
// It keeps the record of every topic whose messages have
// expired, and those tell any filter whether it has missed one (erased_range.go).
type overflowPin struct {
	// lifetime is the longest of the refused pins, and expiresAt the end of the last.
	lifetime, expiresAt time.Duration
}

// getTopicExpiry returns the log time from which a sweep removes the topic in slot.
func (s *Shard) getTopicExpiry(slot int) time.Duration {
	record, pin := s.topics.get(slot), s.overflowPin
	if record.chain.Sequence == 0 || s.CountTopics() > maxOverflowTopicCount {
		return s.getRecordExpiry(slot)
	}
	return max(s.getRecordExpiry(slot), min(record.expiresAt+pin.lifetime, pin.expiresAt))
}

var overflowPinSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return appendTime(appendTime(buffer, s.overflowPin.lifetime), s.overflowPin.expiresAt)
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.overflowPin = overflowPin{lifetime: readTime(r), expiresAt: readTime(r)}
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}
