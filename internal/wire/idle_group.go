package wire

import "time"

// TypeIdleGroup is a frame from the leader of a group's home to egress. It needs Version7.
const TypeIdleGroup Type = 188

// IdleGroup describes a consumer group that has failed messages, and from whose members the home hears nothing.
type IdleGroup struct {
	Name, Filter, Principal string
	// UsedAt is the log time of the last command of a worker's member.
	UsedAt time.Duration
	// FailedUnixMicro is the lowest timestamp of a failed message, or 0 if one is unknown.
	FailedUnixMicro int64
}

// Append appends the frame.
func (f *IdleGroup) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeIdleGroup)
	buffer = AppendBytes16(AppendBytes16(AppendBytes16(buffer, f.Name), f.Filter), f.Principal)
	return EndFrame(AppendUint64(AppendUint64(buffer, uint64(f.UsedAt)), uint64(f.FailedUnixMicro)), start)
}

// Decode parses the frame's body.
func (f *IdleGroup) Decode(body []byte) error {
	r := NewReader(body)
	*f = IdleGroup{r.ReadString(), r.ReadString(), r.ReadString(), time.Duration(r.ReadUint64()), int64(r.ReadUint64())}
	return r.Finish("idle group frame")
}

// IsRecentDeadLetter reports whether t lists a dead letter, and no blocked topic. Its key is then even, which that of
// no topic is.
func (t *BlockedTopic) IsRecentDeadLetter() bool { return t.Key&1 == 0 }

// FindFailedTimestamp returns the timestamp of the topic's first unfinished message, or 0 if that is unknown. found
// is false unless an attempt of the message has failed.
func (t *BlockedTopic) FindFailedTimestamp() (unixMicro int64, found bool) {
	// A Failure starts with a cursor, the number of attempts and the timestamp.
	r := NewReader(t.Failure)
	r.ReadPosition()
	attemptCount := r.ReadUint16()
	return int64(r.ReadUint64()), attemptCount > 0 && !t.IsRecentDeadLetter()
}
