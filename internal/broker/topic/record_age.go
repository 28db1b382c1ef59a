package topic

import "github.com/hivelane/hivelane/internal/wire"

// getRecordWithAge applies a wire.RecordGetWithAge.
func (s *Shard) getRecordWithAge(key []byte) (wire.Status, wire.Position, []byte) {
	record := s.findRecord(key)
	s.updateDeadline()
	if record == nil {
		return wire.StatusAcknowledged, wire.Position{}, nil
	}
	value := wire.AppendUint64(make([]byte, 0, 8+len(record.value)), uint64((s.now - record.writtenAt).Milliseconds()))
	return wire.StatusAcknowledged, wire.Position(s.getRecordVersion(record)), append(value, record.value...)
}
