package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A generation serves publishes as soon as it has inherited, but a disk can need minutes for the archives' messages.
// So from wire.Version7 on, those age only from a wire.CommandStartArchives. The archive clock is the log time since
// that entry. It measures whatever must end with the archives, or outlast them.

// AwaitsArchiveStart reports whether the archive clock stands at 0.
func (s *Shard) AwaitsArchiveStart() bool {
	return s.archivesStartAt == stream.Never || (s.isInheriting && s.version >= wire.Version7)
}

// GetArchiveClock returns the time by which the archives of earlier generations have aged in this one, at logTime.
func (s *Shard) GetArchiveClock(logTime time.Duration) time.Duration {
	if s.AwaitsArchiveStart() {
		return 0
	}
	return max(logTime-s.archivesStartAt, 0)
}

// getArchiveDelay returns the log time for which the archive clock has stood still.
func (s *Shard) getArchiveDelay() time.Duration { return s.now - s.GetArchiveClock(s.now) }

// getLossAge is getTimeSinceLoss by the archive clock, and so a lower bound of the age of that loss's archives.
func (s *Shard) getLossAge() time.Duration {
	return shiftExpiry(s.getTimeSinceLoss(), -s.getArchiveDelay())
}

// getRecordExpiry returns the expiry of a topic's record, which must outlast its messages, also those in the archives.
func (s *Shard) getRecordExpiry(slot int) time.Duration {
	record := s.topics.get(slot)
	expiresAt := record.expiresAt
	if _, hasEarlierHead := s.restarts.topicHeads[slot]; hasEarlierHead {
		return shiftExpiry(expiresAt, s.getArchiveDelay())
	}
	if record.chain.Sequence > 0 && s.expiryStartAt > 0 {
		return max(expiresAt, min(s.expiryStartAt, s.now)+s.topicLifetime)
	}
	return expiresAt
}

// holdArchiveClock follows the last part of an inheritance.
func (s *Shard) holdArchiveClock() {
	if s.version >= wire.Version7 {
		s.archivesStartAt, s.expiryStartAt = stream.Never, stream.Never
	}
}

// applyStartArchives has no effect if an earlier leader's entry has started the clock.
func (s *Shard) applyStartArchives() wire.Status {
	s.archivesStartAt, s.expiryStartAt = min(s.archivesStartAt, s.now), min(s.expiryStartAt, s.now)
	s.updateDeadline()
	return wire.StatusAcknowledged
}

var archiveClockSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return appendTime(appendTime(buffer, s.archivesStartAt), s.expiryStartAt)
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.archivesStartAt, s.expiryStartAt = readTime(r), readTime(r)
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}
