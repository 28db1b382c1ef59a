package mqtt

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A repeated delivery must have its original packet identifier (MQTT-4.4.0-1), and a late PUBACK of the
// previous connection must not match another message.
//
// A session's first topics each own a range of identifiers, which the sequence number indexes, so any
// gateway derives the same one. All other deliveries draw from a pool, and each save lists the ones in
// flight. Only a pooled delivery after the last save of a dead gateway is repeated with a new identifier.
const (
	// The pool is 1 to pooledIDCount, and the ranges follow it.
	pooledIDCount = 1<<15 - 1
	idRangeCount  = 4
	idRangeSize   = 1 << 13
	// unsavedIDCount is how many pooled identifiers a dead gateway is assumed to have used after its last save.
	unsavedIDCount = 10_000
	// maxReservedIDCount keeps a part of the pool free.
	maxReservedIDCount = 2 * maxInFlightCount
	// reservationLifetime frees the identifiers of messages that are never repeated, such as expired ones.
	reservationLifetime = time.Minute
)

// sentDelivery awaits its PUBACK. Without a subscription, it reserves the identifier of a previous connection's delivery.
type sentDelivery struct {
	origin
	key deliveryKey
}

// deliveryKey names a delivery across connections.
type deliveryKey uint64

// savedPacketID is a delivery in flight at a save.
type savedPacketID struct {
	key      deliveryKey
	packetID uint16
}

func (d *delivery) computeKey() deliveryKey {
	const oddMultiplier = 0x9e3779b97f4a7c15
	key := xxhash.Sum64String(d.subscription.filter)
	for _, field := range [...]uint64{xxhash.Sum64(d.topic), d.position.Epoch, d.position.Sequence, uint64(d.kind)} {
		key = bits.RotateLeft64(key*oddMultiplier, 31) ^ field
	}
	return deliveryKey(key)
}

func getIDRangeBit(idBase uint16) uint8 {
	if idBase == 0 {
		return 0
	}
	return 1 << ((idBase - pooledIDCount - 1) / idRangeSize)
}

// drawIDBase returns 0 if no range is free. The random start separates the topics that own a range in turn.
func (c *connection) drawIDBase() uint16 {
	index := bits.TrailingZeros8(^c.subscriptions.usedIDRanges)
	if index >= idRangeCount {
		return 0
	}
	return uint16(pooledIDCount + 1 + index*idRangeSize + c.server.random.IntN(idRangeSize))
}

// addInFlight returns the packet identifier of a QoS 1 delivery, and whether an earlier connection sent it.
func (o *outbox) addInFlight(next *delivery) (packetID uint16, isRepeated bool) {
	key := next.computeKey()
	if packetID, isRepeated = o.reservedIDs[key]; isRepeated {
		delete(o.reservedIDs, key)
	} else {
		if base := next.subscription.idBase; base != 0 && next.kind == kindLive {
			packetID = base&^(idRangeSize-1) | (base+uint16(next.position.Sequence))&(idRangeSize-1)
		}
		for packetID == 0 || o.isInFlight(packetID) {
			o.lastPooledID = o.lastPooledID%pooledIDCount + 1
			packetID = o.lastPooledID
		}
	}
	if o.inFlight == nil {
		o.inFlight = make(map[uint16]sentDelivery)
	}
	o.inFlight[packetID] = sentDelivery{next.origin, key}
	return packetID, isRepeated
}

func (o *outbox) isInFlight(packetID uint16) bool {
	_, found := o.inFlight[packetID]
	return found
}

func (o *outbox) listPacketIDs() (saved []savedPacketID) {
	for packetID, sent := range o.inFlight {
		saved = append(saved, savedPacketID{sent.key, packetID})
	}
	slices.SortFunc(saved, func(a, b savedPacketID) int { return cmp.Compare(a.packetID, b.packetID) })
	return saved
}

// reservePacketIDs continues the identifiers of a stored session.
func (o *outbox) reservePacketIDs(now time.Duration, stored *sessionRecord) {
	if o.lastPooledID = stored.lastPooledID; stored.owner != 0 {
		o.lastPooledID = (o.lastPooledID + unsavedIDCount) % pooledIDCount
	}
	if len(stored.packetIDs) == 0 {
		return
	}
	o.inFlight, o.reservedIDs = make(map[uint16]sentDelivery), make(map[deliveryKey]uint16)
	o.reservedUntil = now + reservationLifetime
	for _, saved := range stored.packetIDs[:min(len(stored.packetIDs), maxReservedIDCount)] {
		// A filter's gap notices are all equal, so only one keeps its identifier.
		if _, found := o.reservedIDs[saved.key]; !found {
			o.inFlight[saved.packetID], o.reservedIDs[saved.key] = sentDelivery{key: saved.key}, saved.packetID
		}
	}
}

// trimInFlight runs periodically. It frees old reservations, and the memory of an empty map.
func (o *outbox) trimInFlight(now time.Duration) {
	if now >= o.reservedUntil && !o.isBlocked && !o.hasBacklog() {
		for _, packetID := range o.reservedIDs {
			delete(o.inFlight, packetID)
		}
		o.reservedIDs = nil
	}
	if len(o.inFlight) == 0 {
		o.inFlight = nil
	}
}
