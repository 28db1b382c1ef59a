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
	// keySeparator is in no topic name.
	keySeparator = "\x00"
	// keySuffixBytes is the size of two ordered integers.
	keySuffixBytes = 16
)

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
