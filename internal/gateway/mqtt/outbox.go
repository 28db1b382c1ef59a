package mqtt

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxInFlightCount limits unacknowledged deliveries if the client's Receive Maximum does not.
	maxInFlightCount = 4096
	// maxBacklogBytes limits the backlog. On overflow, filters fall back to cursor reads, and retained
	// messages are read later.
	maxBacklogBytes = 256 << 10
	// queuedDeliveryBytes is charged for each entry of the backlog besides its bytes.
	queuedDeliveryBytes = 128
	// reasonTooLarge is the reason of the notice for a message above the client's Maximum Packet Size.
	reasonTooLarge = "too_large"
)

type deliveryKind uint8

const (
	kindLive deliveryKind = iota
	// kindRetained has its number in a retainedProgress in cursorBefore.Sequence, and kindGapNotice that of its pendingGap.
	kindRetained
	kindGapNotice
	// kindShared has the group's delivery sequence in cursorBefore.Sequence.
	kindShared
)

// origin is what a session must know of a delivery until the client acknowledges it.
type origin struct {
	subscription *subscription
	// cursorBefore is the value of cursors[cursorIndex] that repeats a live message.
	cursorBefore sessionCursor
	cursorIndex  wire.ShardID
	kind         deliveryKind
}

type delivery struct {
	origin
	// cursorAfter is the value of the cursor that follows a live message.
	cursorAfter sessionCursor
	topic       []byte
	position    wire.Position
	// content is an encoded wire.Content. In the backlog, it and reference are results of acquireCopy.
	content   []byte
	reference *countedCopy
	// replacesRetained is set if a SUBSCRIBE may have omitted the retained message for this live copy.
	replacesRetained bool
	// isAtMostOnce sends a gap notice at QoS 0.
	isAtMostOnce bool
}

func (d *delivery) countBytes() int { return len(d.topic) + len(d.content) + queuedDeliveryBytes }

// backlog holds the deliveries that egress could not repeat cheaply, until the client has room for them.
// A topic's live messages enter it only behind those of a wildcard. Otherwise they are refused, and wait behind their cursor.
type backlog struct {
	deliveries fifo.Queue[*delivery]
	byteCount  int
	// filterBytes is the part of byteCount from wildcards, topicBytes that of the topics' live messages, and retainedBytes that of their retained ones.
	filterBytes, topicBytes, retainedBytes int
	// awaitedTopic, if set, refuses the wildcards until its next message is sent, or until awaitedUntil if that is not 0.
	awaitedTopic *subscription
	awaitedUntil time.Duration
	scans        []*retainedScan
	// withheld has the deliveries that wait for a wildcard's retained messages. byteCount excludes their withheldBytes.
	withheld      map[withheldKey]*withheldShard
	withheldBytes int
}

// outbox is the state of the deliveries to a client. It keeps no sent message: after a reconnect, the
// session's cursors lead to the unacknowledged ones again.
type outbox struct {
	// backlog is nil while it would be empty.
	backlog *backlog
	// transit is nil unless QoS 0 deliveries were written since the last save.
	transit *transit
	// writtenBytes counts all packets since the CONNECT.
	writtenBytes uint64
	// inFlight is indexed by packet identifier. It includes reservedIDs, which have not been repeated yet.
	inFlight      map[uint16]sentDelivery
	reservedIDs   map[deliveryKey]uint16
	reservedUntil time.Duration
	lastOrder     uint64
	// exactlyOnce is nil unless the connection has had QoS 2 deliveries lately.
	exactlyOnce *exactlyOnceQueue
	// expiredRuns is nil until a message has expired for a client with positions.
	expiredRuns *expiredRuns
	// turns is nil until the connection has a shared subscription.
	turns          *memberTurns
	pool           packetIDPool
	receiveMaximum uint16
	// isInFlightMapSmall is set while inFlight has come from spareMaps and has not grown.
	isInFlightMapSmall bool
	// isBlocked is set once a subscription has been refused a message.
	isBlocked bool
	// lacksFinalSave means that the previous connection may have sent deliveries that its record does not list.
	lacksFinalSave bool
	// isSentUntilEstimated means that an earlier connection may have exceeded sentUntilUnixMicro.
	isSentUntilEstimated bool
	// isSavingLead is set until the record has timestampLeadMicro.
	isSavingLead bool
	// countedCopyBytes is the part of the backlog and of the held deliveries that acquireCopy has charged.
	countedCopyBytes int32
	// sentUntilUnixMicro bounds the timestamps of the messages that the session has sent at QoS 1.
	sentUntilUnixMicro int64
	// timestampLeadMicro bounds how far those of this connection are ahead of the cluster time (duplicate_flag.go).
	timestampLeadMicro int64
}

func (o *outbox) hasBacklog() bool { return o.getBacklogBytes() > 0 }

func (o *outbox) getBacklogBytes() int {
	if o.backlog == nil {
		return 0
	}
	return o.backlog.byteCount
}

func (o *outbox) ensureBacklog() *backlog {
	if o.backlog == nil {
		o.backlog = new(backlog)
	}
	return o.backlog
}

// getExactlyOnceWindow returns the client's limit of unreleased deliveries.
func (o *outbox) getExactlyOnceWindow() int {
	return max(int(o.receiveMaximum)/exactlyOnceWindowDivisor, 1)
}

// countFreeSlots returns the unused part of the client's Receive Maximum.
func (o *outbox) countFreeSlots() int {
	return int(o.receiveMaximum) - len(o.inFlight) + len(o.reservedIDs)
}

func (o *outbox) isWindowFull() bool {
	return o.countFreeSlots() <= 0 || o.exactlyOnce.isFull(o.getExactlyOnceWindow()-o.exactlyOnce.countDelayedPubrels())
}

// listUnacknowledged is an iterator over the deliveries in flight, in transit, in the backlog and in expired runs,
// in no order.
func (o *outbox) listUnacknowledged(yield func(*origin) bool) {
	for _, sent := range o.inFlight {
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

// listUndelivered is an iterator over the deliveries in transit, those held at QoS 0, and those in the backlog, in order.
func (o *outbox) listUndelivered(yield func(*origin) bool) {
	for index := 0; o.transit != nil && index < o.transit.deliveries.Len(); index++ {
		if !yield(&o.transit.deliveries.GetPointer(index).origin) {
			return
		}
	}
	for index := 0; o.exactlyOnce != nil && index < o.exactlyOnce.heldAtQoS0.Len(); index++ {
		if !yield(o.exactlyOnce.heldAtQoS0.GetPointer(index)) {
			return
		}
	}
	for queued := range o.backlog.listDeliveries {
		if !yield(&queued.origin) {
			return
		}
	}
}

func (c *connection) copyDelivery(next delivery) *delivery {
	next.topic = bytes.Clone(next.topic)
	next.content, next.reference = c.acquireCopy(next.content)
	return &next
}

// queueDelivery copies a delivery to the backlog.
func (c *connection) queueDelivery(next delivery) {
	copied, waiting := c.copyDelivery(next), c.outbox.ensureBacklog()
	waiting.deliveries.Push(copied)
	waiting.chargeDelivery(copied, 1)
	c.UpdateUsage()
}

// resumeDeliveries continues whatever waited for room. It calls egress, so no egress.Sink method may call it.
func (c *connection) resumeDeliveries() {
	o := &c.outbox
	if c.IsClosed() {
		return
	}
	c.resumeMembers((*sharedMember).precedesOrdinaryDeliveries)
	if waiting := o.backlog; waiting != nil {
		for waiting.deliveries.Len() > 0 {
			next := waiting.deliveries.Get(0)
			if waiting.awaitsRetainedScan(next) {
				next.subscription.withholdDeliveries()
				continue
			}
			if !next.subscription.isRemoved && !c.sendDelivery(next) {
				break
			}
			sent := waiting.deliveries.Pop()
			waiting.chargeDelivery(sent, -1)
			c.releaseCopy(sent.reference)
			if source := sent.subscription; source.member != nil && source.backlogBytes == 0 {
				source.member.endBacklogWait()
			}
		}
		if (waiting.deliveries.Len() == 0) != (waiting.byteCount == 0) {
			invariant.Panicf("the backlog has %d deliveries and byteCount=%d", waiting.deliveries.Len(), waiting.byteCount)
		}
		c.continueRetainedScans()
		if !o.hasBacklog() && len(waiting.scans)+len(waiting.withheld) == 0 && waiting.awaitedTopic == nil {
			o.backlog = nil
		}
	}
	c.UpdateUsage()
	if o.isBlocked && o.hasBacklog() {
		c.resumeBacklogShares()
	}
	if !o.isBlocked || o.hasBacklog() || o.isWindowFull() {
		return
	}
	c.server.gateway.Egress.ResumeSubscriber(&c.subscriber)
	c.startAwaitedTopicTimeout()
	c.resumeFilters()
	o.isBlocked = len(c.subscriptions.blockedFilters) > 0
	c.resumeRemainingMembers()
}

// sendDelivery returns false if the client has no room for the message.
func (c *connection) sendDelivery(next *delivery) bool {
	var content wire.Content
	if content.Decode(next.content) != nil {
		return true // Ingress encodes all content, so this is unreachable; a retry would not help.
	}
	options := next.subscription.options
	message := packet.Publish{
		Topic: escapeTopic(next.topic, next.subscription.filter), Payload: content.Payload,
		Retain: next.kind == kindRetained || options&packet.OptionRetainAsPublished != 0 && content.Flags&wire.PublishRetain != 0,
	}
	message.QoS = min(options.GetQoS(), getPublishedQoS(content.Flags))
	if next.isAtMostOnce {
		message.QoS = 0
	} else if c.outbox.isReservedAtQoS2(next) {
		message.QoS = 2 // The subscription's QoS may have changed since.
	}
	hasArrived := message.QoS == 0 && !c.IsClosed() && c.hasArrivedAtMostOnce(next)
	if next.replacesRetained && content.Flags&wire.PublishRetain != 0 && len(content.Payload) > 0 {
		message.Retain = message.Retain || hasArrived
	} else if hasArrived {
		return true
	}
	if c.IsClosed() || message.QoS > 0 && c.outbox.isWindowFull() || !c.hasOutputCapacity() {
		return false
	}
	if c.isStoppingDeliveries(message.QoS) || !c.releasePassedReservations(next) {
		return false
	}
	if (message.QoS == 2 && !c.hasDeliverySlot(next)) ||
		(message.QoS == 1 && c.awaitsTimestampLead(next, content.UnixMicro)) {
		return false
	}
	verdict := c.addProperties(&message, next, &content)
	packetBytes := message.CountBytes(c.version)
	isOwn := options&packet.OptionNoLocal != 0 && c.isOwnMessage(verdict.origin, content.Publisher)
	isDropped := isOwn || verdict.isExpired || packetBytes > int(c.maxPacketBytes)
	if run := c.outbox.expiredRuns.findOpenRun(next.subscription); run != nil && !isDropped {
		if !c.sendExpiryNotice(run, next, message.QoS) {
			return false
		}
		c.addProperties(&message, next, &content) // The notice has reused their buffer.
	}
	switch {
	case isDropped && message.QoS == 2 && !c.releaseReservation(next.computeKey()):
		return false
	case isOwn:
		return true
	case verdict.isExpired:
		c.server.statistics.ExpiredDeliveryCount++
		return c.replaceDelivery(next, wire.GapExpired.String())
	case packetBytes > int(c.maxPacketBytes):
		return c.replaceDelivery(next, reasonTooLarge)
	case message.QoS > 0:
		message.PacketID, message.Duplicate = c.outbox.addInFlight(next, message.QoS, &c.server.spareMaps)
		if next.kind == kindShared {
			next.subscription.member.sentSequence = next.cursorBefore.Sequence
		}
		c.updateCrashReset()
		message.Duplicate = message.Duplicate || c.mayHaveBeenSent(next, content.UnixMicro)
		c.outbox.sentUntilUnixMicro = max(c.outbox.sentUntilUnixMicro, content.UnixMicro)
	}
	if c.aliases.maxOutboundCount > 0 && packetBytes+aliasPropertyBytes <= int(c.maxPacketBytes) {
		c.aliases.applyOutbound(&message)
		c.server.properties, packetBytes = message.Properties, message.CountBytes(c.version)
	}
	if message.QoS == 2 || c.outbox.getHeldBytes() > 0 {
		c.holdDelivery(&message, next.origin)
	} else {
		buffer := c.BeginDelivery(packetBytes-len(message.Payload), len(message.Payload))
		c.FinishDelivery(message.AppendWithoutPayload(buffer, c.version), message.Payload)
		c.recordWrite(packetBytes, message.QoS, &next.origin)
		if c.outbox.isWindowFull() {
			c.FlushDeliveries()
		}
	}
	c.outbox.turns.recordTurn(next.subscription.member)
	if content.IsPossiblyStale {
		c.queuePossiblyStaleNotice(next)
	}
	if next.kind != kindGapNotice {
		c.CountDelivery(len(next.content), func() string { return string(next.topic) })
	}
	if message.QoS > 0 || c.outbox.transit != nil || c.outbox.exactlyOnce != nil {
		c.UpdateUsage()
	}
	return true
}

// isOwnMessage also compares the subject, because another subject can find a client ID with the same origin.
func (c *connection) isOwnMessage(messageOrigin, publisher []byte) bool {
	var ownOrigin [16]byte
	return messageOrigin != nil && bytes.Equal(messageOrigin, c.appendOrigin(ownOrigin[:0])) && bytes.Equal(publisher, c.GetPublisher())
}

// hasOutputCapacity reports whether another delivery can be written. If not, resumeDeliveries follows.
func (c *connection) hasOutputCapacity() bool {
	return c.expiredToken == nil && c.hasHoldCapacity() && c.hasTransitCapacity() &&
		c.CanDeliver(len(c.subscriptions.byID))
}

// recordWrite follows the write of a delivery.
func (c *connection) recordWrite(packetBytes int, qos uint8, sent *origin) {
	c.outbox.writtenBytes += uint64(packetBytes)
	if qos == 0 {
		c.addInTransit(sent)
	}
}

func (c *connection) addProperties(message *packet.Publish, next *delivery, content *wire.Content) (verdict headerVerdict) {
	s := c.server
	properties := s.properties[:0]
	var serverNames []string
	if c.sendsPositions && !next.position.IsZero() {
		properties, serverNames = s.appendPosition(properties, next.position), positionPropertyNames
		if len(content.Publisher) > 0 && isAcceptedProperty(content.Publisher) {
			properties = properties.AddUser([]byte(propertyPublisher), content.Publisher)
		}
	}
	if c.sendsPositions && next.kind == kindShared {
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
	}
	s.properties, message.Properties = properties, properties
	return verdict
}

// replaceDelivery drops a message as MQTT requires. A client that tracks positions gets a notice instead,
// and loses its session if that is too large for it as well.
func (c *connection) replaceDelivery(dropped *delivery, reason string) bool {
	if member := dropped.subscription.member; dropped.kind == kindShared && !dropped.position.IsZero() {
		if reason == reasonTooLarge {
			// Another member of the group may accept the message.
			member.isOversize = true
			return true
		}
		member.hasExpired = true
	}
	position := dropped.position
	switch {
	case position.IsZero():
		c.beginSessionLoss(dropped.subscription, "the gap notice exceeds the client's Maximum Packet Size")
		if dropped.kind == kindShared && !c.session.loss.isSaved {
			return false
		}
		c.completeDelivery(&dropped.origin)
		return true
	case !c.sendsPositions, dropped.kind == kindRetained && reason != reasonTooLarge:
		return true
	case reason != reasonTooLarge:
		c.extendExpiredRun(dropped)
		return true
	case dropped.kind == kindRetained:
		position = wire.Position{} // The messages continue after a later one.
	}
	notice := makeGapNotice(dropped.origin, string(dropped.topic), reason, position)
	return c.sendDelivery(&notice)
}

// makeGapNotice names the position after which the messages continue, unless it is zero as for a filter.
// Without it, a client of an idle topic would resume before the gap and be told of it again.
func makeGapNotice(source origin, topic, reason string, position wire.Position) delivery {
	notice := struct {
		Type     string `json:"type"`
		Topic    string `json:"topic"`
		Reason   string `json:"reason"`
		Position string `json:"position,omitempty"`
	}{Type: "gap", Topic: topic, Reason: reason}
	if !position.IsZero() {
		notice.Position = position.String()
	}
	payload, _ := json.Marshal(notice) // Strings always encode.
	return delivery{origin: source, topic: []byte(gapTopic), content: (&wire.Content{Flags: wire.PublishAtLeastOnce, Payload: payload}).Append(nil)}
}

// queueGapNotice returns false if the client is not told by a notice. The cursors must then stay, so
// that a session that outlives this connection meets the same gap.
func (c *connection) queueGapNotice(target *subscription, reason wire.GapReason, position wire.Position, spans wire.Spans) bool {
	if !c.sendsPositions || c.IsClosed() {
		c.loseSession(packet.NewError(packet.ReasonUnspecified, "the session has ended, because messages of %q were missed (%s)", target.filter, reason))
		return false
	}
	c.queueDelivery(makeGapNotice(target.addPendingGap(spans), target.filter, reason.String(), position))
	c.server.schedule(0, c.resumeDeliveries)
	return true
}

// completeDelivery follows a PUBACK, the release at QoS 2, or the end of the transit at QoS 0.
func (c *connection) completeDelivery(completed *origin) {
	c.outbox.expiredRuns.completeRun(completed)
	if completed.kind == kindGapNotice {
		completed.subscription.removePendingGap(completed)
		c.countCursorChange()
	}
}

// handleAcknowledgment ignores a PUBACK, PUBREC or PUBCOMP that its identifier does not await, which answers
// a delivery of the previous connection.
func (c *connection) handleAcknowledgment(request packet.Packet) *packet.Error {
	packetID, reason, err := packet.DecodeAcknowledgment(request.Body, c.version)
	sent, found := c.outbox.inFlight[packetID]
	if err != nil || !found || !sent.isAnsweredBy(request.Type) {
		return err
	}
	if t := c.outbox.turns; t != nil {
		t.acknowledgedOrder, t.acknowledgedAt = sent.order, c.server.clock.Now
	}
	if request.Type == packet.TypePubrec && !reason.IsFailure() {
		sent.stage = stageAwaitsRelease
		c.outbox.inFlight[packetID] = sent
		return nil
	}
	if request.Type == packet.TypePubcomp && sent.repetitionCount > 0 {
		c.repeatPubrel(packetID)
		return nil
	}
	delete(c.outbox.inFlight, packetID)
	c.releaseInFlightMap()
	c.updateCrashReset()
	c.completeDelivery(&sent.origin)
	if sent.kind == kindShared {
		sent.subscription.member.acknowledge(&sent.origin)
	}
	c.session.changeCount = max(c.session.changeCount, 1)
	return nil
}
