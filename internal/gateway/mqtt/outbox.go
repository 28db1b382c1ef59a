package mqtt

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

type deliveryKind uint8

const (
	kindLive deliveryKind = iota
	// kindRetained has its number in a retainedProgress in cursorBefore.Sequence, and kindGapNotice that of its
	// pendingGap.
	kindRetained
	kindGapNotice
	// kindShared has the group's delivery sequence in cursorBefore.Sequence.
	kindShared
)

// origin is what a session must know of a delivery until the client acknowledges it.
type origin struct {
	subscription *subscription
	// cursorBefore is the value of cursors[cursorIndex] that repeats a live message.
	cursorBefore wire.Position
	cursorIndex  wire.ShardID
	kind         deliveryKind
	// latestID is 0 unless the delivery is latest-only.
	latestID uint32
}

type delivery struct {
	origin
	// cursorAfter is the value of the cursor that follows a live message.
	cursorAfter wire.Position
	topic       []byte
	position    wire.Position
	// content is an encoded wire.Content. In the backlog, it and reference are results of acquireCopy.
	content   []byte
	reference *countedCopy
	// replacesRetained is set if a SUBSCRIBE may have omitted the retained message for this live copy.
	replacesRetained bool
	// isAtMostOnce sends a gap notice at QoS 0.
	isAtMostOnce bool
	// outlastsExpiry is described at acceptShardExpiry.
	outlastsExpiry bool
}

func (d *delivery) countBytes() int { return len(d.topic) + len(d.content) + queuedDeliveryBytes }

// outbox chooses a connection's next delivery, and passes it to the window. The subscriptions offer their messages. One
// that the client has no room for waits in the backlog, or is refused and waits behind its cursor.
//
// Invariants:
//   - A subscription's live messages of one cursor are sent in order, and a retained message precedes the later ones.
//     Latest-only messages keep only their topic's order, and may wait outside listUnacknowledged (latest_only.go).
//   - listUnacknowledged has each message that a cursor has passed and that the client may lack.
//   - No subscription can keep another from being sent (backlog.go).
type outbox struct {
	client  *client
	session *session
	// backlog is nil while only topics wait, or nothing does.
	backlog *backlog
	// expiredRuns is nil until a message has expired for a client with positions.
	expiredRuns *expiredRuns
	// latest is nil until a subscription is latest-only.
	latest *latestSet
	// loss is set once the session has begun its final deliveries.
	loss *sessionLoss
	// subscriptionCount is the highest that the connection has had, which scales the limit of its send queue.
	subscriptionCount int32
	// isEgressBlocked is set from the refusal of a topic's message until egress is resumed.
	isEgressBlocked bool
	// acknowledgedOrder is the sentDelivery.order of the last acknowledgment, which arrived at acknowledgedAt.
	acknowledgedOrder uint64
	acknowledgedAt    time.Duration
	window            window
}

// listUnacknowledged is an iterator over the deliveries in flight, in transit, in the backlog and in expired runs,
// in no order.
func (o *outbox) listUnacknowledged(yield func(*origin) bool) {
	for _, sent := range o.window.inFlight {
		if sent.subscription != nil && !yield(&sent.origin) {
			return
		}
	}
	for expired := range o.expiredRuns.listOrigins {
		if !yield(expired) {
			return
		}
	}
	o.listUndelivered(yield)
}

// listUndelivered is an iterator over the deliveries in transit, those held at QoS 0, and those in the backlog. Those
// of one cursor are in order.
func (o *outbox) listUndelivered(yield func(*origin) bool) {
	for index := 0; o.window.transit != nil && index < o.window.transit.deliveries.Len(); index++ {
		if !yield(&o.window.transit.deliveries.GetPointer(index).origin) {
			return
		}
	}
	for index := 0; o.window.exactlyOnce != nil && index < o.window.exactlyOnce.heldAtQoS0.Len(); index++ {
		if !yield(o.window.exactlyOnce.heldAtQoS0.GetPointer(index)) {
			return
		}
	}
	for queued := range o.backlog.listDeliveries {
		if !yield(&queued.origin) {
			return
		}
	}
}

// hasWaitingMessages implements windowSink.
func (o *outbox) hasWaitingMessages() bool {
	b := o.backlog
	return o.isEgressBlocked || b.hasTurns() || b.getWithheldBytes() > 0 || (b != nil && len(b.scans) > 0)
}

// sendOrQueue takes a message that cannot wait behind its cursor.
func (o *outbox) sendOrQueue(next *delivery) {
	if !o.hasTurn(next.subscription, next.subscription.turn) || !o.sendDelivery(next) {
		o.queueDelivery(o.copyDelivery(*next))
	}
}

// sendDelivery returns false if the client has no room for the message.
func (o *outbox) sendDelivery(next *delivery) bool {
	var content wire.Content
	if content.Decode(next.content) != nil {
		return true // Ingress encodes all content, so this is unreachable; a retry would not help.
	}
	options := next.subscription.options
	message := packet.Publish{
		Topic: escapeTopic(next.topic, next.subscription.filter), Payload: content.Payload,
		Retain: next.kind == kindRetained ||
			(options&packet.OptionRetainAsPublished != 0 && content.Flags&wire.PublishRetain != 0),
	}
	message.QoS = min(options.GetQoS(), getPublishedQoS(content.Flags))
	if next.isAtMostOnce {
		message.QoS = 0
	} else if sentQoS := o.window.findReservedQoS(next); sentQoS == 2 {
		message.QoS = 2 // The subscription's QoS may have changed since.
	} else if sentQoS == 1 && next.kind == kindLive {
		message.QoS = min(message.QoS, 1) // A retained message may also answer a later SUBSCRIBE at QoS 2.
	}
	hasArrived := message.QoS == 0 && !o.client.IsClosed() && o.hasArrivedAtMostOnce(next)
	if next.replacesRetained && content.Flags&wire.PublishRetain != 0 && len(content.Payload) > 0 {
		message.Retain = message.Retain || hasArrived
	} else if hasArrived {
		return true
	}
	if o.client.IsClosed() || (message.QoS > 0 && o.window.isFull()) || !o.hasOutputCapacity() {
		return false
	}
	if !o.window.admitDelivery(next, message.QoS, content.UnixMicro) {
		return false
	}
	verdict := o.addProperties(&message, next, &content)
	packetBytes := message.CountBytes(o.client.version)
	isOwn := options&packet.OptionNoLocal != 0 && o.isOwnMessage(verdict.origin, content.Publisher)
	isDropped := isOwn || verdict.isExpired || packetBytes > int(o.client.maxPacketBytes)
	if run := o.expiredRuns.findOpenRun(next.subscription); run != nil && !isDropped {
		if !o.sendExpiryNotice(run, next, message.QoS) {
			return false
		}
		o.addProperties(&message, next, &content) // The notice has reused their buffer.
	}
	switch {
	case isDropped && message.QoS == 2 && !o.window.releaseReservation(o.window.findKey(next)):
		return false
	case isDropped && next.latestID != 0 && (isOwn || verdict.isExpired || !o.client.sendsPositions):
		o.acknowledgeLatest(&next.origin, true)
		return true
	case isOwn:
		return true
	case verdict.isExpired:
		o.client.server.statistics.ExpiredDeliveryCount++
		return o.replaceDelivery(next, wire.GapExpired.String())
	case packetBytes > int(o.client.maxPacketBytes):
		return o.replaceDelivery(next, reasonTooLarge)
	case message.QoS > 0 && next.kind == kindShared:
		next.subscription.member.sentSequence = next.cursorBefore.Sequence
	}
	if next.latestID != 0 && message.QoS == 0 {
		o.writeLatestAtQoS0(&message, packetBytes, next, content.UnixMicro)
	} else {
		o.window.write(&message, packetBytes, next, content.UnixMicro)
		o.window.saveEarlyIfShortLived(next, &message)
	}
	if o.backlog.hasTurns() && o.backlog.turns.Get(0) == next.subscription.turn {
		o.backlog.hasSent = true
	}
	if content.IsPossiblyStale {
		next.subscription.queueLossNotice(string(next.topic))
	}
	if next.kind != kindGapNotice {
		o.client.CountDelivery(len(next.content), func() string { return string(next.topic) })
	}
	if message.QoS > 0 || o.window.transit != nil || o.window.exactlyOnce != nil {
		o.client.UpdateUsage()
	}
	return true
}

// isOwnMessage also compares the subject, because another subject can find a client ID with the same origin.
func (o *outbox) isOwnMessage(messageOrigin, publisher []byte) bool {
	var ownOrigin [16]byte
	return messageOrigin != nil && bytes.Equal(messageOrigin, o.session.appendOrigin(ownOrigin[:0])) &&
		bytes.Equal(publisher, o.client.GetPublisher())
}

// hasOutputCapacity reports whether another delivery can be written. If not, resumeDeliveries follows.
func (o *outbox) hasOutputCapacity() bool {
	return o.client.expiredToken.permitsDeliveries() && o.window.hasCapacity() &&
		o.client.CanDeliver(int(o.subscriptionCount))
}

// expediteAcknowledgments follows a read. Paho and libmosquitto leave Nagle's algorithm on, so they hold an answer
// until TCP has acknowledged their previous packet. A delayed acknowledgment would limit a member's shard to one
// message per 40 ms, and the serial releases of pubrelQueue too.
func (o *outbox) expediteAcknowledgments() {
	limits, w := &o.client.memberLimits, &o.window
	if (limits.hasJoined && !limits.areRetriesDisabled && len(w.inFlight) > 0) || w.exactlyOnce.countDelayedPubrels() > 0 {
		stream.AcknowledgeInput(o.client.Conn)
	}
}

// hasRoom reports whether a delivery at any QoS can be written. If not, resumeDeliveries follows.
func (o *outbox) hasRoom() bool { return !o.window.isFull() && o.hasOutputCapacity() }

func (o *outbox) addProperties(message *packet.Publish, next *delivery, content *wire.Content) (verdict headerVerdict) {
	s := o.client.server
	properties := s.properties[:0]
	var serverNames []string
	if o.client.sendsPositions && !next.position.IsZero() {
		properties, serverNames = s.appendPosition(properties, next.position), positionPropertyNames
		if len(content.Publisher) > 0 && isAcceptedProperty(content.Publisher) {
			properties = properties.AddUser([]byte(propertyPublisher), content.Publisher)
		}
	}
	if o.client.sendsPositions && next.kind == kindShared {
		properties, serverNames = next.subscription.member.appendProperties(properties), memberPropertyNames
	}
	if next.subscription.identifier != 0 && !next.position.IsZero() {
		properties = properties.AddInteger(packet.SubscriptionID, next.subscription.identifier)
	}
	if content.IsPossiblyStale {
		properties = addPossiblyStaleProperty(properties)
	}
	if len(content.Headers) > 0 {
		properties, verdict = appendProperties(properties, content, s.clock, serverNames)
		verdict.isExpired = verdict.isExpired && !next.outlastsExpiry
	}
	s.properties, message.Properties = properties, properties
	return verdict
}

// completeDelivery implements windowSink.
func (o *outbox) completeDelivery(completed origin) {
	o.expiredRuns.completeRun(&completed)
	if completed.latestID != 0 {
		o.acknowledgeLatest(&completed, false)
	}
	if completed.kind == kindGapNotice {
		completed.subscription.removePendingGap(&completed)
		o.session.countCursorChange()
	}
}

// handleAcknowledgment ignores a PUBACK, PUBREC or PUBCOMP that its identifier does not await, which answers
// a delivery of the previous connection. isAnswered is inbox.isAnswered.
func (o *outbox) handleAcknowledgment(request packet.Packet, isAnswered bool) *packet.Error {
	packetID, reason, err := packet.DecodeAcknowledgment(request.Body, o.client.version)
	sent, found := o.window.inFlight[packetID]
	if err != nil || !found || !sent.isAnsweredBy(request.Type) {
		if err == nil && request.Type == packet.TypePubcomp && isAnswered {
			o.handleProbeAnswer(packetID)
		}
		return err
	}
	o.acknowledgedOrder, o.acknowledgedAt = sent.order, o.client.server.clock.Now
	if !o.window.acknowledge(packetID, &sent, reason) {
		return nil
	}
	if run := o.expiredRuns.findAnnouncedRun(&sent.origin); run != nil && run.first.kind == kindShared {
		run.first.subscription.member.resolveExpiredRun(run, wire.GroupAcknowledged)
	}
	o.completeDelivery(sent.origin)
	if sent.kind == kindShared {
		sent.subscription.member.recordPuback(packetID, &sent, isAnswered)
		sent.subscription.member.acknowledge(&sent.origin)
	}
	if o.client.memberLimits.replay == replayWithDuplicate && isAnswered {
		o.restartSkippedProbes(packetID)
	}
	o.session.changeCount = max(o.session.changeCount, 1)
	return nil
}

// hasArrivedAtMostOnce reports whether a previous connection is known to have delivered the message. A client with
// positions has asked to miss nothing, and recognizes a repetition.
func (o *outbox) hasArrivedAtMostOnce(next *delivery) bool {
	if next.kind == kindRetained {
		return !o.client.sendsPositions && next.subscription.hasRetainedArrived(next.cursorIndex, next.topic)
	}
	arrivedUntil, found := next.subscription.arrivedUntil[next.cursorIndex]
	isInOrder := next.kind == kindLive && next.latestID == 0
	return found && isInOrder && !o.client.sendsPositions && !arrivedUntil.Before(next.cursorAfter)
}
