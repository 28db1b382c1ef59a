package wire

// ReplicaSizes lets the brokers compute the Credit of one that the sender cannot reach. Each leader lists its own shards.
// A receiver with a link to Node forwards the frame to it, and answers with RelayedCredit.
type ReplicaSizes struct {
	Node       NodeID
	LimitBytes int64
	Sizes      []ReplicaSize
}

// ReplicaSize is the memory of a complete replica of a shard.
type ReplicaSize struct {
	Shard     ShardID
	ByteCount int64
}

// Append appends the frame.
func (f *ReplicaSizes) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeReplicaSizes)
	buffer = AppendUint64(AppendUint64(buffer, uint64(f.Node)), uint64(f.LimitBytes))
	for _, size := range f.Sizes {
		buffer = AppendUint64(AppendUint16(buffer, uint16(size.Shard)), uint64(size.ByteCount))
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *ReplicaSizes) Decode(body []byte) error {
	r := NewReader(body)
	f.Node, f.LimitBytes, f.Sizes = NodeID(r.ReadUint64()), int64(r.ReadUint64()), nil
	for r.HasMore() {
		f.Sizes = append(f.Sizes, ReplicaSize{Shard: ShardID(r.ReadUint16()), ByteCount: int64(r.ReadUint64())})
	}
	return r.Finish("replica sizes frame")
}

// RelayedCredit is the Credit of a broker that the receiver cannot reach.
type RelayedCredit struct {
	Node   NodeID
	Credit Credit
}

// Append appends the frame.
func (f *RelayedCredit) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeRelayedCredit)
	return EndFrame(f.Credit.Append(AppendUint64(buffer, uint64(f.Node))), start)
}

// Decode parses the frame's body.
func (f *RelayedCredit) Decode(body []byte) error {
	r := NewReader(body)
	f.Node = NodeID(r.ReadUint64())
	r.ReadBytes(HeaderBytes)
	return f.Credit.Decode(r.ReadRest())
}
