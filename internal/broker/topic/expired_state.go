package topic

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A latest-only reader gets no notice of expired messages, but must not keep a retained message that one of them has
// replaced or removed. So it gets a topic's expired state: the last message, if that had wire.PublishRetain and has
// left the stream. The retained set has such a message unless it was a removal, which is kept here as a tombstone.
// A reader that may lack a removal whose tombstone is gone gets a notice.

const (
	// maxTombstoneBytes limits a shard's tombstones to about 400. On overflow, the oldest is forgotten.
	maxTombstoneBytes = 64 << 10
	// maxExpiredStateBytes limits what one scan returns. It has room for any one message, and is within a link's frame.
	maxExpiredStateBytes = wire.MaxPeerBodyBytes / 3
)

// tombstone is a message that has removed a retained message.
type tombstone struct {
	wire.RetainedMessage
	// start is the cursor before the message.
	start wire.ShardCursor
	// nameHash is the hashMarkedKey of the topic.
	nameHash uint64
}

// tombstoneSet is empty before wire.Version7.
type tombstoneSet struct {
	// entries is in the order of the stream. byTopic has the same ones.
	entries   []*tombstone
	byTopic   map[string]*tombstone
	byteCount int64
	forgotten forgottenRemovals
	// heads is not inherited, since it refers to this generation's records.
	heads removalHeads
}

// add copies message.
func (t *tombstoneSet) add(message wire.RetainedMessage, start wire.ShardCursor) {
	if previous := t.byTopic[string(message.Topic)]; previous != nil {
		t.remove(previous)
	}
	if t.byTopic == nil {
		t.byTopic = make(map[string]*tombstone)
	}
	message.Topic, message.Content = bytes.Clone(message.Topic), bytes.Clone(message.Content)
	added := &tombstone{message, start, hashMarkedKey(message.Topic)}
	t.entries, t.byTopic[string(message.Topic)] = append(t.entries, added), added
	t.byteCount += countRetainedBytes(message.Topic, message.Content)
}

func (t *tombstoneSet) remove(removed *tombstone) {
	index := slices.Index(t.entries, removed)
	t.entries = slices.Delete(t.entries, index, index+1)
	delete(t.byTopic, string(removed.Topic))
	t.byteCount -= countRetainedBytes(removed.Topic, removed.Content)
}

func (t *tombstoneSet) removeMatches(pattern []byte) {
	for _, entry := range slices.Clone(t.entries) {
		if filter.Match(pattern, entry.Topic) {
			t.remove(entry)
		}
	}
}

// removeSuperseded precedes the deletion of a topic whose last message was at head.
func (t *tombstoneSet) removeSuperseded(name []byte, head wire.Position) {
	if entry := t.byTopic[string(name)]; entry != nil && head.Sequence > 0 && entry.Position.Before(head) {
		t.remove(entry)
	}
}

// findByNameHash returns nil if no tombstone has nameHash.
func (t *tombstoneSet) findByNameHash(nameHash uint64) *tombstone {
	for _, entry := range t.entries {
		if entry.nameHash == nameHash {
			return entry
		}
	}
	return nil
}

func (t *tombstoneSet) isZero() bool { return len(t.entries) == 0 && t.forgotten.buckets == nil }

func (t *tombstoneSet) append(buffer []byte) []byte {
	buffer = wire.AppendUint16(t.forgotten.append(buffer), uint16(len(t.entries)))
	for _, entry := range t.entries {
		buffer = appendCursor(entry.Append(buffer), entry.start)
	}
	return buffer
}

// read replaces the set, unless the input is truncated.
func (t *tombstoneSet) read(r *wire.Reader) (isComplete bool) {
	decoded := tombstoneSet{forgotten: readForgottenRemovals(r)}
	for count := r.ReadUint16(); count > 0 && !isTruncated(r); count-- {
		decoded.add(r.ReadRetainedMessage(), readCursor(r))
	}
	if isComplete = !isTruncated(r); isComplete {
		*t = decoded
	}
	return isComplete
}

var tombstoneSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return s.retained.tombstones.append(buffer) },
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.retained.tombstones.read(r)
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}

// storeRetained applies a publish with wire.PublishRetain, whose message starts at offset.
func (s *Shard) storeRetained(message retainedEntry, offset uint64) {
	if s.retained.put(message); s.version >= wire.Version7 && !hasPayload(message.Content) {
		s.retained.tombstones.add(message.RetainedMessage, wire.ShardCursor{Generation: s.config.Generation, Offset: offset})
		for s.retained.tombstones.byteCount > maxTombstoneBytes {
			s.forgetOldestTombstone()
		}
	}
}

func (s *Shard) isCurrentState(message *retainedEntry) bool {
	return message.expiresAt > s.now && !s.hasKnownSuccessor(message) && !s.hasForgottenSuccessor(message)
}

func (s *Shard) isCurrentTombstone(entry *tombstone) bool {
	removal := retainedEntry{RetainedMessage: entry.RetainedMessage}
	return s.retained.find(entry.Topic) == nil && !s.hasKnownSuccessor(&removal)
}

// applyLatestStateRead answers a wire.LatestStateCommand.
func (s *Shard) applyLatestStateRead(command wire.LatestStateCommand) (wire.Status, wire.Position, []byte) {
	var list wire.RetainedList
	name, tombstones := command.Topic, &s.retained.tombstones
	message, removal := s.retained.find(name), tombstones.byTopic[string(name)]
	mayBeRemoved := message == nil && s.mayEndWithForgottenRemoval(name)
	switch {
	case message != nil && s.isCurrentState(message):
		list.Messages = append(list.Messages, message.RetainedMessage)
	case removal != nil && s.isCurrentTombstone(removal):
		list.Messages = append(list.Messages, removal.RetainedMessage)
	case mayBeRemoved && command.After.Epoch <= tombstones.forgotten.findBound(name).epoch:
		list.Messages = append(list.Messages, wire.MakeSuccessorGap(name, command.After, wire.GapExpired))
	}
	return s.retained.encodeResult(wire.Position{}, &list)
}

func (s *Shard) makeCursor(offset uint64) wire.ShardCursor {
	return wire.ShardCursor{Generation: s.config.Generation, Offset: offset}
}

// HasRemovedMessagesAfter reports whether a reader at cursor, which may be of an earlier generation, can lack a message
// that has left the stream.
func (s *Shard) HasRemovedMessagesAfter(cursor wire.ShardCursor) bool {
	return cursor.Compare(s.makeCursor(max(s.GetStartOffset(), s.removals.endOffset))) < 0
}

// ScannedRange is the part of a shard's stream that a scan has passed.
type ScannedRange struct {
	// State has the generation of the range's end. It may be an archive, which has no retained messages.
	State  *Shard
	Filter []byte
	// Start may be of an earlier generation.
	Start     wire.ShardCursor
	EndOffset uint64
}

// makeOmissionTest returns whether the scan has omitted a topic's last message because that has left the stream. If the
// topic's record is gone, the reader may have had the message nevertheless.
func (r *ScannedRange) makeOmissionTest() func(message *wire.RetainedMessage) bool {
	s, selector, firstOffset, lacksEarlierGeneration := r.State, Selector{Filter: r.Filter}, r.Start.Offset, false
	if r.Start.Generation < s.config.Generation {
		firstOffset, lacksEarlierGeneration = 0, s.ExplainScanGap(selector, r.Start) != wire.GapRestart
	}
	lacksForgottenTopic := s.mayHaveForgottenMatch(selector, firstOffset)
	return func(message *wire.RetainedMessage) bool {
		if generation := wire.GetGeneration(message.Position); generation != s.config.Generation {
			return lacksEarlierGeneration && r.Start.Generation <= generation && generation < s.config.Generation
		}
		_, record := s.topics.find(message.Topic)
		if record == nil || s.getHead(record) != message.Position {
			return lacksForgottenTopic
		}
		offset := record.chain.GetHeadOffset()
		return offset >= firstOffset && offset < min(r.EndOffset, s.skipRemoved(message.Topic, s.GetStartOffset()))
	}
}

// ListExpiredState returns the expired state in scanned of the topics that match latestOnly. The messages are valid
// until the next Apply. If isComplete is false, the reader needs a notice of any removed match instead.
func (s *Shard) ListExpiredState(
	scanned *ScannedRange, latestOnly filter.List,
) (messages []wire.RetainedMessage, isComplete bool) {
	if s.mayLackForgottenRemoval(scanned, latestOnly) {
		return nil, false
	}
	var byteCount int64
	addMessage := func(message wire.RetainedMessage) {
		messages, byteCount = append(messages, message), byteCount+countRetainedBytes(message.Topic, message.Content)
	}
	isOmitted := scanned.makeOmissionTest()
	for _, entry := range s.retained.tombstones.entries {
		isSelected := scanned.Start.Compare(entry.start) <= 0 && filter.Match(scanned.Filter, entry.Topic)
		if isSelected && latestOnly.Matches(entry.Topic) && isOmitted(&entry.RetainedMessage) && s.isCurrentTombstone(entry) {
			addMessage(entry.RetainedMessage)
		}
	}
	for page, isLastPage := new(wire.RetainedList), false; !isLastPage && byteCount <= maxExpiredStateBytes; {
		page = s.retained.listMatches(scanned.Filter, page.ContinueAfter, true)
		for _, message := range page.Messages {
			if latestOnly.Matches(message.Topic) && isOmitted(&message) && s.isCurrentState(s.retained.find(message.Topic)) {
				addMessage(message)
			}
		}
		isLastPage = len(page.ContinueAfter) == 0
	}
	if byteCount > maxExpiredStateBytes {
		return nil, false
	}
	return messages, true
}
