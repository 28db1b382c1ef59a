package mqtt

import (
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/peer/health"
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

// completionTimeout limits a drain's wait for deliveries in flight. It is half of the time that a moving client has.
const completionTimeout = time.Second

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
	// pubrels lists the released deliveries that are saved and have yet to get their last PUBREL, in order.
	// The first one awaits the PUBCOMP of an earlier PUBREL.
	pubrels fifo.Queue[queuedPubrel]
	// savingPubrelCount counts the released deliveries that will wait in pubrels after their save.
	savingPubrelCount int
	// reservations are in the order of their deliveries. Some may have been repeated since.
	reservations []reservation
}

// heldDelivery is an encoded PUBLISH. payload and reference are results of acquireCopy.
type heldDelivery struct {
	header, payload []byte
	reference       *countedCopy
}

func (o *outbox) ensureExactlyOnceQueue() *exactlyOnceQueue {
	if o.exactlyOnce == nil {
		o.exactlyOnce = new(exactlyOnceQueue)
	}
	return o.exactlyOnce
}

// hasHoldCapacity reports whether another delivery can wait for a save. If not, resumeDeliveries follows.
func (c *connection) hasHoldCapacity() bool {
	heldBytes := c.outbox.getHeldBytes()
	if heldBytes < minHeldBytes || heldBytes < maxHeldBytes && c.server.gateway.HasSpareBuffers(0) {
		return true
	}
	c.outbox.exactlyOnce.isBlocked = true
	return false
}

func (c *connection) freeHeldBytes(queue *exactlyOnceQueue, byteCount int) {
	if queue.isBlocked {
		queue.isBlocked = false
		c.server.schedule(0, c.resumeDeliveries)
	}
	queue.heldBytes -= byteCount
}

// isFull accepts a nil receiver.
func (q *exactlyOnceQueue) isFull(maxCount int) bool {
	return q != nil && q.heldCount+q.unreleased.Len() >= maxCount
}

// countDelayedPubrels returns the released deliveries whose last PUBREL a new PUBLISH would overtake. It accepts a nil
// receiver.
func (q *exactlyOnceQueue) countDelayedPubrels() int {
	if q == nil {
		return 0
	}
	return q.savingPubrelCount + q.pubrels.Len()
}

type unreleasedDelivery struct {
	packetID uint16
	// order is that of the sentDelivery, and startBytes is outbox.writtenBytes before the PUBLISH.
	order, startBytes uint64
}

// queuedPubrel has the order of its sentDelivery.
type queuedPubrel struct {
	packetID uint16
	order    uint64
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

func (o *outbox) getHeldBytes() int {
	if o.exactlyOnce == nil {
		return 0
	}
	return o.exactlyOnce.heldBytes
}

// holdDelivery writes message after the next save.
func (c *connection) holdDelivery(message *packet.Publish, source origin) {
	o := &c.outbox
	queue, qos := o.ensureExactlyOnceQueue(), message.QoS
	packetBytes := message.CountBytes(c.version)
	payload, reference := c.acquireCopy(message.Payload)
	queue.held.Push(heldDelivery{message.AppendWithoutPayload(make([]byte, 0, packetBytes-len(payload)), c.version), payload, reference})
	held := unreleasedDelivery{packetID: message.PacketID, order: o.lastOrder}
	queue.heldBytes += packetBytes
	switch qos {
	case 0:
		queue.heldAtQoS0.Push(source)
	case 2:
		queue.heldCount++
	}
	c.requireSavedSession(func() {
		if c.IsClosed() {
			return
		}
		c.freeHeldBytes(queue, packetBytes)
		switch qos {
		case 0:
			queue.heldAtQoS0.Pop()
			c.countCursorChange()
		case 2:
			queue.heldCount--
			held.startBytes = o.writtenBytes
			queue.unreleased.Push(held)
		}
		encoded := queue.held.Pop()
		c.FinishDelivery(append(c.BeginDelivery(len(encoded.header), len(encoded.payload)), encoded.header...), encoded.payload)
		c.releaseCopy(encoded.reference)
		c.recordWrite(packetBytes, qos, &source)
		c.FlushDeliveries()
		c.UpdateUsage()
	})
}

// releaseDeliveries releases the deliveries that have their PUBREC, in order. One that follows an
// unacknowledged QoS 1 delivery waits, because that keeps the saved cursor before both.
func (c *connection) releaseDeliveries() {
	o := &c.outbox
	if o.exactlyOnce == nil || c.IsClosed() {
		return
	}
	var limitOrder uint64
	for unreleased := &o.exactlyOnce.unreleased; unreleased.Len() > 0; unreleased.Pop() {
		next := unreleased.Get(0)
		sent := o.inFlight[next.packetID]
		if sent.order != next.order {
			continue // The client has refused it.
		}
		if sent.stage != stageAwaitsRelease {
			return
		}
		if limitOrder == 0 {
			limitOrder = o.findFirstAwaitingPuback()
		}
		if next.order > limitOrder {
			return
		}
		// The PUBREC shows that the QoS 0 deliveries before it have arrived.
		c.completeTransit(next.startBytes)
		c.releaseDelivery(next.packetID)
	}
}

// findFirstAwaitingPuback returns the lowest order among the unacknowledged QoS 1 deliveries, or math.MaxUint64.
func (o *outbox) findFirstAwaitingPuback() uint64 {
	order := uint64(math.MaxUint64)
	for _, sent := range o.inFlight {
		if sent.isAnsweredBy(packet.TypePuback) {
			order = min(order, sent.order)
		}
	}
	return order
}

// releaseDelivery lets the saved cursor pass a delivery, and then sends its PUBREL.
func (c *connection) releaseDelivery(packetID uint16) {
	sent := c.outbox.inFlight[packetID]
	c.completeDelivery(&sent.origin)
	sent.origin, sent.source, sent.stage = origin{}, nil, stageAwaitsPubcomp
	c.outbox.inFlight[packetID] = sent
	queue := c.outbox.ensureExactlyOnceQueue()
	isDelayed := sent.repetitionCount > 0 || queue.countDelayedPubrels() > 0
	if isDelayed {
		queue.savingPubrelCount++
	}
	c.requireSavedSession(func() {
		if isDelayed {
			queue.savingPubrelCount--
		}
		c.queuePubrel(queuedPubrel{packetID, sent.order})
	})
}

// repeatReleases follows the CONNACK of a resumed session.
func (c *connection) repeatReleases() {
	for _, saved := range c.outbox.listPacketIDs() {
		if saved.stage == stageAwaitsPubcomp {
			c.queuePubrel(queuedPubrel{saved.packetID, c.outbox.inFlight[saved.packetID].order})
		}
	}
}

// A delivery gets one PUBREL for each PUBLISH. libmosquitto 2.0 stores every repetition, and would deliver such a copy
// in place of a later message with its identifier, even in another session. Each further PUBREL follows the previous
// one's PUBCOMP, because Paho Java delivers its one copy at every PUBREL until then. Later deliveries wait for all of
// them, so that libmosquitto delivers no copy after a later message.

func (c *connection) queuePubrel(next queuedPubrel) {
	pubrels := &c.outbox.ensureExactlyOnceQueue().pubrels
	pubrels.Push(next)
	if pubrels.Len() == 1 {
		c.sendQueuedPubrels()
	}
}

// sendQueuedPubrels stops after a PUBREL that is not the last one of its delivery.
func (c *connection) sendQueuedPubrels() {
	for pubrels := &c.outbox.exactlyOnce.pubrels; pubrels.Len() > 0; pubrels.Pop() {
		next := pubrels.Get(0)
		sent := c.outbox.inFlight[next.packetID]
		if sent.order != next.order {
			continue // The PUBCOMP of a previous connection's PUBREL has completed it.
		}
		c.sendAnswer(&packet.Answer{Type: packet.TypePubrel, PacketID: next.packetID}, "", stream.Normal)
		if sent.repetitionCount > 0 {
			return
		}
	}
}

// repeatPubrel handles the PUBCOMP of a delivery that has a repetition left.
func (c *connection) repeatPubrel(packetID uint16) {
	o := &c.outbox
	if !o.exactlyOnce.hasQueuedPubrels() || o.exactlyOnce.pubrels.Get(0).packetID != packetID {
		return // It answers a previous connection's PUBREL.
	}
	sent := o.inFlight[packetID]
	sent.repetitionCount--
	o.inFlight[packetID] = sent
	c.sendQueuedPubrels()
}

// hasQueuedPubrels accepts a nil receiver.
func (q *exactlyOnceQueue) hasQueuedPubrels() bool { return q != nil && q.pubrels.Len() > 0 }

// closeAfterExactlyOnceDeliveries lets a drain complete the QoS 2 deliveries first. libmosquitto 2.0 discards a
// message whose PUBCOMP it cannot write. With TLS it exits at a failed PUBACK too, so the drain also waits for those.
// It waits for TCP's acknowledgment of a persistent session's QoS 0 deliveries, which the next connection would repeat.
// Any other move is due to a fault of this gateway, and does not wait.
func (c *connection) closeAfterExactlyOnceDeliveries() {
	c.isCompletingDeliveries = true
	if c.server.gateway.Health.GetStatus().State != health.Draining || c.areDeliveriesComplete() {
		c.closeAfterAnswers()
		return
	}
	c.server.schedule(c.server.gateway.LimitDrainWait(completionTimeout), c.closeAfterAnswers)
	c.pollDeliveryCompletion()
}

// pollDeliveryCompletion notices TCP's acknowledgments, which cause no event.
func (c *connection) pollDeliveryCompletion() {
	c.server.schedule(transitPollInterval, func() {
		if !c.IsClosed() && !c.isMoving {
			c.closeIfDeliveriesAreComplete()
			c.pollDeliveryCompletion()
		}
	})
}

func (c *connection) areDeliveriesComplete() bool {
	c.confirmTransit()
	return !c.outbox.awaitsAnswers() && !c.outbox.transit.hasDeliveries()
}

// isStoppingDeliveries reports whether a move starts no further delivery at qos.
func (c *connection) isStoppingDeliveries(qos uint8) bool {
	return c.isCompletingDeliveries && (qos == 2 || (qos == 1 || c.isPersistent()) && c.server.gateway.Health.GetStatus().State == health.Draining)
}

func (c *connection) closeIfDeliveriesAreComplete() {
	if c.isCompletingDeliveries && c.areDeliveriesComplete() {
		c.closeAfterAnswers()
	}
}

// awaitsAnswers excludes the deliveries of shared subscriptions, whose handover has had its own wait.
func (o *outbox) awaitsAnswers() bool {
	for _, sent := range o.inFlight {
		if sent.stage != stageAwaitsPuback || sent.subscription != nil && sent.kind != kindShared {
			return true
		}
	}
	return false
}
