package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// GetVersion returns the peer protocol version whose behavior the shard has. It changes only by a log entry.
// Below wire.PeerProtocolVersion another replica may run the previous release, so every result, every limit
// and every byte of a snapshot must equal that release's.
func (s *Shard) GetVersion() int { return int(s.version) }

// isKnownKind is false for the kinds of wire.Version6 below that version, since the previous release rejects them.
func (s *Shard) isKnownKind(kind wire.CommandKind) bool {
	return kind <= wire.CommandExpireOverdue || s.version >= wire.Version6
}

// version6RecordOperations lists the record operations that wire.Version6 adds, one per line.
var version6RecordOperations = []wire.RecordOperation{
	wire.RecordListRetainedByHash,
	wire.RecordGetOrLoss,
	wire.RecordChangeCheckpoint,
	wire.RecordReadRetained,
	wire.RecordFindHistory,
}

func (s *Shard) isKnownOperation(operation wire.RecordOperation) bool {
	return operation <= wire.RecordSettlePublishes ||
		(s.version >= wire.Version6 && slices.Contains(version6RecordOperations, operation))
}

// isInitialVersion is true until the first wire.CommandSetVersion of the generation. The shard is then empty.
func (s *Shard) isInitialVersion() bool { return s.version == wire.InitialShardVersion }

// applyVersion raises the shard's version. A later leader may repeat the command, also with a lower version.
func (s *Shard) applyVersion(command []byte) wire.Status {
	version, err := wire.DecodeVersionCommand(command)
	if err != nil {
		return wire.StatusInvalid
	}
	if s.isInitialVersion() {
		s.startHistoryDigest()
	}
	if s.version < wire.Version6 && version >= wire.Version6 {
		s.convertVersion5Pins()
	}
	s.version = max(s.version, uint16(version))
	return wire.StatusAcknowledged
}
