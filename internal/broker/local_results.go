package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// completeResult adds what only the answering replica can compute, since it depends on a clock or on local state.
func (s *shard) completeResult(command []byte, result *wire.Result) {
	var record wire.RecordCommand
	if wire.CommandKind(command[0]) != wire.CommandRecord || record.Decode(command) != nil {
		return
	}
	clock := s.broker.clock
	switch {
	case record.Operation == wire.RecordFindPastEnd:
		age := record.ConvertToFindPastEnd().Age
		offset := s.endHistory.findEnd(clock.Now - age)
		result.Position = wire.ShardCursor{Generation: s.generation, Offset: offset}.ConvertToPosition()
		if cursor, found := s.findArchivedCursor(age); found && offset == 0 {
			result.Value = wire.AppendPosition(nil, cursor.ConvertToPosition())
		}
	case record.Operation == wire.RecordFindHistory && result.Status == wire.StatusAcknowledged:
		bounds := s.state.FindHistory(record.ConvertToFindHistory(), clock.UnixMicro)
		if !s.limitHistoryWindow(&bounds, record.Key) {
			*result = wire.Result{Cookie: result.Cookie, Status: wire.StatusBusy}
			return
		}
		result.Value = bounds.Append(nil)
	case record.Operation == wire.RecordGetOrStart && result.Status == wire.StatusUnknown:
		if len(record.Filter) > 0 && s.awaitsArchiveSnapshot() {
			// Without the archive, the answer would cause a notice of removals that may never have happened.
			*result = wire.Result{Cookie: result.Cookie, Status: wire.StatusBusy}
			return
		}
		s.state.ResolveStart(record.Filter, s.findStoppedState, result)
	}
}

// findArchivedCursor returns a cursor in an earlier generation that precedes every stored message of the last age. It
// finds none if that time is in the current generation, or may be in an archive that this broker lacks. An archive's
// age is a lower bound, and omits the downtime of a shutdown, so the cursor can only be too early.
func (s *shard) findArchivedCursor(age time.Duration) (cursor wire.ShardCursor, found bool) {
	for _, archived := range slices.Backward(s.broker.archives[s.id]) {
		archived.expireMessages()
		if cursor.Generation == 0 && age < archived.getAge() {
			return cursor, false
		}
		offset := archived.state.FindOffsetBefore(age - archived.getAge())
		if cursor = (wire.ShardCursor{Generation: archived.generation, Offset: offset}); offset > 0 {
			return cursor, true
		}
	}
	return cursor, cursor.Generation != 0 && s.broker.hasAllArchives(s.id)
}

// findStoppedState returns nil unless the broker has a stopped archive of the generation.
func (s *shard) findStoppedState(generation wire.Generation) *topic.Shard {
	if archived := s.broker.findStoppedArchive(s.id, generation); archived != nil {
		return &archived.state
	}
	return nil
}
