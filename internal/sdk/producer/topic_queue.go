package producer

import (
	"math"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

const unlimitedWindow = math.MaxInt32

type topicState uint8

const (
	// topicIdle has no unsent publish, or a full window.
	topicIdle topicState = iota
	// topicReady is in Producer.ready.
	topicReady
	// topicInBackoff is in Producer.delayed or Producer.delayedAfterBusy.
	topicInBackoff
)

// topicQueue holds one topic's unresolved publishes in counter order, and exists only while there
// are some. Topics are told apart by a 64-bit hash: after a collision a publish names a later
// predecessor than it needs, which delays it until that one is resolved and reorders nothing.
type topicQueue struct {
	byHash    tableLink[topicQueue]
	inReady   listLink[topicQueue]
	publishes list[publish]
	// nextUnsent is the first publish without a current attempt, or nil.
	nextUnsent    *publish
	inFlightCount int32
	// window limits inFlightCount. A failure makes it small and each answered publish adds 1, so that it
	// doubles per round trip. Without it, each failure would resend the whole queue.
	window int32
	// failureCount counts rewinds since the last answered publish.
	failureCount int32
	// progressedAt is Producer.acknowledgedAt at the first of those.
	progressedAt time.Duration
	state        topicState
	// hadNoLeader is set if an election caused the latest of those. A follower on the gateway's host rejects attempts
	// throughout it, which says nothing about the window that the new leader can take.
	hadNoLeader bool
}

var topicQueuePool = sync.Pool{New: func() any { return new(topicQueue) }}

func (p *Producer) findOrCreateTopic(name []byte) *topicQueue {
	hash := xxhash.Sum64(name)
	topic := p.topics.find(hash)
	if topic == nil {
		topic = topicQueuePool.Get().(*topicQueue)
		*topic = topicQueue{window: unlimitedWindow}
		topic.byHash.key, topic.byHash.owner, topic.inReady.owner = hash, topic, topic
		p.topics.insert(&topic.byHash)
	}
	return topic
}

// rewind supersedes the current attempts of first and of all later publishes.
func (t *topicQueue) rewind(first *publish) {
	for entry := first; entry != nil && entry.isInFlight; entry = entry.inTopic.next.getOwner() {
		entry.isInFlight = false
		t.inFlightCount--
	}
	t.nextUnsent = first
}

// updateTopic restores the invariant that the ready list has exactly the topics that can send, and
// releases an empty topic.
func (p *Producer) updateTopic(topic *topicQueue) {
	switch {
	case topic.publishes.head == nil:
		p.setTopicState(topic, topicIdle)
		p.topics.remove(&topic.byHash)
		topicQueuePool.Put(topic)
	case topic.state == topicInBackoff:
	case topic.nextUnsent != nil && topic.inFlightCount < topic.window:
		p.setTopicState(topic, topicReady)
	default:
		p.setTopicState(topic, topicIdle)
	}
}

// requeueTopic ends topic's delay or its turn.
func (p *Producer) requeueTopic(topic *topicQueue) {
	p.setTopicState(topic, topicIdle)
	p.updateTopic(topic)
}

func (p *Producer) setTopicState(topic *topicQueue, state topicState) {
	if state == topic.state {
		return
	}
	if topic.state == topicReady {
		p.ready.remove(&topic.inReady)
	}
	topic.state = state
	if state == topicReady {
		p.ready.insertAfter(p.ready.tail, &topic.inReady)
	}
}

// insertInOrder searches from the tail, where every publish with a new counter belongs.
func insertInOrder(publishes *list[publish], link *listLink[publish]) {
	previous := publishes.tail
	for previous != nil && previous.owner.getCounter() > link.owner.getCounter() {
		previous = previous.previous
	}
	publishes.insertAfter(previous, link)
}

// HasUnresolved reports whether a publish to topic has no outcome yet.
func (p *Producer) HasUnresolved(topic []byte) bool { return p.topics.find(xxhash.Sum64(topic)) != nil }

// FindUnresolved describes the publish with counter. topic is valid until the next call to the Producer.
func (p *Producer) FindUnresolved(counter uint64) (topic []byte, flags wire.PublishFlags, found bool) {
	entry := p.byCounter.find(counter)
	if entry == nil {
		return nil, 0, false
	}
	return entry.data[:entry.topicBytes], entry.flags, true
}

// ListLastCounters is an iterator over the xxhash of each topic with an unresolved publish, and its highest counter.
func (p *Producer) ListLastCounters(yield func(topicHash, counter uint64) bool) {
	for link := p.unresolved.head; link != nil; link = link.next {
		if entry := link.owner; entry.inTopic.next == nil && !yield(entry.topic.byHash.key, entry.getCounter()) {
			return
		}
	}
}
