package topic

import (
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// ReadStatus is the kind of a ReadResult or a ScanResult.
type ReadStatus uint8

const (
	// ReadServed has the messages after the cursor; there are none if the cursor is the head.
	ReadServed ReadStatus = iota
	// ReadMissing means that the next message is in a range that this replica lacks.
	ReadMissing
	// ReadAhead means that this replica has not reached the cursor: the topic has no record, or the
	// cursor is past the head or of a later epoch. For Scan, the cursor can also be at a removed message
	// that the replica can verify only once it has erased it.
	ReadAhead
	// ReadInvalid means that no message starts at the offset given to Scan.
	ReadInvalid
)

// ReadResult is the answer of Read.
type ReadResult struct {
	Status ReadStatus
	// Gap is wire.GapNone if Cursor is the requested position.
	Gap wire.GapReason
	// Cursor is the position before the first of Contents.
	Cursor wire.Position
	// Head is zero if the topic has no record.
	Head wire.Position
	// Contents are consecutive encoded wire.Contents.
	Contents [][]byte
}

// Read returns a topic's messages after a position, up to maxBytes of content but at least one, in the
// storage of contents. A cursor that cannot be served gives a gap and the oldest stored messages.
// With acceptLoss, missing messages are such a gap.
func (s *Shard) Read(name []byte, after wire.Position, maxBytes int, acceptLoss bool, contents [][]byte) ReadResult {
	result := ReadResult{Status: ReadAhead, Cursor: after, Contents: contents[:0]}
	_, record := s.topics.find(name)
	if record == nil {
		return result
	}
	result.Head = s.getHead(record)
	if result.Head.Before(after) {
		return result
	}
	sequence, gap := after.Sequence, wire.GapNone
	if after.Epoch < result.Head.Epoch {
		sequence, gap = 0, wire.GapExpired
		if !after.IsZero() && wire.GetGeneration(after) < s.config.Generation {
			gap = s.ExplainTopicGap(name, after)
		}
	}
	removedOffset, removal := s.removals.findRemovedOffset(name)
	stored := s.store.Read(&record.chain, sequence, removedOffset, maxBytes, acceptLoss, contents)
	if stored.IsMissing {
		result.Status = ReadMissing
		return result
	}
	if stored.Gap == wire.GapPurged {
		stored.Gap = removal
	}
	return ReadResult{ReadServed, gap.Merge(stored.Gap), s.makePosition(record.creation, stored.Cursor), result.Head, stored.Contents}
}

// GetStartOffset returns the offset of the oldest stored message, or EndOffset if there is none.
func (s *Shard) GetStartOffset() uint64 { return s.store.GetStartOffset() }

// GetEndOffset returns the offset that the next message will have.
func (s *Shard) GetEndOffset() uint64 { return s.store.GetEndOffset() }

// removedMessageCostBytes is the content that takes as long to scan as a removed message.
const removedMessageCostBytes = 128

// ScanResult is the answer of Scan.
type ScanResult struct {
	Status ReadStatus
	// Gap is wire.GapNone if Offset is the requested one.
	Gap wire.GapReason
	// Offset and EndOffset delimit the visited messages. The next Scan starts at EndOffset.
	Offset, EndOffset uint64
}

// Scan visits the messages of all topics in commit order from offset, until it has passed maxBytes
// of the stream, of which a removed message counts removedMessageCostBytes. A gap is always before the visited messages. offset may come from a client: Scan
// checks that a message starts there. message can be an erased range, and is valid only during the call of visit.
func (s *Shard) Scan(offset uint64, maxBytes int, acceptLoss bool, visit func(message *Message)) ScanResult {
	result := s.findScanStart(offset, acceptLoss)
	var message Message
	for remainingBytes := max(maxBytes, 1); result.Status == ReadServed && remainingBytes > 0; {
		if endOffset := s.skipErased(result.EndOffset); endOffset > result.EndOffset {
			message = Message{Offset: result.EndOffset, EndOffset: endOffset}
			remainingBytes -= estimateSkipCost(endOffset - result.EndOffset)
			result.EndOffset = endOffset
			visit(&message)
			continue
		}
		stored, record := s.locateMessage(result.EndOffset, &message)
		if record == nil {
			break
		}
		if message.Removal != wire.GapNone {
			remainingBytes -= removedMessageCostBytes
		} else {
			message.Content = s.store.ReadContent(&stored)
			remainingBytes -= int(message.EndOffset - message.Offset)
		}
		result.EndOffset = message.EndOffset
		visit(&message)
	}
	return result
}

func (s *Shard) findScanStart(requested uint64, acceptLoss bool) ScanResult {
	offset, gap := requested, wire.GapNone
	if offset > s.GetEndOffset() {
		return ScanResult{ReadAhead, gap, requested, requested}
	}
	if offset < s.GetStartOffset() {
		offset, gap = s.GetStartOffset(), wire.GapExpired
	}
	for offset < s.GetEndOffset() {
		status := s.checkMessageStart(offset)
		if status == ReadServed {
			break
		}
		if status == ReadInvalid || !acceptLoss {
			return ScanResult{status, wire.GapNone, requested, requested}
		}
		offset, gap = s.store.FindNextBoundary(offset), wire.GapLost
	}
	return ScanResult{ReadServed, gap, offset, offset}
}

// checkMessageStart asks the topic's own back links, because a payload can imitate a header and
// claim the messages of other topics as its content.
func (s *Shard) checkMessageStart(offset uint64) ReadStatus {
	isBoundary := offset == s.GetStartOffset() || s.store.FindNextBoundary(offset-1) == offset
	offset = s.skipErased(offset)
	if offset == s.GetEndOffset() {
		return ReadServed
	}
	var message Message
	if _, record := s.locateMessage(offset, &message); record != nil {
		if isBoundary {
			return ReadServed
		}
		if linkedOffset, gap := s.store.FindOffset(&record.chain, message.Position.Sequence, 0); gap == wire.GapNone && linkedOffset == offset {
			return ReadServed
		}
	}
	switch {
	case message.Removal != wire.GapNone && s.NeedsErasure():
		// The index entry or a later message that links to this one is erased already.
		return ReadAhead
	case s.store.HasHoleAfter(offset) || message.Removal != wire.GapNone && s.CountMissingBytes() > 0:
		return ReadMissing
	}
	return ReadInvalid
}

// locateMessage sets message to the message at offset, without its content. It returns the record of its
// topic, or nil if there is no message.
func (s *Shard) locateMessage(offset uint64, message *Message) (stored retention.Message, record *topicRecord) {
	stored, found := s.store.ReadMessage(offset)
	slot := int(stored.TopicSlot)
	if !found || !s.topics.used.Contains(slot) {
		return stored, nil
	}
	record = s.topics.get(slot)
	if stored.Sequence == 0 || stored.Sequence > record.chain.Sequence {
		return stored, nil
	}
	name := s.topics.getName(slot, record)
	*message = Message{
		Tag: record.tag, Topic: name, Position: s.makePosition(record.creation, stored.Sequence), Offset: offset, EndOffset: stored.EndOffset,
	}
	if offset < s.removals.endOffset {
		if removedOffset, reason := s.removals.findRemovedOffset(name); offset < removedOffset {
			message.Removal = reason
		}
	}
	return stored, record
}
