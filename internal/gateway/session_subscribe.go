package gateway

import (
	"github.com/hivelane/hivelane/internal/egress"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *session) handleSubscribe(body []byte) error {
	s.hasSubscribed = true
	var request wire.Subscribe
	if err := request.Decode(body); err != nil {
		return err
	}
	if refusal := s.CheckSubscribe(request.Topic, s.subscriber.CountSubscriptions()); refusal != nil {
		s.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
	} else if err := s.gateway.Egress.Subscribe(&s.subscriber, &request); err != nil {
		// The failure names only the ID, so no subscription with that ID may continue.
		s.gateway.Egress.Unsubscribe(&s.subscriber, request.ID)
		s.sendSubscribeFailure(request.ID, wire.StatusInvalid, err.Error())
	}
	return nil
}

func (s *session) handleUnsubscribe(body []byte) error {
	var request wire.Unsubscribe
	if err := request.Decode(body); err != nil {
		return err
	}
	s.filters.unsubscribe(request.ID)
	if s.gateway.Egress != nil {
		s.gateway.Egress.Unsubscribe(&s.subscriber, request.ID)
	}
	return nil
}

func (s *session) endForbiddenSubscriptions() {
	s.filters.revoke(s.identity.CanFilter)
	if s.gateway.Egress != nil {
		s.gateway.Egress.RevokeSubscriptions(&s.subscriber, s.identity.CanSubscribe)
	}
}

// ConfirmSubscription implements egress.Sink.
func (s *session) ConfirmSubscription(subscription *egress.Subscription) {
	subscribed := wire.Subscribed{ID: subscription.GetID(), Cursor: subscription.GetCursor()}
	s.Conn.Commit(subscribed.Append(s.Conn.Buffer(0)), stream.Normal)
}

// DeliverMessage implements egress.Sink.
func (s *session) DeliverMessage(subscription *egress.Subscription, sequence uint64, content []byte) bool {
	if !s.CanDeliver(s.subscriber.CountSubscriptions()) {
		return false
	}
	message := wire.Message{ID: subscription.GetID(), Sequence: sequence, Content: content}
	s.Conn.Commit(message.Append(s.Conn.Buffer(len(content))), stream.Normal)
	return true
}

// ReportGap implements egress.Sink.
func (s *session) ReportGap(subscription *egress.Subscription, reason wire.GapReason) {
	gap := wire.Gap{ID: subscription.GetID(), Reason: reason, Cursor: subscription.GetCursor()}
	s.Conn.Commit(gap.Append(s.Conn.Buffer(0)), stream.Normal)
}

// FailSubscription implements egress.Sink.
func (s *session) FailSubscription(subscription *egress.Subscription, status wire.Status, detail string) {
	s.sendSubscribeFailure(subscription.GetID(), status, detail)
}

func (s *session) sendSubscribeFailure(id uint32, status wire.Status, detail string) {
	failure := wire.SubscribeFailure{ID: id, Status: status, Detail: detail}
	s.Conn.Commit(failure.Append(s.Conn.Buffer(len(detail))), stream.Normal)
}
