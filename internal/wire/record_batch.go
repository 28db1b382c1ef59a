package wire

import (
	"encoding/binary"
	"iter"
)

// CommandRecordBatch has any number of RecordSwap commands and PinCommands of topics, which are
// applied in order. The Value of its Result has a RecordVersion for each: a swap's new one, SettledPinVersion, or zero
// if the command has failed for any reason.
const CommandRecordBatch CommandKind = 35

// SettledPinVersion is the result of a batch's pin that needs no repetition: it is stored, or its topic has no record.
var SettledPinVersion = Position{Sequence: 1}

// RecordBatch is an encoded CommandRecordBatch.
type RecordBatch []byte

// Add appends a command. An empty batch gets its kind first.
func (b RecordBatch) Add(command Command) RecordBatch {
	if len(b) == 0 {
		b = append(b, byte(CommandRecordBatch))
	}
	start := len(b)
	b = command.Append(AppendUint32(b, 0))
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	return b
}

// All iterates over the encoded commands, up to one that is truncated. They alias the batch.
func (b RecordBatch) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := NewReader(b[1:]); r.HasMore(); {
			if command := r.ReadBytes32(); r.failed || !yield(command) {
				return
			}
		}
	}
}
