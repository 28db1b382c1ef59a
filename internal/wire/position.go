package wire

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Position names one message of a topic. As a cursor it means "after that message", and sequence 0
// is the start of the epoch. The zero Position is no position.
type Position struct {
	// Epoch names one lifetime of the topic's record. A later lifetime has a higher epoch.
	Epoch uint64
	// Sequence starts at 1 in each epoch and has no gaps.
	Sequence uint64
}

// MakeEpoch combines a shard's generation with its count of topic creations.
func MakeEpoch(generation Generation, creationCount uint32) uint64 {
	return uint64(generation)<<32 | uint64(creationCount)
}

// GetGeneration returns the generation of the shard in which a position's epoch began.
func GetGeneration(position Position) Generation { return Generation(position.Epoch >> 32) }

// IsZero reports whether p is no position.
func (p Position) IsZero() bool { return p == Position{} }

// Before reports whether p precedes other on the same topic.
func (p Position) Before(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Sequence < other.Sequence
}

// String returns EPOCH:SEQUENCE.
func (p Position) String() string { return string(AppendPositionText(nil, p)) }

// AppendPositionText appends the result of Position.String.
func AppendPositionText(buffer []byte, position Position) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(buffer, position.Epoch, 10), ':'), position.Sequence, 10)
}

// ParsePosition parses the result of Position.String.
func ParsePosition(text string) (Position, error) {
	epochText, sequenceText, _ := strings.Cut(text, ":")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
	if epochErr != nil || sequenceErr != nil || epoch == 0 {
		return Position{}, fmt.Errorf("invalid position %q: expected EPOCH:SEQUENCE, as reported by a publish or a delivery", text)
	}
	return Position{Epoch: epoch, Sequence: sequence}, nil
}

// AppendPosition appends position in 16 bytes.
func AppendPosition(buffer []byte, position Position) []byte {
	return AppendUint64(AppendUint64(buffer, position.Epoch), position.Sequence)
}

// ReadPosition returns the next 16 bytes as a Position.
func (r *Reader) ReadPosition() Position {
	return Position{Epoch: r.ReadUint64(), Sequence: r.ReadUint64()}
}

// GapReason says why messages after a cursor cannot be delivered.
type GapReason uint8

// The gap reasons.
const (
	GapNone GapReason = iota
	// GapExpired means that the messages, or the topic's record, left the retention window.
	GapExpired
	// GapLost means that more than f replicas failed.
	GapLost
	// GapNoCheckpoint means that a checkpoint has no cursor for shards that no longer have their first
	// messages. It is new, expired or lost, which the cluster cannot tell apart.
	GapNoCheckpoint
	// GapPurged means that an operator removed the messages.
	GapPurged
	// GapRestart means that a planned stop has ended the generation, and that no message is missing.
	GapRestart
)

// Merge returns the reason for two adjacent gaps. A loss prevails, since another replica may not have it.
// A restart yields to every reason that stands for missing messages.
func (r GapReason) Merge(other GapReason) GapReason {
	switch {
	case r == GapLost || other == GapLost:
		return GapLost
	case max(r, other) == GapRestart:
		return cmp.Or(min(r, other), GapRestart)
	}
	return max(r, other)
}

func (r GapReason) String() string {
	switch r {
	case GapNone:
		return "none"
	case GapExpired:
		return "expired"
	case GapLost:
		return "lost"
	case GapNoCheckpoint:
		return "no_checkpoint"
	case GapPurged:
		return "purged"
	case GapRestart:
		return "restart"
	}
	return "reason_" + strconv.Itoa(int(r))
}
