package wire

import (
	"encoding/binary"
	"iter"
	"math"
	"time"
)

// CommandPinFilters has a uint32, the number of pins up to which the shard may add one, and then
// any number of FilterPins. A gateway proposes 0 as that limit, and the leader sets it.
const CommandPinFilters CommandKind = 80

const pinFiltersHeaderBytes = 1 + 4

// FilterPin makes the gaps of a filter exact for Lifetime: a cursor from before the retention window then has a gap
// only if a matching message has expired after it.
type FilterPin struct {
	// Key is a filter.PinKey.
	Key uint64
	// Lifetime is encoded in whole seconds, rounded up.
	Lifetime time.Duration
	// Principal is an encoded fairshare.Principal.
	Principal []byte
}

// PinFiltersCommand is an encoded CommandPinFilters.
type PinFiltersCommand []byte

// Add appends pin. An empty command gets its header first.
func (c PinFiltersCommand) Add(pin FilterPin) PinFiltersCommand {
	if len(c) == 0 {
		c = AppendUint32(append(c, byte(CommandPinFilters)), 0)
	}
	seconds := min((pin.Lifetime+time.Second-1)/time.Second, math.MaxUint32)
	return AppendBytes16(AppendUint32(AppendUint64(c, pin.Key), uint32(seconds)), pin.Principal)
}

// Append implements Command.
func (c PinFiltersCommand) Append(buffer []byte) []byte { return append(buffer, c...) }

// GetLimit returns 0 for a truncated command.
func (c PinFiltersCommand) GetLimit() int {
	r := NewReader(c[1:])
	return int(r.ReadUint32())
}

// SetLimit changes the command in place, unless it is truncated.
func (c PinFiltersCommand) SetLimit(pinCount int) {
	if len(c) >= pinFiltersHeaderBytes {
		binary.LittleEndian.PutUint32(c[1:], uint32(pinCount))
	}
}

// All iterates over the pins, up to one that is truncated. Their principals alias the command.
func (c PinFiltersCommand) All() iter.Seq[FilterPin] {
	return func(yield func(FilterPin) bool) {
		for r := NewReader(c[min(len(c), pinFiltersHeaderBytes):]); r.HasMore(); {
			key, seconds, principal := r.ReadUint64(), r.ReadUint32(), r.ReadBytes16()
			if r.failed || !yield(FilterPin{Key: key, Lifetime: time.Duration(seconds) * time.Second, Principal: principal}) {
				return
			}
		}
	}
}
