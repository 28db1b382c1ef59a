package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The backlog precedes all other deliveries, and a wildcard can keep it from ever being empty. So each of the
// connection's other subscriptions can then add a share of its own, and is resumed once that has been sent.

const (
	// backlogShareBytes is the share of one wildcard, that of the topics' live messages, and that of their retained ones.
	backlogShareBytes = maxBacklogBytes / 8
	// From maxSharedBacklogBytes on, no share is granted. A few of the largest messages do not reach it.
	maxSharedBacklogBytes = 4 * wire.MaxPayloadBytes
	// awaitedTopicTimeout bounds the wait for backlog.awaitedTopic once the client has room, since its shard may be unavailable.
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
	return b != nil && b.filterBytes > 0 && b.topicBytes < backlogShareBytes && b.byteCount < maxSharedBacklogBytes && !b.isAtWithheldLimit()
}

// queueTopicMessage returns false if the message must be sent at once, or wait behind its cursor. If it cannot have a
// share for lack of memory, the wildcards wait until it has been sent.
func (c *connection) queueTopicMessage(next *delivery) bool {
	waiting := c.outbox.backlog
	if !waiting.acceptsTopics() || c.IsClosed() {
		return false
	}
	if !c.server.gateway.HasSpareBuffers(next.countBytes()) {
		waiting.awaitedTopic = next.subscription
		return false
	}
	c.queueDelivery(*next)
	return true
}

// startAwaitedTopicTimeout follows a resume with an empty backlog. Egress may have to fetch the message again.
func (c *connection) startAwaitedTopicTimeout() {
	waiting := c.outbox.backlog
	if waiting == nil || waiting.awaitedTopic == nil || waiting.awaitedUntil != 0 {
		return
	}
	deadline := c.server.clock.Now + awaitedTopicTimeout
	waiting.awaitedUntil = deadline
	c.server.schedule(awaitedTopicTimeout, func() {
		if waiting.awaitedUntil == deadline {
			c.endTopicWait(waiting.awaitedTopic)
		}
	})
}

// endTopicWait resumes the wildcards if they wait for target.
func (c *connection) endTopicWait(target *subscription) {
	if waiting := c.outbox.backlog; waiting != nil && waiting.awaitedTopic == target {
		waiting.awaitedTopic, waiting.awaitedUntil = nil, 0
		c.server.schedule(0, c.resumeDeliveries)
	}
}

// queueFilterMessage lets the waiting topics join a backlog that begins with next, since the next PUBACK may already end it.
func (c *connection) queueFilterMessage(next *delivery) {
	if c.outbox.isBlocked && !c.outbox.hasBacklog() {
		c.server.schedule(0, c.resumeDeliveries)
	}
	c.queueDelivery(*next)
}

// acceptsRetained reports whether a topic's retained message may be queued. It accepts a nil receiver.
func (b *backlog) acceptsRetained() bool {
	return b == nil || b.byteCount < maxBacklogBytes || b.retainedBytes < backlogShareBytes && b.byteCount < maxSharedBacklogBytes
}

// hasBacklogCapacity reports whether a wildcard may queue another frame.
func (s *subscription) hasBacklogCapacity() bool {
	byteCount := s.connection.outbox.getBacklogBytes()
	if waiting := s.connection.outbox.backlog; waiting != nil && waiting.awaitedTopic != nil {
		return false
	}
	if c := s.connection; c.outbox.backlog.isAtWithheldLimit() {
		return byteCount == 0 && !c.outbox.isWindowFull() && c.hasOutputCapacity()
	}
	return byteCount < maxBacklogBytes || s.backlogBytes < backlogShareBytes && byteCount < maxSharedBacklogBytes && s.connection.CanBuffer(backlogShareBytes)
}

// resumeFilters resumes the blocked wildcards that have nothing left in the backlog.
func (c *connection) resumeFilters() {
	c.subscriptions.blockedFilters = slices.DeleteFunc(c.subscriptions.blockedFilters, func(blocked *subscription) bool {
		canResume := blocked.holdCount == 0 && blocked.backlogBytes == 0 && blocked.hasBacklogCapacity()
		if canResume {
			blocked.feed.Resume()
		}
		return canResume
	})
}

// resumeBacklogShares is the resume of a blocked connection that still has a backlog.
func (c *connection) resumeBacklogShares() {
	if waiting := c.outbox.backlog; waiting.topicBytes == 0 && waiting.acceptsTopics() {
		c.server.gateway.Egress.ResumeSubscriber(&c.subscriber)
	}
	c.resumeFilters()
}

// findQueuedMessage returns a topic's first live message in the backlog from position on, or nil.
func (c *connection) findQueuedMessage(target *subscription, position wire.Position) *delivery {
	for index := 0; target.backlogBytes > 0 && index < c.outbox.backlog.deliveries.Len(); index++ {
		if queued := c.outbox.backlog.deliveries.Get(index); queued.subscription == target && queued.kind == kindLive && !queued.position.Before(position) {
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

// findAnnouncedStart returns the position in a SUBACK. For a repeated SUBSCRIBE, it precedes the topic's queued messages.
func (c *connection) findAnnouncedStart(granted *entry) wire.Position {
	if !granted.start.IsZero() && c.outbox.backlog != nil {
		if withheld := c.outbox.backlog.withheld[withheldKey{source: granted.target}]; withheld != nil {
			return wire.Position(withheld.deliveries[0].cursorBefore)
		}
		if queued := c.findQueuedMessage(granted.target, wire.Position{}); queued != nil {
			return wire.Position(queued.cursorBefore)
		}
	}
	return granted.start
}
