package topic

import (
	"sort"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxClockSkew is the difference between two machines' wall clocks that a search by time allows for.
const maxClockSkew = 2 * time.Second

// FindHistory answers a command that the shard has just applied. It is not part of Apply, since the answer depends on
// the wall clock unixMicro, and on the messages that this replica has.
func (s *Shard) FindHistory(command wire.FindHistoryCommand, unixMicro int64) (bounds wire.HistoryBounds) {
	timeSinceLoss := s.getTimeSinceLoss()
	if s.getLossAge() < s.config.Retention+expiryMargin {
		bounds.RecreatedGeneration = s.config.Generation
	}
	window := min(s.findRetention(command.Topic), s.FindRemovalAge(command.Topic), timeSinceLoss)
	bounds.WindowStartUnixMicro = unixMicro - window.Microseconds()
	if info, found := s.Lookup(command.Topic); found {
		bounds.Head = info.Head
		if bounds.RecreatedGeneration == 0 {
			bounds.Start = s.findHistoryStart(command.Topic)
		}
		if oldest := command.SinceUnixMicro - maxClockSkew.Microseconds(); command.SinceUnixMicro > 0 {
			bounds.SkippedSequence = s.findMessageBefore(command.Topic, oldest, unixMicro)
		}
	}
	return bounds
}

// findHistoryStart returns the position before the oldest stored message of a topic. It returns zero if that message
// may be in a stopped generation, or in a range that this replica lacks.
func (s *Shard) findHistoryStart(name []byte) wire.Position {
	if s.followsRestart() && !s.IsCoveredBy(func(wire.Generation) (hasArchive bool) { return false }) {
		return wire.Position{}
	}
	if first := s.Read(name, wire.Position{}, 1, false, nil); first.Status == ReadServed {
		return first.Cursor
	}
	return wire.Position{}
}

// FindRemovalAge returns a lower bound of the age of the messages that a purge or a retention rule may have removed
// from a topic within the window, or stream.Never. That includes rules that have been changed or unset since.
func (s *Shard) FindRemovalAge(name []byte) time.Duration {
	age, set := stream.Never, &s.removals
	set.matches = set.trie.AppendMatches(set.matches[:0], name)
	for _, rule := range set.matches {
		if rule.endOffset > s.GetStartOffset() {
			appendedBy, _ := s.store.FindAppendTime(rule.endOffset - 1)
			age = min(age, max(s.now+s.archiveAge-appendedBy, rule.schedule.expiredAge))
		}
	}
	return age
}

// findAppendedEnd returns the offset before which all messages have at least age in log time, and so in real time.
func (s *Shard) findAppendedEnd(age time.Duration) (offset uint64) {
	for offset = s.GetStartOffset(); offset < s.GetEndOffset(); {
		appendedBy, endOffset := s.store.FindAppendTime(offset)
		if s.now-appendedBy < age {
			break
		}
		offset = endOffset
	}
	return offset
}

// findMessageBefore returns the sequence of a stored message of an existing topic that was stamped and appended before
// unixMicro, or 0. Timestamps alone are not in order, since gateways hold stamped publishes during an outage. The
// result is an earlier one if this replica lacks messages.
func (s *Shard) findMessageBefore(name []byte, unixMicro, nowUnixMicro int64) (sequence uint64) {
	_, record := s.topics.find(name)
	head, endOffset := s.getHead(record), s.findAppendedEnd(time.UnixMicro(nowUnixMicro).Sub(time.UnixMicro(unixMicro)))
	removedOffset, _ := s.removals.findRemovedOffset(name)
	sort.Search(int(head.Sequence), func(index int) (isLater bool) {
		after := wire.Position{Epoch: head.Epoch, Sequence: uint64(index)}
		result := s.Read(name, after, 1, false, nil)
		if result.Status != ReadServed || result.Gap != wire.GapNone {
			return result.Status != ReadServed
		}
		isLater = wire.ReadTimestamp(result.Contents[0]) >= unixMicro
		offset, gap := s.store.FindOffset(&record.chain, after.Sequence+1, removedOffset)
		if isLater = isLater || gap != wire.GapNone || offset >= endOffset; !isLater {
			sequence = after.Sequence + 1
		}
		return isLater
	})
	return sequence
}
