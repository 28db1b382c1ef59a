package egress

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxUnindexedSubscriptions saves a phone's connection the memory of a map.
	maxUnindexedSubscriptions = 8
	// removalsPerPoll bounds the work after a close to about 100 µs per Poll.
	removalsPerPoll = 256
)

// Sink is the connection behind a Subscriber. Its methods must not call the Egress; they may close
// the connection, since HandleClose comes later.
type Sink interface {
	// ConfirmSubscription precedes a subscription's messages and gaps. GetCursor returns its start.
	ConfirmSubscription(subscription *Subscription)
	// DeliverMessage passes the message after the cursor; content is an encoded wire.Content, valid
	// only during the call. A full sink returns false and gets no message until ResumeSubscriber.
	DeliverMessage(subscription *Subscription, sequence uint64, content []byte) (isAccepted bool)
	// ReportGap says that the cursor has moved past messages that cannot be delivered.
	ReportGap(subscription *Subscription, reason wire.GapReason)
	// FailSubscription says that the subscription has been removed.
	FailSubscription(subscription *Subscription, status wire.Status, detail string)
	// AppendPrincipal appends the encoded fairshare.Principal that the brokers charge for a new topic, if any.
	AppendPrincipal(buffer []byte) []byte
}

// Subscriber holds the subscriptions of one connection. Its owner embeds it and sets Sink. It must not
// be copied, or used again after RemoveSubscriber.
type Subscriber struct {
	Sink Sink
	// SkipsToNewest moves a cursor that is behind to just before the newest message of its epoch, without a gap.
	SkipsToNewest bool
	// isBlocked is set from a refused message to ResumeSubscriber, and after removal.
	isBlocked bool
	isRemoved bool
	// isScheduled is set while the Subscriber is in bulkWork.subscribers.
	isScheduled bool
	// fetchingBytes is the sum of its subscriptions' lagState.costBytes.
	fetchingBytes int32
	// resumedAt is the time of the last ResumeSubscriber.
	resumedAt time.Duration
	// runnable has the lagging subscriptions that do not wait for a fetch.
	runnable      lagList
	subscriptions []*Subscription
	byID          map[uint32]*Subscription
}

// CountSubscriptions returns the number of subscriptions, confirmed or not.
func (s *Subscriber) CountSubscriptions() int { return len(s.subscriptions) }

// FindSubscription returns nil if no subscription has the ID.
func (s *Subscriber) FindSubscription(id uint32) *Subscription {
	if s.byID != nil {
		return s.byID[id]
	}
	for _, subscription := range s.subscriptions {
		if subscription.id == id {
			return subscription
		}
	}
	return nil
}

func (s *Subscriber) add(subscription *Subscription) {
	subscription.subscriberIndex = int32(len(s.subscriptions))
	s.subscriptions = append(s.subscriptions, subscription)
	if s.byID != nil {
		s.byID[subscription.id] = subscription
	} else if len(s.subscriptions) > maxUnindexedSubscriptions {
		s.buildIndex()
	}
}

func (s *Subscriber) buildIndex() {
	s.byID = make(map[uint32]*Subscription)
	for _, existing := range s.subscriptions {
		s.byID[existing.id] = existing
	}
}

func (s *Subscriber) remove(subscription *Subscription) {
	s.subscriptions[len(s.subscriptions)-1].subscriberIndex = subscription.subscriberIndex
	s.subscriptions = removeBySwap(s.subscriptions, subscription.subscriberIndex)
	delete(s.byID, subscription.id)
	// Only the remaining subscriptions are charged for the tables, which would never shrink.
	const sparseDivisor = 16
	if len(s.subscriptions) < cap(s.subscriptions)/sparseDivisor && !s.isRemoved {
		s.subscriptions = append([]*Subscription(nil), s.subscriptions...)
		s.buildIndex()
	}
}

// removeBySwap moves the last value to index. A scan from the end to the start misses no value.
func removeBySwap[T any](values []*T, index int32) []*T {
	last := len(values) - 1
	values[index] = values[last]
	values[last] = nil
	return values[:last]
}

// Subscription is a cursor on one topic. A Sink must not retain it, since its memory is reused.
type Subscription struct {
	subscriber *Subscriber
	// cursor is zero until the start has been resolved.
	cursor wire.Position
	// lag is nil while the subscription follows the feed.
	lag   *lagState
	topic *topic
	id    uint32
	start wire.Start

	isConfirmed bool
	// isAtReplicaHead is set once a fetch has found nothing after a cursor that the feed has not confirmed.
	isAtReplicaHead bool

	topicIndex, subscriberIndex int32
}

// GetID returns the ID that was passed to Subscribe.
func (s *Subscription) GetID() uint32 { return s.id }

// GetTopic returns the topic's name.
func (s *Subscription) GetTopic() string { return s.topic.name }

// GetCursor returns the position after which the next message is delivered, once confirmed.
func (s *Subscription) GetCursor() wire.Position { return s.cursor }

// GetNewestPosition returns the latest position of the topic that this node knows to be committed.
func (s *Subscription) GetNewestPosition() wire.Position { return s.topic.getNewestPosition() }

// Subscribe adds a subscription, which may be confirmed and served before the call returns. The
// caller has checked the topic name, the permission and its limit. An error means a malformed request.
// With wire.StartLatest, request.After is the topic's head. Without a sequence, that of the feed is used.
func (e *Egress) Subscribe(subscriber *Subscriber, request *wire.Subscribe) error {
	switch {
	case request.Start > wire.StartLatest:
		return fmt.Errorf("start is %d, expected 0 to %d", request.Start, wire.StartLatest)
	case request.Start == wire.StartAfter && request.After.Epoch == 0:
		return fmt.Errorf("position %s to resume after has no epoch", request.After)
	case subscriber.FindSubscription(request.ID) != nil:
		return fmt.Errorf("subscription ID %d is in use", request.ID)
	}
	var cursor wire.Position
	if request.Start == wire.StartAfter {
		cursor = request.After
	} else if request.Start == wire.StartLatest && request.After.Sequence > 0 {
		cursor = wire.Position{Epoch: request.After.Epoch, Sequence: request.After.Sequence - 1}
	}
	t := e.topics.byName[string(request.Topic)]
	isNewTopic := t == nil
	if isNewTopic {
		t = e.createTopic(request.Topic)
	}
	s := t.allocateSubscription()
	*s = Subscription{subscriber: subscriber, cursor: cursor, topic: t, id: request.ID, start: request.Start, topicIndex: int32(len(t.subscriptions))}
	t.subscriptions = append(t.subscriptions, s)
	subscriber.add(s)
	if isNewTopic {
		e.openFeedAtBroker(t, cursor)
	}
	e.statistics.SubscriptionCount++
	if len(t.subscriptions) == hotSubscriptionCount {
		e.statistics.HotTopicCount++
	}
	e.visitSubscription(s)
	return nil
}

// Unsubscribe removes the subscription with the ID, if there is one.
func (e *Egress) Unsubscribe(subscriber *Subscriber, id uint32) {
	if s := subscriber.FindSubscription(id); s != nil {
		e.removeSubscription(s)
	}
}

// RevokeSubscriptions fails the subscriptions whose topics are no longer permitted.
func (e *Egress) RevokeSubscriptions(subscriber *Subscriber, isPermitted func(topic []byte) bool) {
	for _, s := range slices.Backward(subscriber.subscriptions) {
		if !isPermitted(e.borrowName(s.topic)) {
			subscriber.Sink.FailSubscription(s, wire.StatusForbidden, fmt.Sprintf("the new token does not permit subscribing to topic %q", s.topic.name))
			e.removeSubscription(s)
		}
	}
}

// ResumeSubscriber restarts delivery to a sink that has refused a message.
func (e *Egress) ResumeSubscriber(subscriber *Subscriber) {
	subscriber.isBlocked, subscriber.resumedAt = subscriber.isRemoved, e.clock.Now
	e.scheduleSubscriber(subscriber)
}

// RemoveSubscriber ends all subscriptions. The sink gets no further call.
func (e *Egress) RemoveSubscriber(subscriber *Subscriber) {
	if !subscriber.isRemoved && len(subscriber.subscriptions) > 0 {
		e.removing.Push(subscriber)
	}
	subscriber.isRemoved, subscriber.isBlocked = true, true
}

func (e *Egress) removeSubscriptions() {
	for budget := removalsPerPoll; budget > 0 && e.removing.Len() > 0; budget-- {
		if subscriptions := e.removing.Get(0).subscriptions; len(subscriptions) > 0 {
			e.removeSubscription(subscriptions[len(subscriptions)-1])
		} else {
			e.removing.Pop()
		}
	}
}

func (e *Egress) removeSubscription(s *Subscription) {
	t := s.topic
	if s.lag != nil {
		e.endLag(s)
	}
	if len(t.subscriptions) == hotSubscriptionCount {
		e.statistics.HotTopicCount--
	}
	t.subscriptions[len(t.subscriptions)-1].topicIndex = s.topicIndex
	t.subscriptions = removeBySwap(t.subscriptions, s.topicIndex)
	s.subscriber.remove(s)
	*s = Subscription{}
	e.statistics.SubscriptionCount--
	e.closeTopicIfUnused(t)
}
