package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// An archived shard is of a generation that has ended. It applies no further entry and sends no snapshot, so its broker may
// change it. Its log time stands still, since the inheritance keeps the lifetimes of retained messages and records.

// AgeArchive expires the messages of an archived shard as if age had passed since its last entry. age must not decrease
// between calls. policy replaces the shard's rules before any of them advances. If it is nil, only the window applies.
func (s *Shard) AgeArchive(age time.Duration, policy *wire.RetentionPolicy) {
	lastLogTime := s.now
	s.expiryStartAt = min(s.expiryStartAt, lastLogTime)
	s.now, s.archiveAge = s.now+age, age
	if policy == nil {
		s.expireWindow()
		s.expireStreamCharges()
	} else {
		if policy.Version > s.GetRetentionVersion() {
			s.applySetRetention(policy.Append(nil))
		}
		s.expireMessages()
	}
	s.now = lastLogTime
}

// ComputeArchivedAge returns an upper bound of the age of the stored message at offset, age after the last entry.
func (s *Shard) ComputeArchivedAge(offset uint64, age time.Duration) time.Duration {
	return s.now + age - s.findAgeStart(offset)
}

// PurgeArchive removes the stored and the retained messages of an archived shard that match pattern, and returns their size.
// The purges of the current generation limit the number of calls.
func (s *Shard) PurgeArchive(pattern []byte) (purgedBytes int64) {
	s.addPurgeRule(pattern, len(s.removals.rules)+1)
	return s.releasePurged(pattern)
}

// ReleaseInheritance frees the retained messages, records, producers and inherited heads of an archived shard.
func (s *Shard) ReleaseInheritance() {
	s.clearRecordsAndRetained()
	s.clearProducers()
	s.clearInheritedHeads()
}

// FindStoredTopic returns the first slot from firstSlot on whose topic is visible to clients, and has a message that has
// neither expired nor been removed. If there is none, it returns the end of the table.
func (s *Shard) FindStoredTopic(firstSlot int) (slot int, found bool) {
	for slot = s.topics.used.FindNext(firstSlot); slot >= 0; slot = s.topics.used.FindNext(slot + 1) {
		record := s.topics.get(slot)
		name := s.topics.getName(slot, record)
		removedOffset, _ := s.removals.findRemovedOffset(name)
		if record.chain.Sequence > 0 && record.chain.GetHeadOffset() >= max(s.GetStartOffset(), removedOffset) && filter.Match([]byte("#"), name) {
			return slot, true
		}
	}
	return s.topics.used.Limit(), false
}

// GetLastLogTime returns the log time of the last applied entry.
func (s *Shard) GetLastLogTime() time.Duration { return s.now }

// GetGeneration returns the generation of the shard's offsets.
func (s *Shard) GetGeneration() wire.Generation { return s.config.Generation }

// IsRecreated returns Config.Recreated.
func (s *Shard) IsRecreated() bool { return s.config.Recreated }
