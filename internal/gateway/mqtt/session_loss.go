package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxFinalDeliveryDuration bounds the time from a gap to the close that reports it.
const maxFinalDeliveryDuration = time.Minute

// sessionLoss is the last phase of a session that is incomplete: it has met a gap and takes no gap notices, or may
// lack a subscription. MQTT can tell its client only by ending it, so the client first gets all the messages that
// the cluster still has. The connection then closes, and the next one gets Session Present = 0.
type sessionLoss struct {
	err      *packet.Error
	deadline time.Duration
	// gapUnixMicro separates the messages that waited for the client from new ones.
	gapUnixMicro int64
	// isCatchingUp is set by each offer of a message from before gapUnixMicro, and by a check at which messages wait.
	isCatchingUp bool
	// isSaved is set once no connection can resume the session. Only then may a group pass its gap.
	isSaved bool
}

// beginSessionLoss ends the session of a client that cannot get a gap notice, after its final deliveries.
func (o *outbox) beginSessionLoss(target *subscription, cause string) {
	o.endSessionAfterBacklog(lossCause{err: packet.NewError(packet.ReasonUnspecified,
		"the session has ended, because it may have missed messages of %q (%s)", target.filter, cause)})
}

func (o *outbox) endSessionForEntry(detail string) {
	err := packet.NewError(packet.ReasonUnspecified, "the session has ended, because a SUBSCRIBE failed: %s", detail)
	o.endSessionAfterBacklog(lossCause{err: err, isRefusal: true})
}

// endSessionAfterBacklog starts the final deliveries, unless they have begun.
func (o *outbox) endSessionAfterBacklog(cause lossCause) {
	if o.loss != nil {
		return
	}
	clock := o.client.server.clock
	o.loss = &sessionLoss{err: cause.err, deadline: clock.Now + maxFinalDeliveryDuration}
	o.loss.gapUnixMicro = clock.UnixMicro
	// No save from now on is resumable, so the client learns of the gap however the connection ends.
	o.session.end(cause)
	o.session.requireSave(func() {
		o.loss.isSaved = true
		o.client.server.schedule(0, o.resumeDeliveries)
	})
	o.client.server.schedule(failover.MaxPause, o.checkFinalDeliveries)
}

// recordOffer takes each message for the client, even one for which it has no room. It accepts a nil receiver.
func (l *sessionLoss) recordOffer(encodedContent []byte) {
	var content wire.Content
	if l != nil && content.Decode(encodedContent) == nil && content.UnixMicro < l.gapUnixMicro {
		l.isCatchingUp = true
	}
}

// checkFinalDeliveries closes the connection after an interval without old messages that outlasts a failover.
func (o *outbox) checkFinalDeliveries() {
	loss := o.loss
	areMessagesWaiting := o.hasWaitingMessages()
	isCatchingUp := loss.isCatchingUp || areMessagesWaiting
	// The next check can come after the client has made room, and before a waiting message has been fetched again.
	loss.isCatchingUp = areMessagesWaiting
	switch {
	case o.client.IsClosed():
	case isCatchingUp && o.client.server.clock.Now < loss.deadline:
		o.client.server.schedule(failover.MaxPause, o.checkFinalDeliveries)
	default:
		o.client.disconnect(loss.err)
	}
}
