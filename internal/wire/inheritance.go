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
	// An entry has no size limit, so the reply has only the part's bytes from FragmentOffset on, and at most
	// MaxFragmentBytes of them. A request before Version7 has neither field, and needs the whole part.
	FragmentOffset, MaxFragmentBytes uint32
}

// MaxInheritedFragmentBytes is the largest InheritCommand.Entries that fits in a reply, and in an Append frame.
const MaxInheritedFragmentBytes = MaxPeerBodyBytes - 1<<10

// Append appends the frame.
func (f *InheritanceRequest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeInheritanceRequest)
	buffer = AppendUint32(AppendUint16(AppendUint64(buffer, f.ID), uint16(f.Shard)), uint32(f.Generation))
	buffer = AppendUint32(AppendUint32(buffer, f.FirstEntry), f.MaxBytes)
	return EndFrame(AppendUint32(AppendUint32(buffer, f.FragmentOffset), f.MaxFragmentBytes), start)
}

// Decode parses the frame's body.
func (f *InheritanceRequest) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Shard, f.Generation = r.ReadUint64(), ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	f.FirstEntry, f.MaxBytes = r.ReadUint32(), r.ReadUint32()
	if f.FragmentOffset, f.MaxFragmentBytes = 0, 0; r.HasMore() {
		f.FragmentOffset, f.MaxFragmentBytes = r.ReadUint32(), r.ReadUint32()
	}
	return r.Finish("inheritance request frame")
}

// InheritanceReply answers an InheritanceRequest.
type InheritanceReply struct {
	ID uint64
	// Generation and CommitIndex name the state. Both are 0 if the broker has none.
	Generation  Generation
	CommitIndex uint64
	// NextEntry is the first entry after the part, or the request's FirstEntry if Part.IsContinued is set.
	NextEntry uint32
	// IsStopped means that the state has applied a CommandStop, so no copy of Generation has more. It needs Version7.
	IsStopped bool
	// Part has no flags if the broker has no state.
	Part InheritCommand
}

// replyIsStopped takes the highest bit of NextEntry.
const replyIsStopped = 1 << 31

// Append appends the frame.
func (f *InheritanceReply) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeInheritanceReply)
	buffer = AppendUint64(AppendUint32(AppendUint64(buffer, f.ID), uint32(f.Generation)), f.CommitIndex)
	nextEntry := f.NextEntry
	if f.IsStopped {
		nextEntry |= replyIsStopped
	}
	return EndFrame(f.Part.Append(AppendUint32(buffer, nextEntry)), start)
}

// Decode parses the frame's body. Part.Entries aliases body.
func (f *InheritanceReply) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Generation, f.CommitIndex, f.NextEntry = r.ReadUint64(), Generation(r.ReadUint32()), r.ReadUint64(), r.ReadUint32()
	f.NextEntry, f.IsStopped = f.NextEntry&^replyIsStopped, f.NextEntry&replyIsStopped != 0
	return f.Part.Decode(r.ReadRest())
}

// InheritCommand is one part of an inheritance, or one fragment of a part.
type InheritCommand struct {
	// IsFirst discards the parts of an earlier attempt, and IsLast completes the inheritance.
	IsFirst, IsLast bool
	// IsContinued means that the next command has further bytes of this part, so Entries may end within an entry. It
	// needs Version7, and excludes IsLast.
	IsContinued bool
	// Entries are encoded by package topic.
	Entries []byte
}

// inheritIsContinued takes the byte of IsLast.
const inheritIsContinued = 2

// Append appends the command with its kind.
func (c *InheritCommand) Append(buffer []byte) []byte {
	buffer = AppendBool(append(buffer, byte(CommandInherit)), c.IsFirst)
	if c.IsContinued {
		return append(append(buffer, inheritIsContinued), c.Entries...)
	}
	return append(AppendBool(buffer, c.IsLast), c.Entries...)
}

// Decode parses a command with its kind. Entries aliases command.
func (c *InheritCommand) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	c.IsFirst = r.ReadBool()
	ending := r.ReadUint8()
	c.IsContinued = ending == inheritIsContinued
	c.IsLast, c.Entries = ending != 0 && !c.IsContinued, r.ReadRest()
	return r.Finish("inherit command")
}
