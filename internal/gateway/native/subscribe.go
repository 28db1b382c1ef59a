package native

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *connection) handleSubscribe(body []byte) error {
	var request wire.Subscribe
	if err := request.Decode(body); err != nil {
		return err
	}
	isIDInUse := c.headLookups[request.ID] != nil || c.subscriber.FindSubscription(request.ID) != nil
	switch {
	case !c.admitSubscribe(&request):
	case isIDInUse:
		c.rejectSubscribe(request.ID, fmt.Errorf("subscription ID %d is in use", request.ID))
	case request.Start == wire.StartLatest:
		c.startHeadLookup(&request, c.subscribeAtHead)
	default:
		c.subscribeTopic(&request)
	}
	return nil
}

func (c *connection) isIDInUse(id uint32) bool {
	return c.filters.findEntry(id) != nil || c.subscriber.FindSubscription(id) != nil || c.headLookups[id] != nil
}

// admitSubscribe answers a request that it refuses.
func (c *connection) admitSubscribe(request *wire.Subscribe) bool {
	topicCount := c.subscriber.CountSubscriptions() + len(c.headLookups) + c.filters.countLatestTopics()
	refusal := c.CheckSubscribe(request.Topic, topicCount)
	if refusal == nil {
		refusal = c.CheckUsage(gateway.Usage{SubscriptionCount: 1, SubscriptionBytes: len(request.Topic)})
	}
	if refusal != nil {
		c.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
	}
	return refusal == nil
}

func (c *connection) subscribeAtHead(request *wire.Subscribe, head wire.Position) {
	request.After = head
	c.subscribeTopic(request)
}

func (c *connection) subscribeTopic(request *wire.Subscribe) {
	if err := c.gateway.Egress.Subscribe(&c.subscriber, request); err != nil {
		c.rejectSubscribe(request.ID, err)
		return
	}
	c.nameBytes += len(request.Topic)
	if request.MaxMessageCount > 0 {
		if c.remainingCounts == nil {
			c.remainingCounts = make(map[uint32]uint32)
		}
		c.remainingCounts[request.ID] = request.MaxMessageCount
	}
}

// rejectSubscribe names only the ID in its failure, so no subscription with that ID may continue.
func (c *connection) rejectSubscribe(id uint32, cause error) {
	c.unsubscribeTopic(id)
	c.sendSubscribeFailure(id, wire.StatusInvalid, cause.Error())
}

func (c *connection) unsubscribeTopic(id uint32) {
	c.removeHeadLookup(id)
	c.removeMessageLimit(id)
	if subscription := c.subscriber.FindSubscription(id); subscription != nil {
		c.nameBytes -= len(c.gateway.Egress.GetTopicName(subscription))
		c.gateway.Egress.Unsubscribe(&c.subscriber, id)
	}
}

func (c *connection) handleUnsubscribe(body []byte) error {
	var request wire.Unsubscribe
	if err := request.Decode(body); err != nil {
		return err
	}
	c.filters.unsubscribe(request.ID)
	c.unsubscribeTopic(request.ID)
	return nil
}

func (c *connection) endForbiddenSubscriptions() {
	c.filters.revoke(c.GetIdentity())
	if c.gateway.Egress != nil {
		c.gateway.Egress.RevokeSubscriptions(&c.subscriber, c.GetIdentity().CanSubscribe)
	}
}

// ConfirmSubscription implements egress.Sink.
func (c *connection) ConfirmSubscription(subscription *egress.Subscription) {
	subscribed := wire.Subscribed{ID: subscription.GetID(), Cursor: subscription.GetCursor()}
	c.Conn.Commit(subscribed.Append(c.Conn.Buffer(0)), stream.Normal)
}

// DeliverMessage implements egress.Sink.
func (c *connection) DeliverMessage(subscription *egress.Subscription, sequence uint64, content []byte) bool {
	if !c.CanDeliver(c.subscriber.CountSubscriptions()) && !c.hasTopicShare() {
		return false
	}
	c.chargeTopicShare(len(content))
	if c.remainingCounts != nil && !c.countLimitedMessage(subscription.GetID()) {
		return true
	}
	message := &wire.Message{ID: subscription.GetID(), Sequence: sequence, Content: content}
	c.FinishDelivery(message.AppendHeader(c.BeginDelivery(0, len(content))), content)
	c.noteDelivery(subscription.GetID())
	c.CountDelivery(len(content), func() string { return string(c.gateway.Egress.GetTopicName(subscription)) })
	return true
}

// ReportGap implements egress.Sink.
func (c *connection) ReportGap(subscription *egress.Subscription, reason wire.GapReason) {
	if count, isLimited := c.remainingCounts[subscription.GetID()]; isLimited && count == 0 {
		return // The gap follows messages that were not sent.
	}
	gap := wire.Gap{ID: subscription.GetID(), Reason: reason, Cursor: subscription.GetCursor()}
	c.Conn.Commit(gap.Append(c.Conn.Buffer(0)), stream.Normal)
}

// FailSubscription implements egress.Sink.
func (c *connection) FailSubscription(subscription *egress.Subscription, status wire.Status, detail string) {
	c.nameBytes -= len(c.gateway.Egress.GetTopicName(subscription))
	c.removeMessageLimit(subscription.GetID())
	c.NoteBrokerAnswer(status)
	c.sendSubscribeFailure(subscription.GetID(), status, detail)
}

func (c *connection) sendSubscribeFailure(id uint32, status wire.Status, detail string) {
	status, detail = c.DeferRefusal(status, detail)
	failure := wire.SubscribeFailure{ID: id, Status: status, Detail: detail}
	c.Conn.Commit(failure.Append(c.Conn.Buffer(len(detail))), stream.Normal)
}
