package mqtt

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// A client may hold a QoS 2 message until its PUBREL. If the next connection does not repeat that message, as when it
// has expired, the PUBREL must still precede the topic's later messages. The message itself is not sent again:
// a client that never received it should not get it late.

// pubrelBytes is the size of a PUBREL without a reason.
const pubrelBytes = 4

// deliverySource orders a QoS 2 delivery among those of later connections.
type deliverySource struct {
	filterHash, topicHash uint64
	position              wire.Position
}

func (d *delivery) computeSource() *deliverySource {
	return &deliverySource{xxhash.Sum64String(d.subscription.filter), xxhash.Sum64(d.topic), d.position}
}

// reservation is an unreleased QoS 2 delivery of a previous connection.
type reservation struct {
	savedPacketID
	// subscription is nil if the session no longer has it.
	subscription *subscription
}

// listReservations follows reservePacketIDs. A record in the earlier format has no sources, and so gives none.
func (w *window) listReservations(stored *sessionRecord) (reservations []reservation) {
	var byFilterHash map[uint64]*subscription
	for _, saved := range stored.packetIDs {
		if saved.source == nil || w.reservedIDs[saved.key] != saved.packetID {
			continue
		}
		if byFilterHash == nil {
			byFilterHash = make(map[uint64]*subscription)
			for _, resumed := range stored.subscriptions {
				byFilterHash[xxhash.Sum64String(resumed.filter)] = resumed
			}
		}
		reservations = append(reservations, reservation{saved, byFilterHash[saved.source.filterHash]})
	}
	return reservations
}

// releasePassedReservations releases the deliveries of next's topic whose repetition would have preceded next.
// It returns false if that has to wait.
func (w *window) releasePassedReservations(next *delivery) bool {
	if w.exactlyOnce == nil || len(w.exactlyOnce.reservations) == 0 {
		return true
	}
	topicHash, isWaiting := xxhash.Sum64(next.topic), false
	w.exactlyOnce.reservations = slices.DeleteFunc(w.exactlyOnce.reservations, func(earlier reservation) bool {
		// Another subscription to the topic repeats its own copy.
		isComparable := earlier.subscription == next.subscription || earlier.subscription == nil ||
			earlier.subscription.isRemoved
		if isWaiting || earlier.source.topicHash != topicHash || !isComparable ||
			!earlier.source.position.Before(next.position) {
			return false
		}
		isWaiting = !w.releaseReservation(earlier.key)
		return !isWaiting
	})
	return !isWaiting
}

// releaseReservation sends the PUBREL of a delivery that is not repeated, if a previous connection sent it at QoS 2.
// It returns false while this connection has unreleased deliveries, which may be earlier ones of the topic.
func (w *window) releaseReservation(key deliveryKey) bool {
	packetID, found := w.reservedIDs[key]
	if !found || w.inFlight[packetID].stage == stageAwaitsPuback {
		return true
	}
	queue := w.ensureExactlyOnceQueue()
	if queue.heldCount+queue.unreleased.Len() > 0 || queue.pubrels.countQueued() > 0 {
		return false
	}
	delete(w.reservedIDs, key)
	// Later deliveries wait for the save too.
	queue.heldBytes += pubrelBytes
	w.releaseDelivery(packetID)
	w.session.requireSave(func() { w.freeHeldBytes(queue, pubrelBytes) })
	return true
}

// detachRemovedDeliveries gives the unreleased deliveries of removed subscriptions keys that no message has. A later
// subscription with the same filter would otherwise send its retained message as their repetition, which the client
// ignores.
func (w *window) detachRemovedDeliveries() {
	if w.exactlyOnce == nil {
		return
	}
	replaceKey := func(packetID uint16) deliveryKey {
		sent := w.inFlight[packetID]
		sent.key = deliveryKey(packetID)
		w.inFlight[packetID] = sent
		return sent.key
	}
	for packetID, sent := range w.inFlight {
		if sent.source != nil && sent.subscription != nil && sent.subscription.isRemoved {
			replaceKey(packetID)
		}
	}
	for index := range w.exactlyOnce.reservations {
		next := &w.exactlyOnce.reservations[index]
		if next.subscription != nil && next.subscription.isRemoved && w.reservedIDs[next.key] == next.packetID {
			delete(w.reservedIDs, next.key)
			next.key = replaceKey(next.packetID)
			w.reservedIDs[next.key] = next.packetID
		}
	}
}
