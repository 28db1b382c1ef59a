package topic

import (
	"bytes"
	"slices"
	"sort"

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

// CopyRetained returns a topic's retained message, or nil. The result's Topic is name.
func (s *Shard) CopyRetained(name []byte) *wire.RetainedMessage {
	stored := s.retained.find(name)
	if stored == nil {
		return nil
	}
	return &wire.RetainedMessage{Topic: name, Position: stored.Position, Content: bytes.Clone(stored.Content)}
}

// CountMessagesSince returns how many of a topic's latest messages have a timestamp of at least unixMicro, and the
// timestamp of the oldest of them, or 0. description is the topic's current one.
func (s *Shard) CountMessagesSince(name []byte, description *Description, unixMicro int64) (uint64, int64) {
	var oldestUnixMicro int64
	count := sort.Search(int(description.MessageCount), func(laterCount int) bool {
		after := description.Head
		after.Sequence -= uint64(laterCount) + 1
		result := s.Read(name, after, 1, false, nil)
		if result.Gap != wire.GapNone || len(result.Contents) == 0 || wire.ReadTimestamp(result.Contents[0]) < unixMicro {
			return true
		}
		oldestUnixMicro = wire.ReadTimestamp(result.Contents[0])
		return false
	})
	return uint64(count), oldestUnixMicro
}
