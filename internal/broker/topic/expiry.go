package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// sweepBatchCount is the number of records of one kind that one command examines for expiry, which
	// bounds its pause. The shard asks for ticks until the rest is done.
	sweepBatchCount = 512
	// sweepsPerLifetime bounds how often a table is swept, and so how late a record is removed.
	sweepsPerLifetime = 16
)

// sweep is the progress of a table's expiry. A publish only stores an expiry time in its records; a
// periodic pass in slot order is cheaper than keeping them sorted by that time.
type sweep struct {
	// deadline is the log time of the next batch.
	deadline time.Duration
	// nextSlot is 0 between passes.
	nextSlot int
	// earliestExpiry bounds the expiry times of the slots before nextSlot.
	earliestExpiry time.Duration
}

// GetNextDeadline returns the log time at which the leader should append a tick, or stream.Never.
func (s *Shard) GetNextDeadline() time.Duration { return s.deadline }

// scheduleSweep follows the creation of a record. phase keeps shards that were first used at the same
// time from sweeping at the same time.
func (s *Shard) scheduleSweep(progress *sweep, lifetime time.Duration, phase uint64) {
	if progress.deadline == stream.Never {
		progress.deadline = s.now + lifetime + time.Duration(phase%uint64(lifetime/sweepsPerLifetime))
		s.deadline = min(s.deadline, progress.deadline)
	}
}

// expire discards messages before topics, so that a stored message's topic slot is always in use.
func (s *Shard) expire() {
	s.expireMessages()
	s.sweepTable(&s.topics.sweep, &s.topics.used, s.topicLifetime, s.getTopicExpiry, s.expireTopic)
	if s.sweepTable(&s.producers.sweep, &s.producers.used, producerLifetime,
		func(slot int) time.Duration { return s.producers.get(slot).latest.expiresAt },
		s.expireProducer) {
		s.producers.releaseSpareHistories()
	}
	s.expireInheritedHeads()
	s.retained.expire(s.now, s.GetVersion())
	s.expirePins()
	s.expireRecords()
	s.expireDeadLetters()
	s.expireGroups()
	s.updateDeadline()
}

func (s *Shard) expireMessages() {
	s.expireWindow()
	s.expireStreamCharges()
	s.removals.deleteEndedRules(s.GetStartOffset())
	s.advanceRules()
}

func (s *Shard) updateDeadline() {
	if s.isStopped {
		s.deadline = stream.Never
		return
	}
	s.deadline = min(s.computeReplicatedDeadline(), s.retained.deadline, s.getPinDeadline(), s.getDeadLetterDeadline(),
		s.getGroupDeadline(), s.earlierHeads.sweep.deadline)
}

// computeReplicatedDeadline returns the earliest of the deadlines that are never stale.
func (s *Shard) computeReplicatedDeadline() time.Duration {
	return min(s.getWindowDeadline(), s.topics.sweep.deadline, s.producers.sweep.deadline, s.getRecordDeadline(),
		s.getRuleDeadline())
}

func (s *Shard) sweepTable(progress *sweep, used *bitset.Set, lifetime time.Duration,
	getExpiry func(slot int) time.Duration, remove func(slot int),
) (isPassComplete bool) {
	if s.now < progress.deadline {
		return false
	}
	if progress.nextSlot == 0 {
		progress.earliestExpiry = s.now + lifetime
	}
	for range sweepBatchCount {
		slot := used.FindNext(progress.nextSlot)
		if slot < 0 {
			*progress = sweep{deadline: max(progress.earliestExpiry, s.now+lifetime/sweepsPerLifetime)}
			if used.Count() == 0 {
				progress.deadline = stream.Never
			}
			return true
		}
		progress.nextSlot = slot + 1
		if expiresAt := getExpiry(slot); expiresAt > s.now {
			progress.earliestExpiry = min(progress.earliestExpiry, expiresAt)
		} else {
			remove(slot)
		}
	}
	return false
}

func (s *Shard) expireProducer(slot int) {
	record := s.producers.get(slot)
	s.chargeRecord(fairshare.Principal{Key: record.principal}, -s.producers.countProducerBytes(record))
	s.producers.delete(s.config.Pool, slot)
}

func (s *Shard) expireTopic(slot int) {
	record := s.topics.get(slot)
	tag := record.tag
	if record.chain.Sequence > 0 {
		s.recordForgottenTopic(s.topics.getName(slot, record), record.chain.GetHeadOffset())
		s.forgotten.add(s.topics.getName(slot, record), s.getHead(record), record.chain.GetHeadOffset())
		s.recordForgottenSuccessors(s.topics.getName(slot, record), s.getHead(record))
		if s.endsWithForgottenRemoval(record) {
			s.raisePinScopes(s.topics.getName(slot, record), record.chain.GetHeadOffset()+1, pinScopeCount)
		}
	}
	if head, found := s.restarts.topicHeads[slot]; found && s.version >= wire.Version7 {
		s.recordForgottenSuccessors(s.topics.getName(slot, record), head.getPosition())
	}
	s.chargeRecord(fairshare.Principal{Key: record.principal}, -countTopicBytes(int(record.nameBytes)))
	s.topics.delete(s.config.Pool, slot)
	delete(s.restarts.topicHeads, slot)
	s.dropStaleRemovalHeads()
	if tag != 0 && s.config.Observer != nil {
		s.config.Observer.HandleTopicExpiry(tag)
	}
}
