package topic

import (
	"container/heap"
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A generation with Config.Inherits starts with the retained messages and the keyed records of an earlier
// one, which arrive as CommandInherit entries. Until the last of them, its leader appends no publish and
// no record command, and no record expires. So an inherited value never replaces a newer one.
//
// The inherited entries are the retained messages, the records, the dead letters, the expiry marks and then the
// producers. Their times are relative to the state's log time, since each generation's log time starts at 0.
//
// A part has whole entries, which have no size limit. A large one arrives in fragments, and applies with the last.

// The first byte of an inherited entry. Files store these values, so a new one goes last.
const (
	inheritedRetained = iota
	inheritedRecord
	inheritedProducer
	inheritedMarks
	// inheritedRetainedHead is inheritedRetained for a message without a successor.
	inheritedRetainedHead
	// inheritedRetainedWithSuccessor is inheritedRetained for a message that certainly had one. It needs the same version.
	inheritedRetainedWithSuccessor
	inheritedDeadLetter
	// inheritedGroupHeader and inheritedGroup need that version too.
	inheritedGroupHeader
	inheritedGroup
	// Only a stopped shard has inheritedRestart, inheritedPin and inheritedTopic (restart.go).
	inheritedRestart
	inheritedPin
	inheritedTopic
	// inheritedTopicHead is inheritedTopic for a topic without a record (inherited_heads.go). It needs wire.Version7.
	inheritedTopicHead
	// inheritedTombstones has all of them (expired_state.go). It needs wire.Version7.
	inheritedTombstones
)

// minInheritedWillLease lets a connection that has outlasted the outage renew its will before it is published.
const minInheritedWillLease = 5 * time.Second

// IsInheriting reports whether the shard still waits for the last part of its inheritance.
func (s *Shard) IsInheriting() bool { return s.isInheriting }

// shiftExpiry moves an expiry time to another time base.
func shiftExpiry(expiresAt, offset time.Duration) time.Duration {
	if expiresAt == stream.Never {
		return stream.Never
	}
	return expiresAt + offset
}

// BuildInheritance returns the part for a later generation that starts with the entry firstEntry and ends
// once it has maxBytes. The caller must not call Apply between two parts.
func (s *Shard) BuildInheritance(firstEntry, maxBytes int) (part wire.InheritCommand, nextEntry int) {
	return s.BuildInheritanceIn(nil, firstEntry, maxBytes)
}

// BuildInheritanceIn is BuildInheritance with buffer, which is empty, as the storage of the part's entries.
func (s *Shard) BuildInheritanceIn(buffer []byte, firstEntry, maxBytes int) (part wire.InheritCommand, nextEntry int) {
	part.Entries = buffer
	messageCount := len(s.retained.messages)
	firstDeadLetterEntry := messageCount + len(s.records.queue)
	firstGroupEntry := firstDeadLetterEntry + s.deadLetters.CountLetters()
	marksEntry := firstGroupEntry + s.countInheritedGroupEntries()
	firstProducerEntry := marksEntry
	if len(s.expiryMarks) > 0 {
		firstProducerEntry++
	}
	entryCount := firstProducerEntry
	if s.producers.used.Count() > 0 {
		entryCount += s.producers.used.Limit()
	}
	firstRestartEntry := entryCount
	entryCount += s.countRestartEntries()
	if s.isStopped && firstEntry == 0 {
		part.Entries = s.appendInheritedRestart(part.Entries)
	}
	for nextEntry = firstEntry; nextEntry < entryCount && len(part.Entries) < maxBytes; nextEntry++ {
		switch slot := nextEntry - firstProducerEntry; {
		case nextEntry >= firstRestartEntry:
			part.Entries = s.appendRestartEntry(part.Entries, nextEntry-firstRestartEntry)
		case nextEntry < messageCount:
			message := s.retained.messages[nextEntry]
			part.Entries = appendTime(message.Append(append(part.Entries, s.selectInheritedKind(message))), shiftExpiry(message.expiresAt, -s.now))
			part.Entries = wire.AppendUint32(part.Entries, uint32(message.principal))
		case nextEntry < firstDeadLetterEntry:
			record := *s.records.queue[nextEntry-messageCount]
			record.shiftTimes(-s.now)
			part.Entries = record.append(append(part.Entries, inheritedRecord))
		case nextEntry < firstGroupEntry:
			index := nextEntry - firstDeadLetterEntry
			part.Entries = s.deadLetters.AppendEntry(append(part.Entries, inheritedDeadLetter), index, s.now)
		case nextEntry < marksEntry:
			part.Entries = s.appendInheritedGroupEntry(part.Entries, nextEntry-firstGroupEntry)
		case slot < 0:
			part.Entries = s.expiryMarks.append(append(part.Entries, inheritedMarks))
		case s.producers.used.Contains(slot):
			part.Entries = s.appendInheritedProducer(append(part.Entries, inheritedProducer), slot)
		}
	}
	part.IsFirst, part.IsLast = firstEntry == 0, nextEntry >= entryCount
	if part.IsLast && !s.retained.tombstones.isZero() {
		part.Entries = s.retained.tombstones.append(append(part.Entries, inheritedTombstones))
	}
	return part, nextEntry
}

// LoadInheritance fills a new shard with Config.Inherits from all entries of a BuildInheritance. Unlike an heir, the
// shard has the generation that has built them.
func (s *Shard) LoadInheritance(version int, entries []byte) error {
	s.Apply(0, wire.AppendVersionCommand(nil, version))
	inheritance := wire.InheritCommand{IsFirst: true, IsLast: true, Entries: entries}
	if status, _, _ := s.Apply(0, inheritance.Append(nil)); status != wire.StatusAcknowledged {
		return errors.New("an entry is invalid")
	}
	return nil
}

func (s *Shard) selectInheritedKind(message *retainedEntry) byte {
	// The topics of a stopped shard follow, and let the heir tell when it forgets their successors.
	passesTopics := s.isStopped && s.version >= wire.Version7
	switch hasKnownSuccessor := s.hasKnownSuccessor(message); {
	case s.hasForgottenSuccessor(message) || (hasKnownSuccessor && !passesTopics):
		return inheritedRetainedWithSuccessor
	case !hasKnownSuccessor && !s.mayHaveLostSuccessor(message.Topic, message.Position):
		return inheritedRetainedHead
	}
	return inheritedRetained
}

func (r *keyedRecord) shiftTimes(offset time.Duration) {
	r.writtenAt += offset
	r.hold.heldAt += offset
	r.expiresAt = shiftExpiry(r.expiresAt, offset)
}

func (s *Shard) applyInherit(command []byte) wire.Status {
	var part wire.InheritCommand
	if part.Decode(command) != nil || (part.IsContinued && s.version < wire.Version7) {
		return wire.StatusInvalid
	}
	if !s.isInheriting {
		// A new leader can start over before it has applied its predecessor's last part.
		return wire.StatusConflict
	}
	if part.IsFirst {
		s.clearRecordsAndRetained()
		s.expiryMarks, s.restarts = nil, restartHistory{}
		s.clearProducers()
		s.clearInheritedHeads()
		s.unfinishedPart = nil
	}
	switch {
	case part.IsContinued:
		part.Entries, s.unfinishedPart = nil, append(s.unfinishedPart, part.Entries...)
	case len(s.unfinishedPart) > 0:
		part.Entries, s.unfinishedPart = append(s.unfinishedPart, part.Entries...), nil
	}
	status := wire.StatusAcknowledged
	for r := wire.NewReader(part.Entries); r.HasMore() && status == wire.StatusAcknowledged; {
		if !s.inheritEntry(&r) {
			status = wire.StatusInvalid
		}
	}
	if part.IsLast {
		s.isInheriting = false
		s.holdArchiveClock()
		s.moveHeadsOfTouchedTopics()
		if s.markPossiblyStale(); !s.followsRestart() {
			s.deadLetters.ForgetCopies(s.now)
		}
		s.groups.DetachMembers()
		s.records.extendWills(s.now + minInheritedWillLease)
	}
	s.updateDeadline()
	return status
}

func (s *Shard) inheritEntry(r *wire.Reader) (isValid bool) {
	kind := r.ReadUint8()
	if kind == inheritedProducer {
		return s.inheritProducer(r)
	}
	if kind == inheritedDeadLetter {
		return s.deadLetters.InheritEntry(r, s.now) == nil
	}
	if kind == inheritedGroupHeader || kind == inheritedGroup {
		return s.inheritGroupEntry(r, kind)
	}
	if kind >= inheritedRestart && kind <= inheritedTopic {
		return s.inheritRestartEntry(r, kind)
	}
	if kind == inheritedTopicHead && s.version >= wire.Version7 {
		return s.inheritRestartEntry(r, kind)
	}
	if kind == inheritedTombstones && s.version >= wire.Version7 {
		return s.retained.tombstones.read(r)
	}
	if kind == inheritedMarks {
		return s.inheritMarks(r)
	}
	isHead := kind == inheritedRetainedHead
	hasSuccessor := kind == inheritedRetainedWithSuccessor
	if kind != inheritedRetained && !isHead && !hasSuccessor {
		record, isValid := readKeyedRecord(r)
		if isValid {
			record.shiftTimes(s.now)
			mayLackWrites := !s.followsRestart() || record.version&wire.InheritedVersionFlag != 0
			s.records.replace(s.records.byKey[record.key], record)
			if mayLackWrites {
				record.version |= wire.InheritedVersionFlag
			}
		}
		return isValid
	}
	message := retainedEntry{RetainedMessage: r.ReadRetainedMessage(), expiresAt: shiftExpiry(readTime(r), s.now), principal: readPrincipal(r)}
	if isTruncated(r) || !isValidName(message.Topic) {
		return false
	}
	message.wasInheritedAsHead = isHead
	if hasSuccessor {
		s.retained.markForgottenSuccessor(&message, message.Position.Epoch)
	}
	s.retained.put(message)
	return true
}

// extendWills makes every will last until earliestExpiry at least.
func (s *recordSet) extendWills(earliestExpiry time.Duration) {
	for _, record := range s.queue {
		if len(record.willTopic) > 0 {
			record.expiresAt = max(record.expiresAt, earliestExpiry)
		}
	}
	heap.Init(&s.queue)
}

var inheritanceSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendBool(buffer, s.isInheriting) },
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.isInheriting = r.ReadBool()
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}

// unfinishedPartChunkBytes is the size of an entry of unfinishedPartSnapshotSection.
const unfinishedPartChunkBytes = 64 << 10

func (s *Shard) countUnfinishedPartChunks() int {
	return (len(s.unfinishedPart) + unfinishedPartChunkBytes - 1) / unfinishedPartChunkBytes
}

var unfinishedPartSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(buffer, uint32(s.countUnfinishedPartChunks()))
	},
	readHeader: readEntryCount,
	findEntry:  func(s *Shard, index int) int { return findBelow(index, s.countUnfinishedPartChunks()) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		rest := s.unfinishedPart[index*unfinishedPartChunkBytes:]
		return wire.AppendBytes32(buffer, rest[:min(len(rest), unfinishedPartChunkBytes)])
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		s.unfinishedPart = append(s.unfinishedPart, r.ReadBytes32()...)
		return nil
	},
}
