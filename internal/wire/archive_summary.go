package wire

// ArchiveSummary tells another survivor of a shard's ended generation how far the sender has applied it.
type ArchiveSummary struct {
	Shard      ShardID
	Generation Generation
	// IsReply is clear if the sender has yet to get the receiver's summary.
	IsReply bool
	// Completeness is the archive's end offset less its missing bytes.
	Completeness uint64
	Purges       []PurgeRule
}

// PurgeRule removes the messages before EndOffset that match Filter.
type PurgeRule struct {
	Filter    string
	EndOffset uint64
}

// Append appends the frame.
func (f *ArchiveSummary) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveSummary)
	buffer = AppendUint64(AppendBool(AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation)), f.IsReply), f.Completeness)
	return EndFrame(appendPurges(buffer, f.Purges), start)
}

func appendPurges(buffer []byte, purges []PurgeRule) []byte {
	for _, purge := range purges {
		buffer = AppendUint64(AppendBytes16(buffer, purge.Filter), purge.EndOffset)
	}
	return buffer
}

func readPurges(r *Reader) (purges []PurgeRule) {
	for r.HasMore() {
		purges = append(purges, PurgeRule{Filter: r.ReadString(), EndOffset: r.ReadUint64()})
	}
	return purges
}

// Decode parses the frame's body.
func (f *ArchiveSummary) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.IsReply, f.Completeness = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadBool(), r.ReadUint64()
	f.Purges = readPurges(&r)
	return r.Finish("archive summary frame")
}

// PurgeList has the purges that the sender has applied in a shard's generation. With IsRequest, it asks for the receiver's instead.
// The receiver sends them if it has any, and again after each further one.
type PurgeList struct {
	Shard      ShardID
	Generation Generation
	IsRequest  bool
	Purges     []PurgeRule
}

// Append appends the frame.
func (f *PurgeList) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypePurgeList)
	buffer = AppendBool(AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation)), f.IsRequest)
	return EndFrame(appendPurges(buffer, f.Purges), start)
}

// Decode parses the frame's body.
func (f *PurgeList) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.IsRequest = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadBool()
	f.Purges = readPurges(&r)
	return r.Finish("purge list frame")
}
