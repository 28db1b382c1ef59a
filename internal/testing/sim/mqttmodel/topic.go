package mqttmodel

import (
	"slices"
	"sort"
	"strings"
	"time"
)

// RuleUnknownMessage says that the cluster stores and delivers only what a client has sent, on its topic.
const RuleUnknownMessage Rule = "unknown-message"

// message is a payload that a client has sent, once or more.
type message struct {
	*Packet
	// sender is the connection that first sent it, at sentAt.
	sender *connection
	sentAt time.Duration
	// acknowledgedAt is Never without a PUBACK or a PUBREC.
	acknowledgedAt time.Duration
	// indexes locates its copies in the topic's entries.
	indexes []int
	// mayHaveMissedCopy is set if a repetition may be stored again, and the observer may have missed a copy in a gap.
	mayHaveMissedCopy bool
}

// hasOneCopy reports whether every delivery of m is one of the entry at indexes[0].
func (m *message) hasOneCopy() bool { return len(m.indexes) == 1 && !m.mayHaveMissedCopy }

func (m *message) isWill() bool { return m.Packet == m.sender.connect.Will }

// mayBeDropped reports whether m is too large for c, or may have passed its Message Expiry Interval by the given time.
// A payload is either above the Maximum Packet Size or far below it.
func (m *message) mayBeDropped(c *connection, at time.Duration) bool {
	return m.isTooLarge(c) || m.mayHaveExpired(at)
}

func (m *message) mayHaveExpired(at time.Duration) bool {
	return m.Expiry > 0 && m.sentAt+m.Expiry-clockTolerance <= at
}

func (m *message) isTooLarge(c *connection) bool {
	return c.connect.MaximumPacketSize > 0 && len(m.Payload) > int(c.connect.MaximumPacketSize)
}

func (m *message) String() string { return m.Topic + " " + strings.TrimSpace(m.Payload) }

// topic is a Log with the messages that were sent to it.
type topic struct {
	*Log
	// messages is indexed by payload. It lacks the removals of a retained message, whose payloads are all empty.
	messages map[string]*message
	// stored has the message of each entry, and nil for a removal.
	stored []*message
}

// isDistinct reports whether a delivery's payload identifies the entry with the index.
func (t *topic) isDistinct(index int) bool {
	return t.stored[index] != nil && t.stored[index].hasOneCopy()
}

// isRetained reports whether the entry with the index replaced or removed the retained message.
func (t *topic) isRetained(index int) bool { return t.stored[index] == nil || t.stored[index].Retain }

// getSentAt returns a time that precedes the storing of the entry with the index.
func (t *topic) getSentAt(index int) time.Duration {
	for ; index >= 0; index-- {
		if t.stored[index] != nil {
			return t.stored[index].sentAt
		}
	}
	return 0
}

// getStoredAt returns a time that follows the storing of the entry with the index.
func (t *topic) getStoredAt(index int) time.Duration {
	if t.isDistinct(index) {
		return min(t.Entries[index].ObservedAt, t.stored[index].acknowledgedAt)
	}
	return t.Entries[index].ObservedAt
}

// findTopic returns nil for a topic without a Log.
func (k *checker) findTopic(name string) *topic {
	if index := slices.IndexFunc(k.topics, func(t *topic) bool { return t.Topic == name }); index >= 0 {
		return k.topics[index]
	}
	return nil
}

// findMessage returns nil if no client has sent the payload of publish to its topic.
func (k *checker) findMessage(publish *Packet) *message {
	if t := k.findTopic(publish.Topic); t != nil {
		return t.messages[publish.Payload]
	}
	return nil
}

// indexTopics connects each entry with the packet that published it.
func (k *checker) indexTopics(connections []*connection) {
	for _, log := range k.Logs {
		k.topics = append(k.topics, &topic{Log: completeLog(log, connections), messages: map[string]*message{}})
	}
	for _, c := range connections {
		for _, transfer := range c.Transfers {
			publish := transfer.Packet
			if transfer.Will != nil {
				publish = transfer.Will
			}
			if transfer.Direction == Sent && publish.Payload != "" && k.findMessage(publish) == nil {
				sent := &message{Packet: publish, sender: c, sentAt: transfer.Time, acknowledgedAt: Never}
				k.findTopic(publish.Topic).messages[publish.Payload] = sent
			}
		}
		visitAcknowledgments(c, func(publish *Packet, answer Transfer) {
			if sent := k.findMessage(publish); sent != nil {
				sent.acknowledgedAt = min(sent.acknowledgedAt, answer.Time)
			}
		})
	}
	for _, t := range k.topics {
		for index, entry := range t.Entries {
			stored := t.messages[entry.Payload]
			if t.stored = append(t.stored, stored); stored != nil {
				stored.indexes = append(stored.indexes, index)
			} else if entry.Payload != "" {
				k.report(RuleUnknownMessage, nil, entry.ObservedAt, "topic %s has %.40q at %s, which no client has sent",
					t.Topic, entry.Payload, entry.Position)
			}
		}
	}
}

// completeLog adds the entries that the observer has missed in a gap, as far as a delivery or an acknowledgment names
// their positions. Otherwise the delivery of a missed copy would count as one of an observed copy of its message.
func completeLog(log *Log, connections []*connection) *Log {
	if !log.HasGap {
		return log
	}
	entries := slices.Clone(log.Entries)
	addEntry := func(publish *Packet, evidence Transfer) {
		position := evidence.GetPosition(0)
		if publish.Topic != log.Topic || position.IsZero() {
			return
		}
		index := sort.Search(len(entries), func(index int) bool { return !entries[index].Position.Before(position) })
		if index == len(entries) || entries[index].Position != position {
			missed := Entry{Position: position, Payload: publish.Payload, ObservedAt: Never}
			entries = slices.Insert(entries, index, missed)
		}
		entries[index].ObservedAt = min(entries[index].ObservedAt, evidence.Time)
	}
	for _, c := range connections {
		for _, transfer := range c.Transfers {
			if transfer.Type == Publish && transfer.Direction != Sent {
				addEntry(transfer.Packet, transfer)
			}
		}
		visitAcknowledgments(c, addEntry)
	}
	return &Log{Topic: log.Topic, Entries: entries, HasGap: true, LastGapAt: log.LastGapAt}
}

// visitAcknowledgments calls visit for each publish of c that got a successful PUBACK or PUBREC.
func visitAcknowledgments(c *connection, visit func(publish *Packet, answer Transfer)) {
	unanswered := map[uint16]*Packet{}
	for _, transfer := range c.Transfers {
		isAnswer := transfer.Direction == Received && (transfer.Type == Puback || transfer.Type == Pubrec)
		if transfer.Direction == Sent && transfer.Type == Publish {
			unanswered[transfer.ID] = transfer.Packet
		} else if publish := unanswered[transfer.ID]; isAnswer && publish != nil && transfer.Reason < reasonFirstFailure {
			visit(publish, transfer)
		}
	}
}
