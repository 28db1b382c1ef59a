package wire

import "bytes"

// A redelivery is a copy of a message for one consumer group. It is stored in the shard of the original topic,
// under a reserved name that has the group's ID and that topic. Filters match it as they match the original topic,
// and gateways pass it only to that group.
const (
	redeliveryPrefix = "$group/"
	// GroupIDBytes is the length of a consumer group's ID, which is hexadecimal.
	GroupIDBytes = 32
)

// FormatRedeliveryTopic returns the name under which a redelivery is stored. It may exceed MaxTopicBytes.
func FormatRedeliveryTopic(groupID string, topic []byte) []byte {
	return append([]byte(redeliveryPrefix+groupID+"/"), topic...)
}

// SplitRedeliveryTopic reverses FormatRedeliveryTopic. For any other name, groupID is nil and topic is name.
func SplitRedeliveryTopic(name []byte) (groupID, topic []byte) {
	const idEnd = len(redeliveryPrefix) + GroupIDBytes
	if len(name) <= idEnd+1 || name[0] != '$' || !bytes.HasPrefix(name, []byte(redeliveryPrefix)) {
		return nil, name
	}
	return name[len(redeliveryPrefix):idEnd], name[idEnd+1:]
}

// OriginalPositionHeader names the header with the position of the message that a dead letter or a redelivery copies.
const OriginalPositionHeader = "dead-letter-position"

// FindOriginalPosition returns the OriginalPositionHeader of an encoded Content, or the zero Position.
func FindOriginalPosition(encodedContent []byte) (position Position) {
	var content Content
	_ = content.Decode(encodedContent) // Malformed content has no headers.
	for name, value := range content.Headers.All() {
		if string(name) == OriginalPositionHeader {
			position, _ = ParsePosition(string(value))
		}
	}
	return position
}

// DeadLetterGroupHeader has the ID of the group that has given up a dead letter. Groups with one name share their topics.
const DeadLetterGroupHeader = "dead-letter-group"

// IsDeadLetterTopic reports whether name is or starts with the levels of prefix, a result of FormatDeadLetterTopic.
func IsDeadLetterTopic(name, prefix []byte) bool {
	rest, found := bytes.CutPrefix(name, prefix)
	return found && len(prefix) > 0 && (len(rest) == 0 || rest[0] == '/')
}
