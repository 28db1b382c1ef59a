package history

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

type subscription struct {
	id          uint64
	topic       *topic
	start       wire.Start
	isSlow      bool
	atLeastOnce bool
	// cursor is zero before the confirmation, and after one without a position until the first message.
	cursor wire.Position
	// announcedGap is set from a gap notice without a position until the next message.
	announcedGap wire.GapReason
	startedAt    time.Duration
	confirmedAt  time.Duration
	advancedAt   time.Duration
}

func (c *Checker) startSubscription(event *Event) {
	if c.subscriptions[event.Subscription] != nil {
		c.addViolation(CheckRecord, "subscription %d started twice", event.Subscription)
	}
	c.subscriptions[event.Subscription] = &subscription{
		id: event.Subscription, topic: c.getTopic(event.Topic), start: event.Start, cursor: event.Position,
		isSlow: event.Slow, atLeastOnce: event.AtLeastOnce, startedAt: c.now, confirmedAt: never,
	}
	c.report.SubscriptionCount++
	if event.Start == wire.StartAfter {
		c.report.ResumeCount++
	}
}

func (c *Checker) updateSubscription(event *Event) {
	s := c.subscriptions[event.Subscription]
	switch {
	case s == nil:
		c.addViolation(CheckRecord, "%s event for subscription %d, which is not open", event.Kind, event.Subscription)
	case event.Kind == Confirmed:
		c.confirmSubscription(s, event.Position)
	case event.Kind == Delivered:
		c.deliverMessage(s, event.Position, event.Message)
	case event.Kind == Gap:
		c.skipGap(s, event.Position, event.Reason)
	default:
		if event.Kind == Failed {
			c.addViolation(CheckCompleteness, "topic %q: subscription %d failed at cursor %s: %s", s.topic.name, s.id, s.cursor, event.Detail)
		}
		delete(c.subscriptions, s.id)
	}
}

func (c *Checker) confirmSubscription(s *subscription, cursor wire.Position) {
	s.confirmedAt, s.advancedAt = min(s.confirmedAt, c.now), c.now
	switch {
	case cursor.IsZero() || cursor == s.cursor:
	case !s.cursor.IsZero():
		c.addViolation(CheckResumeCursor, "topic %q: subscription %d resumed after %s, expected %s", s.topic.name, s.id, cursor, s.cursor)
	default:
		c.setFirstCursor(s, cursor)
	}
}

func (c *Checker) setFirstCursor(s *subscription, cursor wire.Position) {
	s.cursor = cursor
	slot := c.getSlot(s.topic, cursor)
	if slot == nil {
		return
	}
	slot.confirmedAt = min(slot.confirmedAt, s.confirmedAt)
	if s.start == wire.StartEarliest && !c.isLossPermitted(s.topic) {
		slot.expiredAt = min(slot.expiredAt, c.now)
	}
	if s.start == wire.StartNext {
		epoch := s.topic.getEpoch(cursor.Epoch)
		epoch.subscribedAt = max(epoch.subscribedAt, s.startedAt)
	}
}

func (c *Checker) deliverMessage(s *subscription, position wire.Position, message MessageID) {
	c.report.DeliveredCount++
	startedAt := c.observeMessage(s.topic, position, message)
	previous := wire.Position{Epoch: position.Epoch, Sequence: position.Sequence - 1}
	switch {
	case s.cursor.IsZero() && s.announcedGap == wire.GapNone:
		c.setFirstCursor(s, previous)
	case s.atLeastOnce && !s.cursor.Before(position):
		return
	case s.announcedGap != wire.GapNone && s.cursor != previous:
		c.checkGap(s, previous, s.announcedGap)
	case s.cursor != previous:
		c.addViolation(CheckSequence, "topic %q: subscription %d received %s after %s", s.topic.name, s.id, position, s.cursor)
	}
	if startedAt != never && !s.isSlow && !s.topic.isSlow && s.confirmedAt != never {
		c.addPause(s.topic, max(startedAt, s.advancedAt), "a subscription received nothing")
		if startedAt >= s.confirmedAt {
			// The value is within the histogram's range, the only cause of an error.
			_ = c.latencyMicros.RecordValue(min(c.now-startedAt, maxLatency).Microseconds())
		}
	}
	s.cursor, s.advancedAt, s.announcedGap = position, c.now, wire.GapNone
}

func (c *Checker) skipGap(s *subscription, cursor wire.Position, reason wire.GapReason) {
	c.report.GapCount++
	s.advancedAt = c.now
	if cursor.IsZero() {
		s.announcedGap = max(s.announcedGap, reason)
		c.checkLoss(s, reason)
		return
	}
	if !s.atLeastOnce || s.cursor.Before(cursor) {
		c.checkGap(s, cursor, reason)
		s.cursor = cursor
	}
}

func (c *Checker) checkLoss(s *subscription, reason wire.GapReason) {
	if reason != wire.GapExpired && !c.isLossPermitted(s.topic) {
		c.addViolation(CheckLoss, "topic %q: subscription %d has a gap (%s) after %s with at most f replicas failed", s.topic.name, s.id, reason, s.cursor)
	}
}

func (c *Checker) checkGap(s *subscription, cursor wire.Position, reason wire.GapReason) {
	topic := s.topic
	switch {
	case !s.cursor.Before(cursor):
		c.addViolation(CheckSequence, "topic %q: a gap moved subscription %d from %s back to %s", topic.name, s.id, s.cursor, cursor)
	case reason == wire.GapRestart:
		if skipped, found := topic.findMessage(s.cursor, cursor); found {
			c.addViolation(CheckLoss, "topic %q: a restart moved subscription %d from %s over the message at %s",
				topic.name, s.id, s.cursor, skipped)
		}
	case reason != wire.GapExpired:
		c.checkLoss(s, reason)
	default:
		if slot := c.getSlot(topic, cursor); slot != nil {
			slot.expiredAt = min(slot.expiredAt, c.now)
		}
		if cursor.Epoch != s.cursor.Epoch && topic.pruned.Epoch <= s.cursor.Epoch {
			if subscribedAt := topic.getEpoch(s.cursor.Epoch).subscribedAt; c.now < subscribedAt+c.limits.Retention {
				c.addViolation(CheckEarlyExpiry, "topic %q: epoch %d expired for subscription %d, but it had a new subscriber at %s", topic.name, s.cursor.Epoch, s.id, subscribedAt)
			}
		}
	}
}

func (c *Checker) visitLaggingSubscriptions(visit violationFunc) {
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		s := c.subscriptions[id]
		switch {
		case s.confirmedAt == never:
			visit(CheckCompleteness, "topic %q: subscription %d, started at %s, is not confirmed", s.topic.name, id, s.startedAt)
		case s.announcedGap != wire.GapNone, s.cursor.IsZero() && s.topic.headStartedAt <= s.confirmedAt:
		case s.cursor.Before(s.topic.head):
			visit(CheckCompleteness, "topic %q: subscription %d is at %s since %s, expected %s", s.topic.name, id, s.cursor, s.advancedAt, s.topic.head)
		}
	}
}
