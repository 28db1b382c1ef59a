package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// retainedScan reads the retained message of a topic whose SUBSCRIBE could not keep it. The topic's live
// messages wait meanwhile. A filter has no such scan: filterfeed reads its retained messages.
type retainedScan struct {
	target    *subscription
	isStarted bool
}

// queueRetained omits a message that is queued or after the cursor, which arrives as a live one and so in order.
func (c *connection) queueRetained(target *subscription, list *wire.RetainedList) {
	for _, message := range list.Messages {
		position, queued := sessionCursor(message.Position), c.findQueuedMessage(target, message.Position)
		followsCursor := target.cursors[0].precedes(position)
		if followsCursor || queued != nil && queued.position == message.Position {
			target.omittedRetained = new(position)
		}
		if !followsCursor {
			c.queueRetainedBefore(&delivery{origin: origin{subscription: target, kind: kindRetained}, topic: message.Topic, position: message.Position, content: message.Content}, queued)
		}
	}
}

// queueRetainedBefore keeps the order with successor, the topic's first queued message from that position on, which may be nil.
func (c *connection) queueRetainedBefore(retained, successor *delivery) {
	if successor != nil && successor.position == retained.position {
		successor.replacesRetained = true
		return
	}
	c.queueDelivery(*retained)
	c.outbox.backlog.moveLastBefore(successor)
}

// isRetainedOmittedAfter reports whether the live copy of an omitted retained message follows cursors.
func (s *subscription) isRetainedOmittedAfter(cursors []sessionCursor) bool {
	return s.omittedRetained != nil && cursors[0].precedes(*s.omittedRetained)
}

// skipGap moves a topic's cursor to end, and reads its retained message again if the gap has taken the live copy.
func (c *connection) skipGap(target *subscription, end sessionCursor) {
	wasOmitted := target.isRetainedOmittedAfter(target.cursors)
	target.cursors[0] = end
	if wasOmitted && !target.isRetainedOmittedAfter(target.cursors) {
		c.addRetainedScan(target)
		c.server.schedule(0, c.resumeDeliveries)
	}
}

// rewindQueuedMessages returns a topic's live messages from the backlog to egress, where they wait for its retained scan.
// Those before a gap stay, since they could not be fetched again.
func (c *connection) rewindQueuedMessages(target *subscription) {
	if target.feed != nil || target.backlogBytes == 0 {
		return
	}
	waiting := c.outbox.backlog
	isLive := func(queued *delivery) bool { return queued.subscription == target && queued.kind == kindLive }
	for index := waiting.deliveries.Len() - 1; index >= 0; index-- {
		if queued := waiting.deliveries.Get(index); isLive(queued) && queued.cursorAfter == target.cursors[0] {
			target.cursors[0] = queued.cursorBefore
		}
	}
	for range waiting.deliveries.Len() {
		if queued := waiting.deliveries.Pop(); isLive(queued) && target.cursors[0].precedes(queued.cursorAfter) {
			c.releaseQueuedDelivery(queued)
		} else {
			waiting.deliveries.Push(queued)
		}
	}
	waiting.precedingCount = min(waiting.precedingCount, waiting.deliveries.Len())
	c.server.gateway.Egress.Unsubscribe(&c.subscriber, target.id)
	c.startSubscription(target)
}

// addRetainedScan sends a subscription the retained messages that precede its cursors.
func (c *connection) addRetainedScan(target *subscription) {
	hadScan := target.hasRetainedScan
	target.hasRetainedScan = true
	switch {
	case target.feed != nil:
		if waiting := c.outbox.backlog; waiting != nil {
			waiting.precedingCount = waiting.deliveries.Len()
		}
		target.feed.Close()
		c.startSubscription(target)
	case !hadScan && !filter.HasWildcard(target.filter):
		target.holdCount++
		waiting := c.outbox.ensureBacklog()
		waiting.scans = append(waiting.scans, &retainedScan{target: target})
	}
}

func (c *connection) cancelRetainedScan(target *subscription) {
	if waiting := c.outbox.backlog; waiting != nil && target.hasRetainedScan {
		waiting.scans = slices.DeleteFunc(waiting.scans, func(scan *retainedScan) bool { return scan.target == target })
	}
	target.hasRetainedScan = false
}

// continueRetainedScans reads more only while the backlog has room.
func (c *connection) continueRetainedScans() {
	waiting := c.outbox.backlog
	for _, scan := range waiting.scans[:min(len(waiting.scans), maxLookupCount)] {
		if !scan.isStarted && waiting.acceptsRetained() {
			c.startRetainedScan(scan)
		}
	}
}

func (c *connection) startRetainedScan(scan *retainedScan) {
	scan.isStarted = true
	target, name := scan.target, []byte(scan.target.filter)
	command := wire.GetRetainedCommand{Topic: name, Owner: c.getTopicOwner()}
	c.proposeUntilAnswered(c.server.gateway.Ingress.FindShard(name), command, func(answer result) {
		var list wire.RetainedList
		switch {
		case target.isRemoved || c.IsClosed():
		case !c.outbox.backlog.acceptsRetained() && len(answer.value) > 0:
			// Keeping every message in flight would multiply the limit by maxLookupCount.
			scan.isStarted = false
		default:
			if list.Decode(answer.value) == nil {
				c.queueRetained(target, &list)
			}
			c.cancelRetainedScan(target)
			target.holdCount--
			c.countCursorChange()
		}
		c.resumeDeliveries()
	})
}
