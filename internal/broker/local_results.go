package broker

import "github.com/hivelane/hivelane/internal/wire"

// completeResult adds what only the answering replica can compute, since it depends on a clock or on local state.
func (s *shard) completeResult(command []byte, result *wire.Result) {
	var record wire.RecordCommand
	if wire.CommandKind(command[0]) != wire.CommandRecord || record.Decode(command) != nil {
		return
	}
	clock := s.broker.clock
	switch {
	case record.Operation == wire.RecordFindPastEnd:
		offset := s.endHistory.findEnd(clock.Now - record.ConvertToFindPastEnd().Age)
		result.Position = wire.ShardCursor{Generation: s.generation, Offset: offset}.ConvertToPosition()
	case record.Operation == wire.RecordFindHistory && result.Status == wire.StatusAcknowledged:
		bounds := s.state.FindHistory(record.ConvertToFindHistory(), clock.UnixMicro)
		s.limitHistoryWindow(&bounds)
		result.Value = bounds.Append(nil)
	}
}
