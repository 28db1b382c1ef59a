package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/peer/health"
)

const (
	// maxInFlightCount limits unacknowledged deliveries if the client's Receive Maximum does not.
	maxInFlightCount = 4096
	// reasonTooLarge is the reason of the notice for a message above the client's Maximum Packet Size.
	reasonTooLarge = "too_large"
)

// windowSink is the sender of a window's deliveries.
type windowSink interface {
	// completeDelivery follows a PUBACK, the release at QoS 2, or the end of the transit at QoS 0.
	completeDelivery(completed origin)
	// resumeDeliveries follows the end of a wait that no packet of the client ends.
	resumeDeliveries()
	// hasWaitingMessages reports whether any message waits for the client to have room.
	hasWaitingMessages() bool
}

// window writes a connection's deliveries, and tracks each one until the client has it. It keeps no sent message: after
// a reconnect, the session's cursors lead to the unacknowledged ones again.
//
// Invariants:
//   - Deliveries are written in the order of the calls of write. One that waits for a save holds back the later ones.
//   - The deliveries in flight, without the reserved ones, are at most the client's Receive Maximum.
//   - A delivery that a previous connection's record lists keeps its packet identifier (packet_id.go).
//   - A persistent session is saved before the PUBLISH and before the PUBREL of each QoS 2 delivery (release.go).
type window struct {
	client  *client
	session *session
	// inFlight is indexed by packet identifier. It includes reservedIDs, which have not been repeated yet.
	inFlight    map[uint16]sentDelivery
	reservedIDs map[deliveryKey]uint16
	lastOrder   uint64
	// transit is nil unless QoS 0 deliveries were written since the last save.
	transit *transit
	// exactlyOnce is nil unless the connection has had QoS 2 deliveries lately.
	exactlyOnce *exactlyOnceQueue
	pool        packetIDPool
	// usedIDRanges has a bit for each range of packet identifiers that has an owner.
	usedIDRanges uint8
	// isInFlightMapSmall is set while inFlight has come from spareMaps and has not grown.
	isInFlightMapSmall bool
	// lacksFinalSave means that the previous connection may have sent deliveries that its record does not list.
	lacksFinalSave bool
	// isSentUntilEstimated means that an earlier connection may have exceeded sentUntilUnixMicro.
	isSentUntilEstimated bool
	// isSavingLead is set until the record has timestampLeadMicro.
	isSavingLead bool
	// hasEarlySave is set while a save is scheduled for a short-lived message (early_save.go).
	hasEarlySave bool
	// sentUntilUnixMicro bounds the timestamps of the messages that the session has sent at QoS 1.
	sentUntilUnixMicro int64
	// timestampLeadMicro bounds how far those of this connection are ahead of the cluster time (duplicate_flag.go).
	timestampLeadMicro int64
	reservedUntil      time.Duration
	sink               windowSink
}

// resume continues the deliveries of a stored session.
func (w *window) resume(stored *sessionRecord) {
	w.sentUntilUnixMicro, w.isSentUntilEstimated = w.client.server.computeSentUntil(stored)
	w.lacksFinalSave = stored.owner != 0
	w.reservePacketIDs(w.client.server.clock.Now, stored)
}

// getExactlyOnceWindow returns the client's limit of unreleased deliveries.
func (w *window) getExactlyOnceWindow() int {
	return max(int(w.client.receiveMaximum)/exactlyOnceWindowDivisor, 1)
}

// countFreeSlots returns the unused part of the client's Receive Maximum.
func (w *window) countFreeSlots() int {
	return int(w.client.receiveMaximum) - len(w.inFlight) + len(w.reservedIDs)
}

func (w *window) isFull() bool {
	return w.countFreeSlots() <= 0 || w.exactlyOnce.isFull(w.getExactlyOnceWindow()-w.exactlyOnce.countDelayedPubrels())
}

// hasCapacity reports whether another delivery can wait for a save or for TCP. If not, resumeDeliveries follows.
func (w *window) hasCapacity() bool { return w.hasHoldCapacity() && w.hasTransitCapacity() }

// admitDelivery reports whether the session's record permits sending next at qos now. If not, resumeDeliveries follows.
func (w *window) admitDelivery(next *delivery, qos uint8, unixMicro int64) bool {
	if w.isStoppingDeliveries(qos) || !w.releasePassedReservations(next) {
		return false
	}
	return (qos != 2 || w.hasDeliverySlot(next)) && (qos != 1 || !w.awaitsTimestampLead(next, unixMicro))
}

// isStoppingDeliveries reports whether a move starts no further delivery at qos.
func (w *window) isStoppingDeliveries(qos uint8) bool {
	if w.client.move == moveNotStarted {
		return false
	}
	isDraining := w.client.server.gateway.Health.GetStatus().State == health.Draining
	return qos == 2 || (isDraining && (qos == 1 || w.session.isPersistent()))
}

// hasDeliverySlot reports whether the record has space for a QoS 2 delivery. If not, resumeDeliveries follows.
func (w *window) hasDeliverySlot(next *delivery) bool {
	return !w.session.isPersistent() || len(w.inFlight) < int(w.session.capacity.windowCount) ||
		!w.exactlyOnce.isFull(1) || w.isReservedAtQoS2(next)
}

// write sends message, the packet of next with packetBytes, and gives it an identifier unless its QoS is 0.
func (w *window) write(message *packet.Publish, packetBytes int, next *delivery, unixMicro int64) {
	c := w.client
	if message.QoS > 0 {
		message.PacketID, message.Duplicate = w.addInFlight(next, message.QoS, &c.server.spareMaps)
		w.updateCrashReset()
		message.Duplicate = message.Duplicate || w.mayHaveBeenSent(next, unixMicro)
		w.sentUntilUnixMicro = max(w.sentUntilUnixMicro, unixMicro)
	}
	if c.aliasMaximum > 0 && packetBytes+aliasPropertyBytes <= int(c.maxPacketBytes) {
		c.applyAlias(message)
		c.server.properties, packetBytes = message.Properties, message.CountBytes(c.version)
	}
	if message.QoS == 2 || w.getHeldBytes() > 0 {
		w.holdDelivery(message, next.origin)
		return
	}
	buffer := c.BeginDelivery(packetBytes-len(message.Payload), len(message.Payload))
	c.FinishDelivery(message.AppendWithoutPayload(buffer, c.version), message.Payload)
	w.recordWrite(packetBytes, message.QoS, &next.origin)
	if w.isFull() {
		c.FlushDeliveries()
	}
}

// recordWrite follows the write of a delivery.
func (w *window) recordWrite(packetBytes int, qos uint8, sent *origin) {
	w.client.writtenBytes += uint64(packetBytes)
	if qos == 0 {
		w.addInTransit(sent)
	}
}

// acknowledge takes the answer to sent, the delivery with packetID, and reports whether it was the last one.
func (w *window) acknowledge(packetID uint16, sent *sentDelivery, reason packet.Reason) (isComplete bool) {
	switch {
	case sent.stage == stageAwaitsPubrec && !reason.IsFailure():
		sent.stage = stageAwaitsRelease
		w.inFlight[packetID] = *sent
		return false
	case sent.stage == stageAwaitsPubcomp && sent.repetitionCount > 0:
		w.repeatPubrel(packetID, sent)
		return false
	}
	delete(w.inFlight, packetID)
	w.releaseInFlightMap()
	w.updateCrashReset()
	return true
}

func (w *window) areDeliveriesComplete() bool {
	w.confirmTransit()
	return !w.awaitsAnswers() && !w.transit.hasDeliveries()
}

// awaitsAnswers excludes the deliveries of shared subscriptions, whose handover has had its own wait.
func (w *window) awaitsAnswers() bool {
	for _, sent := range w.inFlight {
		if sent.awaitsAnswer() {
			return true
		}
	}
	return false
}

func (d *sentDelivery) awaitsAnswer() bool {
	return d.stage != stageAwaitsPuback || (d.subscription != nil && d.kind != kindShared)
}

// updateCrashReset chooses how the kernel ends a TLS connection if this process dies. libmosquitto stops for good at an
// end without close_notify, and reconnects after a reset. Paho Python stops at a write that fails, as its first one
// would after a reset. So only a subscriber that has not published is reset, while it owes no answer.
func (w *window) updateCrashReset() {
	stream.SetResetOnCrash(w.client.Conn, !w.client.hasPublished && len(w.inFlight) == len(w.reservedIDs))
}

const (
	// maxSmallMapEntryCount is the capacity of a map's first allocation, which is about 600 bytes.
	maxSmallMapEntryCount = 8
	// maxSpareMapCount covers a hot topic's message to all phones of a gateway. Further maps become garbage.
	maxSpareMapCount = 16 << 10
)

// spareMaps holds empty maps for outbox.inFlight. A phone has a delivery in flight for one round trip at a
// time, so a map of its own would be idle memory, a cache miss per delivery, or garbage.
type spareMaps []map[uint16]sentDelivery

func (s *spareMaps) takeMap() map[uint16]sentDelivery {
	last := len(*s) - 1
	if last < 0 {
		return make(map[uint16]sentDelivery)
	}
	taken := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return taken
}

// releaseInFlightMap makes outbox.inFlight a spare if it is empty. A map that has grown stays until trimInFlight.
func (w *window) releaseInFlightMap() {
	spares := &w.client.server.spareMaps
	if len(w.inFlight) > 0 || !w.isInFlightMapSmall || w.getHeldBytes() > 0 || len(*spares) == maxSpareMapCount {
		return
	}
	*spares = append(*spares, w.inFlight)
	w.inFlight, w.isInFlightMapSmall = nil, false
}
