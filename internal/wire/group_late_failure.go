package wire

const lateFailureBytes = 44

// LateFailure is the GroupResult of a call that has failed after the end of its join, for the first message of one of
// its topics.
type LateFailure struct {
	Shard ShardID
	// Digest is the result of ComputeMessageDigest, and Attempt that of the GroupMessage.
	Digest  uint64
	Attempt uint16
	// CallSize and DelayMillis are as in GroupResult. DurationMillis is that of the call.
	CallSize, DelayMillis, DurationMillis uint32
	// SuccessorCount is the number of the topic's further messages in the call.
	SuccessorCount uint32
	// Token is that of the GroupMessage.
	Token Position
}

// LateFailures is an encoded list.
type LateFailures []byte

// Add appends failure.
func (l LateFailures) Add(failure LateFailure) LateFailures {
	l = AppendUint16(AppendUint64(AppendUint16(l, uint16(failure.Shard)), failure.Digest), failure.Attempt)
	l = AppendUint32(AppendUint32(AppendUint32(l, failure.CallSize), failure.DelayMillis), failure.DurationMillis)
	return AppendPosition(AppendUint32(l, failure.SuccessorCount), failure.Token)
}

// All is an iterator. It ignores an incomplete last element.
func (l LateFailures) All(yield func(LateFailure) bool) {
	r := NewReader(l)
	for range len(l) / lateFailureBytes {
		if !yield(LateFailure{
			ShardID(r.ReadUint16()), r.ReadUint64(), r.ReadUint16(), r.ReadUint32(), r.ReadUint32(), r.ReadUint32(),
			r.ReadUint32(), r.ReadPosition(),
		}) {
			return
		}
	}
}
