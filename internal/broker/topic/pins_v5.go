package topic

import (
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// maxVersion5PinCount is the number of pins up to which the command of peer protocol 5 adds one.
const maxVersion5PinCount = 1365

// applyVersion5Pin takes a filter with a wildcard. A shard of version 6 accepts it, although gateways send a
// wire.PinFiltersCommand instead.
func (s *Shard) applyVersion5Pin(command wire.PinCommand) wire.Status {
	if filter.Validate(string(command.Filter)) != nil {
		return wire.StatusInvalid
	}
	key, principal := filter.ComputePinKey(command.Filter), decodeOwner(command.Owner)
	pin := wire.FilterPin{Key: uint64(key), Lifetime: command.Lifetime, Principal: principal.Append(nil)}
	s.pinFilter(pin, maxVersion5PinCount)
	return wire.StatusAcknowledged
}

// filterPinSnapshotSection had the pins of peer protocol 5. From version 6 on, it has no entries.
var filterPinSnapshotSection = snapshotSection{
	appendHeader: func(_ *Shard, buffer []byte) []byte { return wire.AppendUint32(buffer, 0) },
	readHeader: func(_ *Shard, r *wire.Reader) (uint64, error) {
		if count := r.ReadUint32(); count > 0 {
			return 0, newSnapshotError("it has %d pins of peer protocol 5, expected 0", count)
		}
		return 0, nil
	},
	findEntry: func(*Shard, int) int { return -1 },
}
