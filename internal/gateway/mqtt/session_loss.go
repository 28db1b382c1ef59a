package mqtt

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxFinalDeliveryDuration bounds the time from a gap to the close that reports it.
const maxFinalDeliveryDuration = time.Minute

// lossCause is why a session cannot continue.
type lossCause struct {
	// err closes the connection.
	err *packet.Error
	// isRefusal means that a token or a limit has refused a subscription, and that no message is missing.
	isRefusal bool
}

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

// reportGap returns false if the cursors must stay, so that a session that outlives this connection meets the same gap.
// A topic's gap has a position, and that of a filter has spans.
func (c *connection) reportGap(target *subscription, reason wire.GapReason, position wire.Position, spans wire.Spans) bool {
	switch {
	case c.IsClosed():
		return false
	case c.sendsPositions:
		return c.queueGapNotice(target, reason, position, spans)
	case reason == wire.GapRestart:
		return true
	}
	c.beginSessionLoss(target, reason.String())
	return true
}

// beginSessionLoss ends the session of a client that cannot get a gap notice, after its final deliveries.
func (c *connection) beginSessionLoss(target *subscription, cause string) {
	c.endSessionAfterBacklog(lossCause{err: packet.NewError(packet.ReasonUnspecified,
		"the session has ended, because it may have missed messages of %q (%s)", target.filter, cause)})
}

// checkResumedSession removes the subscriptions of stored that the token does not permit. cause is set if the session
// must end after its backlog. Its reason code is a transient one, after which stock clients reconnect.
func (c *connection) checkResumedSession(stored *sessionRecord, isInherited bool) (isPresent bool, cause *lossCause) {
	var refusal *packet.Error
	isForbidden := func(filter string) bool {
		next := c.checkFilter(filter)
		refusal = cmp.Or(refusal, next)
		return next != nil
	}
	stored.subscriptions = slices.DeleteFunc(stored.subscriptions, func(saved *subscription) bool {
		return isForbidden(saved.filter)
	})
	stored.pendingEntries = slices.DeleteFunc(stored.pendingEntries, func(saved *entry) bool {
		return !saved.isUnsubscribe && isForbidden(saved.Text)
	})
	var detail string
	switch {
	case (stored.isUnconfirmed || refusal != nil) && len(stored.subscriptions) == 0:
		return false, nil
	case isInherited:
		detail = "its shard was re-created, and may lack its last changes"
	case stored.isUnconfirmed:
		detail = "an earlier connection found it incomplete"
	case refusal != nil:
		detail = refusal.Detail
	default:
		return true, nil
	}
	err := packet.NewError(packet.ReasonUnspecified, "the session has ended: %s", detail)
	return true, &lossCause{err: err, isRefusal: refusal != nil && !isInherited}
}

// revokeForbiddenSubscriptions follows a token refresh, and ends the session if it removes any. The others still get
// their backlog. If there are none, it returns the cause with which the caller closes the connection.
func (c *connection) revokeForbiddenSubscriptions() (closeCause *packet.Error) {
	for _, existing := range c.subscriptions.byID {
		if existing == nil {
			continue
		}
		if refusal := c.checkFilter(existing.filter); refusal != nil {
			closeCause = cmp.Or(closeCause, refusal)
			c.removeSubscription(existing)
		}
	}
	if closeCause == nil {
		return nil
	}
	c.endSessionAfterBacklog(lossCause{err: closeCause, isRefusal: true})
	if c.subscriptions.countSubscriptions() > 0 {
		return nil
	}
	return closeCause
}

// endSessionAfterBacklog starts the final deliveries, unless they have begun.
func (c *connection) endSessionAfterBacklog(cause lossCause) {
	if c.session.loss != nil {
		return
	}
	clock := c.server.clock
	c.session.loss = &sessionLoss{err: cause.err, deadline: clock.Now + maxFinalDeliveryDuration}
	c.session.loss.gapUnixMicro = clock.UnixMicro
	// No save from now on is resumable, so the client learns of the gap however the connection ends.
	c.endSession(cause)
	c.requireSavedSession(func() {
		c.session.loss.isSaved = true
		c.server.schedule(0, c.resumeDeliveries)
	})
	c.server.schedule(failover.MaxPause, c.checkFinalDeliveries)
}

// recordOffer takes each message for the client, even one for which it has no room. It accepts a nil receiver.
func (l *sessionLoss) recordOffer(encodedContent []byte) {
	var content wire.Content
	if l != nil && content.Decode(encodedContent) == nil && content.UnixMicro < l.gapUnixMicro {
		l.isCatchingUp = true
	}
}

// checkFinalDeliveries closes the connection after an interval without old messages that outlasts a failover.
func (c *connection) checkFinalDeliveries() {
	loss := c.session.loss
	areMessagesWaiting := c.outbox.isBlocked || c.outbox.hasBacklog() || c.outbox.backlog.getWithheldBytes() > 0
	isCatchingUp := loss.isCatchingUp || areMessagesWaiting
	// The next check can come after the client has made room, and before a waiting message has been fetched again.
	loss.isCatchingUp = areMessagesWaiting
	switch {
	case c.IsClosed():
	case isCatchingUp && c.server.clock.Now < loss.deadline:
		c.server.schedule(failover.MaxPause, c.checkFinalDeliveries)
	default:
		c.disconnect(loss.err)
	}
}

// loseSession tells a client at once that its session cannot be continued.
func (c *connection) loseSession(err *packet.Error) {
	if !c.IsClosed() {
		c.endSession(lossCause{err: err})
		c.disconnect(err)
	}
}

// endSession saves at once. Until then the stored cursors precede the gap, so a resume meets it again.
func (c *connection) endSession(cause lossCause) {
	if c.session.isLost {
		return
	}
	if !cause.isRefusal {
		c.server.statistics.LostSessionCount++
	}
	c.session.isLost, c.session.endedExpiry, c.session.expiry = true, c.session.expiry, 0
	c.saveSessionLazily()
}
