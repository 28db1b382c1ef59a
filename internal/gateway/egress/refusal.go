package egress

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/wire"
)

// borrowPrincipal returns who is charged if a feed creates its topic's record, as bytes that are valid until
// the next call. A feed that was open before is charged to nobody, so no broker refuses to continue it.
func (e *Egress) borrowPrincipal(t *topic) []byte {
	if !t.head.IsZero() || t.subscriptionCount == 0 {
		return nil
	}
	e.principalBuffer = e.getSubscriber(e.getTopicSubscription(t, 0)).Sink.AppendPrincipal(e.principalBuffer[:0])
	return e.principalBuffer
}

// refuseSubscriptions ends the refused principal's subscriptions to a topic, and asks again for the others.
func (e *Egress) refuseSubscriptions(t *topic, closed *wire.FeedClosed) {
	t.referenceCount++
	defer e.topics.releaseReference(t)
	for index := t.subscriptionCount - 1; index >= 0; index-- {
		s := e.getTopicSubscription(t, index)
		e.principalBuffer = e.getSubscriber(s).Sink.AppendPrincipal(e.principalBuffer[:0])
		if !bytes.Equal(e.principalBuffer, closed.Principal) {
			continue
		}
		if !e.getSubscriber(s).isRemoved {
			e.getSubscriber(s).Sink.FailSubscription(s, closed.Refusal, closed.Detail)
		}
		e.removeSubscription(s)
	}
	if !t.isClosed() {
		e.openFeedAtBroker(t, t.head)
	}
}
