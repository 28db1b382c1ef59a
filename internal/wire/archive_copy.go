package wire

import "time"

// The frames with which a member copies an archive that a stop has ended. They need Version7, and all but
// TypeArchiveRemovals are sent only after its finalization.
const (
	TypeArchiveStateRequest Type = 192 + iota
	TypeArchiveStateReply
	TypeArchiveRangeRequest
	TypeArchiveRemovals
)

// ArchiveStateRequest asks for the next part of an archive's snapshot. It is answered unless the session ends.
type ArchiveStateRequest struct {
	ID         uint64
	Shard      ShardID
	Generation Generation
	// TableVersion is the sender's. The receiver must have that table, and with it the recorded purges.
	TableVersion uint64
	// Offset counts the bytes of the earlier parts. 0 starts a new snapshot.
	Offset uint64
}

// Append appends the frame.
func (f *ArchiveStateRequest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveStateRequest)
	buffer = AppendUint32(AppendUint16(AppendUint64(buffer, f.ID), uint16(f.Shard)), uint32(f.Generation))
	return EndFrame(AppendUint64(AppendUint64(buffer, f.TableVersion), f.Offset), start)
}

// Decode parses the frame's body.
func (f *ArchiveStateRequest) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Shard, f.Generation = r.ReadUint64(), ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	f.TableVersion, f.Offset = r.ReadUint64(), r.ReadUint64()
	return r.Finish("archive state request frame")
}

// ArchiveStateStatus is the kind of an ArchiveStateReply.
type ArchiveStateStatus uint8

const (
	// ArchiveStateDeferred means that the sender cannot tell yet, or that its archive has changed since the first part.
	ArchiveStateDeferred ArchiveStateStatus = iota
	// ArchiveStateAbsent means that the sender has no stopped archive of the generation.
	ArchiveStateAbsent
	// ArchiveStatePart is followed by further parts.
	ArchiveStatePart
	// ArchiveStateLastPart ends the snapshot.
	ArchiveStateLastPart
)

// ArchiveStateReply answers the ArchiveStateRequest with ID.
type ArchiveStateReply struct {
	ID          uint64
	Status      ArchiveStateStatus
	IsRecreated bool
	// Age is the time for which the state has been an archive.
	Age time.Duration
	// Data may end anywhere in the snapshot. After Decode, it aliases the body.
	Data []byte
}

// Append appends the frame.
func (f *ArchiveStateReply) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveStateReply)
	buffer = AppendBool(append(AppendUint64(buffer, f.ID), byte(f.Status)), f.IsRecreated)
	return EndFrame(append(AppendUint64(buffer, uint64(f.Age)), f.Data...), start)
}

// Decode parses the frame's body.
func (f *ArchiveStateReply) Decode(body []byte) error {
	r := NewReader(body)
	f.ID, f.Status, f.IsRecreated = r.ReadUint64(), ArchiveStateStatus(r.ReadUint8()), r.ReadBool()
	f.Age, f.Data = time.Duration(r.ReadUint64()), r.ReadRest()
	return r.Finish("archive state reply frame")
}

// ArchiveRangeRequest is a BackfillRequest for an archive, and is answered by a BackfillReply.
type ArchiveRangeRequest struct {
	RetentionRange
	// RemovalCount is that of the receiver's last ArchiveRemovals, or 0. If it is outdated, they precede the reply.
	RemovalCount uint32
}

// Append appends the frame.
func (f *ArchiveRangeRequest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveRangeRequest)
	return EndFrame(AppendUint32(f.append(buffer), f.RemovalCount), start)
}

// Decode parses the frame's body.
func (f *ArchiveRangeRequest) Decode(body []byte) error {
	r := NewReader(body)
	f.read(&r)
	f.RemovalCount = r.ReadUint32()
	return r.Finish("archive range request frame")
}

// Removal says that the matches of Filter before EndOffset are removed.
type Removal struct {
	Filter string
	// Reason is GapPurged, or GapExpired for a retention rule.
	Reason    GapReason
	EndOffset uint64
}

// ArchiveRemovals has a part of what the sender has removed from its archive of a generation.
type ArchiveRemovals struct {
	Shard      ShardID
	Generation Generation
	// RemovalCount identifies the sender's removals. It is 0 unless the frame is the last part.
	RemovalCount uint32
	// EndLogTime is the highest log time of the generation that the sender knows.
	EndLogTime time.Duration
	Removals   []Removal
}

// Append appends the frame.
func (f *ArchiveRemovals) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveRemovals)
	return EndFrame(f.AppendBody(buffer), start)
}

// AppendBody appends what Decode parses. The saved files have it too.
func (f *ArchiveRemovals) AppendBody(buffer []byte) []byte {
	buffer = AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation))
	buffer = AppendUint64(AppendUint32(buffer, f.RemovalCount), uint64(f.EndLogTime))
	for _, removal := range f.Removals {
		buffer = AppendUint64(append(AppendBytes16(buffer, removal.Filter), byte(removal.Reason)), removal.EndOffset)
	}
	return buffer
}

// Decode parses the frame's body.
func (f *ArchiveRemovals) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation = ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	f.RemovalCount, f.EndLogTime, f.Removals = r.ReadUint32(), time.Duration(r.ReadUint64()), nil
	for r.HasMore() {
		f.Removals = append(f.Removals, Removal{r.ReadString(), GapReason(r.ReadUint8()), r.ReadUint64()})
	}
	return r.Finish("archive removals frame")
}
