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
//
// Until then the record has the cursors, the mark of an incomplete session, and the final deadline as its expiry.
// So a connection that follows a break continues the final deliveries.
type sessionLoss struct {
	err *packet.Error
	// gapUnixMicro separates the messages that waited for the client from new ones.
	gapUnixMicro int64
	// isCatchingUp is set by each offer of a message from before gapUnixMicro, and by a check at which messages wait.
	isCatchingUp bool
	// The messages from before gapUnixMicro are among the deliveries up to lastOrder, and within endBytes of the output.
	lastOrder, endBytes uint64
	// isSaved is set once the record has the mark. Only then may a group pass its gap.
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
	o.loss = &sessionLoss{
		err: cause.err, gapUnixMicro: clock.UnixMicro, lastOrder: o.window.lastOrder, endBytes: o.client.writtenBytes,
	}
	o.session.markIncomplete(cause)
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

// checkFinalDeliveries closes the connection after an interval without old messages that outlasts a failover, once the
// client has received the earlier ones.
func (o *outbox) checkFinalDeliveries() {
	if o.client.IsClosed() {
		return
	}
	loss, server := o.loss, o.client.server
	areMessagesWaiting := o.hasWaitingMessages()
	isCatchingUp := loss.isCatchingUp || areMessagesWaiting
	// The next check can come after the client has made room, and before a waiting message has been fetched again.
	loss.isCatchingUp = areMessagesWaiting
	if isCatchingUp {
		loss.lastOrder, loss.endBytes = o.window.lastOrder, o.client.writtenBytes
	}
	if !isCatchingUp && !o.window.mayRepetitionsFollow() {
		// No packet of the client would end a reserved QoS 2 delivery, whose message it may hold until the PUBREL.
		o.window.freeReservations()
	}
	isComplete := !isCatchingUp && o.window.hasReceived(loss.lastOrder, loss.endBytes)
	if isComplete || server.clock.Now >= o.session.getFinalDeadline() {
		o.session.endAndDisconnect(loss.err)
	} else {
		server.schedule(failover.MaxPause, o.checkFinalDeliveries)
	}
}

// hasReceived reports whether the client has answered the deliveries up to lastOrder, and its TCP has acknowledged
// endBytes. A group repeats the deliveries of a shared subscription, so they do not count.
func (w *window) hasReceived(lastOrder, endBytes uint64) bool {
	for _, sent := range w.inFlight {
		if sent.order <= lastOrder && sent.awaitsAnswer() {
			return false
		}
	}
	return endBytes+uint64(w.client.Conn.CountUnacknowledgedBytes()) <= w.client.writtenBytes
}

// markIncomplete begins the final deliveries, or continues those of an earlier connection.
func (s *session) markIncomplete(cause lossCause) {
	s.continuity = max(s.continuity, sessionIncomplete)
	if s.finalDeadlineSeconds != 0 {
		return
	}
	s.setFinalTimeout(maxFinalDeliveryDuration)
	if !cause.isRefusal {
		s.client.server.statistics.LostSessionCount++
	}
}

func (s *session) setFinalTimeout(timeout time.Duration) {
	s.finalDeadlineSeconds = uint32(max((s.client.server.clock.Now+timeout)/time.Second, 1))
}

func (s *session) getFinalDeadline() time.Duration {
	return time.Duration(s.finalDeadlineSeconds) * time.Second
}

// limitRecordExpiry keeps a client whose connections are all short from resuming an incomplete session forever.
func (s *session) limitRecordExpiry(record *sessionRecord) {
	if s.finalDeadlineSeconds != 0 && record.isResumable {
		record.expiry = min(max(s.getFinalDeadline()-s.client.server.clock.Now, time.Millisecond), s.expiry)
	}
}

// hasFinalDeadline reports whether expiry is the end of the final deliveries.
func (r *sessionRecord) hasFinalDeadline() bool {
	return r.isUnconfirmed && r.isResumable && r.expiry > 0
}
