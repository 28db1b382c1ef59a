package topic

import "github.com/hivelane/hivelane/internal/wire"

// A gap says only that some match is removed. A consumer group may have handled that message, in a call whose result
// reaches it late. So a scan can also name the last removed message of each topic (wire.RemovedHead). A topic's record
// has it, and forgottenTopics keeps it for a while after the record.

// maxForgottenTopicBytes limits forgottenTopics, for which nobody is charged. On overflow, its older half is dropped.
const maxForgottenTopicBytes = 4 << 10

// forgottenTopics is local to a replica, and starts empty after a snapshot.
type forgottenTopics struct {
	// entries has the name, the head and the head's offset of the most recently forgotten topics, oldest first.
	entries []byte
	// omittedOffset is the offset from which no other forgotten topic had a message.
	omittedOffset uint64
}

func readForgottenTopic(r *wire.Reader) (name []byte, head wire.Position, headOffset uint64) {
	return r.ReadBytes16(), r.ReadPosition(), r.ReadUint64()
}

func (f *forgottenTopics) add(name []byte, head wire.Position, headOffset uint64) {
	const overheadBytes = 2 + 16 + 8
	if f.entries == nil {
		f.entries = make([]byte, 0, maxForgottenTopicBytes)
	}
	if len(f.entries)+overheadBytes+len(name) > maxForgottenTopicBytes {
		r := wire.NewReader(f.entries)
		for droppedBytes := 0; droppedBytes < maxForgottenTopicBytes/2 && r.HasMore(); {
			droppedName, _, droppedOffset := readForgottenTopic(&r)
			f.omittedOffset = max(f.omittedOffset, droppedOffset+1)
			droppedBytes += overheadBytes + len(droppedName)
		}
		f.entries = append(f.entries[:0], r.ReadRest()...)
	}
	f.entries = wire.AppendUint64(wire.AppendPosition(wire.AppendBytes16(f.entries, name), head), headOffset)
}

// ListRemovedHeads returns the last removed message of each topic that has a removed match of selector from offset on.
// A topic that was forgotten and created again has one for each epoch, and each removed redelivery has its own. The
// result is nil unless this replica knows them all, and they are at most maxCount.
func (s *Shard) ListRemovedHeads(selector Selector, offset uint64, maxCount int) (heads []wire.RemovedHead) {
	addHead := func(name []byte, position wire.Position) (isListable bool) {
		groupID, topic := wire.SplitRedeliveryTopic(name)
		key, isComplete := wire.ComputeTopicKey(topic), true
		if groupID == nil {
			heads = append(heads, wire.RemovedHead{Key: key, Digest: wire.ComputeMessageDigest(topic, position)})
		} else {
			heads, isComplete = s.redeliveries.appendRemoved(heads, key, position, offset)
		}
		return isComplete && len(heads) <= maxCount
	}
	if offset < s.forgotten.omittedOffset && s.mayHaveForgottenMatch(selector, offset) {
		return nil
	}
	for r := wire.NewReader(s.forgotten.entries); r.HasMore(); {
		name, head, headOffset := readForgottenTopic(&r)
		if headOffset >= offset && selector.Matches(name) && !addHead(name, head) {
			return nil
		}
	}
	slots, isComplete := s.listMatchingSlots(selector, offset)
	if !isComplete {
		if s.topics.used.Count() > maxRemovalVisitCount {
			return nil
		}
		slots = s.walkMatchingSlots(selector, offset, s.CountTopics())
	}
	for _, slot := range slots {
		record := s.topics.get(slot)
		name := s.topics.getName(slot, record)
		removedOffset, _ := s.removals.findRemovedOffset(name)
		last, gap := s.store.FindLastBefore(&record.chain, max(removedOffset, s.GetStartOffset()))
		if gap == wire.GapLost {
			return nil
		}
		isRemovedMatch := gap == wire.GapNone && last.Offset >= offset
		if isRemovedMatch && !addHead(name, s.makePosition(record.creation, last.Sequence)) {
			return nil
		}
	}
	return heads
}
