package topic

import (
	"bytes"
	"slices"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxRetainedSetBytes limits a shard's retained messages, which outlast the retention window and which
// each snapshot contains. A publish with wire.PublishRetain that would exceed it is refused.
const maxRetainedSetBytes = 16 << 20

var retainedLimit = usage{maxRetainedSetBytes / entryOverheadBytes, maxRetainedSetBytes}

type retainedEntry struct {
	wire.RetainedMessage
	hash wire.RetainedHash
	// expiresAt is in log time, or stream.Never.
	expiresAt time.Duration
	// principal is charged if the content has no publisher.
	principal fairshare.Key
	// wasInheritedAsHead means that the message was the last of its topic on the survivor of an earlier generation.
	wasInheritedAsHead bool
	// hasForgottenSuccessor means that a later message of the topic was in an epoch whose record is gone.
	hasForgottenSuccessor bool
	// isRemoved is set by removeMessages.
	isRemoved bool
	// reservedUntil is local to a leader, and is not part of the state; see Shard.ReserveRemoval.
	reservedUntil time.Duration
}

// makeRetainedEntry returns an entry that aliases publish.
func (s *Shard) makeRetainedEntry(publish *wire.PublishCommand, position wire.Position) retainedEntry {
	return retainedEntry{
		RetainedMessage: wire.RetainedMessage{Topic: publish.Topic, Position: position, Content: publish.Content},
		expiresAt:       s.computeRetainedExpiry(publish), principal: decodePublishPrincipal(publish).Key,
	}
}

// retainedSet holds each topic's latest message with wire.PublishRetain. As in MQTT, such a message
// with an empty payload removes it.
type retainedSet struct {
	// messages is sorted by topic, so that a page or a snapshot needs no sort.
	messages []*retainedEntry
	// byTopic has the same entries, since each step of a binary search misses the cache. A key aliases its entry's Topic.
	byTopic map[string]*retainedEntry
	// byHash is nil, or has the same entries in the order of their hashes (retained_hash_order.go).
	byHash []*retainedEntry
	// deadline is never later than the first sweep that removes a message.
	deadline time.Duration
	// forgottenEpoch is the latest epoch that has set a hasForgottenSuccessor. It outlasts that retained message.
	forgottenEpoch uint64
	// maxValueBytes, unless 0, is the argument of Shard.LimitRetainedValue.
	maxValueBytes int
	tombstones    tombstoneSet
	// usageAccount charges each message to its publisher.
	usageAccount
}

func hasPayload(encodedContent []byte) bool {
	var content wire.Content
	return content.Decode(encodedContent) == nil && len(content.Payload) > 0
}

func countRetainedBytes(name, content []byte) int64 {
	return int64(2*len(name)+len(content)) + entryOverheadBytes
}

// getRetainedUsage returns the publisher as an encoded principal.
func getRetainedUsage(message *retainedEntry) (publisher string, used usage) {
	var content wire.Content
	if message == nil || content.Decode(message.Content) != nil || len(content.Payload) == 0 {
		return "", usage{}
	}
	principal := fairshare.Principal{Key: message.principal, Subject: content.Publisher}
	return string(principal.Append(make([]byte, 0, 64))), usage{1, countRetainedBytes(message.Topic, message.Content)}
}

// chargeMessage charges for a message if sign is 1, and releases it if sign is -1.
func (s *retainedSet) chargeMessage(message *retainedEntry, sign int64) {
	publisher, used := getRetainedUsage(message)
	s.charge(publisher, fairshare.DecodePrincipal([]byte(publisher)), usage{sign * used.count, sign * used.bytes})
}

// removeMessages removes the messages that satisfy predicate, and returns their size.
func (s *retainedSet) removeMessages(predicate func(message *retainedEntry) bool) (removedBytes int64) {
	previousBytes := s.total.bytes
	s.messages = slices.DeleteFunc(s.messages, func(message *retainedEntry) bool {
		if message.isRemoved = predicate(message); message.isRemoved {
			s.chargeMessage(message, -1)
			delete(s.byTopic, string(message.Topic))
		}
		return message.isRemoved
	})
	s.byHash = slices.DeleteFunc(s.byHash, func(message *retainedEntry) bool { return message.isRemoved })
	s.releaseSpareCapacity()
	return previousBytes - s.total.bytes
}

// find returns the topic's message or nil.
func (s *retainedSet) find(name []byte) *retainedEntry { return s.byTopic[string(name)] }

// findIndex returns the index in messages that the topic's message has or would have.
func (s *retainedSet) findIndex(name []byte) (index int, found bool) {
	return slices.BinarySearchFunc(s.messages, name, compareTopic)
}

func compareTopic(entry *retainedEntry, name []byte) int { return bytes.Compare(entry.Topic, name) }

func (s *retainedSet) indexTopic(message *retainedEntry) {
	if s.byTopic == nil {
		s.byTopic = make(map[string]*retainedEntry)
	}
	s.byTopic[unsafe.String(unsafe.SliceData(message.Topic), len(message.Topic))] = message
}

func (s *retainedSet) hasQuota(message retainedEntry) bool {
	return s.isWithinQuota(message, retainedLimit)
}

func (s *retainedSet) isWithinQuota(message retainedEntry, limit usage) bool {
	stored := s.find(message.Topic)
	previousPublisher, previous := getRetainedUsage(stored)
	publisher, added := getRetainedUsage(&message)
	growth := added.add(previous.negate())
	if publisher == previousPublisher {
		added = growth
	}
	return s.isWithinLimit(growth, limit) && s.isWithinShare(publisher, added, limit)
}

func (s *retainedSet) put(message retainedEntry) {
	stored := s.find(message.Topic)
	s.chargeMessage(stored, -1)
	if !hasPayload(message.Content) {
		if stored != nil {
			index, _ := s.findIndex(message.Topic)
			s.messages = slices.Delete(s.messages, index, index+1)
			delete(s.byTopic, string(message.Topic))
			s.unindexHash(stored)
		}
		s.releaseSpareCapacity()
		return
	}
	if stored == nil {
		stored = &retainedEntry{RetainedMessage: wire.RetainedMessage{Topic: cloneBytes(message.Topic)}}
		index, _ := s.findIndex(message.Topic)
		s.messages = slices.Insert(s.messages, index, stored)
		s.indexTopic(stored)
		s.indexHash(stored)
	}
	// Only the length is charged, so the capacity must stay close to it.
	if spareBytes := cap(stored.Content) - len(message.Content); spareBytes < 0 || spareBytes > len(message.Content)/4+16 {
		stored.Content = nil
	}
	stored.Position, stored.Content = message.Position, append(stored.Content[:0], message.Content...)
	stored.expiresAt, stored.principal = message.expiresAt, message.principal
	stored.wasInheritedAsHead, stored.hasForgottenSuccessor = message.wasInheritedAsHead, message.hasForgottenSuccessor
	s.deadline = min(s.deadline, message.expiresAt)
	s.chargeMessage(stored, 1)
}

func (s *retainedSet) releaseSpareCapacity() {
	if len(s.messages) <= cap(s.messages)/4 {
		s.messages, s.byHash = append([]*retainedEntry(nil), s.messages...), nil
		// A map never shrinks.
		s.byTopic = nil
		for _, message := range s.messages {
			s.indexTopic(message)
		}
	}
}

// NoReader is the limit of LimitRetainedValue on a replica that sends no result. It then builds no page.
const NoReader = -1

// LimitRetainedValue makes the next reads of retained messages answer wire.StatusBusy instead of copying more than
// limitBytes. The limit is local, and changes no state.
func (s *Shard) LimitRetainedValue(limitBytes int) { s.retained.maxValueBytes = limitBytes }

// listedMessageOverheadBytes exceeds what a wire.RetainedList adds to a message's topic and content.
const listedMessageOverheadBytes = 32

// encodeResult returns the result of a successful read.
func (s *retainedSet) encodeResult(position wire.Position, list *wire.RetainedList) (wire.Status, wire.Position, []byte) {
	byteCount := 0
	for _, message := range list.Messages {
		byteCount += len(message.Topic) + len(message.Content)
	}
	if s.maxValueBytes != 0 && byteCount > s.maxValueBytes {
		return wire.StatusBusy, wire.Position{}, nil
	}
	buffer := slices.Grow([]byte(nil), byteCount+len(list.Messages)*listedMessageOverheadBytes)
	return wire.StatusAcknowledged, position, list.Append(buffer)
}

// listOne returns a list with the topic's retained message, if it has one.
func (s *retainedSet) listOne(name []byte) *wire.RetainedList {
	list := new(wire.RetainedList)
	if message := s.find(name); message != nil {
		list.Messages = append(list.Messages, message.RetainedMessage)
	}
	return list
}
