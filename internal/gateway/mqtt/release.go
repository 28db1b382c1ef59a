package mqtt

import (
	"math"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A client recognizes a repeated QoS 2 delivery by its packet identifier, from the PUBLISH until the PUBREL.
// A persistent session is therefore saved before each of the two: first with the identifier, so that another
// gateway repeats the message with it, and then with a cursor after the message, so that none repeats it.
// The deliveries of a connection share those saves.

// maxHeldBytes limits the deliveries that wait for a save, and minHeldBytes does while the gateway lacks memory.
// On overflow, messages wait behind their cursors.
const (
	maxHeldBytes = 256 << 10
	minHeldBytes = 2 << 10
)

// exactlyOnceWindowDivisor limits the unreleased deliveries to a quarter of the client's Receive Maximum.
// libmosquitto counts each repetition against that maximum too, and exits when it is exceeded.
const exactlyOnceWindowDivisor = 4

// exactlyOnceQueue is the state of a connection's QoS 2 deliveries.
type exactlyOnceQueue struct {
	// unreleased lists the deliveries from their PUBLISH until their release, in order.
	unreleased fifo.Queue[unreleasedDelivery]
	// held has the deliveries that wait for a save: those at QoS 2, and any other behind them.
	held      fifo.Queue[heldDelivery]
	heldBytes int
	// isBlocked is set once hasHoldCapacity has refused a delivery.
	isBlocked bool
	// heldCount counts those at QoS 2.
	heldCount int
	// heldAtQoS0 has the origins of those that inFlight lacks.
	heldAtQoS0 fifo.Queue[origin]
	pubrels    pubrelQueue
	// reservations are in the order of their deliveries. Some may have been repeated since.
	reservations []reservation
}

// heldDelivery is an encoded PUBLISH. payload and reference are results of acquireCopy.
type heldDelivery struct {
	header, payload []byte
	reference       *countedCopy
}

func (w *window) ensureExactlyOnceQueue() *exactlyOnceQueue {
	if w.exactlyOnce == nil {
		w.exactlyOnce = new(exactlyOnceQueue)
	}
	return w.exactlyOnce
}

// hasHoldCapacity reports whether another delivery can wait for a save. If not, resumeDeliveries follows.
func (w *window) hasHoldCapacity() bool {
	heldBytes := w.getHeldBytes()
	hasMemory := heldBytes < minHeldBytes || (heldBytes < maxHeldBytes && w.client.server.gateway.HasSpareBuffers(0))
	if hasMemory && (heldBytes == 0 || heldBytes < w.client.GetSendWindowBytes()) {
		return true
	}
	w.exactlyOnce.isBlocked = true
	return false
}

func (w *window) freeHeldBytes(queue *exactlyOnceQueue, byteCount int) {
	if queue.isBlocked {
		queue.isBlocked = false
		w.client.server.schedule(0, w.sink.resumeDeliveries)
	}
	queue.heldBytes -= byteCount
}

// isFull accepts a nil receiver.
func (q *exactlyOnceQueue) isFull(maxCount int) bool {
	return q != nil && q.heldCount+q.unreleased.Len() >= maxCount
}

type unreleasedDelivery struct {
	packetID uint16
	// order is that of the sentDelivery, and startBytes is client.writtenBytes before the PUBLISH.
	order, startBytes uint64
}

func (d *sentDelivery) isAnsweredBy(packetType packet.Type) bool {
	switch d.stage {
	case stageAwaitsPuback:
		return packetType == packet.TypePuback && d.subscription != nil
	case stageAwaitsPubrec:
		return packetType == packet.TypePubrec && d.subscription != nil
	default:
		return packetType == packet.TypePubcomp && d.stage == stageAwaitsPubcomp
	}
}

func (w *window) getHeldBytes() int {
	if w.exactlyOnce == nil {
		return 0
	}
	return w.exactlyOnce.heldBytes
}

// holdDelivery writes message after the next save.
func (w *window) holdDelivery(message *packet.Publish, source origin) {
	queue, qos := w.ensureExactlyOnceQueue(), message.QoS
	packetBytes := message.CountBytes(w.client.version)
	payload, reference := w.client.acquireCopy(message.Payload)
	queue.held.Push(heldDelivery{
		message.AppendWithoutPayload(make([]byte, 0, packetBytes-len(payload)), w.client.version), payload, reference,
	})
	held := unreleasedDelivery{packetID: message.PacketID, order: w.lastOrder}
	queue.heldBytes += packetBytes
	switch qos {
	case 0:
		queue.heldAtQoS0.Push(source)
	case 2:
		queue.heldCount++
	}
	w.session.requireSave(func() {
		if w.client.IsClosed() {
			return
		}
		w.freeHeldBytes(queue, packetBytes)
		switch qos {
		case 0:
			queue.heldAtQoS0.Pop()
			w.session.countCursorChange()
		case 2:
			queue.heldCount--
			held.startBytes = w.client.writtenBytes
			queue.unreleased.Push(held)
		}
		encoded := queue.held.Pop()
		w.client.FinishDelivery(append(w.client.BeginDelivery(len(encoded.header), len(encoded.payload)), encoded.header...),
			encoded.payload)
		w.client.releaseCopy(encoded.reference)
		w.recordWrite(packetBytes, qos, &source)
		w.client.FlushDeliveries()
		w.client.UpdateUsage()
	})
}

// releaseDeliveries releases the deliveries that have their PUBREC, in order. One that follows an
// unacknowledged QoS 1 delivery waits, because that keeps the saved cursor before both.
func (w *window) releaseDeliveries() {
	if w.exactlyOnce == nil || w.client.IsClosed() {
		return
	}
	var limitOrder uint64
	for unreleased := &w.exactlyOnce.unreleased; unreleased.Len() > 0; unreleased.Pop() {
		next := unreleased.Get(0)
		sent := w.inFlight[next.packetID]
		if sent.order != next.order {
			continue // The client has refused it.
		}
		if sent.stage != stageAwaitsRelease {
			return
		}
		if limitOrder == 0 {
			limitOrder = w.findFirstAwaitingPuback()
		}
		if next.order > limitOrder {
			return
		}
		// The PUBREC shows that the QoS 0 deliveries before it have arrived.
		w.completeTransit(next.startBytes)
		w.releaseDelivery(next.packetID)
	}
}

// findFirstAwaitingPuback returns the lowest order among the unacknowledged QoS 1 deliveries, or math.MaxUint64.
func (w *window) findFirstAwaitingPuback() uint64 {
	order := uint64(math.MaxUint64)
	for _, sent := range w.inFlight {
		if sent.isAnsweredBy(packet.TypePuback) {
			order = min(order, sent.order)
		}
	}
	return order
}

// releaseDelivery lets the saved cursor pass a delivery, and then sends its PUBREL.
func (w *window) releaseDelivery(packetID uint16) {
	sent := w.inFlight[packetID]
	w.sink.completeDelivery(sent.origin)
	if sent.source != nil {
		sent.key = deliveryKey(sent.source.topicHash)
	}
	sent.origin, sent.source, sent.stage = origin{}, nil, stageAwaitsPubcomp
	w.inFlight[packetID] = sent
	pubrels := &w.ensureExactlyOnceQueue().pubrels
	isDelayed := sent.repetitionCount > 0 || w.exactlyOnce.countDelayedPubrels() > 0
	if isDelayed {
		pubrels.savingCount++
	}
	w.session.requireSave(func() {
		if isDelayed {
			pubrels.savingCount--
		}
		w.queuePubrel(queuedPubrel{packetID, sent.order, sent.key})
	})
}

// repeatReleases follows the CONNACK of a resumed session.
func (w *window) repeatReleases() {
	for _, saved := range w.listPacketIDs() {
		if saved.stage == stageAwaitsPubcomp {
			w.queuePubrel(queuedPubrel{saved.packetID, w.inFlight[saved.packetID].order, saved.key})
		}
	}
}
