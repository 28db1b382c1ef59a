package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// GetVersion returns the peer protocol version whose behavior the shard has. It changes only by a log entry.
// Below wire.PeerProtocolVersion another replica may run the previous release, so every result, every limit
// and every byte of a snapshot must equal that release's.
func (s *Shard) GetVersion() int { return int(s.version) }

// version7CommandKinds and version7RecordOperations list what wire.Version7 adds, one per line. Below that version a
// shard rejects them, as the previous release does.
var (
	version7CommandKinds = []wire.CommandKind{
		wire.CommandStartArchives,
		wire.CommandCancelExpiryDelay,
	}

	version7RecordOperations = []wire.RecordOperation{
		wire.RecordReadLatestState,
	}
)

func (s *Shard) isKnownKind(kind wire.CommandKind) bool {
	return s.version >= wire.Version7 || !slices.Contains(version7CommandKinds, kind)
}

// version6RecordOperations lists the record operations of version 6 above wire.RecordSettlePublishes.
var version6RecordOperations = []wire.RecordOperation{
	wire.RecordListRetainedByHash, wire.RecordGetOrLoss, wire.RecordChangeCheckpoint, wire.RecordReadRetained,
	wire.RecordFindHistory,
}

func (s *Shard) isKnownOperation(operation wire.RecordOperation) bool {
	return operation <= wire.RecordSettlePublishes || slices.Contains(version6RecordOperations, operation) ||
		(s.version >= wire.Version7 && slices.Contains(version7RecordOperations, operation))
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
	s.version = max(s.version, uint16(version))
	return wire.StatusAcknowledged
}
