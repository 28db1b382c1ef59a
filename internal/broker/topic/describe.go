package topic

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxDescribedBytes ends a Description's messages, so that large ones do not stall the caller.
const maxDescribedBytes = 1 << 20

// Description is what a shard stores of one topic.
type Description struct {
	// Head is zero if the topic has no record.
	Head         wire.Position
	MessageCount uint64
	// ByteCount is the content that counts against the topic's quota.
	ByteCount uint64
	// Latest has copies of the encoded wire.Contents that end at Head, the oldest first.
	Latest [][]byte
}

// Describe returns a topic's size, and up to maxMessageCount of its messages.
func (s *Shard) Describe(name []byte, maxMessageCount int) (description Description) {
	_, record := s.topics.find(name)
	if record == nil {
		return description
	}
	description.Head = s.getHead(record)
	var stored BacklogQuery
	if record.chain.Sequence > 0 {
		s.addTopicToBacklogs(0, name, record, []*BacklogQuery{&stored})
	}
	if stored.MessageCount == 0 {
		return description
	}
	removedOffset, _ := s.removals.findRemovedOffset(name)
	description.MessageCount, description.ByteCount = stored.MessageCount, s.store.CountStoredBytes(&record.chain, removedOffset)
	after, byteCount := description.Head, 0
	for range min(uint64(maxMessageCount), stored.MessageCount) {
		after.Sequence--
		result := s.Read(name, after, 1, false, nil)
		if result.Gap != wire.GapNone || len(result.Contents) == 0 || byteCount >= maxDescribedBytes {
			break
		}
		byteCount += len(result.Contents[0])
		description.Latest = append(description.Latest, bytes.Clone(result.Contents[0]))
	}
	slices.Reverse(description.Latest)
	return description
}
