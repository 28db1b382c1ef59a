package wire

import "time"

// These commands read retained messages and the stream, or pin a filter. None of them uses a keyed record, but each
// is encoded as a RecordCommand, from which a method below recovers it.

// Command is an input of a shard's state machine.
type Command interface {
	// Append appends the command with its kind.
	Append(buffer []byte) []byte
}

// GetRetainedCommand is a CommandTouch that also returns the topic's retained message, as a RetainedList. Together
// with the head in the Result's Position, that starts a subscription atomically.
type GetRetainedCommand struct {
	Topic []byte
	// Owner is as in RecordCommand.
	Owner []byte
	// PinLifetime adds a PinCommand for Topic unless it is 0.
	PinLifetime time.Duration
	// OmitsMessage asks for the head alone.
	OmitsMessage bool
}

// Append implements Command.
func (c GetRetainedCommand) Append(buffer []byte) []byte {
	encoded := PinCommand{Filter: c.Topic, Owner: c.Owner, Lifetime: c.PinLifetime}.convertToRecord(RecordGetRetained)
	if c.OmitsMessage {
		encoded.Request = 1
	}
	return encoded.Append(buffer)
}

// ConvertToGetRetained returns the command of a RecordGetRetained.
func (c *RecordCommand) ConvertToGetRetained() GetRetainedCommand {
	return GetRetainedCommand{Topic: c.Key, Owner: c.Owner, PinLifetime: c.getDuration(), OmitsMessage: c.Request != 0}
}

// PinCommand makes the gaps of a topic or a filter exact for Lifetime: a cursor from before the retention window then
// has a gap only if a matching message has expired after it. Gateways send a FilterPin for a filter.
type PinCommand struct {
	Filter []byte
	// Owner is as in RecordCommand.
	Owner    []byte
	Lifetime time.Duration
}

// Append implements Command.
func (c PinCommand) Append(buffer []byte) []byte { return c.convertToRecord(RecordPin).Append(buffer) }

func (c PinCommand) convertToRecord(operation RecordOperation) *RecordCommand {
	encoded := &RecordCommand{Operation: operation, Key: c.Filter, Owner: c.Owner}
	encoded.setDuration(c.Lifetime)
	return encoded
}

// ConvertToPin returns the command of a RecordPin, or the one that a RecordGetRetained adds.
func (c *RecordCommand) ConvertToPin() PinCommand {
	return PinCommand{Filter: c.Key, Owner: c.Owner, Lifetime: c.getDuration()}
}

// ListRetainedCommand returns a page of the retained messages that match Filter, as a RetainedList in order of topic
// name. It omits those that a reader of the stream gets from Before, or from the stream's end if that is earlier. The
// Result's Position is that ShardCursor, raised past the offsets of the omitted messages.
type ListRetainedCommand struct {
	Filter []byte
	// AfterTopic is empty, or the ContinueAfter of the previous page.
	AfterTopic []byte
	Before     ShardCursor
	// IncludesSuccessors adds each message's successors, and lets AfterTopic be from MakeMessageKey.
	IncludesSuccessors bool
	// IsInHashOrder orders the messages by RetainedHash, which AfterTopic then is too. It excludes IncludesSuccessors.
	IsInHashOrder bool
}

// Append implements Command.
func (c ListRetainedCommand) Append(buffer []byte) []byte {
	encoded := RecordCommand{
		Operation: RecordListRetainedBefore, Key: c.Filter, Value: c.AfterTopic,
		Expected: RecordVersion(c.Before.ConvertToPosition()),
	}
	if c.IncludesSuccessors {
		encoded.Request = 1
	}
	if c.IsInHashOrder {
		encoded.Operation = RecordListRetainedByHash
	}
	return encoded.Append(buffer)
}

// ConvertToListRetained returns the command of a RecordListRetainedBefore or a RecordListRetainedByHash.
func (c *RecordCommand) ConvertToListRetained() ListRetainedCommand {
	isInHashOrder := c.Operation == RecordListRetainedByHash
	return ListRetainedCommand{
		Filter: c.Key, AfterTopic: c.Value, Before: ConvertToShardCursor(Position(c.Expected)),
		IncludesSuccessors: c.Request != 0 && !isInHashOrder, IsInHashOrder: isInHashOrder,
	}
}

// FindPastEndCommand returns, in the Result's Position, a ShardCursor that the end of the stream had reached Age ago,
// by the clock of the replica that answers. If that time precedes the generation, the Value can have such a cursor in
// an archive, as a Position.
type FindPastEndCommand struct {
	Age time.Duration
}

// Append implements Command.
func (c FindPastEndCommand) Append(buffer []byte) []byte {
	// The key is ignored, but an empty one is invalid.
	encoded := RecordCommand{Operation: RecordFindPastEnd, Key: []byte("#")}
	encoded.setDuration(c.Age)
	return encoded.Append(buffer)
}

// ConvertToFindPastEnd returns the command of a RecordFindPastEnd.
func (c *RecordCommand) ConvertToFindPastEnd() FindPastEndCommand {
	return FindPastEndCommand{Age: c.getDuration()}
}

func (c *RecordCommand) setDuration(duration time.Duration) {
	c.TimeToLiveMillis = uint64(duration.Milliseconds())
}

func (c *RecordCommand) getDuration() time.Duration {
	return time.Duration(c.TimeToLiveMillis) * time.Millisecond
}
