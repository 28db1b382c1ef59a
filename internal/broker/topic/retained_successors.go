package topic

import (
	"bytes"
	"sort"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// successorPage builds a page in which each retained message is followed by its topic's later messages before endOffset.
// From wire.Version7 on, a wire.MakeSuccessorRange stands for those that are in an archive or await a backfill.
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
	if wire.GetGeneration(after) >= s.getFirstCompleteGeneration() || s.getLossAge() >= s.config.Retention {
		return false
	}
	retained := s.retained.find(name)
	if retained == nil || retained.Position != after || !retained.wasInheritedAsHead {
		return true
	}
	// If the topic gets successors, the survivor may have missed one.
	_, record := s.topics.find(name)
	return (record != nil && record.chain.Sequence > 0) || after.Before(s.findArchivedHead(name))
}

// getFirstCompleteGeneration returns the oldest generation whose successors a page can name. No loss has followed it.
func (s *Shard) getFirstCompleteGeneration() wire.Generation {
	if s.version >= wire.Version7 && s.followsRestart() {
		return s.restarts.generations[0].end.Generation
	}
	return s.config.Generation
}

// findArchivedHead returns the position of a topic's last message in the stopped generations. It is zero if the shard
// knows of none, and before wire.Version7.
func (s *Shard) findArchivedHead(name []byte) wire.Position {
	if head, _ := s.findEarlierHead(name); head.Sequence > 0 && s.version >= wire.Version7 {
		return head.getPosition()
	}
	return wire.Position{}
}

// hasKnownSuccessor reports whether a record or an archived head shows a later message of the topic.
func (s *Shard) hasKnownSuccessor(message *retainedEntry) bool {
	_, record := s.topics.find(message.Topic)
	return (record != nil && record.chain.Sequence > 0 && message.Position.Before(s.getHead(record))) ||
		message.Position.Before(s.findArchivedHead(message.Topic))
}

// hasForgottenSuccessor corrects the field, which a source before wire.Version7 also sets for archived successors.
func (s *Shard) hasForgottenSuccessor(message *retainedEntry) bool {
	return message.hasForgottenSuccessor && s.findArchivedHead(message.Topic).Epoch != message.Position.Epoch
}

// recordForgottenSuccessors precedes the deletion of a topic whose last message was at head.
func (s *Shard) recordForgottenSuccessors(name []byte, head wire.Position) {
	s.retained.tombstones.removeSuperseded(name, head)
	if retained := s.retained.find(name); retained != nil && head.Sequence > 0 && retained.Position.Before(head) {
		s.retained.markForgottenSuccessor(retained, head.Epoch)
	}
}

// recordForgottenHead is recordForgottenSuccessors for a head, which has only the hash of the topic's name.
func (s *Shard) recordForgottenHead(head *inheritedHead) {
	if retained := s.retained.findByNameHash(head.nameHash); retained != nil {
		s.recordForgottenSuccessors(retained.Topic, head.position.getPosition())
	} else if removal := s.retained.tombstones.findByNameHash(head.nameHash); removal != nil {
		s.recordForgottenSuccessors(removal.Topic, head.position.getPosition())
	}
}

func (s *retainedSet) markForgottenSuccessor(message *retainedEntry, epoch uint64) {
	message.hasForgottenSuccessor, s.forgottenEpoch = true, max(s.forgottenEpoch, epoch)
}

// mayHaveForgottenSuccessor reports whether a message may have followed after in an epoch whose record is gone.
// The result is exact while after is the position of the retained message, and no archive has a later one.
func (s *Shard) mayHaveForgottenSuccessor(name []byte, after wire.Position) bool {
	if retained := s.retained.find(name); retained != nil && retained.Position == after {
		// A source before wire.Version7 also sets the mark for successors in several archives, so those must tell.
		// When this generation sets it, it forgets the archived head too.
		return s.hasForgottenSuccessor(retained) && !after.Before(s.findArchivedHead(name))
	}
	if after.Epoch <= s.findArchivedHead(name).Epoch {
		return false // The archives can tell.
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
		after = wire.Position{Epoch: wire.MakeEpoch(s.getFirstCompleteGeneration(), 0)}
		p.addMessage(wire.MakeSuccessorGap(name, after, wire.GapLost))
	} else if s.mayHaveForgottenSuccessor(name, after) {
		after = wire.Position{Epoch: after.Epoch + 1}
		p.addMessage(wire.MakeSuccessorGap(name, after, wire.GapExpired))
	}
	if head := s.findArchivedHead(name); after.Before(head) {
		p.addArchivedSuccessors(name, after, head)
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
		if read.Status == ReadMissing && s.version >= wire.Version7 {
			p.addMessage(wire.MakeSuccessorGap(name, after, wire.GapRestart))
			p.addMessage(wire.MakeSuccessorRange(name, wire.Position{Epoch: after.Epoch, Sequence: lastSequence}, false))
			return true
		}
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

// addArchivedSuccessors adds the messages from after through head, which are in the stopped generations.
func (p *successorPage) addArchivedSuccessors(name []byte, after, head wire.Position) {
	s := p.shard
	retained := s.retained.find(name)
	hasNoForgottenSuccessor := retained != nil && retained.Position == after && !s.hasForgottenSuccessor(retained)
	if first := s.getFirstCompleteGeneration(); wire.GetGeneration(after) < first {
		// The caller has reported the loss before that generation, if it concerns the topic.
		after = wire.Position{Epoch: wire.MakeEpoch(first, 0)}
		p.addMessage(wire.MakeSuccessorGap(name, after, wire.GapRestart))
	}
	if s.ExplainTopicGap(name, after) == wire.GapExpired {
		p.addMessage(wire.MakeSuccessorGap(name, head, wire.GapExpired))
	} else {
		p.addMessage(wire.MakeSuccessorRange(name, head, hasNoForgottenSuccessor))
	}
}

// LimitToSuccessors applies the fields End and HasNoForgottenSuccessor of request to result, which is from Read.
func (s *Shard) LimitToSuccessors(request *wire.Fetch, result *ReadResult) wire.FetchStatus {
	name, end := request.Topic, request.End
	isEndOfEpoch := result.Gap == wire.GapExpired && result.Cursor.Sequence == 0
	if isEndOfEpoch && request.HasNoForgottenSuccessor {
		if head, _ := s.findEarlierHead(name); head.Sequence == 0 || !request.After.Before(head.getPosition()) {
			result.Gap = wire.GapNone
		}
	}
	if s.config.Generation < end.Generation {
		return wire.FetchServed
	}
	if s.config.Generation > end.Generation {
		result.Contents = nil
		return wire.FetchServedToEnd
	}
	_, record := s.topics.find(name)
	count := s.countMessagesBefore(name, record, result.Cursor.Sequence, len(result.Contents), end.Offset)
	if count == len(result.Contents) {
		return wire.FetchServed
	}
	result.Contents = result.Contents[:count]
	return wire.FetchServedToEnd
}

// findLastSequence returns that of the topic's last message before endOffset, or afterSequence if that is higher. A message
// without an offset counts as earlier, since Read then reports it.
func (p *successorPage) findLastSequence(name []byte, record *topicRecord, afterSequence uint64) uint64 {
	if record.chain.GetHeadOffset() < p.endOffset {
		return record.chain.Sequence
	}
	laterCount := int(record.chain.Sequence - afterSequence)
	return afterSequence + uint64(p.shard.countMessagesBefore(name, record, afterSequence, laterCount, p.endOffset))
}

// countMessagesBefore returns how many of the topic's messageCount messages after afterSequence precede endOffset.
func (s *Shard) countMessagesBefore(
	name []byte, record *topicRecord, afterSequence uint64, messageCount int, endOffset uint64,
) int {
	removedOffset, _ := s.removals.findRemovedOffset(name)
	return sort.Search(messageCount, func(index int) bool {
		offset, gap := s.store.FindOffset(&record.chain, afterSequence+uint64(index)+1, removedOffset)
		return gap == wire.GapNone && offset >= endOffset
	})
}
