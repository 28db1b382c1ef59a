package topic

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// backlogStepCost ends one MeasureBacklogs after about 200 µs. A topic and each of its queries cost 1, and a
	// search among the topic's messages costs backlogSearchCost.
	backlogStepCost   = 2048
	backlogSearchCost = 32
	// Dead letters are read in pages of deadLetterPageBytes, each of which costs deadLetterPageCost.
	deadLetterPageBytes = 32 << 10
	deadLetterPageCost  = 256
)

// BacklogQuery asks for the stored messages of one filter that start at or after Offset.
type BacklogQuery struct {
	Offset uint64
	// TopicOffsets replaces Offset for some topics.
	TopicOffsets map[wire.TopicKey]uint64
	// FinishedDigests has the wire.ComputeMessageDigest of messages after those offsets that do not count. A topic is
	// handled in order, so only its first messages are looked up.
	FinishedDigests map[uint64]bool
	// GroupID is the consumer group whose redeliveries count, or empty.
	GroupID string
	// DeadLetterTopic is that of the group, which does not receive its own dead letters, or empty.
	DeadLetterTopic []byte
	// DeadLetterGroupID, unless empty, counts only what wire.IsVersion5DeadLetter selects.
	DeadLetterGroupID string

	// MessageCount is the answer. ComputeLag has the rest of it.
	MessageCount uint64
	// oldest has the oldest counted message for each retention.
	oldest []oldestMessage
	// nextSlot follows the last topic that was counted. Its messages from unreadCursor to unreadHead have yet to be
	// checked for DeadLetterGroupID.
	nextSlot                 int
	unreadCursor, unreadHead wire.Position
}

type oldestMessage struct {
	retention time.Duration
	offset    uint64
}

// MeasureBacklogs adds some topics, from firstSlot on, to the queries whose filters match them. It returns the
// firstSlot of the next call, or -1 after the last topic. Its cost follows the topics and the dead letters.
func (s *Shard) MeasureBacklogs(queries *filter.Trie[*BacklogQuery], firstSlot int) (nextSlot int) {
	var matches []*BacklogQuery
	slot := s.topics.used.FindNext(firstSlot)
	for cost := 0; slot >= 0 && cost < backlogStepCost; slot = s.topics.used.FindNext(slot + 1) {
		cost++
		if record := s.topics.get(slot); record.chain.Sequence > 0 {
			name := s.topics.getName(slot, record)
			matches = queries.AppendMatches(matches[:0], name)
			cost += len(matches) + backlogSearchCost*s.addTopicToBacklogs(slot, name, record, matches)
			for _, query := range matches {
				for ; query.unreadCursor.Before(query.unreadHead); cost += deadLetterPageCost {
					if cost >= 2*backlogStepCost {
						return slot
					}
					s.subtractOtherDeadLetters(name, query)
				}
			}
		}
	}
	return slot
}

// subtractOtherDeadLetters checks the next page of the topic that query has counted last.
func (s *Shard) subtractOtherDeadLetters(name []byte, query *BacklogQuery) {
	page := s.Read(name, query.unreadCursor, deadLetterPageBytes, true, nil)
	if len(page.Contents) == 0 || page.Head.Epoch != query.unreadHead.Epoch {
		query.unreadCursor = query.unreadHead
		return
	}
	query.unreadCursor = page.Cursor
	for _, content := range page.Contents {
		query.unreadCursor.Sequence++
		if !query.unreadHead.Before(query.unreadCursor) && !wire.IsVersion5DeadLetter(content, query.DeadLetterGroupID) {
			query.MessageCount--
		}
	}
}

func (s *Shard) addTopicToBacklogs(slot int, name []byte, record *topicRecord, queries []*BacklogQuery) (searchCount int) {
	groupID, original := wire.SplitRedeliveryTopic(name)
	if groupID == nil {
		original = name
	}
	removedOffset, _ := s.removals.findRemovedOffset(name)
	retention := s.findRetention(name)
	// Abandoned consumers are all behind the oldest message, so they share one search.
	var searchedOffset, sequence, offset uint64
	var found bool
	for _, query := range queries {
		minOffset := max(query.findOffset(original), removedOffset, s.GetStartOffset())
		if slot < query.nextSlot || minOffset > record.chain.GetHeadOffset() || groupID != nil && string(groupID) != query.GroupID ||
			wire.IsDeadLetterTopic(name, query.DeadLetterTopic) {
			continue
		}
		if searchCount == 0 || minOffset != searchedOffset {
			searchCount++
			searchedOffset = minOffset
			sequence, offset, found = s.store.FindFirstFrom(&record.chain, minOffset)
		}
		if !found {
			continue
		}
		firstSequence, firstOffset := sequence, offset
		for ; len(query.FinishedDigests) > 0 && firstSequence <= record.chain.Sequence; firstSequence++ {
			position := s.makePosition(record.creation, firstSequence)
			if groupID != nil {
				searchCount++
				position = cmp.Or(s.findOriginalPosition(record, firstSequence, minOffset), position)
			}
			if !query.FinishedDigests[wire.ComputeMessageDigest(original, position)] {
				break
			}
		}
		if firstSequence > record.chain.Sequence {
			continue
		}
		if firstSequence > sequence {
			searchCount++
			if laterOffset, gap := s.store.FindOffset(&record.chain, firstSequence, minOffset); gap == wire.GapNone {
				firstOffset = laterOffset
			}
		}
		query.recordOldest(oldestMessage{retention, firstOffset})
		query.MessageCount += record.chain.Sequence - firstSequence + 1
		query.nextSlot = slot + 1
		if query.DeadLetterGroupID != "" {
			query.unreadCursor, query.unreadHead = s.makePosition(record.creation, sequence-1), s.getHead(record)
		}
	}
	return searchCount
}

// findOriginalPosition returns the position with which a worker gets a redelivery, or the zero value.
func (s *Shard) findOriginalPosition(record *topicRecord, sequence, minOffset uint64) wire.Position {
	if offset, gap := s.store.FindOffset(&record.chain, sequence, minOffset); gap == wire.GapNone {
		if stored, found := s.store.ReadMessage(offset); found {
			return wire.FindOriginalPosition(s.store.ReadContent(&stored))
		}
	}
	return wire.Position{}
}

func (q *BacklogQuery) findOffset(topic []byte) uint64 {
	if len(q.TopicOffsets) > 0 {
		if offset, isBlocked := q.TopicOffsets[wire.ComputeTopicKey(topic)]; isBlocked {
			return offset
		}
	}
	return q.Offset
}

func (q *BacklogQuery) recordOldest(message oldestMessage) {
	for index := range q.oldest {
		if known := &q.oldest[index]; known.retention == message.retention {
			known.offset = min(known.offset, message.offset)
			return
		}
	}
	q.oldest = append(q.oldest, message)
}

// findRetention returns the window of a topic, or its shortest rule.
func (s *Shard) findRetention(name []byte) time.Duration {
	retention, set := s.config.Retention, &s.removals
	if len(set.rules) == 0 {
		return retention
	}
	set.matches = set.trie.AppendMatches(set.matches[:0], name)
	for _, rule := range set.matches {
		if rule.schedule.retention > 0 {
			retention = min(retention, rule.schedule.retention)
		}
	}
	return retention
}

// ComputeLag returns the greatest age at unixMicro of the messages that query has counted, and the greatest part of its
// retention that one has used. It ignores an oldest message that has been removed since.
func (s *Shard) ComputeLag(query *BacklogQuery, unixMicro int64) (lag time.Duration, windowRatio float64) {
	for _, oldest := range query.oldest {
		if oldest.offset < s.GetStartOffset() {
			continue
		}
		var message Message
		var content wire.Content
		stored, record := s.locateMessage(oldest.offset, &message)
		if record != nil && message.Removal == wire.GapNone && content.Decode(s.store.ReadContent(&stored)) == nil {
			age := time.UnixMicro(unixMicro).Sub(time.UnixMicro(content.UnixMicro))
			lag = max(lag, age)
			if s.archiveAge > 0 {
				// The time between two generations, such as the downtime of a shutdown, expires no message.
				age = min(age, s.now+s.archiveAge-s.findAgeStart(oldest.offset))
			}
			windowRatio = max(windowRatio, age.Seconds()/oldest.retention.Seconds())
		}
	}
	return lag, windowRatio
}

// FindOffsetBefore returns an offset that precedes every stored message of the age before the shard's last entry.
func (s *Shard) FindOffsetBefore(age time.Duration) uint64 {
	return s.store.FindOffsetBefore(s.now - age)
}
