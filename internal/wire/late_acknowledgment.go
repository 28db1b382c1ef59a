package wire

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// MessageDigestBytes is the size of one element of GroupLateAcknowledgment.Digests.
const MessageDigestBytes = 8

// ComputeMessageDigest returns the hash that identifies a message within its shard.
func ComputeMessageDigest(topic []byte, position Position) uint64 {
	// The input of a usual topic stays on the stack.
	return xxhash.Sum64(append(AppendPosition(make([]byte, 0, 128), position), topic...))
}

// AppendMessageDigest appends the result of ComputeMessageDigest.
func AppendMessageDigest(buffer, topic []byte, position Position) []byte {
	return AppendUint64(buffer, ComputeMessageDigest(topic, position))
}

// GroupLateAcknowledgment reports the messages of one shard in a call that has succeeded after the end of its join.
// Without a coordinator, it has an effect only if a stopping gateway has interrupted that call.
type GroupLateAcknowledgment struct {
	// ID names the current join. Token is that of the messages.
	ID    uint32
	Shard ShardID
	Token Position
	// Digests has the result of AppendMessageDigest for each message, in order.
	Digests []byte
	// Keys has the TopicKey of each digest, or is empty. It needs a GroupEvent with IsCoordinated.
	Keys []byte
}

// Append appends the frame.
func (f *GroupLateAcknowledgment) Append(buffer []byte) []byte {
	frameType := TypeGroupLateAcknowledgment
	if len(f.Keys) > 0 {
		frameType = TypeGroupKeyedLateAcknowledgment
	}
	buffer, start := BeginFrame(buffer, frameType)
	buffer = AppendPosition(AppendUint16(AppendUint32(buffer, f.ID), uint16(f.Shard)), f.Token)
	return EndFrame(append(append(buffer, f.Digests...), f.Keys...), start)
}

// Decode parses the body of a frame with TypeGroupLateAcknowledgment. Digests aliases it.
func (f *GroupLateAcknowledgment) Decode(body []byte) error {
	return f.decode(body, MessageDigestBytes)
}

// DecodeKeyed is Decode for TypeGroupKeyedLateAcknowledgment.
func (f *GroupLateAcknowledgment) DecodeKeyed(body []byte) error {
	err := f.decode(body, 2*MessageDigestBytes)
	f.Digests, f.Keys = f.Digests[:len(f.Digests)/2], f.Digests[len(f.Digests)/2:]
	return err
}

func (f *GroupLateAcknowledgment) decode(body []byte, bytesPerMessage int) error {
	r := NewReader(body)
	*f = GroupLateAcknowledgment{
		ID: r.ReadUint32(), Shard: ShardID(r.ReadUint16()), Token: r.ReadPosition(), Digests: r.ReadRest(),
	}
	if err := r.Finish("group late acknowledgment frame"); err != nil || len(f.Digests)%bytesPerMessage == 0 {
		return err
	}
	return fmt.Errorf("%w group late acknowledgment frame: the messages have %d bytes, expected a multiple of %d",
		ErrMalformed, len(f.Digests), bytesPerMessage)
}
