package wire

import "fmt"

// DeletionCursors, as SaveCheckpoint.Cursors, deletes the checkpoint on every shard. It is one span of
// generation 0, which a gateway of an earlier release answers with StatusInvalid. It must not be modified.
var DeletionCursors = Spans(nil).Add(Span{})

// After Hello.UsesSaveFlags, SaveCheckpoint.Request has these bits.
const (
	// NewSaveFlag says that the request repeats no earlier one, although it may have the same cursors.
	NewSaveFlag = 1 << 31
	// ForwardSaveFlag keeps each stored cursor that is further than the request's.
	ForwardSaveFlag = 1 << 30
	SaveFlags       = NewSaveFlag | ForwardSaveFlag
)

// ValidateCheckpointName checks the length of a name.
func ValidateCheckpointName(name string) error {
	if name == "" || len(name) > MaxCheckpointNameBytes {
		return fmt.Errorf("checkpoint name has %d bytes, expected 1 to %d", len(name), MaxCheckpointNameBytes)
	}
	return nil
}
