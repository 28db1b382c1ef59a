package mqtt

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// A repeated delivery must have its original packet identifier (MQTT-4.4.0-1), and a late PUBACK of the
// previous connection must not match another message.
//
// A session's first topics each own a range of identifiers, which the sequence number indexes, so any
// gateway derives the same one. All other deliveries draw from a pool, and each save lists the ones in
// flight. Only a pooled QoS 1 delivery after the last save of a dead gateway is repeated with a new identifier.
//
// So is each delivery of a shared subscription: the late PUBACK of a failed call must not acknowledge the repetition,
// and the retry request before it may be lost. The earlier identifier stays reserved, under a key that no message has.
const (
	// The ranges follow the pool.
	idRangeCount = 4
	idRangeSize  = 1 << 13
	// maxReservedIDCount keeps a part of the pool free.
	maxReservedIDCount = 2 * maxInFlightCount
	// maxRepetitionCount is libmosquitto's Receive Maximum, which limits its copies of a delivery.
	maxRepetitionCount = 20
	// maxCopyCount limits the unreleased copies of a retained message, one for each SUBSCRIBE, that keep their
	// identifiers. Their keys differ by copyKeyStride, since the lowest bits of a key have the deliveryKind.
	maxCopyCount  = 8
	copyKeyStride = 1 << 8
	// reservationLifetime frees the identifiers of messages that are never repeated, such as expired ones.
	reservationLifetime = time.Minute
)

// deliveryStage is the progress of a delivery in flight. Session records contain its values.
type deliveryStage uint8

const (
	stageAwaitsPuback deliveryStage = iota
	stageAwaitsPubrec
	// stageAwaitsRelease follows the PUBREC. The next connection still repeats the PUBLISH.
	stageAwaitsRelease
	// stageAwaitsPubcomp no longer holds the cursor back. The next connection repeats the PUBREL.
	stageAwaitsPubcomp
)

// sentDelivery is a delivery in flight. It has no subscription at stageAwaitsPubcomp, and while it
// reserves the identifier of a previous connection's delivery.
type sentDelivery struct {
	origin
	key deliveryKey
	// order increases with each delivery of the connection.
	order uint64
	// unixMicro is the message's timestamp.
	unixMicro int64
	stage     deliveryStage
	// repetitionCount is the number of later connections that may have sent the PUBLISH of a QoS 2 delivery again.
	repetitionCount uint8
	// precedesSubscribe means that a SUBSCRIBE has asked for the retained messages since this QoS 2 delivery was sent.
	precedesSubscribe bool
	// answerCount is that of memberLimits at the PUBLISH.
	answerCount uint8
	// source is set at QoS 2 until the release.
	source *deliverySource
}

// deliveryKey names a delivery across connections. From its release on, it names only the topic.
type deliveryKey uint64

// savedPacketID is a delivery in flight at a save.
type savedPacketID struct {
	key      deliveryKey
	packetID uint16
	stage    deliveryStage
	// repetitionCount, precedesSubscribe and source, which may be nil, are extended.
	repetitionCount   uint8
	precedesSubscribe bool
	source            *deliverySource
}

// These are the sizes in a session record of a savedPacketID, and of its source.
const (
	savedPacketIDBytes = 8 + 2 + 3
	savedSourceBytes   = 8 + 8 + 16
)

func (p savedPacketID) countBytes() int {
	if p.source == nil {
		return savedPacketIDBytes
	}
	return savedPacketIDBytes + savedSourceBytes
}

func (d *delivery) computeKey() deliveryKey {
	const oddMultiplier = 0x9e3779b97f4a7c15
	key := xxhash.Sum64String(d.subscription.filter)
	for _, field := range [...]uint64{xxhash.Sum64(d.topic), d.position.Epoch, d.position.Sequence, uint64(d.kind)} {
		key = bits.RotateLeft64(key*oddMultiplier, 31) ^ field
	}
	return deliveryKey(key)
}

// findKey returns the key of the first reserved copy of a retained message, or else the result of computeKey.
func (w *window) findKey(next *delivery) deliveryKey {
	key := next.computeKey()
	if next.kind == kindRetained && len(w.reservedIDs) > 0 {
		for offset := range deliveryKey(maxCopyCount) {
			if _, found := w.reservedIDs[key+offset*copyKeyStride]; found {
				return key + offset*copyKeyStride
			}
		}
	}
	return key
}

func getIDRangeBit(idBase uint16) uint8 {
	if idBase == 0 {
		return 0
	}
	return 1 << ((idBase - pooledIDCount - 1) / idRangeSize)
}

// addInFlight returns the packet identifier of a delivery at QoS 1 or 2, and whether an earlier connection sent it.
func (w *window) addInFlight(next *delivery, qos uint8, spares *spareMaps) (packetID uint16, isRepeated bool) {
	key := w.findKey(next)
	// A record of an earlier release has the message's key for a shared delivery too.
	if next.kind != kindShared {
		packetID, isRepeated = w.reservedIDs[key]
	}
	if isRepeated {
		if w.inFlight[packetID].subscription != nil {
			invariant.Panicf("reserved packetID=%d belongs to another delivery", packetID)
		}
		delete(w.reservedIDs, key)
	} else {
		if base := next.subscription.idBase; base != 0 && next.kind == kindLive && qos == 1 {
			packetID = base&^(idRangeSize-1) | (base+uint16(next.position.Sequence))&(idRangeSize-1)
		}
		if packetID == 0 || w.isInFlight(packetID) {
			packetID = w.drawPooledID()
		}
		if next.kind == kindShared {
			key = deliveryKey(packetID)
		}
	}
	if w.inFlight == nil {
		w.inFlight, w.isInFlightMapSmall = spares.takeMap(), true
	}
	w.isInFlightMapSmall = w.isInFlightMapSmall && len(w.inFlight) < maxSmallMapEntryCount
	w.lastOrder++
	sent := sentDelivery{origin: next.origin, key: key, order: w.lastOrder, stage: stageAwaitsPuback}
	sent.unixMicro, sent.answerCount = wire.ReadTimestamp(next.content), w.client.memberLimits.answerCount
	if qos == 2 {
		sent.stage, sent.source = stageAwaitsPubrec, next.computeSource()
		if isRepeated {
			sent.repetitionCount = min(w.inFlight[packetID].repetitionCount+1, maxRepetitionCount)
			sent.precedesSubscribe = w.inFlight[packetID].precedesSubscribe
		}
	}
	w.inFlight[packetID] = sent
	return packetID, isRepeated
}

// isReservedAtQoS2 reports whether a previous connection sent the delivery at QoS 2 and did not release it.
func (w *window) isReservedAtQoS2(next *delivery) bool { return w.findReservedQoS(next) == 2 }

// findReservedQoS returns the QoS at which a previous connection sent the delivery, or 0 if it has no reservation.
func (w *window) findReservedQoS(next *delivery) uint8 {
	if len(w.reservedIDs) == 0 {
		return 0
	}
	switch packetID, found := w.reservedIDs[w.findKey(next)]; {
	case !found:
		return 0
	case w.inFlight[packetID].stage == stageAwaitsPuback:
		return 1
	}
	return 2
}

func (w *window) isInFlight(packetID uint16) bool {
	_, found := w.inFlight[packetID]
	return found
}

// listPacketIDs returns the deliveries in flight, in the order in which they were sent.
func (w *window) listPacketIDs() (saved []savedPacketID) {
	for packetID, sent := range w.inFlight {
		saved = append(saved, savedPacketID{
			sent.key, packetID, sent.stage, sent.repetitionCount, sent.precedesSubscribe, sent.source,
		})
	}
	slices.SortFunc(saved, func(a, b savedPacketID) int {
		return cmp.Compare(w.inFlight[a.packetID].order, w.inFlight[b.packetID].order)
	})
	return saved
}

// reservePacketIDs continues the identifiers of a stored session.
func (w *window) reservePacketIDs(now time.Duration, stored *sessionRecord) {
	if len(stored.packetIDs) == 0 {
		return
	}
	w.inFlight, w.reservedIDs = make(map[uint16]sentDelivery), make(map[deliveryKey]uint16)
	w.reservedUntil, w.isInFlightMapSmall = now+reservationLifetime, false
	// If there are too many, the oldest are the least likely to be repeated.
	for index := range stored.packetIDs {
		saved := &stored.packetIDs[index]
		// A copy for a later SUBSCRIBE has the key of the earlier one.
		for range maxCopyCount - 1 {
			if saved.source != nil && w.inFlight[w.reservedIDs[saved.key]].precedesSubscribe {
				saved.key += copyKeyStride
			}
		}
		w.lastOrder++
		restored := sentDelivery{
			key: saved.key, order: w.lastOrder, stage: saved.stage, repetitionCount: saved.repetitionCount,
			precedesSubscribe: saved.precedesSubscribe, source: saved.source,
		}
		// A filter's gap notices are all equal, so only one keeps its identifier.
		_, isReserved := w.reservedIDs[saved.key]
		switch {
		case saved.stage != stageAwaitsPubcomp && !isReserved && index >= len(stored.packetIDs)-maxReservedIDCount:
			w.reservedIDs[saved.key] = saved.packetID
		case saved.stage == stageAwaitsPuback:
			continue
		default:
			restored.stage = stageAwaitsPubcomp
		}
		w.inFlight[saved.packetID] = restored
	}
	if reservations := w.listReservations(stored); reservations != nil {
		w.ensureExactlyOnceQueue().reservations = reservations
	}
}

// trimInFlight runs periodically. It frees old reservations, and the memory of an empty map.
func (w *window) trimInFlight() {
	now := w.client.server.clock.Now
	switch {
	case len(w.reservedIDs) == 0:
		w.reservedIDs = nil
		if w.exactlyOnce != nil {
			w.exactlyOnce.reservations = nil
		}
	case w.mayRepetitionsFollow():
		w.reservedUntil = now + reservationLifetime
	case now >= w.reservedUntil:
		w.freeReservations()
	}
	if len(w.inFlight) == 0 && w.getHeldBytes() == 0 {
		w.inFlight, w.exactlyOnce = nil, nil
	}
}

// freeReservations releases the identifiers of QoS 2 at the client too, which would otherwise take the next
// message with such an identifier for a repetition.
func (w *window) freeReservations() {
	for _, saved := range w.listPacketIDs() {
		switch {
		case w.reservedIDs[saved.key] != saved.packetID:
		case saved.stage == stageAwaitsPuback:
			delete(w.inFlight, saved.packetID)
		default:
			w.releaseDelivery(saved.packetID)
		}
	}
	w.reservedIDs = nil
}
