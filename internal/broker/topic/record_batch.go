package topic

import (
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func (s *Shard) applyRecordBatch(batch wire.RecordBatch) (wire.Status, wire.Position, []byte) {
	var versions []byte
	for encoded := range batch.All() {
		versions = wire.AppendPosition(versions, s.applyBatchedRecord(encoded))
	}
	return wire.StatusAcknowledged, wire.Position{}, versions
}

// applyBatchedRecord returns the zero Position after a failure.
func (s *Shard) applyBatchedRecord(encoded []byte) wire.Position {
	var command wire.RecordCommand
	switch {
	case command.Decode(encoded) != nil:
	case command.Operation == wire.RecordSwap:
		if status, version, _ := s.applyRecord(encoded); status == wire.StatusAcknowledged {
			return version
		}
	case command.Operation == wire.RecordPin && !filter.HasWildcard(string(command.Key)):
		if status, _, _ := s.applyRecord(encoded); status == wire.StatusAcknowledged || status == wire.StatusConflict {
			return wire.SettledPinVersion
		}
	}
	return wire.Position{}
}

// estimateBatchDemand makes all growth optional. After a refusal, the gateway proposes each write alone, and the
// leader then charges it to its own principal.
func (s *Shard) estimateBatchDemand(batch wire.RecordBatch) Demand {
	total := Demand{IsOptional: true}
	for encoded := range batch.All() {
		var command wire.RecordCommand
		if command.Decode(encoded) == nil {
			demand := s.estimateRecordDemand(&command)
			total.ByteCount += demand.ByteCount + demand.ExemptBytes
		}
	}
	return total
}
