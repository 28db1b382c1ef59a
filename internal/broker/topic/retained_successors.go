package topic

import (
	"bytes"
	"sort"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// successorPage builds a page in which each retained message is followed by its topic's later messages before endOffset.
type successorPage struct {
	shard          *Shard
	endOffset      uint64
	messages       []wire.RetainedMessage
	remainingBytes int
}

// addSuccessors extends list, and ends it earlier if it grows too large. It returns false if this replica lacks a successor.
func (s *Shard) addSuccessors(list *wire.RetainedList, command wire.ListRetainedCommand, endOffset uint64) bool {
	page := successorPage{shard: s, endOffset: endOffset, remainingBytes: retainedPageBytes}
	page.messages = make([]wire.RetainedMessage, 0, len(list.Messages))
	// The topic of the previous page continues even if its retained message has been replaced since.
	name, position, isMessageKey := wire.SplitMessageKey(command.AfterTopic)
	if isMessageKey && isValidName(name) && filter.Match(command.Filter, name) && !page.readSuccessors(name, position) {
		return false
	}
	for _, retained := range list.Messages {
		if page.remainingBytes <= 0 {
			break
		}
		page.addMessage(retained)
		if !page.readSuccessors(retained.Topic, retained.Position) {
			return false
		}
	}
	list.Messages = page.messages
	if page.remainingBytes <= 0 {
		last := page.messages[len(page.messages)-1]
		list.ContinueAfter = wire.MakeMessageKey(last.Topic, last.Position)
	}
	return true
}

func (p *successorPage) addMessage(message wire.RetainedMessage) {
	p.messages = append(p.messages, message)
	p.remainingBytes -= len(message.Topic) + len(message.Content)
}

// mayHaveLostSuccessor reports whether an earlier generation may have had a message that follows after and would still be stored.
func (s *Shard) mayHaveLostSuccessor(name []byte, after wire.Position) bool {
	if wire.GetGeneration(after) >= s.config.Generation || s.getLossAge() >= s.config.Retention {
		return false
	}
	retained := s.retained.find(name)
	if retained == nil || retained.Position != after || !retained.wasInheritedAsHead {
		return true
	}
	// If the topic gets successors, the survivor may have missed one.
	_, record := s.topics.find(name)
	return record != nil && record.chain.Sequence > 0
}

// hasSuccessor reports whether the topic of message is known to have had a later one.
func (s *Shard) hasSuccessor(message *retainedEntry) bool {
	_, record := s.topics.find(message.Topic)
	return message.hasForgottenSuccessor || record != nil && record.chain.Sequence > 0 && message.Position.Before(s.getHead(record))
}

// recordForgottenSuccessors precedes the deletion of a topic whose last message was at head.
func (s *Shard) recordForgottenSuccessors(name []byte, head wire.Position) {
	if retained := s.retained.find(name); retained != nil && retained.Position.Before(head) {
		s.retained.markForgottenSuccessor(retained, head.Epoch)
	}
}

func (s *retainedSet) markForgottenSuccessor(message *retainedEntry, epoch uint64) {
	message.hasForgottenSuccessor, s.forgottenEpoch = true, max(s.forgottenEpoch, epoch)
}

// mayHaveForgottenSuccessor reports whether a message may have followed after in an epoch whose record is gone.
// The result is exact while after is the position of the retained message.
func (s *Shard) mayHaveForgottenSuccessor(name []byte, after wire.Position) bool {
	if retained := s.retained.find(name); retained != nil && retained.Position == after {
		return retained.hasForgottenSuccessor
	}
	// Sequence 0 is the position of a gap.
	info, _ := s.Lookup(name)
	return after.Sequence > 0 && after.Epoch != info.Head.Epoch && after.Epoch <= s.retained.forgottenEpoch
}

var forgottenEpochSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte { return wire.AppendUint64(buffer, s.retained.forgottenEpoch) },
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.retained.forgottenEpoch = r.ReadUint64()
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}

// readSuccessors adds all of a topic's messages that follow after, or leaves no remainingBytes. It returns false if one is missing.
func (p *successorPage) readSuccessors(name []byte, after wire.Position) bool {
	s := p.shard
	if s.mayHaveLostSuccessor(name, after) {
		after = wire.Position{Epoch: wire.MakeEpoch(s.config.Generation, 0)}
		p.addMessage(wire.MakeSuccessorGap(name, after, wire.GapLost))
	} else if s.mayHaveForgottenSuccessor(name, after) {
		after = wire.Position{Epoch: after.Epoch + 1}
		p.addMessage(wire.MakeSuccessorGap(name, after, wire.GapExpired))
	}
	_, record := s.topics.find(name)
	if record == nil || !after.Before(s.getHead(record)) {
		return true
	}
	if epoch := s.getHead(record).Epoch; after.Epoch != epoch {
		after = wire.Position{Epoch: epoch}
	}
	lastSequence := p.findLastSequence(name, record, after.Sequence)
	for after.Sequence < lastSequence && p.remainingBytes > 0 {
		read := s.Read(name, after, p.remainingBytes, s.CountMissingBytes() == 0, nil)
		if read.Status != ReadServed || read.Cursor == after && len(read.Contents) == 0 {
			return false
		}
		if read.Cursor != after {
			p.addMessage(wire.MakeSuccessorGap(name, read.Cursor, max(read.Gap, wire.GapExpired)))
		}
		after = read.Cursor
		for _, content := range read.Contents {
			if after.Sequence >= lastSequence || p.remainingBytes <= 0 {
				break
			}
			after.Sequence++
			p.addMessage(wire.RetainedMessage{Topic: name, Position: after, Content: bytes.Clone(content)})
		}
	}
	return true
}

// findLastSequence returns that of the topic's last message before endOffset, or afterSequence if that is higher. A message
// without an offset counts as earlier, since Read then reports it.
func (p *successorPage) findLastSequence(name []byte, record *topicRecord, afterSequence uint64) uint64 {
	if record.chain.GetHeadOffset() < p.endOffset {
		return record.chain.Sequence
	}
	removedOffset, _ := p.shard.removals.findRemovedOffset(name)
	return afterSequence + uint64(sort.Search(int(record.chain.Sequence-afterSequence), func(index int) bool {
		offset, gap := p.shard.store.FindOffset(&record.chain, afterSequence+uint64(index)+1, removedOffset)
		return gap == wire.GapNone && offset >= p.endOffset
	}))
}
