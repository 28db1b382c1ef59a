package topic

import (
	"sort"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// timestampDisorder bounds how much older a message's timestamp is than that of a predecessor. Each gateway stamps with
// its own wall clock, before the leader orders the messages.
const timestampDisorder = 2 * time.Second

// FindHistory answers a command that the shard has just applied. It is not part of Apply, since the answer depends on
// the wall clock unixMicro, and on the messages that this replica has.
func (s *Shard) FindHistory(command wire.FindHistoryCommand, unixMicro int64) (bounds wire.HistoryBounds) {
	timeSinceLoss := s.getTimeSinceLoss()
	if s.getLossAge() < s.config.Retention+expiryMargin {
		bounds.RecreatedGeneration = s.config.Generation
	}
	bounds.WindowStartUnixMicro = unixMicro - min(s.findRetention(command.Topic), timeSinceLoss).Microseconds()
	if info, found := s.Lookup(command.Topic); found {
		bounds.Head = info.Head
		if oldest := command.SinceUnixMicro - timestampDisorder.Microseconds(); command.SinceUnixMicro > 0 {
			bounds.SkippedSequence = s.findMessageBefore(command.Topic, info.Head, oldest)
		}
	}
	return bounds
}

// findMessageBefore returns the sequence of the last stored message with a timestamp before unixMicro, or 0. The
// result is an earlier one if this replica lacks messages.
func (s *Shard) findMessageBefore(name []byte, head wire.Position, unixMicro int64) (sequence uint64) {
	sort.Search(int(head.Sequence), func(index int) (isLater bool) {
		after := wire.Position{Epoch: head.Epoch, Sequence: uint64(index)}
		result := s.Read(name, after, 1, false, nil)
		if result.Status != ReadServed || result.Gap != wire.GapNone {
			return result.Status != ReadServed
		}
		if isLater = wire.ReadTimestamp(result.Contents[0]) >= unixMicro; !isLater {
			sequence = after.Sequence + 1
		}
		return isLater
	})
	return sequence
}
