package wire

// A re-created shard inherits the retained messages and the keyed records of an earlier generation from a
// broker that survived it. These frames use the end of the brokers' range of types.
const (
	TypeInheritanceRequest Type = 158 + iota
	TypeInheritanceReply
)

// InheritedVersionFlag is set in the Sequence of a record's version from its inheritance until its next write.
// Such a record can lack writes that were acknowledged just before its generation ended.
const InheritedVersionFlag = 1 << 63

// InheritanceRequest asks a broker for its most advanced state of a shard from before Generation. It is
// answered unless the session ends.
type InheritanceRequest struct {
	// ID is repeated in the reply.
	ID         uint64
	Shard      ShardID
	Generation Generation
	// The reply's part starts with the entry FirstEntry, and ends once it has MaxBytes, which may be 0.
	FirstEntry, MaxBytes uint32
}

// Append appends the frame.
func (f *InheritanceRequest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeInheritanceRequest)
	buffer = AppendUint32(AppendUint16(AppendUint64(buffer, f.ID), uint16(f.Shard)), uint32(f.Generation))
	return EndFrame(AppendUint32(AppendUint32(buffer, f.FirstEntry), f.MaxBytes), start)
}

// Decode parses the frame's body.
func (f *InheritanceRequest) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Shard, f.Generation = r.ReadUint64(), ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	f.FirstEntry, f.MaxBytes = r.ReadUint32(), r.ReadUint32()
	return r.Finish("inheritance request frame")
}

// InheritanceReply answers an InheritanceRequest.
type InheritanceReply struct {
	ID uint64
	// Generation and CommitIndex name the state. Both are 0 if the broker has none.
	Generation  Generation
	CommitIndex uint64
	// NextEntry is the first entry after the part.
	NextEntry uint32
	// Part has no flags if the broker has no state.
	Part InheritCommand
}

// Append appends the frame.
func (f *InheritanceReply) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeInheritanceReply)
	buffer = AppendUint64(AppendUint32(AppendUint64(buffer, f.ID), uint32(f.Generation)), f.CommitIndex)
	return EndFrame(f.Part.Append(AppendUint32(buffer, f.NextEntry)), start)
}

// Decode parses the frame's body. Part.Entries aliases body.
func (f *InheritanceReply) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Generation, f.CommitIndex, f.NextEntry = r.ReadUint64(), Generation(r.ReadUint32()), r.ReadUint64(), r.ReadUint32()
	return f.Part.Decode(r.ReadRest())
}

// InheritCommand is one part of an inheritance.
type InheritCommand struct {
	// IsFirst discards the parts of an earlier attempt, and IsLast completes the inheritance.
	IsFirst, IsLast bool
	// Entries are encoded by package topic.
	Entries []byte
}

// Append appends the command with its kind.
func (c *InheritCommand) Append(buffer []byte) []byte {
	return append(AppendBool(AppendBool(append(buffer, byte(CommandInherit)), c.IsFirst), c.IsLast), c.Entries...)
}

// Decode parses a command with its kind. Entries aliases command.
func (c *InheritCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	c.IsFirst, c.IsLast, c.Entries = r.ReadBool(), r.ReadBool(), r.ReadRest()
	return r.Finish("inherit command")
}
