package wire

// VersionArchiveSummary adds ArchiveSummary.
const VersionArchiveSummary = 5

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
	for _, purge := range f.Purges {
		buffer = AppendUint64(AppendBytes16(buffer, purge.Filter), purge.EndOffset)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *ArchiveSummary) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.IsReply, f.Completeness, f.Purges = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadBool(), r.ReadUint64(), nil
	for r.HasMore() {
		f.Purges = append(f.Purges, PurgeRule{Filter: r.ReadString(), EndOffset: r.ReadUint64()})
	}
	return r.Finish("archive summary frame")
}
