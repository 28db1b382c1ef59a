package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// Session Present = 0 is the only gap notice of a client without positions, and its CONNACK can be lost. So a client
// that asked to resume gets that flag again, until its packets confirm the new session:
//
//	The flag reports      The session is confirmed by
//	no earlier session    a SUBSCRIBE, or any packet that followed the CONNACK
//	an ended session      a packet that followed the CONNACK, and a SUBSCRIBE or the end of the client's queue
//
// Invariants:
//   - An unconfirmed session stores no subscription and no delivery, so Session Present = 0 means an empty session.
//   - A confirmed session stores each filter that was read before its confirmation, since a client that resumes does
//     not repeat its SUBSCRIBE. One without a cursor is stored as a pending entry (pending_entries.go).

// pipelinedReadDelay is the time in which the gateway reads what its socket received while the handshake paused it.
const pipelinedReadDelay = 20 * time.Millisecond

// maxQueuedPublishDuration is the assumed time in which a library sends the publishes that it has queued offline.
const maxQueuedPublishDuration = 15 * time.Minute

// confirmation is the evidence that a client has handled Session Present = 0.
type confirmation struct {
	// pipelinedUntil is set if a packet arrived before the CONNACK. Packets up to that time may precede the CONNACK too.
	pipelinedUntil time.Duration
	// entries were read before the confirmation, in this order. Each save removes those that have taken effect.
	entries []*entry
	// connackBytes is outbox.writtenBytes after the CONNACK.
	connackBytes uint16
	isPending    bool
	// needsSubscribe is set if a session with subscriptions has ended. A publish is no evidence then: a library
	// can send its queued publishes before it passes the CONNACK to its program.
	needsSubscribe bool
	// hasReadConnack is set by a packet that followed the CONNACK, and hasHandledConnack by a SUBSCRIBE or by the end
	// of that queue.
	hasReadConnack, hasHandledConnack bool
	// followsIdlePing is set by a PINGREQ whose PINGRESP follows the answers to all publishes, until the next packet.
	followsIdlePing bool
}

func (s *confirmation) hasEvidence() bool {
	if s.needsSubscribe {
		return s.hasReadConnack && s.hasHandledConnack
	}
	return s.hasReadConnack || s.hasHandledConnack
}

// recordConfirmingPacket takes each valid packet after the CONNECT.
func (c *connection) recordConfirmingPacket(packetType packet.Type) {
	state := &c.session.confirmation
	if !state.isPending {
		return
	}
	hadEvidence := state.hasEvidence()
	state.hasReadConnack = state.hasReadConnack || !c.mayPrecedeConnack(packetType)
	// A second PINGREQ in a row shows that the client has read all earlier answers, and has no more publishes queued.
	// A library that awaits an answer is still in its queue, whatever it sends.
	isPing, isAnswered := packetType == packet.TypePingreq, c.inbox.acks.Len() == 0 && c.inbox.pendingReleaseCount == 0
	hasLeftQueue := (isPing && state.followsIdlePing) || (packetType == packet.TypeDisconnect && isAnswered) ||
		c.getAge() > maxQueuedPublishDuration
	isSubscribe := packetType == packet.TypeSubscribe
	state.hasHandledConnack = state.hasHandledConnack || isSubscribe || (state.hasReadConnack && hasLeftQueue)
	state.followsIdlePing = isPing && isAnswered
	// A SUBSCRIBE has its own save.
	if !hadEvidence && state.hasEvidence() && !isSubscribe {
		c.saveSessionLazily()
	}
}

func (c *connection) mayPrecedeConnack(packetType packet.Type) bool {
	state := &c.session.confirmation
	bytesAfterConnack := c.outbox.writtenBytes - uint64(state.connackBytes)
	if (packetType == packet.TypePuback || packetType == packet.TypePubrec) && bytesAfterConnack > 0 {
		return false
	}
	hasConnackArrived := uint64(c.Conn.CountUnacknowledgedBytes()) <= bytesAfterConnack
	return c.server.clock.Now < state.pipelinedUntil || !hasConnackArrived
}

// limitPipelinedInput follows each HandleData.
func (c *connection) limitPipelinedInput() {
	if state := &c.session.confirmation; state.pipelinedUntil == stream.Never && c.CanRead() {
		state.pipelinedUntil = c.server.clock.Now + pipelinedReadDelay
	}
}

// updateConfirmation precedes each save.
func (c *connection) updateConfirmation() {
	state := &c.session.confirmation
	if state.entries = slices.DeleteFunc(state.entries, (*entry).hasTakenEffect); len(state.entries) == 0 {
		state.entries = nil
	}
	if state.isPending && state.hasEvidence() && c.canSaveEntries(state.entries) {
		state.isPending, state.needsSubscribe = false, false
	}
}

// dropPendingRequests frees the requests of a closed connection, whose release can take as long as an outage.
func (c *connection) dropPendingRequests() {
	c.updateConfirmation()
	if state := &c.session.confirmation; state.isPending && len(state.entries) > 0 {
		state.entries, state.hasReadConnack, state.hasHandledConnack = nil, false, false
	}
	if q := c.requests; q != nil {
		q.waiting, q.batch, q.lookups, q.applied = nil, nil, nil, nil
	}
	if deferred := c.subscriptions.deferred; deferred != nil {
		*deferred = deferredRequests{}
	}
}
