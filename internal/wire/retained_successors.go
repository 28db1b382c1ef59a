package wire

import (
	"bytes"
	"encoding/binary"
	"strings"
)

// A retained message's successors are the later messages of its topic that precede a subscription's cursor. A
// subscriber that asks for them gets them in the retained pages, and names its progress by the keys below. A node of
// an earlier release takes each key for a topic name, in whose order it is.

const (
	// SuccessorRequestKey, as the first name of a RetainedProgress, asks for successors. It precedes every topic name.
	SuccessorRequestKey = keySeparator
	// CurrentValuesRequestKey, as a name of shard 0, asks for pages that omit nothing, and for no live message. A page's
	// messages can then follow the cursor. It precedes every topic name too.
	CurrentValuesRequestKey = keySeparator + keySeparator
	// keySeparator is in no topic name.
	keySeparator = "\x00"
	// keySuffixBytes is the size of two ordered integers.
	keySuffixBytes = 16
)

// TypeSuccessorResult is a FetchResult for a Fetch with an End.
const TypeSuccessorResult Type = 175

// GetResultType returns the type of the FetchResult that answers f.
func (f *Fetch) GetResultType() Type {
	if f.End.Generation != 0 {
		return TypeSuccessorResult
	}
	return TypeFetchResult
}

// CountResumableShards returns how many of a subscription's shardCount shards can have a whole message key in a
// SubscribeFilter frame, beside a cursor and a MakeShardEndKey for each.
func CountResumableShards(shardCount int) int {
	const (
		otherFieldBytes = 2 * MaxTopicBytes
		shortKeyBytes   = RetainedProgressOverheadBytes + len(keySeparator) + keySuffixBytes
	)
	return max((MaxClientBodyBytes-otherFieldBytes-shardCount*(spanBytes+shortKeyBytes))/MaxTopicBytes, 1)
}

func appendKeySuffix(key []byte, first, second uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, first), second)
}

func decodeKeySuffix(suffix []byte) Position {
	return Position{Epoch: binary.BigEndian.Uint64(suffix), Sequence: binary.BigEndian.Uint64(suffix[8:])}
}

// MakeMessageKey returns a name that follows topic and the keys of its earlier positions, and precedes all later topics.
func MakeMessageKey(topic []byte, position Position) []byte {
	key := append(make([]byte, 0, len(topic)+len(keySeparator)+keySuffixBytes), topic...)
	return appendKeySuffix(append(key, keySeparator...), position.Epoch, position.Sequence)
}

// SplitMessageKey is the inverse of MakeMessageKey.
func SplitMessageKey(key []byte) (topic []byte, position Position, isMessageKey bool) {
	topic, suffix, _ := bytes.Cut(key, []byte(keySeparator))
	if len(suffix) != keySuffixBytes {
		return nil, Position{}, false
	}
	return topic, decodeKeySuffix(suffix), true
}

// MakeShardEndKey returns the name of a shard that has had its ProgressRetainedShardEnd. It follows AfterAllTopics.
func MakeShardEndKey(end ShardCursor) string {
	return string(appendKeySuffix([]byte(AfterAllTopics), uint64(end.Generation), end.Offset))
}

// ParseShardEndKey is the inverse of MakeShardEndKey.
func ParseShardEndKey(key []byte) (end ShardCursor, isShardEndKey bool) {
	suffix, found := bytes.CutPrefix(key, []byte(AfterAllTopics))
	if !found || len(suffix) != keySuffixBytes {
		return ShardCursor{}, false
	}
	return ConvertToShardCursor(decodeKeySuffix(suffix)), true
}

// CutRetainedKey returns a name of at most maxBytes from which a resume skips nothing that follows key.
func CutRetainedKey(key string, maxBytes int) string {
	if len(key) <= maxBytes {
		return key
	}
	if topic, _, hasPosition := strings.Cut(key, keySeparator); hasPosition && !strings.HasPrefix(key, AfterAllTopics) {
		// The whole topic name would skip the remaining successors.
		maxBytes = min(maxBytes, max(len(topic)-1, 0))
	}
	return key[:maxBytes]
}

// RequestsSuccessors reports whether the list starts with SuccessorRequestKey.
func (p RetainedProgress) RequestsSuccessors() bool {
	for _, key := range p.All() {
		return string(key) == SuccessorRequestKey
	}
	return false
}

// MakeSuccessorGap returns the element of a RetainedList that stands for a topic's missing successors up to position.
// With GapRestart, none is missing.
func MakeSuccessorGap(topic []byte, position Position, reason GapReason) RetainedMessage {
	return RetainedMessage{Topic: topic, Position: position, Content: []byte{byte(reason)}}
}

// GetGapReason returns GapNone unless m is from MakeSuccessorGap, whose content is shorter than any encoded Content.
func (m *RetainedMessage) GetGapReason() GapReason {
	if len(m.Content) != 1 {
		return GapNone
	}
	return GapReason(m.Content[0])
}

// MakeSuccessorRange returns the element of a RetainedList that stands for the successors from the previous element, or
// from the page's AfterTopic, through last. The reader fetches them. It needs Version7.
func MakeSuccessorRange(topic []byte, last Position, hasNoForgottenSuccessor bool) RetainedMessage {
	return RetainedMessage{Topic: topic, Position: last, Content: AppendBool([]byte{0}, hasNoForgottenSuccessor)}
}

// IsSuccessorRange reports whether m is from MakeSuccessorRange, whose content is shorter than any encoded Content.
func (m *RetainedMessage) IsSuccessorRange() bool { return len(m.Content) == 2 }

// HasNoForgottenSuccessor returns the field of the first Fetch of a range.
func (m *RetainedMessage) HasNoForgottenSuccessor() bool { return m.Content[1] != 0 }
