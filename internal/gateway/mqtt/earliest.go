package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

// earliestTimeout ends an earliestLookup, whose entry then counts as one of an unavailable shard.
const earliestTimeout = 3 * time.Second

// afterEarliest is entry.after for after=earliest. No message has its epoch.
var afterEarliest = wire.Position{Sequence: 1}

// earliestLookup finds the position before a topic's oldest stored message, which the SUBACK and the session's record
// need before any delivery. It is a subscription that ends at its confirmation, so it also searches the archives.
type earliestLookup struct {
	subscriber egress.Subscriber
	client     *client
	// done is nil once it has been called.
	done func(answer result)
}

// findEarliest calls done once, in a later task. An acknowledged answer has the position.
func (c *client) findEarliest(topic string, done func(answer result)) {
	l := &earliestLookup{client: c, done: done}
	l.subscriber.Sink = l
	l.scheduleEnd(earliestTimeout, result{status: wire.StatusUnavailable})
	request := wire.Subscribe{Start: wire.StartEarliest, Topic: []byte(topic)}
	_ = c.server.gateway.Egress.Subscribe(&l.subscriber, &request) // The request is well-formed.
}

// scheduleEnd defers the end, since an egress.Sink must not call egress. Only the first end has an effect.
func (l *earliestLookup) scheduleEnd(delay time.Duration, answer result) {
	l.client.server.schedule(delay, func() {
		if done := l.done; done != nil {
			l.done = nil
			l.client.server.gateway.Egress.RemoveSubscriber(&l.subscriber)
			done(answer)
		}
	})
}

// ConfirmSubscription implements egress.Sink.
func (l *earliestLookup) ConfirmSubscription(confirmed *egress.Subscription) {
	l.scheduleEnd(0, result{status: wire.StatusAcknowledged, position: confirmed.GetCursor()})
}

// FailSubscription implements egress.Sink.
func (l *earliestLookup) FailSubscription(_ *egress.Subscription, status wire.Status, detail string) {
	l.scheduleEnd(0, result{status: status, value: []byte(detail)})
}

// DeliverMessage implements egress.Sink.
func (*earliestLookup) DeliverMessage(*egress.Subscription, uint64, []byte) bool { return false }

// ReportGap implements egress.Sink. The entry's own subscription meets the same gap.
func (*earliestLookup) ReportGap(*egress.Subscription, wire.GapReason) {}

// AppendPrincipal implements egress.Sink.
func (l *earliestLookup) AppendPrincipal(buffer []byte) []byte {
	return l.client.AppendPrincipal(buffer)
}
