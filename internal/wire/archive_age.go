package wire

import "time"

// TypeArchiveAge is a frame between brokers.
const TypeArchiveAge Type = 190

// ArchiveAge has lower bounds of the running time since the end of a shard's generation, and since each retention rule
// was set.
type ArchiveAge struct {
	Shard      ShardID
	Generation Generation
	// IsReply is clear if the sender asks for the receiver's bounds.
	IsReply bool
	// IsFromLeader means that the sender leads a later generation of the shard.
	IsFromLeader bool
	Age          time.Duration
	// RuleAges is in the order of the rules of the RetentionPolicy with PolicyVersion.
	PolicyVersion uint64
	RuleAges      []time.Duration
}

// Append appends the frame.
func (f *ArchiveAge) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeArchiveAge)
	buffer = AppendUint32(AppendUint16(buffer, uint16(f.Shard)), uint32(f.Generation))
	buffer = AppendBool(AppendBool(buffer, f.IsReply), f.IsFromLeader)
	buffer = AppendUint64(AppendUint64(buffer, uint64(f.Age)), f.PolicyVersion)
	for _, age := range f.RuleAges {
		buffer = AppendUint64(buffer, uint64(age))
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *ArchiveAge) Decode(body []byte) error {
	r := NewReader(body)
	f.Shard, f.Generation = ShardID(r.ReadUint16()), Generation(r.ReadUint32())
	f.IsReply, f.IsFromLeader = r.ReadBool(), r.ReadBool()
	f.Age, f.PolicyVersion, f.RuleAges = time.Duration(r.ReadUint64()), r.ReadUint64(), nil
	for r.HasMore() {
		f.RuleAges = append(f.RuleAges, time.Duration(r.ReadUint64()))
	}
	return r.Finish("archive age frame")
}
