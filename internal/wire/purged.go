package wire

// TypePurged is a frame from a broker to egress. It needs Version7.
const TypePurged Type = 189

// Purged tells a gateway that the sender no longer serves a shard's messages up to End that match Filter. It follows
// any such message on the same link.
type Purged struct {
	Shard  ShardID
	End    ShardCursor
	Filter []byte
}

// Append appends the frame.
func (f *Purged) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypePurged)
	return EndFrame(AppendBytes16(appendCursor(AppendUint16(buffer, uint16(f.Shard)), f.End), f.Filter), start)
}

// Decode parses the frame's body. Filter aliases body.
func (f *Purged) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.End, f.Filter = ShardID(r.ReadUint16()), r.readCursor(), r.ReadBytes16()
	return r.Finish("purged frame")
}
