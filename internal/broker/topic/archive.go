package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// An archived shard is of a generation that has ended. It applies no further entry and sends no snapshot, so its broker may
// change it. Its log time stands still, since the inheritance keeps the lifetimes of retained messages and records.

// AgeArchive expires the messages of an archived shard, by the window and by policy, as if age had passed since its last entry.
// age must not decrease between calls.
func (s *Shard) AgeArchive(age time.Duration, policy *wire.RetentionPolicy) {
	lastLogTime := s.now
	s.now += age
	s.expireMessages()
	if policy.Version > s.GetRetentionVersion() {
		s.applySetRetention(policy.Append(nil))
	}
	s.now = lastLogTime
}

// PurgeArchive removes the stored and the retained messages of an archived shard that match pattern, and returns their size.
// The purges of the current generation limit the number of calls.
func (s *Shard) PurgeArchive(pattern []byte) (purgedBytes int64) {
	s.addPurgeRule(pattern, len(s.removals.rules)+1)
	return s.releasePurged(pattern)
}

// ReleaseInheritance frees the retained messages, the records and the producers of an archived shard.
func (s *Shard) ReleaseInheritance() {
	s.clearRecordsAndRetained()
	s.clearProducers()
}

// HasStoredMessages reports whether any message has neither expired nor been erased.
func (s *Shard) HasStoredMessages() bool { return s.skipErased(s.GetStartOffset()) < s.GetEndOffset() }

// GetGeneration returns the generation of the shard's offsets.
func (s *Shard) GetGeneration() wire.Generation { return s.config.Generation }

// IsRecreated returns Config.Recreated.
func (s *Shard) IsRecreated() bool { return s.config.Recreated }
