package wire

// PurgeCommand removes the stored and the retained messages of the topics that match Filter.
type PurgeCommand struct {
	// FirstSlot is 0. The encoding keeps the field, and a command with another value has no effect.
	FirstSlot uint32
	Filter    []byte
}

// Append appends the command with its kind.
func (c *PurgeCommand) Append(buffer []byte) []byte {
	return append(AppendUint32(append(buffer, byte(CommandPurge)), c.FirstSlot), c.Filter...)
}

// Decode parses a command, including its kind.
func (c *PurgeCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	c.FirstSlot, c.Filter = r.ReadUint32(), r.ReadRest()
	return r.Finish("purge command")
}

// PurgeResult is the outcome of a PurgeCommand.
type PurgeResult struct {
	PurgedBytes int64
	// Generation and Index name the command's log entry. The broker adds them.
	Generation Generation
	Index      uint64
}

// ConvertToPosition returns the result in the form that applying a command has.
func (r PurgeResult) ConvertToPosition() Position {
	return Position{Epoch: uint64(r.PurgedBytes)}
}

// ConvertToPurgeResult reverses PurgeResult.ConvertToPosition.
func ConvertToPurgeResult(position Position) PurgeResult {
	return PurgeResult{PurgedBytes: int64(position.Epoch)}
}
