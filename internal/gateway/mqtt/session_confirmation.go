package mqtt

import (
	"slices"
	"time"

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

// maxQueuedPublishDuration is the assumed time in which a library sends the publishes that it has queued offline.
const maxQueuedPublishDuration = 15 * time.Minute

type confirmationState uint8

const (
	confirmationDone confirmationState = iota
	// confirmationAwaitsPacket reports no earlier session.
	confirmationAwaitsPacket
	// confirmationAwaitsSubscribe reports an ended session with subscriptions. A publish is no evidence then: a library
	// can send its queued publishes before it passes the CONNACK to its program.
	confirmationAwaitsSubscribe
	// confirmationLeftToSuccessor is a connection without an expiry, which ends the session that it resumes.
	confirmationLeftToSuccessor
)

// confirmation is the evidence that a client has handled Session Present = 0.
type confirmation struct {
	// entries were read before the confirmation, in this order. Each save removes those that have taken effect.
	entries []*entry
	// connackBytes is client.writtenBytes after the CONNACK.
	connackBytes uint16
	state        confirmationState
	// hasReadConnack is set by a packet that followed the CONNACK, and hasHandledConnack by a SUBSCRIBE or by the end
	// of the client's queue.
	hasReadConnack, hasHandledConnack bool
	// followsIdlePing is set by a PINGREQ whose PINGRESP follows the answers to all publishes, until the next packet.
	followsIdlePing bool
}

func (s *confirmation) isPending() bool {
	return s.state == confirmationAwaitsPacket || s.state == confirmationAwaitsSubscribe
}

func (s *confirmation) needsSubscribe() bool { return s.state >= confirmationAwaitsSubscribe }

func (s *confirmation) hasEvidence() bool {
	if s.needsSubscribe() {
		return s.hasReadConnack && s.hasHandledConnack
	}
	return s.hasReadConnack || s.hasHandledConnack
}

// recordConfirmingPacket takes each valid packet while the confirmation is pending. isAnswered means that no
// PUBLISH or PUBREL awaits its answer.
func (s *session) recordConfirmingPacket(packetType packet.Type, mayBePipelined, isAnswered bool) {
	state := &s.confirmation
	hadEvidence := state.hasEvidence()
	// A client also sends a DISCONNECT to abort its handshake, with the CONNACK in transit or unread. So it marks the
	// end of the queue only if an earlier packet followed the CONNACK.
	isFinalDisconnect := packetType == packet.TypeDisconnect && isAnswered && state.hasReadConnack
	state.hasReadConnack = state.hasReadConnack || !s.mayPrecedeConnack(packetType, mayBePipelined)
	// A second PINGREQ in a row shows that the client has read all earlier answers, and has no more publishes queued.
	// A library that awaits an answer is still in its queue, whatever it sends.
	isPing := packetType == packet.TypePingreq
	hasLeftQueue := (isPing && state.followsIdlePing) || isFinalDisconnect ||
		s.client.getAge() > maxQueuedPublishDuration
	isSubscribe := packetType == packet.TypeSubscribe
	state.hasHandledConnack = state.hasHandledConnack || isSubscribe || (state.hasReadConnack && hasLeftQueue)
	state.followsIdlePing = isPing && isAnswered
	// A SUBSCRIBE has its own save.
	if !hadEvidence && state.hasEvidence() && !isSubscribe {
		s.saveLazily()
	}
}

func (s *session) mayPrecedeConnack(packetType packet.Type, mayBePipelined bool) bool {
	state := &s.confirmation
	bytesAfterConnack := s.client.writtenBytes - uint64(state.connackBytes)
	if (packetType == packet.TypePuback || packetType == packet.TypePubrec) && bytesAfterConnack > 0 {
		return false
	}
	hasConnackArrived := uint64(s.client.Conn.CountUnacknowledgedBytes()) <= bytesAfterConnack
	return mayBePipelined || !hasConnackArrived
}

// updateConfirmation precedes each save.
func (s *session) updateConfirmation() {
	state := &s.confirmation
	if state.entries = slices.DeleteFunc(state.entries, (*entry).hasTakenEffect); len(state.entries) == 0 {
		state.entries = nil
	}
	if state.isPending() && state.hasEvidence() && s.canSaveEntries(state.entries) {
		state.state = confirmationDone
	}
}

// dropUnconfirmedEntries follows the close, since the release can take as long as an outage.
func (s *session) dropUnconfirmedEntries() {
	s.updateConfirmation()
	if state := &s.confirmation; state.isPending() && len(state.entries) > 0 {
		state.entries, state.hasReadConnack, state.hasHandledConnack = nil, false, false
	}
}

func (s *session) canSaveEntries(entries []*entry) bool {
	byteCount := 0
	for _, next := range entries {
		byteCount += savedEntryBytes + len(next.Text)
	}
	return byteCount <= maxPendingEntryBytes
}
