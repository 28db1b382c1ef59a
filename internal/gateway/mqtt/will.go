package mqtt

import (
	"bytes"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// willLeaseSlack lets a write of a will outlast a failover.
	willLeaseSlack = proposalTimeout
	// slowCancellationDelay is well within releaseTimeout, and spares a normal DISCONNECT a second save.
	slowCancellationDelay = 10 * time.Millisecond
	// cancelledWillLifetime outlasts any copy of the command that creates the will.
	cancelledWillLifetime = time.Minute
	// A CONNECT waits for its will's rate for half of the default handshake timeout.
	maxWillWait = 5 * time.Second
)

// will is a connection's side of its will record. The shard publishes it when its time to live ends, so the
// gateway keeps only the topic, to check it against a refreshed token.
type will struct {
	topic []byte
	shard wire.ShardID
	// isPending is set while the record may exist and be published.
	isPending bool
	// isDiscarded is set once the will must not be published, and isCancelling until the shard knows that.
	isDiscarded, isCancelling bool
	// isDelayed is set once the will only waits for its delay.
	isDelayed bool
	// isCreatedOnce means that no copy of the creation is on its way.
	isCreatedOnce bool
	// isUnsettled means that an outage has kept the closed connection from ending or scheduling the will.
	isUnsettled bool
	// replacesEarlier is set once the handshake cancels a delayed will. This one then stands even without a CONNACK.
	replacesEarlier bool
	// replacesPublish is set once a close has dropped a publish to topic. The will then stands even if a DISCONNECT follows.
	replacesPublish bool
	// earlier are the delayed wills that the handshake has yet to cancel.
	earlier []willReference
	version wire.RecordVersion
	delay   time.Duration
	// hold is nil until the cluster is finalized. Until then, the will is renewed after each renewalInterval.
	hold            *hold
	renewalInterval time.Duration
}

func formatWillKey(token uint64) []byte { return wire.AppendUint64([]byte("mqtt/will/"), token) }

func (c *connection) parseWill(request *packet.Publish, keepAlive time.Duration) (*wire.Content, *packet.Error) {
	if err := validateTopic(request); err != nil {
		return nil, err
	}
	if _, hasCondition := request.Properties.FindUser(propertyExpectedRetained); hasCondition {
		return nil, packet.NewError(packet.ReasonImplementationError, "a will cannot have %s", propertyExpectedRetained)
	}
	headers, err := appendHeaders(nil, request.Properties)
	if err != nil {
		return nil, err
	}
	c.will = will{
		topic: bytes.Clone(request.Topic), shard: c.server.gateway.Ingress.FindShard(request.Topic), isPending: true,
		delay:           time.Duration(request.Properties.GetInteger(packet.WillDelay, 0)) * time.Second,
		renewalInterval: computeWillRenewalInterval(keepAlive),
	}
	return &wire.Content{Flags: c.server.getPublishFlags(request), Headers: headers, Payload: bytes.Clone(request.Payload)}, nil
}

// admitWill calls next if the connection has no will, or its token permits the will and has the rate for it. A will
// gets that rate before any waiting publish. minDelay is the backoff, which bounds the timers of a flood.
func (h *handshake) admitWill(minDelay time.Duration, next func()) {
	if h.willContent == nil {
		next()
		return
	}
	if delay := h.GetWillDelay(); delay > 0 && h.getAge()+delay < maxWillWait {
		h.server.schedule(max(delay, minDelay), func() {
			if h.IsClosed() || stream.HasPeerClosed(h.Conn) {
				h.abort("admit the will", wire.StatusRetry)
			} else {
				h.admitWill(min(2*minDelay+time.Millisecond, maxRetryDelay), next)
			}
		})
		return
	}
	refusal := h.CheckWill(h.will.topic, len(h.willContent.Payload), len(h.willContent.Headers))
	if refusal == nil {
		next()
		return
	}
	failure := translateRefusal(refusal)
	if refusal.Status == wire.StatusRateLimit {
		// The reason is transient, because stock clients stop at a refusing CONNACK.
		failure.Reason = packet.ReasonServerUnavailable
	}
	h.disconnect(failure)
	h.abort("admit the will", refusal.Status)
}

// checkWillPermission returns nil unless the connection has a will that its current token does not permit.
func (c *connection) checkWillPermission() *packet.Error {
	if !c.will.isPending || c.CanPublish(c.will.topic) {
		return nil
	}
	return packet.NewError(packet.ReasonNotAuthorized, "the token does not permit the will on topic %.256q", c.will.topic)
}

// getWillDelay returns the time from the end of the connection to the will, which is due when the session expires.
// A session that the gateway has ended keeps its delay, since its client is expected to reconnect at once.
func (c *connection) getWillDelay() time.Duration { return min(c.will.delay, c.getStateLifetime()) }

// getWillTimeToLive returns the value for the writes of an open connection.
func (c *connection) getWillTimeToLive() time.Duration {
	if c.will.hold == nil {
		return c.getRenewedWillLease()
	}
	return c.getPostponedWillDelay()
}

// getWillLease returns the time after which a will is published if the gateway does nothing more for it.
func (c *connection) getWillLease() time.Duration {
	if c.will.hold == nil {
		return c.getRenewedWillLease()
	}
	return wire.HolderTimeout + willLeaseSlack + c.getPostponedWillDelay()
}

// storeWill follows the claim of the session, so a later connection always finds the will. If that one
// has cancelled it already, the creation conflicts.
func (h *handshake) storeWill() {
	content := h.willContent
	if content == nil {
		h.activate()
		return
	}
	if h.server.clock.Now-h.session.writtenAt > leaseSlack {
		// After such a pause the record may have expired, and this will would publish that of the next session.
		h.will.isPending = false
		h.abort("store the will", wire.StatusTooOld)
		return
	}
	if h.version == packet.Version5 && (h.isPersistent() || h.sendsPositions) {
		content.Headers = h.appendOriginHeader(content.Headers)
	}
	content.UnixMicro, content.Publisher = h.server.clock.UnixMicro, h.GetPublisher()
	content.StartExpiry(h.server.clock.GetClusterTime(), h.server.gateway.Routes.GetFinalizedVersion())
	h.will.hold = h.requestHold(h.will.shard)
	startedAt := h.server.clock.Now
	command := wire.RecordCommand{
		Operation: wire.RecordSwap, Key: formatWillKey(h.session.token), Owner: h.getRecordOwner(),
		TimeToLiveMillis: uint64(h.getWillTimeToLive().Milliseconds()), Hold: h.will.hold.getID(),
		WillTopic: h.will.topic, WillFlags: content.Flags, Value: content.Append(nil),
	}
	// With the last counter of this connection, the will follows even a publish that waits in a paused gateway.
	fence := wire.WillFence{
		Producer: h.session.producer, Counter: h.inbox.lastCounter | (countersPerConnection - 1),
		Session: h.BindProducer(xxhash.Sum64String(h.clientID)),
	}
	command.WillFlags, command.Value = command.WillFlags|wire.WillFenced, fence.Append(command.Value)
	h.server.proposeRecord(h.will.shard, command, func(answer result) {
		h.will.version, h.will.isCreatedOnce = answer.getVersion(), !answer.hasUnansweredCopy
		h.will.isPending = h.will.isPending && (answer.isAcknowledged() || answer.hasUnansweredCopy)
		if answer.isAcknowledged() {
			h.will.hold.recordWrite(startedAt)
			h.activate()
		} else {
			h.abort("store the will", answer.status)
		}
	})
}

// handleEndedWill closes a connection whose will is no longer pending on its shard.
func (c *connection) handleEndedWill() {
	if !c.will.isDiscarded {
		c.disconnect(packet.NewError(packet.ReasonUnspecified,
			"the will was published or cancelled while the connection was open"))
	}
}

// willRenewal sets the remaining time of a will.
type willRenewal struct {
	server     *Server
	shard      wire.ShardID
	token      uint64
	timeToLive time.Duration
	hold       wire.Hold
	// isObsolete, if set, reports that a later renewal must not be overwritten.
	isObsolete func() bool
}

// send follows changes of the version. It ends with a conflict if the will is no longer pending.
func (r willRenewal) send(version wire.RecordVersion, done func(answer result)) {
	command := wire.RecordCommand{Operation: wire.RecordRenew, Key: formatWillKey(r.token), Expected: version, TimeToLiveMillis: uint64(r.timeToLive.Milliseconds())}
	command.Hold = r.hold
	r.server.proposeRecord(r.shard, command, func(answer result) {
		if answer.status == wire.StatusConflict && len(answer.value) > 0 && (r.isObsolete == nil || !r.isObsolete()) {
			r.send(answer.getVersion(), done)
		} else {
			done(answer)
		}
	})
}

// endWill publishes or cancels a will now. A will that has ended already counts as acknowledged.
func (c *connection) endWill(shard wire.ShardID, token uint64, isDue bool, done func(status wire.Status)) {
	s := c.server
	finish := func(answer result) {
		if answer.status == wire.StatusConflict {
			answer.status = wire.StatusAcknowledged
		}
		done(answer.status)
	}
	if isDue {
		willRenewal{server: s, shard: shard, token: token}.send(wire.RecordVersion{}, func(answer result) {
			if answer.status == wire.StatusConflict && answer.position.IsZero() {
				c.endWill(shard, token, false, done) // The will has not been created yet.
			} else {
				finish(answer)
			}
		})
		return
	}
	s.proposeRecord(shard, c.buildWillCancellation(token), finish)
}

// buildWillCancellation writes an empty record which, unlike a deletion, also stops a creation that is still on its way.
func (c *connection) buildWillCancellation(token uint64) wire.RecordCommand {
	return wire.RecordCommand{
		Operation: wire.RecordPut, Key: formatWillKey(token), Owner: c.getRecordOwner(), TimeToLiveMillis: uint64(cancelledWillLifetime.Milliseconds()),
	}
}

// buildWillDeletion needs will.isCreatedOnce. Clients that share a will topic would otherwise fill its shard with the
// empty records of short connections.
func (c *connection) buildWillDeletion() wire.RecordCommand {
	return wire.RecordCommand{Operation: wire.RecordDelete, Key: formatWillKey(c.session.token)}
}

// settleWill ends or schedules the will of a closed connection.
func (c *connection) settleWill(done func()) {
	switch {
	case !c.will.isPending || !c.session.isOwned && !c.session.isRecordLost || c.will.isDiscarded:
		done()
	case c.isWillRefused():
		c.cancelWill(c.server.clock.Now+c.getWillLease(), done)
	default:
		scheduled := scheduledWill{
			willReference: willReference{c.session.token, c.will.shard},
			scheduledAt:   c.server.clock.Now, postponedDelay: c.getPostponedWillDelay(),
		}
		if c.server.isInStorm() {
			c.will.delay = scheduled.postponedDelay
		}
		renewal := willRenewal{server: c.server, shard: c.will.shard, token: c.session.token, timeToLive: c.getWillDelay()}
		renewal.send(c.will.version, func(answer result) {
			c.will.isDelayed = renewal.timeToLive > 0
			c.will.isPending = c.will.isDelayed || !answer.isAcknowledged()
			c.will.isUnsettled = answer.isOutage()
			if answer.isAcknowledged() && scheduled.postponedDelay > renewal.timeToLive {
				scheduled.version = answer.getVersion()
				c.server.watchScheduledWill(scheduled)
			}
			if !c.will.isPending && c.will.isCreatedOnce {
				// The published will has left an empty record, which only a late copy of its creation needs.
				c.server.proposeRecord(c.will.shard, c.buildWillDeletion(), func(result) {})
			}
			done()
		})
	}
}

// discardWill cancels the will at once. The gateway may die during the connection's last publishes.
func (c *connection) discardWill() {
	if !c.will.isPending || c.will.isDiscarded {
		return
	}
	c.will.isDiscarded, c.will.isCancelling = true, true
	// A drain waits for the cancellation, even while the connection is neither open nor closing.
	c.server.statistics.ClosingCount++
	c.server.schedule(slowCancellationDelay, func() {
		// The release waits for the will's shard, and the next connection would publish the will meanwhile.
		if c.will.isCancelling {
			c.saveDisconnect(func() {})
		}
	})
	c.cancelWill(c.server.clock.Now+outageTimeout, func() {
		c.will.isCancelling = false
		c.server.statistics.ClosingCount--
		if c.IsClosed() {
			c.Conn.Close()
		}
		c.continueClosing()
	})
}

// closeAfterWillCancellation follows a DISCONNECT. The close is its only acknowledgment, so a gateway's death after
// it must not publish the will.
func (c *connection) closeAfterWillCancellation() {
	if c.will.isCancelling {
		c.server.schedule(willLeaseSlack, c.bindWeakly(func(c *connection) { c.Conn.Close() }))
	} else {
		c.Conn.Close()
	}
}

// cancelWill calls done once the will is cancelled, or at deadline.
func (c *connection) cancelWill(deadline time.Duration, done func()) {
	s, command := c.server, c.buildWillCancellation(c.session.token)
	if c.will.isCreatedOnce {
		command = c.buildWillDeletion()
	}
	s.proposeRecord(c.will.shard, command, func(answer result) {
		c.will.isPending = !answer.isAcknowledged()
		if c.will.isPending && s.clock.Now < deadline {
			s.schedule(maxRetryDelay, func() { c.cancelWill(deadline, done) })
			return
		}
		if c.will.isUnsettled = answer.isOutage(); c.will.isUnsettled {
			s.repeatWillCancellation(c.will.shard, command, c.will.hold)
			c.will.hold = nil
		}
		done()
	})
}

// repeatWillCancellation has no deadline, and takes over the will's hold, whose end would publish the will.
// It keeps no connection, and an unavailable shard gets no new wills.
func (s *Server) repeatWillCancellation(shard wire.ShardID, command wire.RecordCommand, held *hold) {
	s.schedule(willLeaseSlack/5, func() {
		s.proposeRecord(shard, command, func(answer result) {
			if answer.isOutage() {
				s.repeatWillCancellation(shard, command, held)
			} else {
				held.release()
			}
		})
	})
}
