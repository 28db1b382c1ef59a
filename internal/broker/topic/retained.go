package topic

import (
	"bytes"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxRetainedSetBytes limits a shard's retained messages, which outlast the retention window and which
// each snapshot contains. A publish with wire.PublishRetain that would exceed it is refused.
const maxRetainedSetBytes = 16 << 20

var retainedLimit = usage{maxRetainedSetBytes / entryOverheadBytes, maxRetainedSetBytes}

type retainedEntry struct {
	wire.RetainedMessage
	// expiresAt is in log time, or stream.Never.
	expiresAt time.Duration
}

// retainedSet holds each topic's latest message with wire.PublishRetain. As in MQTT, such a message
// with an empty payload removes it.
type retainedSet struct {
	// messages is sorted by topic, so that a page or a snapshot needs no sort.
	messages []*retainedEntry
	// deadline is never later than the earliest expiresAt.
	deadline time.Duration
	// usageAccount charges each message to its publisher.
	usageAccount
}

func hasPayload(encodedContent []byte) bool {
	var content wire.Content
	return content.Decode(encodedContent) == nil && len(content.Payload) > 0
}

func getRetainedUsage(message *retainedEntry) (publisher string, used usage) {
	var content wire.Content
	if message == nil || content.Decode(message.Content) != nil || len(content.Payload) == 0 {
		return "", usage{}
	}
	return string(content.Publisher), usage{1, int64(2*len(message.Topic)+len(message.Content)) + entryOverheadBytes}
}

// find returns the topic's message or nil, and the index that it has or would have.
func (s *retainedSet) find(name []byte) (index int, message *retainedEntry) {
	index, found := slices.BinarySearchFunc(s.messages, name, func(stored *retainedEntry, name []byte) int { return bytes.Compare(stored.Topic, name) })
	if !found {
		return index, nil
	}
	return index, s.messages[index]
}

func (s *retainedSet) hasQuota(name, content []byte) bool {
	_, stored := s.find(name)
	previousPublisher, previous := getRetainedUsage(stored)
	publisher, added := getRetainedUsage(&retainedEntry{RetainedMessage: wire.RetainedMessage{Topic: name, Content: content}})
	growth := added.add(previous.negate())
	if publisher == previousPublisher {
		added = growth
	}
	return s.isWithinLimit(growth, retainedLimit) && s.isWithinShare(publisher, added, retainedLimit)
}

func (s *retainedSet) put(message wire.RetainedMessage, expiresAt time.Duration) {
	index, stored := s.find(message.Topic)
	publisher, previous := getRetainedUsage(stored)
	s.charge(publisher, previous.negate())
	if !hasPayload(message.Content) {
		if stored != nil {
			s.messages = slices.Delete(s.messages, index, index+1)
		}
		s.releaseSpareCapacity()
		return
	}
	if stored == nil {
		stored = &retainedEntry{RetainedMessage: wire.RetainedMessage{Topic: cloneBytes(message.Topic)}}
		s.messages = slices.Insert(s.messages, index, stored)
	}
	if cap(stored.Content) > 2*len(message.Content) {
		stored.Content = nil
	}
	stored.Position, stored.Content = message.Position, append(stored.Content[:0], message.Content...)
	stored.expiresAt = expiresAt
	s.deadline = min(s.deadline, expiresAt)
	s.charge(getRetainedUsage(stored))
}

func (s *retainedSet) releaseSpareCapacity() {
	if len(s.messages) <= cap(s.messages)/4 {
		s.messages = append([]*retainedEntry(nil), s.messages...)
	}
}

// RemovesRetainedMessage reports whether a publish command would remove an existing retained message.
func (s *Shard) RemovesRetainedMessage(command []byte) bool {
	var publish wire.PublishCommand
	if publish.Decode(command) != nil || publish.Flags&wire.PublishRetain == 0 || hasPayload(publish.Content) {
		return false
	}
	_, stored := s.retained.find(publish.Topic)
	return stored != nil
}

func (s *retainedSet) encodeOne(name []byte) []byte {
	_, message := s.find(name)
	if message == nil {
		return nil
	}
	return (&wire.RetainedList{Messages: []wire.RetainedMessage{message.RetainedMessage}}).Append(nil)
}
