package wire

import "crypto/sha256"

// RecordListRetainedByHash encodes a ListRetainedCommand with IsInHashOrder.
const RecordListRetainedByHash RecordOperation = 32

// RetainedHashBytes is the size of a RetainedHash.
const RetainedHashBytes = 8

// RetainedHash orders a shard's retained messages for a reader that must store its progress in a fixed size. It takes
// the place of the topic's name in a page's ContinueAfter and in a RetainedProgress, and precedes AfterAllTopics.
type RetainedHash [RetainedHashBytes]byte

// HashRetainedTopic is a cryptographic hash, since a reader that stops at one topic would skip another with its hash.
func HashRetainedTopic(topic []byte) RetainedHash {
	digest := sha256.Sum256(topic)
	return MakeRetainedHash([RetainedHashBytes]byte(digest[:]))
}

// MakeRetainedHash returns the HashRetainedTopic of a topic whose SHA-256 digest starts with digestPrefix.
func MakeRetainedHash(digestPrefix [RetainedHashBytes]byte) RetainedHash {
	digestPrefix[0] >>= 1
	return digestPrefix
}

// MakeRetainedKey returns the AfterTopic of a ListRetainedCommand that continues after topic. It may alias topic.
func MakeRetainedKey(topic []byte, isInHashOrder bool) []byte {
	if !isInHashOrder {
		return topic
	}
	hash := HashRetainedTopic(topic)
	return hash[:]
}
