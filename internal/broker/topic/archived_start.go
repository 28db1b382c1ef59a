package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// After a restart, findStart knows only that earlier messages may exist, and the reader would get a notice of removals
// that precede it, or of none at all. The replica that answers knows more, since it has the stopped archives.

// ResolveStart replaces result, which has wire.StatusUnknown and is that of a wire.RecordGetOrStart for pattern, by the
// answer of a shard with all messages of the stopped generations. findArchive returns nil for one that the broker
// lacks. The result stays if that generation, or one before a loss, may have unexpired messages.
func (s *Shard) ResolveStart(pattern []byte, findArchive func(wire.Generation) *Shard, result *wire.Result) {
	if s.version < wire.Version7 || len(pattern) == 0 || !s.followsRestart() || !s.mayAllArchivesBeComplete() {
		return
	}
	for generation := range s.IterateStoppedGenerations(s.now) {
		if findArchive(generation) == nil {
			return
		}
	}
	var states []*Shard
	isComplete := s.getTimeSinceLoss() == stream.Never
	for _, ended := range s.restarts.generations {
		if archived := findArchive(ended.end.Generation); archived != nil {
			states = append(states, archived)
		} else if ended.end.Offset > 0 {
			isComplete = false
		}
	}
	states = append(states, s)
	result.Status, result.Value = wire.StatusUnknown, nil
	if isComplete {
		result.Status = checkNoMatchIsRemovedIn(states, pattern)
	}
	oldest := states[0]
	var offset uint64
	if result.Status == wire.StatusUnknown {
		states = states[slices.IndexFunc(states, func(state *Shard) bool {
			offset, _ = state.FindEarliestOffset(pattern)
			return offset < state.GetEndOffset() || state == s
		}):]
		oldest = states[0]
		result.Value = wire.EncodeResolvedStart(buildJointReceipt(states, pattern, offset))
	}
	result.Position = wire.ShardCursor{Generation: oldest.config.Generation, Offset: offset}.ConvertToPosition()
}

// checkNoMatchIsRemovedIn is checkNoMatchIsRemoved for consecutive generations, and also covers their windows.
func checkNoMatchIsRemovedIn(states []*Shard, pattern []byte) wire.Status {
	if slices.ContainsFunc(states, func(state *Shard) bool { return state.GetStartOffset() > 0 }) {
		return wire.StatusUnknown
	}
	for _, state := range states {
		if status := state.checkNoMatchIsRemoved(pattern); status != wire.StatusAcknowledged {
			return status
		}
	}
	return wire.StatusAcknowledged
}

// A reader with such a start needs no notice of what a later generation had removed by then. So its receipt is the sum
// of the digests of consecutive generations. It holds for each of them while none has removed more, just as one
// generation's receipt does. A broker that lacks one of them cannot check it, and repeats a notice.

// buildJointReceipt is BuildGapReceipt from offset in the first of states to the end of the last.
func buildJointReceipt(states []*Shard, pattern []byte, offset uint64) (receipt wire.GapReceipt) {
	var sum uint64
	for _, state := range states {
		digest, reason := state.summarizeRules(pattern, offset)
		if sum, offset = sum+digest, 0; reason != wire.GapNone {
			receipt = wire.MakeGapReceipt(sum)
		}
	}
	return receipt
}

// IsInJointReceipt reports whether receipt is a result of buildJointReceipt that covers the removals of states[index].
// states has consecutive generations.
func IsInJointReceipt(states []*Shard, index int, pattern []byte, receipt wire.GapReceipt) bool {
	// sums[count] covers the first count states.
	sums := []uint64{0}
	for _, state := range states {
		digest, _ := state.summarizeRules(pattern, 0)
		sums = append(sums, sums[len(sums)-1]+digest)
	}
	return slices.ContainsFunc(sums[:index+1], func(start uint64) bool {
		return slices.ContainsFunc(sums[index+1:], func(end uint64) bool {
			return wire.MakeGapReceipt(end-start) == receipt
		})
	})
}
