package wire

// Frames between brokers that do not belong to the group protocol use types 144 to 159.
const (
	TypeCredit Type = 144 + iota
	TypeBackfillRequest
	TypeBackfillReply
	TypeRelayedResult
	TypeReplicaSizes
	TypeArchiveSummary
	TypeRelayedCredit
	_ // Peer protocol 5 used this number.
)

// RelayedResult asks a broker to pass on a Result, because the sender has no link to Origin.
type RelayedResult struct {
	Origin NodeID
	Result Result
}

// Append appends the frame.
func (f *RelayedResult) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeRelayedResult)
	return EndFrame(f.Result.Append(AppendUint64(buffer, uint64(f.Origin))), start)
}

// Decode parses the frame's body.
func (f *RelayedResult) Decode(body []byte) error {
	r := NewReader(body)
	f.Origin = NodeID(r.ReadUint64())
	r.ReadBytes(HeaderBytes)
	return f.Result.Decode(r.ReadRest())
}

// Credit tells the other brokers whether the sender can take more messages and leaderships. It is
// sent on each new session and after a field changes.
type Credit struct {
	IsExhausted bool
	LimitBytes  int64
	// GatewayCount is the number of ingress and egress nodes that the sender is linked to.
	GatewayCount uint32
	// UsedBytes is 0 while the sender has so much free memory that it limits no principal. It is then not
	// encoded.
	UsedBytes int64
}

// Append appends the frame.
func (f *Credit) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeCredit)
	buffer = AppendUint32(AppendUint64(AppendBool(buffer, f.IsExhausted), uint64(f.LimitBytes)), f.GatewayCount)
	if f.UsedBytes != 0 {
		buffer = AppendUint64(buffer, uint64(f.UsedBytes))
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *Credit) Decode(body []byte) error {
	r := NewReader(body)
	f.IsExhausted, f.LimitBytes, f.GatewayCount = r.ReadBool(), int64(r.ReadUint64()), r.ReadUint32()
	f.UsedBytes = 0
	if r.HasMore() {
		f.UsedBytes = int64(r.ReadUint64())
	}
	return r.Finish("credit frame")
}

// RetentionRange names bytes of a shard's retention stream, which is the same on all its replicas.
type RetentionRange struct {
	Shard      ShardID
	Generation Generation
	Offset     uint64
	Length     uint32
}

func (s *RetentionRange) append(buffer []byte) []byte {
	return AppendUint32(AppendUint64(AppendUint32(AppendUint16(buffer, uint16(s.Shard)), uint32(s.Generation)), s.Offset), s.Length)
}

func (s *RetentionRange) read(r *Reader) {
	s.Shard, s.Generation, s.Offset, s.Length = ShardID(r.ReadUint16()), Generation(r.ReadUint32()), r.ReadUint64(), r.ReadUint32()
}

// BackfillRequest asks a replica for a range. It is answered unless the session ends.
type BackfillRequest struct {
	RetentionRange
	// PurgeCount is the number of purges that the sender's replica has applied. It is not encoded if it is 0 and last.
	PurgeCount uint32
	// Digest is the latest one of the sender's replica.
	Digest StateDigest
	// RequiresDigest means that the receiver must not serve the range before it has a digest of the same index.
	RequiresDigest bool
	// CanHoldReply means that the sender waits until it has applied BackfillReply.PurgeCount purges.
	CanHoldReply bool
}

// Append appends the frame.
func (f *BackfillRequest) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeBackfillRequest)
	buffer = f.append(buffer)
	isExtended := f.Digest.Index != 0 || f.CanHoldReply
	if f.PurgeCount != 0 || isExtended {
		buffer = AppendUint32(buffer, f.PurgeCount)
	}
	if isExtended {
		buffer = AppendBool(AppendBool(f.Digest.append(buffer), f.RequiresDigest), f.CanHoldReply)
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *BackfillRequest) Decode(body []byte) error {
	r := NewReader(body)
	*f = BackfillRequest{}
	f.read(&r)
	if r.HasMore() {
		f.PurgeCount = r.ReadUint32()
	}
	if r.HasMore() {
		f.Digest, f.RequiresDigest, f.CanHoldReply = readStateDigest(&r), r.ReadBool(), r.ReadBool()
	}
	return r.Finish("backfill request frame")
}

// BackfillReply answers a BackfillRequest with the last part of the range that the replica holds.
type BackfillReply struct {
	// RetentionRange repeats the request.
	RetentionRange
	// IsLagging means that absent bytes need not be lost: the replica has yet to apply their messages, or the
	// requester their expiry or a purge, or their digests are not known to be equal.
	IsLagging bool
	// DataOffset is the offset of Data, which is empty if the replica holds none of the range.
	DataOffset uint64
	// ZeroBytesBefore and ZeroBytesAfter are the lengths of the ranges of zeros that adjoin Data in the stream.
	ZeroBytesBefore, ZeroBytesAfter uint64
	// PurgeCount is the number of purges that may have erased parts of Data.
	PurgeCount uint32
	// Data is last, so an encoder may call Begin, append the data and call EndFrame.
	Data []byte
}

// Begin appends the frame up to its data.
func (f *BackfillReply) Begin(buffer []byte) (extended []byte, start int) {
	buffer, start = BeginFrame(buffer, TypeBackfillReply)
	buffer = AppendUint64(AppendBool(f.append(buffer), f.IsLagging), f.DataOffset)
	buffer = AppendUint64(AppendUint64(buffer, f.ZeroBytesBefore), f.ZeroBytesAfter)
	buffer = AppendUint32(buffer, f.PurgeCount)
	return buffer, start
}

// Decode parses the frame's body.
func (f *BackfillReply) Decode(body []byte) error {
	r := NewReader(body)
	f.read(&r)
	f.IsLagging, f.DataOffset = r.ReadBool(), r.ReadUint64()
	f.ZeroBytesBefore, f.ZeroBytesAfter = r.ReadUint64(), r.ReadUint64()
	f.PurgeCount = r.ReadUint32()
	f.Data = r.ReadRest()
	return r.Finish("backfill reply frame")
}
