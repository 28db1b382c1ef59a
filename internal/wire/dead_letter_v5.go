package wire

// Under peer protocol 5, a dead letter was only its message on a topic below dead-letter/. That message is now a
// notification, and has DeadLetterStoredHeader.

// DeadLetterStoredHeader marks the notification of a dead letter that a shard stores.
const DeadLetterStoredHeader = "dead-letter-stored"

// IsVersion5DeadLetter reports whether a message below dead-letter/ is itself a dead letter of the group with groupID.
func IsVersion5DeadLetter(encodedContent []byte, groupID string) bool {
	var content Content
	_ = content.Decode(encodedContent) // Malformed content has no headers.
	for name, value := range content.Headers.All() {
		if string(name) == DeadLetterStoredHeader || (string(name) == DeadLetterGroupHeader && string(value) != groupID) {
			return false
		}
	}
	return true
}
