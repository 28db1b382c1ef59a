package topic

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/filter"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxRetainedSetBytes limits a shard's retained messages, which never expire and which each snapshot
	// contains. A publish with wire.PublishRetain that would exceed it is refused.
	maxRetainedSetBytes = 16 << 20
	// retainedPageBytes is the size at which a list of retained messages ends.
	retainedPageBytes = 64 << 10
)

// retainedSet holds each topic's latest message with wire.PublishRetain. As in MQTT, such a message
// with an empty payload removes it.
type retainedSet struct {
	byTopic     map[string]*wire.RetainedMessage
	memoryBytes int64
}

func hasPayload(encodedContent []byte) bool {
	var content wire.Content
	return content.Decode(encodedContent) == nil && len(content.Payload) > 0
}

func getRetainedBytes(message *wire.RetainedMessage) int64 {
	if message == nil {
		return 0
	}
	return int64(2*len(message.Topic)+len(message.Content)) + entryOverheadBytes
}

func (s *retainedSet) hasQuota(name, content []byte) bool {
	growth := getRetainedBytes(&wire.RetainedMessage{Topic: name, Content: content}) - getRetainedBytes(s.byTopic[string(name)])
	return s.memoryBytes+growth <= maxRetainedSetBytes || !hasPayload(content)
}

func (s *retainedSet) put(message wire.RetainedMessage) {
	stored := s.byTopic[string(message.Topic)]
	s.memoryBytes -= getRetainedBytes(stored)
	if !hasPayload(message.Content) {
		if delete(s.byTopic, string(message.Topic)); len(s.byTopic) == 0 {
			s.byTopic = nil
		}
		return
	}
	if stored == nil {
		if s.byTopic == nil {
			s.byTopic = make(map[string]*wire.RetainedMessage)
		}
		stored = &wire.RetainedMessage{Topic: cloneBytes(message.Topic)}
		s.byTopic[string(message.Topic)] = stored
	}
	if cap(stored.Content) > 2*len(message.Content) {
		stored.Content = nil
	}
	stored.Position, stored.Content = message.Position, append(stored.Content[:0], message.Content...)
	s.memoryBytes += getRetainedBytes(stored)
}

// listSorted returns the messages whose topic satisfies matches, in order of topic name.
func (s *retainedSet) listSorted(matches func(name []byte) bool) (messages []wire.RetainedMessage) {
	for _, message := range s.byTopic {
		if matches(message.Topic) {
			messages = append(messages, *message)
		}
	}
	slices.SortFunc(messages, func(a, b wire.RetainedMessage) int { return bytes.Compare(a.Topic, b.Topic) })
	return messages
}

func (s *retainedSet) encodeOne(name []byte) []byte {
	message := s.byTopic[string(name)]
	if message == nil {
		return nil
	}
	return (&wire.RetainedList{Messages: []wire.RetainedMessage{*message}}).Append(nil)
}

func (s *retainedSet) encodeMatches(pattern, afterName []byte) []byte {
	messages := s.listSorted(func(name []byte) bool { return bytes.Compare(name, afterName) > 0 && filter.Match(pattern, name) })
	count := 0
	for pageBytes := 0; count < len(messages) && pageBytes < retainedPageBytes; count++ {
		pageBytes += len(messages[count].Topic) + len(messages[count].Content)
	}
	return (&wire.RetainedList{HasMore: count < len(messages), Messages: messages[:count]}).Append(nil)
}
