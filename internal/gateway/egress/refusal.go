package egress

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// borrowPrincipal returns who is charged if a feed creates its topic's record, as bytes that are valid until
// the next call. A feed that was open before is charged to nobody, so no broker refuses to continue it.
func (e *Egress) borrowPrincipal(t *topic) []byte {
	if !t.head.IsZero() || len(t.subscriptions) == 0 {
		return nil
	}
	e.principalBuffer = t.subscriptions[0].subscriber.Sink.AppendPrincipal(e.principalBuffer[:0])
	return e.principalBuffer
}

// refuseSubscriptions ends the refused principal's subscriptions to a topic, and asks again for the others.
func (e *Egress) refuseSubscriptions(t *topic, closed *wire.FeedClosed) {
	t.referenceCount++
	defer e.topics.releaseReference(t)
	for _, s := range slices.Backward(t.subscriptions) {
		e.principalBuffer = s.subscriber.Sink.AppendPrincipal(e.principalBuffer[:0])
		if !bytes.Equal(e.principalBuffer, closed.Principal) {
			continue
		}
		if !s.subscriber.isRemoved {
			s.subscriber.Sink.FailSubscription(s, closed.Refusal, closed.Detail)
		}
		e.removeSubscription(s)
	}
	if t.name != "" {
		e.openFeedAtBroker(t, t.head)
	}
}
