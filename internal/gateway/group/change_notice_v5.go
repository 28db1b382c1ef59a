package group

import (
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway that has changed a group's members publishes a notice on a reserved topic, to which all the group's
// gateways subscribe.

func (g *membership) subscribeToNotices() {
	if !g.isClosed && g.notices.CountSubscriptions() == 0 {
		// Only a malformed request fails.
		_ = g.tier.config.Egress.Subscribe(&g.notices, &wire.Subscribe{Start: wire.StartNext, Topic: g.getNoticeTopic()})
	}
}

func (g *membership) getNoticeTopic() []byte { return []byte("$hivelane/group/" + g.id) }

// publishNotice makes the other gateways read the record. If it is lost, their next periodic read does.
func (g *membership) publishNotice() {
	if !g.needsNotice {
		return
	}
	g.needsNotice = false
	g.publishOnNoticeTopic(nil)
}

func (g *membership) publishOnNoticeTopic(payload []byte) {
	g.publishOnTopic(g.getNoticeTopic(), payload)
}

// ConfirmSubscription implements egress.Sink. A change may have preceded it.
func (g *membership) ConfirmSubscription(*egress.Subscription) { g.requestRead() }

// DeliverMessage implements egress.Sink.
func (g *membership) DeliverMessage(_ *egress.Subscription, _ uint64, content []byte) bool {
	if !g.handleOffer(content) {
		g.requestRead()
	}
	return true
}

// ReportGap implements egress.Sink.
func (g *membership) ReportGap(*egress.Subscription, wire.GapReason) { g.requestRead() }

// FailSubscription implements egress.Sink. The next heartbeat subscribes again.
func (g *membership) FailSubscription(*egress.Subscription, wire.Status, string) {}
