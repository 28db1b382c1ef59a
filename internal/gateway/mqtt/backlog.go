package mqtt

import (
	"bytes"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// backlog holds the deliveries that egress could not repeat cheaply, until the client has room for them.
// A topic's live messages enter it only behind those of a wildcard. Otherwise they are refused, and wait behind their
// cursor.
type backlog struct {
	deliveries fifo.Queue[*delivery]
	byteCount  int
	// filterBytes is the part of byteCount from wildcards, topicBytes that of the topics' live messages, and retainedBytes
	// that of their retained ones.
	filterBytes, topicBytes, retainedBytes int
	// awaitedTopic, if set, refuses the wildcards until its next message is sent, or until awaitedUntil if that is not 0.
	awaitedTopic *subscription
	awaitedUntil time.Duration
	scans        []*retainedScan
	// withheld has the deliveries that wait for a wildcard's retained messages. byteCount excludes their withheldBytes.
	withheld      map[withheldKey]*withheldShard
	withheldBytes int
}

func (o *outbox) hasBacklog() bool { return o.getBacklogBytes() > 0 }

func (o *outbox) getBacklogBytes() int {
	if o.backlog == nil {
		return 0
	}
	return o.backlog.byteCount
}

func (o *outbox) ensureBacklog() *backlog {
	if o.backlog == nil {
		o.backlog = new(backlog)
	}
	return o.backlog
}

func (o *outbox) copyDelivery(next delivery) *delivery {
	next.topic = bytes.Clone(next.topic)
	next.content, next.reference = o.client.acquireCopy(next.content)
	return &next
}

// queueDelivery copies a delivery to the backlog.
func (o *outbox) queueDelivery(next delivery) {
	copied, waiting := o.copyDelivery(next), o.ensureBacklog()
	waiting.deliveries.Push(copied)
	waiting.chargeDelivery(copied, 1)
	o.client.UpdateUsage()
}

// The backlog precedes all other deliveries, and a wildcard can keep it from ever being empty. So each of the
// connection's other subscriptions can then add a share of its own, and is resumed once that has been sent.

const (
	// backlogShareBytes is the share of one wildcard, that of the topics' live messages, and that of their retained ones.
	backlogShareBytes = maxBacklogBytes / 8
	// From maxSharedBacklogBytes on, no share is granted. A few of the largest messages do not reach it.
	maxSharedBacklogBytes = 4 * wire.MaxPayloadBytes
	// awaitedTopicTimeout bounds the wait for backlog.awaitedTopic once the client has room, since its shard may be
	// unavailable.
	awaitedTopicTimeout = time.Second
)

// chargeDelivery counts a delivery that is queued if sign is 1, and one that is removed if sign is -1.
func (b *backlog) chargeDelivery(queued *delivery, sign int) {
	byteCount := sign * queued.countBytes()
	b.byteCount += byteCount
	queued.subscription.backlogBytes += int32(byteCount)
	switch {
	case queued.subscription.feed != nil:
		b.filterBytes += byteCount
	case queued.kind == kindLive:
		b.topicBytes += byteCount
	case queued.kind == kindRetained:
		b.retainedBytes += byteCount
	}
}

// acceptsTopics accepts a nil receiver. Without a wildcard's messages the backlog drains, and a topic waits for that.
func (b *backlog) acceptsTopics() bool {
	return b != nil && b.filterBytes > 0 && b.topicBytes < backlogShareBytes && b.byteCount < maxSharedBacklogBytes &&
		!b.isAtWithheldLimit()
}

// queueTopicMessage returns false if the message must be sent at once, or wait behind its cursor. If it cannot have a
// share for lack of memory, the wildcards wait until it has been sent.
func (o *outbox) queueTopicMessage(next *delivery) bool {
	waiting := o.backlog
	if !waiting.acceptsTopics() || o.client.IsClosed() {
		return false
	}
	if !o.client.server.gateway.HasSpareBuffers(next.countBytes()) {
		waiting.awaitedTopic = next.subscription
		return false
	}
	o.queueDelivery(*next)
	return true
}

// startAwaitedTopicTimeout follows a resume with an empty backlog. Egress may have to fetch the message again.
func (o *outbox) startAwaitedTopicTimeout() {
	waiting := o.backlog
	if waiting == nil || waiting.awaitedTopic == nil || waiting.awaitedUntil != 0 {
		return
	}
	deadline := o.client.server.clock.Now + awaitedTopicTimeout
	waiting.awaitedUntil = deadline
	o.client.server.schedule(awaitedTopicTimeout, func() {
		if waiting.awaitedUntil == deadline {
			o.endTopicWait(waiting.awaitedTopic)
		}
	})
}

// endTopicWait resumes the wildcards if they wait for target.
func (o *outbox) endTopicWait(target *subscription) {
	if waiting := o.backlog; waiting != nil && waiting.awaitedTopic == target {
		waiting.awaitedTopic, waiting.awaitedUntil = nil, 0
		o.client.server.schedule(0, o.resumeDeliveries)
	}
}

// queueFilterMessage lets the waiting topics join a backlog that begins with next, since the next PUBACK may already
// end it.
func (o *outbox) queueFilterMessage(next *delivery) {
	if o.isBlocked && !o.hasBacklog() {
		o.client.server.schedule(0, o.resumeDeliveries)
	}
	o.queueDelivery(*next)
}

// acceptsRetained reports whether a topic's retained message may be queued. It accepts a nil receiver.
func (b *backlog) acceptsRetained() bool {
	return b == nil || b.byteCount < maxBacklogBytes ||
		(b.retainedBytes < backlogShareBytes && b.byteCount < maxSharedBacklogBytes)
}

// hasBacklogCapacity reports whether a wildcard may queue another frame.
func (s *subscription) hasBacklogCapacity() bool {
	byteCount := s.set.outbox.getBacklogBytes()
	if waiting := s.set.outbox.backlog; waiting != nil && waiting.awaitedTopic != nil {
		return false
	}
	if s.set.outbox.backlog.isAtWithheldLimit() {
		return byteCount == 0 && !s.set.outbox.window.isFull() && s.set.outbox.hasOutputCapacity()
	}
	return byteCount < maxBacklogBytes || (s.backlogBytes < backlogShareBytes && byteCount < maxSharedBacklogBytes &&
		s.set.client.CanBuffer(backlogShareBytes))
}

// resumeFilters resumes the blocked wildcards that have nothing left in the backlog.
func (o *outbox) resumeFilters() {
	o.blockedFilters = slices.DeleteFunc(o.blockedFilters, func(blocked *subscription) bool {
		canResume := blocked.holdCount == 0 && blocked.backlogBytes == 0 && blocked.hasBacklogCapacity()
		if canResume {
			blocked.feed.Resume()
		}
		return canResume
	})
}

// resumeBacklogShares is the resume of a blocked connection that still has a backlog.
func (o *outbox) resumeBacklogShares() {
	if waiting := o.backlog; waiting.topicBytes == 0 && waiting.acceptsTopics() {
		o.client.server.gateway.Egress.ResumeSubscriber(&o.client.subscriber)
	}
	o.resumeFilters()
}

// findQueuedMessage returns a topic's first live message in the backlog from position on, or nil.
func (o *outbox) findQueuedMessage(target *subscription, position wire.Position) *delivery {
	for index := 0; target.backlogBytes > 0 && index < o.backlog.deliveries.Len(); index++ {
		if queued := o.backlog.deliveries.Get(index); queued.subscription == target && queued.kind == kindLive &&
			!queued.position.Before(position) {
			return queued
		}
	}
	return nil
}

// moveLastBefore moves the newest delivery before successor, which is in the backlog or nil.
func (b *backlog) moveLastBefore(successor *delivery) {
	for index := b.deliveries.Len() - 1; successor != nil && index > 0; index-- {
		earlier, later := b.deliveries.GetPointer(index-1), b.deliveries.GetPointer(index)
		if *earlier, *later = *later, *earlier; *later == successor {
			return
		}
	}
}

// findAnnouncedStart returns the position in a SUBACK. For a repeated SUBSCRIBE, it precedes the topic's queued
// messages.
func (o *outbox) findAnnouncedStart(granted *entry) wire.Position {
	if !granted.start.IsZero() && o.backlog != nil {
		if withheld := o.backlog.withheld[withheldKey{source: granted.target}]; withheld != nil {
			return withheld.deliveries[0].cursorBefore
		}
		if queued := o.findQueuedMessage(granted.target, wire.Position{}); queued != nil {
			return queued.cursorBefore
		}
	}
	return granted.start
}
