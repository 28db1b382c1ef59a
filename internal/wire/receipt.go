package wire

// TypeReceipt is a frame between brokers.
const TypeReceipt Type = 224

// Receipt answers the oldest unanswered appends of a session that have AppendReceipt, whatever their groups.
type Receipt struct {
	// For each of the first AcceptedCount appends, the follower's log matches the leader's up to the last entry.
	AcceptedCount uint32
	// SkipsNext means that the append after those was not accepted.
	SkipsNext bool
	// Checksum covers the shards and the last indexes of the accepted appends.
	Checksum uint64
}

// Accept adds an append whose last entry has endIndex.
func (f *Receipt) Accept(shard ShardID, endIndex uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	f.AcceptedCount++
	f.Checksum = (f.Checksum + endIndex + uint64(shard)<<48) * oddMultiplier
}

// CountAppends returns the number of appends that the receipt answers.
func (f *Receipt) CountAppends() int {
	if f.SkipsNext {
		return int(f.AcceptedCount) + 1
	}
	return int(f.AcceptedCount)
}

// Append appends the frame.
func (f *Receipt) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeReceipt)
	return EndFrame(AppendUint64(AppendBool(AppendUint32(buffer, f.AcceptedCount), f.SkipsNext), f.Checksum), start)
}

// Decode parses the frame's body.
func (f *Receipt) Decode(body []byte) error {
	r := NewReader(body)
	f.AcceptedCount, f.SkipsNext, f.Checksum = r.ReadUint32(), r.ReadBool(), r.ReadUint64()
	return r.Finish("receipt frame")
}
