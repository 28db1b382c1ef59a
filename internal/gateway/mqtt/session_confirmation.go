package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// Session Present = 0 is the only gap notice of a client without positions, and its CONNACK can be lost. So a client
// that asked to resume gets that flag again, until its packets show that it has handled the flag. The new session's
// subscriptions and cursors are saved meanwhile, so the repetition loses no message.

// pipelinedReadDelay is the time in which the gateway reads what its socket received while the handshake paused it.
const pipelinedReadDelay = 20 * time.Millisecond

// confirmationPollInterval paces the waits for TCP's acknowledgment of a CONNACK, which causes no event.
const confirmationPollInterval = 50 * time.Millisecond

// confirmationTimeout bounds the time for which a connection's QoS 2 deliveries wait for the confirmation.
const confirmationTimeout = 5 * time.Second

// maxQueuedPublishDuration is the assumed time in which a library sends the publishes that it has queued offline.
const maxQueuedPublishDuration = 15 * time.Minute

// confirmation is the evidence that a client has handled Session Present = 0.
type confirmation struct {
	// pipelinedUntil is set if a packet arrived before the CONNACK. Packets up to that time may precede the CONNACK too.
	pipelinedUntil time.Duration
	// awaitedUntil ends the wait of the QoS 2 deliveries, and is 0 before it begins.
	awaitedUntil time.Duration
	// connackBytes is outbox.writtenBytes after the CONNACK.
	connackBytes uint16
	isPending    bool
	// needsSubscribe is set if a session with subscriptions has ended. A publish is no evidence then: a library
	// can send its queued publishes before it passes the CONNACK to its program.
	needsSubscribe bool
	// hasReadConnack is set by a packet that followed the CONNACK, and hasHandledConnack by a SUBSCRIBE or by the end of that queue.
	hasReadConnack, hasHandledConnack bool
	// followsIdlePing is set by a PINGREQ whose PINGRESP follows the answers to all publishes, until the next packet.
	followsIdlePing bool
	// hasQoS2Delivery is set once such a delivery waits or is sent, and hasProbe once a PUBREL asks for a packet.
	hasQoS2Delivery, hasProbe bool
}

// recordConfirmingPacket takes each valid packet after the CONNECT.
func (c *connection) recordConfirmingPacket(packetType packet.Type) {
	state := &c.session.confirmation
	if !state.isPending {
		return
	}
	wasConfirmable := c.canConfirmSession()
	state.hasReadConnack = state.hasReadConnack || !c.mayPrecedeConnack(packetType)
	// A second PINGREQ in a row shows that the client has read all earlier answers, and has no more publishes queued.
	// A library that awaits an answer is still in its queue, whatever it sends.
	isPing, isAnswered := packetType == packet.TypePingreq, c.inbox.acks.Len() == 0 && c.inbox.pendingReleaseCount == 0
	hasLeftQueue := isPing && state.followsIdlePing || packetType == packet.TypeDisconnect && isAnswered || c.getAge() > maxQueuedPublishDuration
	state.hasHandledConnack = state.hasHandledConnack || packetType == packet.TypeSubscribe || state.hasReadConnack && hasLeftQueue
	state.followsIdlePing = isPing && isAnswered
	// A pending SUBSCRIBE has its own save.
	if !wasConfirmable && c.canConfirmSession() {
		c.saveSessionLazily()
	}
}

func (c *connection) mayPrecedeConnack(packetType packet.Type) bool {
	state := &c.session.confirmation
	isAnswer := packetType == packet.TypePuback || packetType == packet.TypePubrec || packetType == packet.TypePubcomp && state.hasProbe
	if isAnswer && c.outbox.writtenBytes > uint64(state.connackBytes) {
		return false
	}
	return c.server.clock.Now < state.pipelinedUntil || !c.hasConnackArrived()
}

func (c *connection) hasConnackArrived() bool {
	return uint64(c.Conn.CountUnacknowledgedBytes()) <= c.outbox.writtenBytes-uint64(c.session.confirmation.connackBytes)
}

// limitPipelinedInput follows each HandleData.
func (c *connection) limitPipelinedInput() {
	if state := &c.session.confirmation; state.pipelinedUntil == stream.Never && c.CanRead() {
		state.pipelinedUntil = c.server.clock.Now + pipelinedReadDelay
	}
}

// canConfirmSession waits for the client's requests, since a client that resumes does not repeat its SUBSCRIBE.
func (c *connection) canConfirmSession() bool {
	state := &c.session.confirmation
	return state.hasReadConnack && (state.hasHandledConnack || !state.needsSubscribe) && !c.hasPendingRequests()
}

// hasPendingRequests reports whether the session lacks the effect of a SUBSCRIBE or an UNSUBSCRIBE that has been read.
func (c *connection) hasPendingRequests() bool {
	if c.subscriptions.deferred.countEntries() > 0 {
		return true
	}
	q := c.requests
	return q != nil && (len(q.waiting) > 0 || q.pendingCount > 0 || slices.ContainsFunc(q.batch, func(next *request) bool { return !next.isDone() }))
}

// dropPendingRequests frees the requests of a closed connection, whose release can take as long as an outage.
func (c *connection) dropPendingRequests() {
	if !c.hasPendingRequests() {
		return
	}
	c.session.confirmation.hasReadConnack, c.session.confirmation.hasQoS2Delivery = false, false
	if q := c.requests; q != nil {
		q.waiting, q.batch, q.lookups, q.applied = nil, nil, nil, nil
	}
	if deferred := c.subscriptions.deferred; deferred != nil {
		*deferred = deferredRequests{}
	}
}

// awaitConfirmation reports whether a QoS 2 delivery must wait, because its save would not confirm the session.
// If so, resumeDeliveries follows.
func (c *connection) awaitConfirmation() (isWaiting bool) {
	s, state := c.server, &c.session.confirmation
	if !state.isPending {
		return false
	}
	state.hasQoS2Delivery = true
	c.updateConfirmation()
	// An unavailable shard, or a client that sends no SUBSCRIBE, can delay the confirmation beyond the retention window.
	isUnbounded := c.subscriptions.deferred.countEntries() > 0 || state.needsSubscribe && !state.hasHandledConnack
	if !state.isPending || isUnbounded || !c.isPersistent() {
		return false
	}
	if state.awaitedUntil == 0 {
		state.awaitedUntil = s.clock.Now + confirmationTimeout
		s.schedule(0, c.pollConfirmation)
	}
	return s.clock.Now < state.awaitedUntil
}

// pollConfirmation offers the waiting deliveries again until their wait ends.
func (c *connection) pollConfirmation() {
	state := &c.session.confirmation
	if c.IsClosed() {
		return
	}
	// A server has no PINGREQ, but a client answers a PUBREL even for an unknown identifier (MQTT 3.7.2.1).
	if state.needsSubscribe && !state.hasReadConnack && !state.hasProbe {
		state.hasProbe = true
		c.sendAnswer(&packet.Answer{Type: packet.TypePubrel, PacketID: c.outbox.drawPooledID()}, "", stream.Normal)
	}
	c.resumeDeliveries()
	if state.isPending && c.server.clock.Now < state.awaitedUntil {
		c.server.schedule(confirmationPollInterval, c.pollConfirmation)
	}
}

// updateConfirmation precedes each save.
func (c *connection) updateConfirmation() {
	state := &c.session.confirmation
	// Another Session Present = 0 would make the client take a repeated QoS 2 delivery for a new one. So the
	// CONNACK's arrival suffices then, unless the flag reports the end of a session.
	if state.isPending && state.hasQoS2Delivery && !state.needsSubscribe && c.hasConnackArrived() {
		state.hasReadConnack = true
	}
	if state.isPending && c.canConfirmSession() {
		state.isPending, state.needsSubscribe = false, false
	}
}

// optionReportedAbsent (extended) is a bit that MQTT reserves. It marks a subscription from Session Present = 0 until its next SUBSCRIBE.
const optionReportedAbsent packet.Options = 1 << 7
