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

// Sink is the connection behind a Subscriber. Its methods must call only the getters of the Egress; they may
// close the connection, since HandleClose comes later.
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

// SkipMode selects the messages that a Subscriber omits without a gap.
type SkipMode uint8

const (
	// SkipNothing is the default.
	SkipNothing SkipMode = iota
	// SkipToNewest moves a cursor that is behind to just before the newest message of its epoch.
	SkipToNewest
	// SkipArchives moves a cursor of an earlier generation to the start of the open feed's epoch, so that it does not
	// wait for an unreachable survivor.
	SkipArchives
)

// Subscriber holds the subscriptions of one connection. Its owner embeds it and sets Sink. It must not
// be copied, or used again after RemoveSubscriber.
type Subscriber struct {
	Sink Sink
	Skip SkipMode
	// isBlocked is set from a refused message to ResumeSubscriber, and after removal.
	isBlocked bool
	isRemoved bool
	// scheduledMask has a bit for each priority with which the Subscriber is in bulkWork.subscribers.
	scheduledMask uint8
	// fetchingBytes is the sum of its subscriptions' lagState.costBytes.
	fetchingBytes int32
	// resumedAt is the time of the last ResumeSubscriber.
	resumedAt time.Duration
	// runnable has the lagging subscriptions that do not wait for a fetch.
	runnable      [queueCount]lagList
	subscriptions []slot[Subscription]
	byID          map[uint32]slot[Subscription]
	// egress and slot are valid while there are subscriptions.
	egress *Egress
	slot   slot[*Subscriber]
	// urgentCount is the number of its subscriptions with lagState.isUrgent.
	urgentCount int32
}

// CountSubscriptions returns the number of subscriptions, confirmed or not.
func (s *Subscriber) CountSubscriptions() int { return len(s.subscriptions) }

// FindSubscription returns nil if no subscription has the ID.
func (s *Subscriber) FindSubscription(id uint32) *Subscription {
	if s.byID != nil {
		if index := s.byID[id]; index != 0 {
			return s.egress.getSubscription(index)
		}
		return nil
	}
	for _, index := range s.subscriptions {
		if subscription := s.egress.getSubscription(index); subscription.id == id {
			return subscription
		}
	}
	return nil
}

func (s *Subscriber) add(e *Egress, subscription *Subscription) {
	if len(s.subscriptions) == 0 {
		s.egress, s.slot = e, e.subscribers.allocate(s)
	}
	subscription.subscriber, subscription.subscriberIndex = s.slot, int32(len(s.subscriptions))
	s.subscriptions = append(s.subscriptions, subscription.slot)
	if s.byID != nil {
		s.byID[subscription.id] = subscription.slot
	} else if len(s.subscriptions) > maxUnindexedSubscriptions {
		s.buildIndex()
	}
}

func (s *Subscriber) buildIndex() {
	s.byID = make(map[uint32]slot[Subscription])
	for _, index := range s.subscriptions {
		s.byID[s.egress.getSubscription(index).id] = index
	}
}

func (s *Subscriber) remove(subscription *Subscription) {
	s.egress.getSubscription(s.subscriptions[len(s.subscriptions)-1]).subscriberIndex = subscription.subscriberIndex
	s.subscriptions = removeBySwap(s.subscriptions, subscription.subscriberIndex)
	delete(s.byID, subscription.id)
	// Only the remaining subscriptions are charged for the tables, which would never shrink.
	const sparseDivisor = 16
	if len(s.subscriptions) < cap(s.subscriptions)/sparseDivisor && !s.isRemoved {
		s.subscriptions = append([]slot[Subscription](nil), s.subscriptions...)
		s.buildIndex()
	}
	if len(s.subscriptions) == 0 {
		s.egress.subscribers.release(&s.slot)
	}
}

// removeBySwap moves the last slot to index. A scan from the end to the start misses no slot.
func removeBySwap[Record any](slots []slot[Record], index int32) []slot[Record] {
	last := len(slots) - 1
	slots[index] = slots[last]
	return slots[:last]
}

// Subscription is a cursor on one topic. A Sink must not retain it, since its memory is reused. Like a topic, it has
// no pointer.
type Subscription struct {
	// cursor is zero until the start has been resolved.
	cursor     wire.Position
	slot       slot[Subscription]
	subscriber slot[*Subscriber]
	topic      slot[topic]
	// lag is zero while the subscription follows the feed.
	lag   slot[*lagState]
	id    uint32
	start wire.Start

	isConfirmed bool
	// isAtReplicaHead is set once a fetch has found nothing after a cursor that the feed has not confirmed.
	isAtReplicaHead bool

	topicIndex, subscriberIndex int32
}

// GetID returns the ID that was passed to Subscribe.
func (s *Subscription) GetID() uint32 { return s.id }

// GetCursor returns the position after which the next message is delivered, once confirmed.
func (s *Subscription) GetCursor() wire.Position { return s.cursor }

// GetTopicName returns bytes that are valid while the subscription exists. A Sink may call it.
func (e *Egress) GetTopicName(s *Subscription) []byte { return e.topics.getName(e.getTopic(s)) }

// GetNewestPosition returns the latest position of the topic that this node knows to be committed. A Sink may call it.
func (e *Egress) GetNewestPosition(s *Subscription) wire.Position {
	return e.getTopic(s).getNewestPosition()
}

func (e *Egress) getTopic(s *Subscription) *topic { return e.topics.get(s.topic) }

func (e *Egress) getSubscriber(s *Subscription) *Subscriber { return *e.subscribers.get(s.subscriber) }

// embeddedSlotFlag marks the slot of a topic.embeddedSubscription, whose other bits are the topic's slot.
const embeddedSlotFlag = 1 << 31

func (e *Egress) getSubscription(index slot[Subscription]) *Subscription {
	if index&embeddedSlotFlag != 0 {
		return &e.topics.get(slot[topic](index &^ embeddedSlotFlag)).embeddedSubscription
	}
	return e.subscriptions.get(index)
}

// allocateSubscription returns a record that has only its slot.
func (e *Egress) allocateSubscription(t *topic) *Subscription {
	index := slot[Subscription](t.getSlot()) | embeddedSlotFlag
	if t.embeddedSubscription.slot != 0 {
		index = e.subscriptions.allocate(Subscription{})
	}
	s := e.getSubscription(index)
	s.slot = index
	return s
}

func (e *Egress) releaseSubscription(s *Subscription) {
	if s.slot&embeddedSlotFlag != 0 {
		*s = Subscription{}
	} else {
		e.subscriptions.release(&s.slot)
	}
}

// getTopicSubscription returns the topic's subscription with the topicIndex.
func (e *Egress) getTopicSubscription(t *topic, topicIndex int32) *Subscription {
	return e.getSubscription(e.topics.listSubscriptions(t)[topicIndex])
}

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
	t := e.topics.findName(request.Topic)
	isNewTopic := t == nil
	if isNewTopic {
		t = e.createTopic(request.Topic)
	}
	s := e.allocateSubscription(t)
	s.cursor, s.topic, s.topicIndex = cursor, t.getSlot(), t.subscriptionCount
	s.id, s.start = request.ID, request.Start
	e.topics.resizeSubscriptions(t, append(e.topics.listSubscriptions(t), s.slot))
	e.statistics.SubscriptionCount++
	subscriber.add(e, s)
	if isNewTopic {
		e.openFeedAtBroker(t, cursor)
	}
	if t.subscriptionCount == hotSubscriptionCount {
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
	for _, index := range slices.Backward(subscriber.subscriptions) {
		if s := e.getSubscription(index); !isPermitted(e.GetTopicName(s)) {
			detail := fmt.Sprintf("the new token does not permit subscribing to topic %q", e.GetTopicName(s))
			subscriber.Sink.FailSubscription(s, wire.StatusForbidden, detail)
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
			e.removeSubscription(e.getSubscription(subscriptions[len(subscriptions)-1]))
		} else {
			e.removing.Pop()
		}
	}
}

func (e *Egress) removeSubscription(s *Subscription) {
	t := e.getTopic(s)
	if s.lag != 0 {
		e.endLag(s)
	}
	if t.subscriptionCount == hotSubscriptionCount {
		e.statistics.HotTopicCount--
	}
	e.getTopicSubscription(t, t.subscriptionCount-1).topicIndex = s.topicIndex
	e.topics.resizeSubscriptions(t, removeBySwap(e.topics.listSubscriptions(t), s.topicIndex))
	e.getSubscriber(s).remove(s)
	e.releaseSubscription(s)
	e.statistics.SubscriptionCount--
	e.closeTopicIfUnused(t)
}
