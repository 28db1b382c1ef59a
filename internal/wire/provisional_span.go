package wire

import "time"

// A provisional cursor is the start of a generation, which StartNext confirms for a shard that no replica
// has reported. The gateway later moves it to where the stream ended at the confirmation. A client that
// resumes before that names the time of the confirmation, so that the next gateway can do the same.
//
// The mark is in StartOffset, which is otherwise unused in a cursor, so a receiver may ignore it.
const (
	provisionalFlag = 1 << 63
	// MaxProvisionalAge is well within the range of a gateway's 32-bit clock. An older cursor is sent as a plain one.
	MaxProvisionalAge = 7 * 24 * time.Hour
)

// MakeProvisionalSpan marks the span of a cursor at offset 0. clockMillis is no later than the confirmation,
// by the clock of Welcome.ClockMillis.
func MakeProvisionalSpan(shard ShardID, generation Generation, clockMillis uint32) Span {
	return Span{Shard: shard, Generation: generation, StartOffset: provisionalFlag | uint64(clockMillis)}
}

// GetProvisionalClock is the inverse of MakeProvisionalSpan.
func (s Span) GetProvisionalClock() (clockMillis uint32, isProvisional bool) {
	return uint32(s.StartOffset), s.StartOffset&provisionalFlag != 0 && s.EndOffset == 0
}

// ConvertToClockMillis returns a gateway's monotonic time in the form that clients see.
func ConvertToClockMillis(now time.Duration) uint32 { return uint32(now / time.Millisecond) }
