package topic

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// listWills iterates over the pending wills of the sorted subjects, with their subjects. It visits every keyed record.
func (s *Shard) listWills(subjects []string) iter.Seq2[*keyedRecord, string] {
	return func(yield func(*keyedRecord, string) bool) {
		for _, record := range s.records.queue {
			var content wire.Content
			if len(record.willTopic) == 0 || content.Decode(record.value) != nil {
				continue
			}
			index, isListed := slices.BinarySearch(subjects, string(content.Publisher))
			if isListed && !yield(record, subjects[index]) {
				return
			}
		}
	}
}

// BuildWillCancellations returns at most maxCount commands, each of which cancels a pending will of one of
// the sorted subjects.
func (s *Shard) BuildWillCancellations(subjects []string, maxCount int) (commands [][]byte) {
	for record := range s.listWills(subjects) {
		if len(commands) == maxCount {
			break
		}
		// The empty record is the one that a published will leaves, and stops a delayed copy of its creation.
		command := wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte(record.key), Owner: []byte(record.owner),
			TimeToLiveMillis: uint64(producerLifetime.Milliseconds()),
		}
		commands = append(commands, command.Append(nil))
	}
	return commands
}

// SelectWillSubjects returns up to maxCount of the sorted subjects that have a pending will, in order.
func (s *Shard) SelectWillSubjects(subjects []string, maxCount int) []string {
	selected := map[string]bool{}
	for _, subject := range s.listWills(subjects) {
		if len(selected) == maxCount {
			break
		}
		selected[subject] = true
	}
	return slices.Sorted(maps.Keys(selected))
}

// cancelWills ends the wills of the sorted subjects without publishing them, even those that are due.
func (s *Shard) cancelWills(subjects []string) {
	// Ending a will reorders the queue that listWills reads.
	var wills []*keyedRecord
	for record := range s.listWills(subjects) {
		wills = append(wills, record)
	}
	for _, record := range wills {
		s.endWill(record)
	}
	s.updateDeadline()
}

// purgeWills cancels the wills whose topics match pattern, and returns the size of their messages. A gateway that holds
// one finds its hold missing, and closes the connection, so that the client's next CONNECT stores a new will.
func (s *Shard) purgeWills(pattern []byte) (purgedBytes int64) {
	if s.version < wire.Version7 {
		return 0
	}
	// Ending a will reorders the queue.
	for _, record := range slices.Clone(s.records.queue) {
		if len(record.willTopic) > 0 && filter.Match(pattern, record.willTopic) {
			purgedBytes += int64(len(record.willTopic) + len(record.value))
			s.endWill(record)
		}
	}
	s.updateDeadline()
	return purgedBytes
}

// willCreationLifetime outlasts any copy of the command that has created a will with a fence: its retries, its wait
// in a gateway, and its time on a link.
const willCreationLifetime = 15*time.Second + wire.MaxTransitAge + wire.MaxLinkAge

// splitWill returns the encoded Content of a will and its fence, which may be zero.
func (r *keyedRecord) splitWill() ([]byte, wire.WillFence) {
	if r.willFlags&wire.WillFenced == 0 || len(r.willTopic) == 0 {
		return r.value, wire.WillFence{}
	}
	return wire.SplitWillFence(r.value)
}

func (s *recordSet) indexWill(record *keyedRecord) {
	if _, fence := record.splitWill(); fence.Session != 0 {
		if s.willsBySession == nil {
			s.willsBySession = make(map[uint64][]*keyedRecord)
		}
		s.willsBySession[fence.Session] = append(s.willsBySession[fence.Session], record)
	}
}

func (s *recordSet) unindexWill(record *keyedRecord) {
	if _, fence := record.splitWill(); fence.Session != 0 {
		s.willsBySession[fence.Session] = slices.DeleteFunc(s.willsBySession[fence.Session], func(next *keyedRecord) bool { return next == record })
		if len(s.willsBySession[fence.Session]) == 0 {
			delete(s.willsBySession, fence.Session)
		}
	}
}

// publishWillsOfEndedSessions follows the write of a record. A will outlives its session's record, which has the only
// reference to it, if its own shard has had an outage. It must still precede the messages of the client's next session.
func (s *Shard) publishWillsOfEndedSessions(written *keyedRecord) {
	_, fence := written.splitWill()
	var ended []*keyedRecord
	for _, will := range s.records.willsBySession[fence.Session] {
		if _, earlier := will.splitWill(); earlier.Producer != fence.Producer {
			ended = append(ended, will)
		}
	}
	slices.SortFunc(ended, func(a, b *keyedRecord) int {
		return cmp.Or(cmp.Compare(a.writtenAt, b.writtenAt), cmp.Compare(a.key, b.key))
	})
	for _, will := range ended {
		s.publishWill(will)
	}
}

// listEarlierWills returns the encoded wire.EarlierWill values for the creation of written, which need not be a will.
func (s *Shard) listEarlierWills(written *keyedRecord) (list []byte) {
	_, fence := written.splitWill()
	if s.version < wire.Version7 || len(s.records.willsBySession[fence.Session]) < 2 {
		return nil
	}
	getCounter := func(will *keyedRecord) uint64 {
		_, other := will.splitWill()
		return other.Counter
	}
	wills := slices.SortedFunc(slices.Values(s.records.willsBySession[fence.Session]), func(a, b *keyedRecord) int {
		return cmp.Or(cmp.Compare(getCounter(a), getCounter(b)), cmp.Compare(a.key, b.key))
	})
	for _, will := range wills[:min(len(wills), wire.MaxListedWillCount)] {
		if getCounter(will) < fence.Counter {
			hasDelay := will.hold.Node == 0 || will.hold.timeToLive > 0
			list = wire.EarlierWill{Key: []byte(will.key), HasDelay: hasDelay}.Append(list)
		}
	}
	return list
}

func (s *Shard) isValidReplacedWill(command *wire.RecordCommand) bool {
	key := command.ReplacedWill.Key
	return len(key) == 0 || (s.version >= wire.Version7 && len(command.WillTopic) > 0 &&
		len(key) <= wire.MaxRecordKeyBytes && !bytes.Equal(key, command.Key))
}

// endReplacedWill follows the creation of a will for owner. Its empty record may exceed recordLimit, since that
// creation can no longer be refused.
func (s *Shard) endReplacedWill(replaced wire.ReplacedWill, owner string) {
	if len(replaced.Key) == 0 {
		return
	}
	cancelled := keyedRecord{owner: owner, writtenAt: s.now, expiresAt: s.now + wire.CancelledWillLifetime}
	switch record := s.findRecord(replaced.Key); {
	case record == nil:
		cancelled.key = string(replaced.Key)
		s.records.overwrite(nil, &cancelled)
	case replaced.IsDue && len(record.willTopic) > 0:
		s.publishWill(record)
	default:
		cancelled.key = record.key
		s.records.overwrite(record, &cancelled)
	}
}

// getWillRetainedLimit has a reserve above retainedLimit, since a will can no longer be refused.
func (s *Shard) getWillRetainedLimit() usage {
	return retainedLimit.add(usage{retainedLimit.count / 8, retainedLimit.bytes / 8})
}

// endWill replaces a pending will by an empty record.
func (s *Shard) endWill(record *keyedRecord) {
	ended := &keyedRecord{key: record.key, owner: record.owner, request: record.request, writtenAt: s.now, expiresAt: s.now + producerLifetime}
	if _, fence := record.splitWill(); fence.Counter != 0 {
		// The answer to the command that has ended the will still needs the record.
		ended.expiresAt = max(record.writtenAt+willCreationLifetime, s.now+time.Second)
	}
	s.records.replace(record, ended)
}

// publishWill ends a pending will. It publishes even above the topic's quota.
func (s *Shard) publishWill(record *keyedRecord) {
	encoded, fence := record.splitWill()
	flags := record.willFlags &^ wire.WillFenced
	s.endWill(record)

	var content wire.Content
	_ = content.Decode(encoded) // isValidRecord or splitWill has decoded it.
	content.UnixMicro += (s.now - record.writtenAt).Microseconds()
	if s.startUnixMicro != 0 {
		content.UnixMicro = max(content.UnixMicro, s.startUnixMicro+s.now.Microseconds())
	}
	s.restartWillExpiry(&content, s.now-record.writtenAt)
	publish := wire.PublishCommand{Topic: record.willTopic, Content: content.Append(nil)}
	switch {
	case s.retained.isWithinQuota(s.makeRetainedEntry(&publish, wire.Position{}), s.getWillRetainedLimit()):
		publish.Flags = flags
	case flags&wire.PublishRetain != 0:
		// The previous retained message is no longer the topic's state.
		s.retained.put(retainedEntry{RetainedMessage: wire.RetainedMessage{Topic: publish.Topic}})
	}
	if s.publishFencedWill(publish, fence) {
		return
	}
	if slot, topic := s.findOrCreateTopic(publish.Topic, decodePublishPrincipal(&publish)); topic != nil {
		s.appendMessage(slot, topic, &publish)
	}
}

// publishFencedWill reports whether it has stored will as a publish of the fence's producer. That fails if a later
// connection has published on the topic, which is a fence as well, or if the will is above a quota. It then sets only the fence.
func (s *Shard) publishFencedWill(will wire.PublishCommand, fence wire.WillFence) bool {
	if fence.Counter == 0 {
		return false
	}
	will.Producer, will.Counter = fence.Producer, fence.Counter
	status, _ := s.applyPublish(will.Append(nil), 0)
	if status == wire.StatusTopicQuota {
		will.Fence.FirstCounter = fence.Counter
		s.raiseFence(producerKey{fence.Producer, hashTopic(will.Topic)}, &will)
	}
	return status == wire.StatusAcknowledged
}
