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
		if position := sessionCursor(message.Position); target.cursors[0].precedes(position) {
			target.omittedRetained = new(position)
		} else if queued := c.findQueuedMessage(target, message.Position); queued != nil && queued.position == message.Position {
			target.omittedRetained, queued.replacesRetained = new(position), target.repeatsRetained
		} else {
			c.queueDelivery(delivery{origin: origin{subscription: target, kind: kindRetained}, topic: message.Topic, position: message.Position, content: message.Content})
			c.outbox.backlog.moveLastBefore(queued)
		}
	}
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

// addRetainedScan sends a subscription the retained messages that precede its cursors.
func (c *connection) addRetainedScan(target *subscription) {
	hadScan := target.hasRetainedScan
	target.hasRetainedScan = true
	switch {
	case target.feed != nil:
		target.feed.Close()
		c.startSubscription(target)
	case !hadScan && !filter.HasWildcard(target.filter):
		target.holdCount++
		waiting := c.outbox.ensureBacklog()
		waiting.scans = append(waiting.scans, &retainedScan{target: target})
	}
}

// awaitsRetainedScan reports whether a delivery in the backlog may follow a topic's retained message that is being read, or awaits its SUBACK.
func (b *backlog) awaitsRetainedScan(queued *delivery) bool {
	source := queued.subscription
	if !source.hasRetainedScan && !source.lacksRetained || source.feed != nil || source.isRemoved || !queued.canBeWithheld() {
		return false
	}
	return queued.kind == kindLive || b.withheld[withheldKey{source: source}] != nil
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
			target.releaseTopicDeliveries()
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
