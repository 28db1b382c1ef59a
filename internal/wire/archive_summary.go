package wire

// ArchiveSummary tells another survivor of a shard's ended generation how far the sender has applied it.
type ArchiveSummary struct {
	Shard      ShardID
	Generation Generation
	// IsReply is clear if the sender has yet to get the receiver's summary.
	IsReply bool
	// Completeness is the archive's end offset less its missing bytes.
	Completeness uint64
}

// Append appends the frame.
func (f *ArchiveSummary) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveSummary)
	buffer = AppendUint64(AppendBool(AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation)), f.IsReply), f.Completeness)
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *ArchiveSummary) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation, f.IsReply, f.Completeness = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadBool(), r.ReadUint64()
	return r.Finish("archive summary frame")
}
