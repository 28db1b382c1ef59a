package clientcore

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	initialResubscribeDelay = 5 * time.Millisecond
	maxResubscribeDelay     = 500 * time.Millisecond
)

// Subscription is a subscription that outlives connections.
type Subscription struct {
	context any
	topic   string
	cursor  subscription.Cursor
	// filter replaces cursor if topic is a filter.
	filter *filterState
	// group replaces it in a member of a consumer group.
	group *groupState
	// latest is nil unless the subscription is latest-only.
	latest *latestState
	// id changes whenever the subscription is closed on a live connection, so that frames still in
	// transit are dropped. It is 0 once the subscription has ended.
	id uint32
	// maxMessageCount is that field of each wire.Subscribe.
	maxMessageCount uint32
	failureCount    uint16
	// isSent is true while the egress connection has the subscription under id.
	isSent bool
	// isUnanswered is true from the subscribe frame until the first frame for it.
	isUnanswered bool
	isConfirmed  bool
	isPaused     bool
}

// Subscribe opens a subscription to a topic. after is used with wire.StartAfter.
func (c *Core) Subscribe(topic string, start wire.Start, after wire.Position, context any) (*Subscription, error) {
	if err := cmp.Or(c.closeErr, wire.ValidateTopic([]byte(topic))); err != nil {
		return nil, err
	}
	return c.addSubscription(&Subscription{context: context, topic: topic, cursor: subscription.NewCursor(start, after)}), nil
}

// LimitMessages follows Subscribe. Unless messageCount is 0, the subscription may fall silent after that many messages.
func (s *Subscription) LimitMessages(messageCount uint32) { s.maxMessageCount = messageCount }

func (c *Core) addSubscription(s *Subscription) *Subscription {
	c.neededRoles |= wire.RoleEgress
	c.subscriptions.add(s)
	c.queueSubscribe(s.id)
	return s
}

// Unsubscribe ends a subscription without an event.
func (c *Core) Unsubscribe(s *Subscription) {
	if s.isSent {
		c.egress.control = (&wire.Unsubscribe{ID: s.id}).Append(c.egress.control)
	}
	c.markAnswered(s)
	c.subscriptions.remove(s)
	s.isSent, c.recentSubscription = false, nil
}

// SetPaused closes a subscription on the server, or opens it again from its cursor. It is the flow
// control of one subscription: the connection's other traffic continues.
func (c *Core) SetPaused(s *Subscription, isPaused bool) {
	if s.id == 0 || s.isPaused == isPaused {
		return
	}
	s.isPaused = isPaused
	if isPaused {
		c.Unsubscribe(s)
		c.subscriptions.add(s)
	} else {
		c.queueSubscribe(s.id)
	}
}

// queueSubscribe does nothing without a connection: the next one sends every subscription.
func (c *Core) queueSubscribe(id uint32) {
	if c.egress != nil {
		c.unsentIDs = append(c.unsentIDs, id)
	}
}

func (c *Core) queueAllSubscribes() {
	c.unsentIDs = nil
	for _, s := range c.subscriptions.list() {
		c.unsentIDs = append(c.unsentIDs, s.id)
	}
}

func (c *Core) resetSubscriptions() {
	c.unsentIDs = nil
	for _, s := range c.subscriptions.list() {
		s.isSent = false
		c.markAnswered(s)
		c.resetMember(s)
	}
	c.failCheckpointSaves()
	c.reads.requeueAll()
}

func (c *Core) markSent(s *Subscription) {
	s.isSent, s.isUnanswered = true, true
	c.unansweredSubscribeCount++
}

func (c *Core) markAnswered(s *Subscription) {
	if s.isUnanswered {
		s.isUnanswered = false
		c.unansweredSubscribeCount--
	}
}

func (c *Core) appendSubscribes(buffer []byte, limit int) []byte {
	for ; len(c.unsentIDs) > 0 && len(buffer) < limit; c.unsentIDs = c.unsentIDs[1:] {
		s := c.subscriptions.find(c.unsentIDs[0])
		if s == nil || s.isSent || s.isPaused {
			continue
		}
		c.markSent(s)
		if s.group != nil {
			buffer = s.group.appendJoin(buffer, s.id)
			continue
		}
		if s.latest != nil {
			buffer = c.appendLatestSubscribe(buffer, s)
			continue
		}
		if s.filter != nil {
			buffer = s.filter.appendSubscribe(buffer, s, c.egress)
			continue
		}
		buffer = s.appendTopicSubscribe(buffer)
	}
	if len(c.unsentIDs) == 0 {
		c.unsentIDs = nil
	}
	return buffer
}

func (s *Subscription) appendTopicSubscribe(buffer []byte) []byte {
	frame := wire.Subscribe{ID: s.id, Topic: []byte(s.topic), MaxMessageCount: s.maxMessageCount}
	frame.Start, frame.After = s.cursor.GetStart()
	return frame.Append(buffer)
}

// resubscribe opens a subscription again from its cursor, after a backoff.
func (c *Core) resubscribe(now time.Duration, s *Subscription) {
	c.Unsubscribe(s)
	c.subscriptions.add(s)
	delay := timer.ComputeBackoff(initialResubscribeDelay, maxResubscribeDelay, int(s.failureCount), c.producerID+uint64(s.id))
	s.failureCount++
	c.delayedIDs.Add(now+delay, s.id)
}

func (c *Core) endSubscription(s *Subscription, cause error) {
	c.Unsubscribe(s)
	if s.group != nil {
		c.memberCheckAt = 0
	}
	c.config.HandleEvent(Event{Kind: EventSubscriptionEnded, Context: s.context, Err: cause})
}

func (c *Core) endAllSubscriptions(cause error) {
	for _, s := range c.subscriptions.list() {
		c.endSubscription(s, cause)
	}
}

// handleSubscriptionFrame ignores unknown types, so that a later version can add frames.
func (c *Core) handleSubscriptionFrame(now time.Duration, frameType wire.Type, body []byte) error {
	// Every frame of a subscription starts with its ID.
	reader := wire.NewReader(body)
	if id := reader.ReadUint32(); c.recentSubscription == nil || c.recentSubscription.id != id {
		c.recentSubscription = c.subscriptions.find(id)
	}
	s := c.recentSubscription
	if s == nil || !s.isSent {
		return nil
	}
	c.markAnswered(s)
	if frameType == wire.TypeSubscribeFailure {
		return c.handleSubscribeFailure(now, s, body)
	}
	if s.latest != nil {
		return c.handleLatestFrame(s, frameType, body)
	}
	if s.filter != nil {
		return c.handleFilterFrame(now, s, frameType, body)
	}
	if s.group != nil {
		return c.handleGroupFrame(s, frameType, body)
	}
	event := Event{Context: s.context}
	var verdict subscription.Verdict
	switch frameType {
	case wire.TypeMessage:
		var frame wire.Message
		if err := frame.Decode(body); err != nil {
			return err
		}
		if err := new(wire.Content).Decode(frame.Content); err != nil {
			return err
		}
		event.Kind, event.Content = EventMessage, frame.Content
		event.Position, verdict = s.cursor.AdvanceToMessage(frame.Sequence)
	case wire.TypeSubscribed:
		var frame wire.Subscribed
		if err := frame.Decode(body); err != nil {
			return err
		}
		event.Kind, event.Position = EventSubscribed, frame.Cursor
		verdict = s.cursor.Confirm(frame.Cursor)
		if verdict == subscription.Accepted && s.isConfirmed {
			verdict = subscription.Duplicate
		}
	case wire.TypeGap:
		var frame wire.Gap
		if err := frame.Decode(body); err != nil {
			return err
		}
		event.Kind, event.Reason, event.Position = EventGap, frame.Reason, frame.Cursor
		event.Previous, verdict = s.cursor.AdvanceOverGap(frame.Cursor)
	default:
		return nil
	}
	c.applyVerdict(now, s, verdict, &event)
	return nil
}

func (c *Core) applyVerdict(now time.Duration, s *Subscription, verdict subscription.Verdict, event *Event) {
	switch {
	case verdict == subscription.Jump || !s.isConfirmed && event.Kind != EventSubscribed:
		c.resubscribe(now, s)
	case verdict == subscription.Accepted:
		s.isConfirmed, s.failureCount = true, 0
		c.config.HandleEvent(*event)
	}
}

func (c *Core) handleSubscribeFailure(now time.Duration, s *Subscription, body []byte) error {
	var frame wire.SubscribeFailure
	if err := frame.Decode(body); err != nil {
		return err
	}
	s.isSent = false
	c.resetMember(s)
	if s.id == 0 {
		return nil
	}
	// An outage or a reconnect storm must not end a subscription that the application relies on.
	isOutage := frame.Status == wire.StatusUnavailable || frame.Status == wire.StatusMemoryLimit || frame.Status == wire.StatusRateLimit ||
		frame.Status == wire.StatusSubjectQuota
	if !frame.Status.IsRefusal() || s.isConfirmed && isOutage {
		c.resubscribe(now, s)
	} else {
		c.endSubscription(s, &StatusError{Status: frame.Status, Detail: frame.Detail})
	}
	return nil
}
