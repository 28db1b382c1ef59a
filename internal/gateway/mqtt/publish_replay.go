package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// After a CONNACK, MQTT.js replays its unanswered publishes one at a time. Until it has read the last answer, it queues
// each new publish and still writes its PUBACKs, so a retry request can follow the PUBACK of the failed message.
//
// A replay may be in progress if the first packet of a resumed member needs an answer. Its members then get no further
// delivery, and their PUBACKs are provisional: a retry request still applies, and a close repeats the message.
// No packet marks the end of a replay, and a silent client may have a stalled link.
//
//	The replay ends                                          Its provisional PUBACKs
//	at a publish that a replaying client could not send      take effect
//	at a silence or a DISCONNECT, if it is proven            are void: the messages are repeated behind the last answer
//	the same, if it may have been a handler's own publish    take effect
//
// Invariant: a provisional PUBACK leaves its delivery in window.inFlight, with sentDelivery.hasProvisionalPuback.

const (
	// replayIdleTimeout covers a round trip and one retransmission, besides client.setupMillis.
	replayIdleTimeout  = 500 * time.Millisecond
	replayPollInterval = replayIdleTimeout / 10
	// maxUnprovenReplayDuration bounds the wait for a client that keeps publishing without the DUP flag.
	maxUnprovenReplayDuration = failover.MaxPause
)

// replayStage returns to an earlier value only for a proven replay, which may continue after a stall.
type replayStage uint8

const (
	// replayImpossible is a connection without a resumed member.
	replayImpossible replayStage = iota
	replayAwaitsFirstPacket
	replayInProgress
	replayEnded
)

// publishReplay exists during replayInProgress. Each of its members refers to it.
type publishReplay struct {
	owner   *connection
	members []*sharedMember
	// packetAt is the time of the last packet that needs an answer, and activeAt also covers the wait for that answer.
	packetAt, activeAt time.Duration
	// extendedAt is the last time at which the client repeated a publish, or could not continue its replay.
	extendedAt time.Duration
	// isProven is set by a publish that belongs to an earlier connection.
	isProven bool
	// followsDeliveries means that each answer is written after the members' deliveries in flight.
	followsDeliveries bool
}

// trackReplay follows each handled packet of a connection with a resumed member.
func (c *connection) trackReplay(request packet.Packet) {
	qos, isDuplicate := request.GetPublishFlags()
	needsAnswer := qos > 0 || request.Type == packet.TypePubrel
	r, now := c.findReplay(), c.client.server.clock.Now
	switch {
	case r != nil && request.Type == packet.TypePublish && r.followsDeliveries && r.awaitsPuback():
		// The client cannot have read the previous answer, which is behind that delivery.
		r.end(false)
		return
	case !needsAnswer:
		return
	case r != nil:
	case c.client.memberLimits.replay == replayAwaitsFirstPacket || isDuplicate:
		r = c.beginReplay()
	default:
		return
	}
	r.packetAt, r.activeAt = now, now
	if isDuplicate || (qos > 0 && c.isEarlierRetryRequest(request)) {
		r.extendedAt, r.isProven = now, true
	}
}

// isEarlierRetryRequest reports whether a PUBLISH asks for a delivery of an earlier connection.
func (c *connection) isEarlierRetryRequest(raw packet.Packet) bool {
	var request packet.Publish
	if request.Decode(raw, c.client.version) != nil || string(request.Topic) != retryTopic {
		return false
	}
	packetID, _, isValid := parseRetryRequest(string(request.Payload))
	return isValid && !c.outbox.window.pool.hasDrawn(packetID)
}

// holdsPuback takes the PUBACK of one of the member's deliveries, and reports whether it is provisional.
func (m *sharedMember) holdsPuback() bool {
	if limits := &m.outbox.client.memberLimits; limits.replay == replayAwaitsFirstPacket {
		limits.replay = replayEnded
	}
	return m.replay != nil
}

// findReplay returns nil unless a replay is in progress.
func (c *connection) findReplay() *publishReplay {
	if c.client.memberLimits.replay != replayInProgress {
		return nil
	}
	return c.client.server.replays[c.client.token]
}

func (c *connection) beginReplay() *publishReplay {
	s := c.client.server
	r := &publishReplay{owner: c, extendedAt: s.clock.Now, followsDeliveries: c.outbox.window.getHeldBytes() == 0}
	for _, listed := range c.subscriptions.byID {
		if listed != nil && listed.member != nil {
			listed.member.replay, r.members = r, append(r.members, listed.member)
		}
	}
	c.client.memberLimits.replay, s.replays[c.client.token] = replayInProgress, r
	s.schedule(replayPollInterval, r.checkProgress)
	return r
}

// awaitsPuback reports whether a member's call keeps the client from reading.
func (r *publishReplay) awaitsPuback() bool {
	for _, sent := range r.owner.outbox.window.inFlight {
		if sent.kind == kindShared && sent.subscription.member.replay == r && !sent.hasProvisionalPuback {
			return true
		}
	}
	return false
}

func (r *publishReplay) checkProgress() {
	c := r.owner
	if c.findReplay() == nil {
		return
	}
	now := c.client.server.clock.Now
	idleTimeout := replayIdleTimeout + time.Duration(c.client.setupMillis)*time.Millisecond
	awaitsAnswer := !c.inbox.isAnswered() || c.decoder.hasUnhandledInput
	switch {
	case r.awaitsPuback(), awaitsAnswer && now-r.packetAt >= idleTimeout:
		r.activeAt, r.extendedAt = now, now
	case awaitsAnswer:
		r.activeAt = now
	}
	if c.client.IsClosed() || now-r.activeAt >= idleTimeout || now-r.extendedAt >= maxUnprovenReplayDuration {
		r.end(r.isProven)
	} else {
		c.client.server.schedule(replayPollInterval, r.checkProgress)
	}
}

// endReplayAtDisconnect lets a worker that connects for a single call acknowledge it.
func (c *connection) endReplayAtDisconnect() {
	if r := c.findReplay(); r != nil && !r.isProven && c.client.hasDisconnectedNormally {
		r.end(false)
	}
}

// end settles the provisional PUBACKs, unless the connection is closed.
func (r *publishReplay) end(arePubacksVoid bool) {
	c, w := r.owner, &r.owner.outbox.window
	if c.client.memberLimits.replay = replayEnded; arePubacksVoid {
		c.client.memberLimits.replay = replayAwaitsFirstPacket
	}
	delete(c.client.server.replays, c.client.token)
	if c.client.IsClosed() {
		return
	}
	for _, saved := range w.listPacketIDs() {
		switch sent := w.inFlight[saved.packetID]; {
		case !sent.hasProvisionalPuback:
		case arePubacksVoid:
			w.reserveDelivery(saved.packetID)
			sent.subscription.member.returnDelivery(&sent.origin)
		default:
			c.outbox.applyAcknowledgment(saved.packetID, &sent, packet.ReasonSuccess)
		}
	}
	for _, member := range r.members {
		if member.replay = nil; !member.subscription.isRemoved {
			member.resumeInTurn()
		}
	}
	w.releaseDeliveries()
	c.outbox.resumeDeliveries()
}

// reserveDelivery makes a delivery like one of an earlier connection, whose retry request is ignored.
func (w *window) reserveDelivery(packetID uint16) {
	if w.reservedIDs == nil {
		w.reservedIDs = make(map[deliveryKey]uint16)
	}
	sent := w.inFlight[packetID]
	w.inFlight[packetID], w.reservedIDs[sent.key] = sentDelivery{key: sent.key, order: sent.order}, packetID
	w.reservedUntil = w.client.server.clock.Now + reservationLifetime
}

// returnDelivery repeats a kindShared delivery, and counts no attempt.
func (m *sharedMember) returnDelivery(returned *origin) {
	sequence := returned.cursorBefore.Sequence
	m.HandleResult(&wire.GroupResult{Outcome: wire.GroupReturned, FirstSequence: sequence, LastSequence: sequence})
}
