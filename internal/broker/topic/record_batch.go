package topic

import "github.com/hivelane/hivelane/internal/wire"

func (s *Shard) applyRecordBatch(batch wire.RecordBatch) (wire.Status, wire.Position, []byte) {
	var versions []byte
	for encoded := range batch.All() {
		var command wire.RecordCommand
		var written wire.Position
		if command.Decode(encoded) == nil && command.Operation == wire.RecordSwap {
			if status, version, _ := s.applyRecord(encoded); status == wire.StatusAcknowledged {
				written = version
			}
		}
		versions = wire.AppendPosition(versions, written)
	}
	return wire.StatusAcknowledged, wire.Position{}, versions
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
