package topic

import (
	"container/heap"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// These limit a shard's keyed records, and with them the size of a snapshot.
	// A write that would exceed one is refused.
	maxRecordSetBytes = 64 << 20
	maxRecordCount    = 50_000
	// entryOverheadBytes estimates the heap cost of a keyed record or a retained message besides its bytes.
	entryOverheadBytes = 192
	// maxTimeToLiveMillis is 100 years, so that an expiry time cannot overflow.
	maxTimeToLiveMillis = 100 * 365 * 24 * 3600 * 1000
	// recordTickInterval lets records that expire at nearly the same time share one tick.
	recordTickInterval = 100 * time.Millisecond
)

var recordLimit = usage{maxRecordCount, maxRecordSetBytes}

type keyedRecord struct {
	key, owner       string
	value, willTopic []byte
	willFlags        wire.PublishFlags
	version, request uint64
	// writtenAt is the log time at which value was written.
	writtenAt, expiresAt time.Duration
	queueIndex           int
	hold                 recordHold
	// filter is nil unless the record holds a cursor (consumer_filters.go). forgottenRedeliveryOffset is then the
	// offset from which no forgotten topic had a redelivery for the record's group.
	filter                    *consumerFilter
	forgottenRedeliveryOffset uint64
}

func (r *keyedRecord) getUsage() usage {
	if r == nil {
		return usage{}
	}
	used := usage{1, int64(len(r.key)+len(r.owner)+len(r.value)+len(r.willTopic)) + entryOverheadBytes}
	if r.filter != nil {
		used.bytes += consumerFilterBytes
	}
	return used
}

// expiryQueue is a heap with a total order, so its minimum does not depend on its history.
type expiryQueue []*keyedRecord

func (q expiryQueue) Len() int { return len(q) }

func (q expiryQueue) Less(i, j int) bool {
	return q[i].expiresAt < q[j].expiresAt || q[i].expiresAt == q[j].expiresAt && q[i].key < q[j].key
}

func (q expiryQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *expiryQueue) Push(element any) {
	record, _ := element.(*keyedRecord)
	record.queueIndex, *q = len(*q), append(*q, record)
}

func (q *expiryQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last], *q = nil, (*q)[:last]
	return nil
}

// recordSet holds keyed records. They are off the message path, so they are ordinary heap objects.
type recordSet struct {
	byKey       map[string]*keyedRecord
	queue       expiryQueue
	lastVersion uint64
	filters     consumerFilterSet
	// willsBySession has the pending wills with a wire.WillFence, in no order.
	willsBySession map[uint64][]*keyedRecord
	holders        map[wire.NodeID]*holder
	usageAccount
}

func (s *recordSet) add(record *keyedRecord) {
	if s.byKey == nil {
		s.byKey = make(map[string]*keyedRecord)
	}
	s.byKey[record.key] = record
	heap.Push(&s.queue, record)
	s.ledger.countWideSession(record, 1)
	s.indexWill(record)
	s.indexHold(record)
	s.filters.countRecord(record, 1)
	s.charge(record.owner, decodeOwner([]byte(record.owner)), record.getUsage())
}

func (s *recordSet) remove(record *keyedRecord) {
	if record == nil {
		return
	}
	delete(s.byKey, record.key)
	heap.Remove(&s.queue, record.queueIndex)
	s.ledger.countWideSession(record, -1)
	s.unindexWill(record)
	s.unindexHold(record)
	s.filters.countRecord(record, -1)
	s.charge(record.owner, decodeOwner([]byte(record.owner)), record.getUsage().negate())
	if len(s.queue) == 0 {
		s.byKey, s.queue, s.willsBySession, s.holders = nil, nil, nil, nil
	}
}

// replace removes previous, which may be nil, and adds next with a new version.
func (s *recordSet) replace(previous, next *keyedRecord) {
	s.remove(previous)
	s.lastVersion++
	next.version = s.lastVersion
	s.add(next)
}

// overwrite is replace with a copy of next in the memory of previous, since each save of a session would make garbage.
func (s *recordSet) overwrite(previous, next *keyedRecord) (stored *keyedRecord) {
	s.remove(previous)
	if stored = previous; stored == nil {
		stored = new(keyedRecord)
	}
	*stored = *next
	s.replace(nil, stored)
	return stored
}

func (s *Shard) getRecordDeadline() time.Duration {
	queue := s.records.queue
	if s.isInheriting || len(queue) == 0 || queue[0].expiresAt == stream.Never {
		return stream.Never
	}
	return (queue[0].expiresAt + recordTickInterval - 1).Truncate(recordTickInterval)
}

func (s *Shard) applyRecord(encoded []byte) (wire.Status, wire.Position, []byte) {
	var command wire.RecordCommand
	if command.Decode(encoded) != nil || !s.isValidRecordCommand(&command) || !s.isValidHold(&command) {
		return wire.StatusInvalid, wire.Position{}, nil
	}
	switch command.Operation {
	case wire.RecordGetRetained:
		read := command.ConvertToGetRetained()
		status, head := s.applyTouch(read.Topic, decodeOwner(read.Owner))
		if read.PinLifetime > 0 {
			// A subscription without its pin only has less exact gaps.
			s.applyPin(command.ConvertToPin())
		}
		if read.OmitsMessage {
			return status, head, nil
		}
		readStatus, _, value := s.retained.encodeResult(head, s.omitExpiredRetained(s.retained.listOne(read.Topic)))
		if readStatus != wire.StatusAcknowledged {
			status = readStatus
		}
		return status, head, value
	case wire.RecordReadRetained:
		return s.applyRetainedRead(command.Key)
	case wire.RecordReadLatestState:
		return s.applyLatestStateRead(command.ConvertToLatestState())
	case wire.RecordFindHistory:
		s.restoreInheritedTopic(command.Key)
		// The broker adds the result of FindHistory.
		return wire.StatusAcknowledged, wire.Position{}, nil
	case wire.RecordListRetained:
		return s.retained.encodeResult(wire.Position{}, s.retained.listMatches(command.Key, command.Value, false))
	case wire.RecordListRetainedBefore, wire.RecordListRetainedByHash:
		return s.listRetainedBefore(command.ConvertToListRetained())
	case wire.RecordFindPastEnd:
		// The broker replaces the offset, since it has the clock.
		return wire.StatusAcknowledged, wire.ShardCursor{Generation: s.config.Generation}.ConvertToPosition(), nil
	case wire.RecordPin:
		return s.applyPin(command.ConvertToPin()), wire.Position{}, nil
	case wire.RecordChangeCheckpoint:
		return s.changeCheckpoint(&command)
	case wire.RecordEvictLease:
		return s.evictLease(&command), wire.Position{}, nil
	case wire.RecordGetWithAge:
		return s.getRecordWithAge(command.Key)
	case wire.RecordSettlePublishes:
		s.settlePublishes(command.ConvertToSettlePublishes())
		return wire.StatusAcknowledged, wire.Position{}, nil
	case wire.RecordDeleteFenced:
		return s.deleteFenced(&command), wire.Position{}, nil
	case wire.RecordGetOrFence:
		command.Operation = wire.RecordGet
		if s.findRecord(command.Key) == nil {
			s.updateDeadline()
			return wire.StatusAcknowledged, wire.Position(s.findFence(&command)), nil
		}
	case wire.RecordGetOrLoss:
		command.Operation = wire.RecordGet
		if s.findRecord(command.Key) == nil && s.mayHaveLostGroups() {
			s.updateDeadline()
			return wire.StatusUnknown, wire.Position{}, nil
		}
	case wire.RecordGetOrStart:
		command.Operation = wire.RecordGet
		if s.findRecord(command.Key) == nil {
			return s.findStart(command.Key, command.Filter)
		}
	}
	status := s.updateRecord(s.findRecord(command.Key), &command)
	record := s.findRecord(command.Key)
	s.history.add(uint64(status), s.getRecordVersion(record).Sequence)
	s.updateDeadline()
	if record != nil && (status == wire.StatusConflict || command.Operation == wire.RecordGet) {
		return status, wire.Position(s.getRecordVersion(record)), record.value
	}
	if record != nil && status == wire.StatusAcknowledged && command.Operation == wire.RecordSwap {
		return status, wire.Position(s.getRecordVersion(record)), s.listEarlierWills(record)
	}
	return status, wire.Position(s.getRecordVersion(record)), nil
}

func (s *Shard) isValidRecordCommand(command *wire.RecordCommand) bool {
	return s.isKnownOperation(command.Operation) && command.TimeToLiveMillis <= maxTimeToLiveMillis &&
		len(command.Owner) <= wire.MaxRecordOwnerBytes && isValidRecord(command.Key, command.Value, command.WillTopic) &&
		s.isValidReplacedWill(command)
}

func isValidRecord(key, value, willTopic []byte) bool {
	return len(key) > 0 && len(key) <= wire.MaxRecordKeyBytes && len(value) <= wire.MaxRecordValueBytes &&
		(len(willTopic) == 0 || isValidName(willTopic) && new(wire.Content).Decode(value) == nil)
}

// findRecord returns nil if there is no record. It first expires a record whose tick is still to come.
func (s *Shard) findRecord(key []byte) *keyedRecord {
	if record := s.records.byKey[string(key)]; record == nil || record.expiresAt > s.now {
		return record
	}
	s.expireRecord(s.records.byKey[string(key)])
	return s.records.byKey[string(key)]
}

func (s *Shard) getRecordVersion(record *keyedRecord) wire.RecordVersion {
	if record == nil {
		return wire.RecordVersion{}
	}
	return wire.RecordVersion{Epoch: wire.MakeEpoch(s.config.Generation, 0), Sequence: record.version}
}

func (s *Shard) updateRecord(record *keyedRecord, command *wire.RecordCommand) wire.Status {
	if command.Operation == wire.RecordGet || record != nil && command.Request != 0 && command.Request == record.request {
		return wire.StatusAcknowledged
	}
	isExpected := command.Expected == s.getRecordVersion(record)
	if command.Expected.IsFence() {
		if !s.isValidFence(command.Key, command.Expected) {
			return wire.StatusConflict
		}
		isExpected = record == nil
	}
	expiresAt := s.now + time.Duration(command.TimeToLiveMillis)*time.Millisecond
	switch operation := command.Operation; {
	case operation == wire.RecordDelete && (isExpected || record == nil || command.Expected.IsZero()):
		s.records.remove(record)
	case operation == wire.RecordRenew && isExpected && record != nil:
		renewed := *record
		renewed.request, renewed.expiresAt = command.Request, expiresAt
		renewed.setHold(command, s.now)
		s.records.replace(record, &renewed)
	case s.isObsoleteCursorWrite(command):
		return wire.StatusConflict
	case record == nil && s.isConvertedMembership(command.Key):
		return wire.StatusRateLimit
	case record == nil && command.WillFlags&wire.RecordChecksMark != 0 && s.expiryMarks.find(command.Key) >= 0:
		return wire.StatusConflict
	case operation == wire.RecordPut || operation == wire.RecordSwap && isExpected:
		if command.TimeToLiveMillis == 0 {
			expiresAt = stream.Never
		}
		written := keyedRecord{
			value: cloneBytes(command.Value), willTopic: cloneBytes(command.WillTopic),
			willFlags: command.WillFlags, request: command.Request, writtenAt: s.now, expiresAt: expiresAt,
		}
		if record != nil && record.owner == string(command.Owner) {
			written.key, written.owner = record.key, record.owner
		} else {
			written.key, written.owner = string(command.Key), string(command.Owner)
		}
		written.setHold(command, s.now)
		written.filter, written.forgottenRedeliveryOffset = s.selectRecordFilter(record, command)
		// A key names its subject, so a replacement changes the owner only between connections without tokens.
		growth := written.getUsage().add(record.getUsage().negate())
		if !s.records.isWithinLimit(growth, recordLimit) {
			return wire.StatusMemoryLimit
		}
		if !s.records.isWithinShare(written.owner, growth, recordLimit) ||
			record == nil && command.MaxOwnedCount > 0 && s.records.byOwner[written.owner].count >= int64(command.MaxOwnedCount) {
			return wire.StatusSubjectQuota
		}
		s.publishWillsOfEndedSessions(s.records.overwrite(record, &written))
		if record == nil {
			s.expiryMarks.remove(command.Key)
		}
		s.endReplacedWill(command.ReplacedWill, written.owner)
	default:
		return wire.StatusConflict
	}
	return wire.StatusAcknowledged
}

// cloneBytes differs from bytes.Clone in that an empty result does not keep data's array reachable.
func cloneBytes(data []byte) []byte { return append([]byte(nil), data...) }

func (s *Shard) expireRecords() {
	if s.isInheriting {
		return
	}
	dueTime := s.now.Truncate(recordTickInterval)
	for count := 0; count < sweepBatchCount && len(s.records.queue) > 0 && s.records.queue[0].expiresAt <= dueTime; count++ {
		s.expireRecord(s.records.queue[0])
	}
}

func (s *Shard) expireRecord(record *keyedRecord) {
	if len(record.willTopic) == 0 {
		s.records.remove(record)
		s.markExpiry(record)
	} else {
		s.publishWill(record)
	}
}
