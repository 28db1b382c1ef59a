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
	// A page of retained messages ends at retainedPageBytes, or after retainedPageVisitCount topics
	// whether or not they match. That keeps one command from delaying a broker's other work.
	retainedPageBytes      = 64 << 10
	retainedPageVisitCount = 1024
)

var retainedLimit = usage{maxRetainedSetBytes / entryOverheadBytes, maxRetainedSetBytes}

// retainedSet holds each topic's latest message with wire.PublishRetain. As in MQTT, such a message
// with an empty payload removes it.
type retainedSet struct {
	// messages is sorted by topic, so that a page or a snapshot needs no sort.
	messages []*wire.RetainedMessage
	// usageAccount charges each message to its publisher.
	usageAccount
}

func hasPayload(encodedContent []byte) bool {
	var content wire.Content
	return content.Decode(encodedContent) == nil && len(content.Payload) > 0
}

func getRetainedUsage(message *wire.RetainedMessage) (publisher string, used usage) {
	var content wire.Content
	if message == nil || content.Decode(message.Content) != nil || len(content.Payload) == 0 {
		return "", usage{}
	}
	return string(content.Publisher), usage{1, int64(2*len(message.Topic)+len(message.Content)) + entryOverheadBytes}
}

// find returns the topic's message or nil, and the index that it has or would have.
func (s *retainedSet) find(name []byte) (index int, message *wire.RetainedMessage) {
	index, found := slices.BinarySearchFunc(s.messages, name, func(stored *wire.RetainedMessage, name []byte) int { return bytes.Compare(stored.Topic, name) })
	if !found {
		return index, nil
	}
	return index, s.messages[index]
}

func (s *retainedSet) hasQuota(name, content []byte) bool {
	_, stored := s.find(name)
	previousPublisher, previous := getRetainedUsage(stored)
	publisher, added := getRetainedUsage(&wire.RetainedMessage{Topic: name, Content: content})
	growth := added.add(previous.negate())
	if publisher == previousPublisher {
		added = growth
	}
	return s.isWithinLimit(growth, retainedLimit) && s.isWithinShare(publisher, added, retainedLimit)
}

func (s *retainedSet) put(message wire.RetainedMessage) {
	index, stored := s.find(message.Topic)
	publisher, previous := getRetainedUsage(stored)
	s.charge(publisher, previous.negate())
	if !hasPayload(message.Content) {
		if stored != nil {
			s.messages = slices.Delete(s.messages, index, index+1)
		}
		if len(s.messages) == 0 {
			s.messages = nil
		}
		return
	}
	if stored == nil {
		stored = &wire.RetainedMessage{Topic: cloneBytes(message.Topic)}
		s.messages = slices.Insert(s.messages, index, stored)
	}
	if cap(stored.Content) > 2*len(message.Content) {
		stored.Content = nil
	}
	stored.Position, stored.Content = message.Position, append(stored.Content[:0], message.Content...)
	s.charge(getRetainedUsage(stored))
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
	return (&wire.RetainedList{Messages: []wire.RetainedMessage{*message}}).Append(nil)
}

// encodeMatches returns the page of the messages that match pattern and whose topic follows afterName.
func (s *retainedSet) encodeMatches(pattern, afterName []byte) []byte {
	// The separator before a wildcard is not part of the prefix, because "a/#" also matches "a".
	prefix := pattern
	if wildcardIndex := bytes.IndexAny(pattern, "+#"); wildcardIndex >= 0 {
		prefix = pattern[:max(wildcardIndex-1, 0)]
	}
	prefixIndex, _ := s.find(prefix)
	afterIndex, previous := s.find(afterName)
	if previous != nil {
		afterIndex++
	}
	var list wire.RetainedList
	candidates, pageBytes := s.messages[max(prefixIndex, afterIndex):], 0
	for index, message := range candidates {
		if !bytes.HasPrefix(message.Topic, prefix) {
			break
		}
		if index == retainedPageVisitCount || pageBytes >= retainedPageBytes {
			list.ContinueAfter = candidates[index-1].Topic
			break
		}
		if filter.Match(pattern, message.Topic) {
			list.Messages = append(list.Messages, *message)
			pageBytes += len(message.Topic) + len(message.Content)
		}
	}
	return list.Append(nil)
}
