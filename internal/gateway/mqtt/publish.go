package mqtt

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxPendingAckCount is the server's Receive Maximum. Beyond it, the connection is not read.
	maxPendingAckCount = 1024
	// maxSpareAckCount bounds the pendingAcks that the server keeps for reuse.
	maxSpareAckCount = 16 << 10
)

// inbox is the state of a client's publishes.
type inbox struct {
	// own publishes with the session's producer, and named with the client's producer_id.
	own, named *publisher
	// producerHash is the hashProducerName of that producer_id.
	producerHash uint64
	lastCounter  uint64
	// acks has one entry per unanswered publish, because MQTT requires the answers in order.
	acks fifo.Queue[*pendingAck]

	// receipts are the QoS 2 publishes that await their PUBREL, in order of counter.
	receipts []*receipt
	// rememberedTopics are the topics whose shards keep a QoS 2 publish for the session's expiry.
	rememberedTopics []rememberedTopic
	// repetitions is nil unless a repeated QoS 2 publish is unresolved.
	repetitions *repetitionSet
	// throttle is nil until a publish has waited for a rate limit or for memory.
	throttle *throttle
	// delayedClose is nil unless the connection must close after its other publishes.
	delayedClose *delayedClose
	// oversizedBytes is the rest of a refused PUBLISH that has yet to arrive.
	oversizedBytes int32
	// hasUnhandledInput is set while a packet is incomplete or waits.
	hasUnhandledInput bool
	// late is nil unless the connection is closed and its publishes wait out an outage.
	late *latePublishes
	// The attempts of own with a counter up to lastLookupCounter have wire.LookupRetryAgeMillis.
	lastLookupCounter uint64
	// pendingReleaseCount is the number of PUBRELs that wait for a save.
	pendingReleaseCount int
	// awaitedSaveCount holds back all attempts until the session has the latest receipts. More can join
	// that save while isSaveBatchOpen.
	awaitedSaveCount int32
	isSaveBatchOpen  bool
	// A publish that fails without a negative answer is repeated on the next connection, and no later one
	// may be stored first. isEnding stops new publishes, and isAbandoning also the attempts of accepted ones.
	isEnding, isAbandoning bool
	// awaitsLookup stops new publishes during the lookup of a forbidden one, which no rate limits.
	awaitsLookup bool
	// hasOutcomeTimer is set while saveReceiptOutcomes is scheduled.
	hasOutcomeTimer bool
}

func (i *inbox) hasUnresolved() bool { return i.own.countUnresolved()+i.named.countUnresolved() > 0 }

// hasCapacity reports whether another publish can be accepted now.
func (i *inbox) hasCapacity() bool {
	isFull := i.acks.Len() >= maxPendingAckCount || i.own.isFull() || i.named.isFull()
	return !isFull && !i.isEnding && !i.awaitsLookup && (i.awaitedSaveCount == 0 || i.isSaveBatchOpen)
}

// pendingAck is a PUBACK or a PUBREC.
type pendingAck struct {
	packetID uint16
	qos      uint8
	isDue    bool
	// isNamed means that the client chose the publish's counter.
	isNamed bool
	// isRepetition means that the publish has the counter of an earlier connection.
	isRepetition bool
	isDuplicate  bool
	// isWithheld means that the publish gets no answer (delayed_close.go).
	isWithheld bool
	// condition is nil for an unconditional publish. With isConflict, position is that of the retained message.
	isConflict bool
	condition  *wire.Position
	position   wire.Position
	refusal    *packet.Error
	receipt    *receipt
	// closeCause, if set, closes the connection after the answer.
	closeCause *packet.Error
}

// canAcceptPublish lets a publish follow the client's earlier subscribes, so that it receives its own message.
func (c *connection) canAcceptPublish() bool {
	return c.requests == nil && (!c.isMoving || c.hasBufferedDisconnect) && c.inbox.hasCapacity()
}

func (c *connection) handlePublish(raw packet.Packet) (isHandled bool, err *packet.Error) {
	if !c.canAcceptPublish() {
		return false, nil
	}
	var request packet.Publish
	if err = request.Decode(raw, c.version); err == nil {
		err = c.aliases.resolveInbound(&request)
	}
	switch {
	case err != nil:
		return true, c.refuseFaultyPublish(&request, err, 0)
	case string(request.Topic) == retryTopic:
		return true, c.answerInvalidRetryRequest(&request, c.handleRetryRequest(&request))
	case string(request.Topic) == tokenTopic:
		c.refreshToken(&request)
		return true, nil
	case c.inbox.delayedClose.withholdsPublish(request.Topic, c.inbox.lastCounter+1):
		if request.QoS == 0 {
			c.server.statistics.DroppedPublishCount++
		}
		return true, nil
	case c.throttlePublishes(len(raw.Body)):
		return false, nil
	}
	if known := c.findRepeatedRefusal(&request); known != nil && known.digest == computeSizeDigest(len(raw.Body)) {
		c.answerFromReceipt(known, &request)
		return true, nil
	}
	if request.QoS == 1 && len(c.inbox.receipts) > 0 && c.repeatQoS1Refusal(&request) {
		return true, nil
	}
	var digest uint64
	if request.QoS == 2 {
		digest = computeDigest(&request)
		switch {
		case !c.matchReceipt(&request, digest):
			return false, nil
		case c.answerRepetition(&request):
			return true, nil
		case c.lacksReceiptMemory():
			return true, packet.NewError(packet.ReasonServerUnavailable, "the gateway has no memory for more QoS 2 publishes that await their PUBREL")
		case !c.hasReceiptCapacity(request.PacketID):
			return true, packet.NewError(packet.ReasonReceiveMaximum, "%d QoS 2 publishes await their PUBREL, which is the limit", maxReceiptCount)
		}
	}
	if c.mustWaitForTopic(&request) || !c.AdmitPublish(request.Topic, len(raw.Body)) {
		return false, nil
	}
	message := producer.Request{Topic: request.Topic, Payload: request.Payload, Flags: c.server.getPublishFlags(&request)}
	target, refusal := c.preparePublish(&request, &message)
	if refusal != nil && request.QoS == 0 {
		return true, c.refuseAtQoS0(refusal)
	}
	ack := c.server.takeAck(&request)
	if refusal != nil {
		c.refusePublish(&request, ack, refusal, digest)
	} else if !c.addPublish(target, &message, ack, digest) {
		return false, nil
	}
	if ack != nil {
		c.inbox.acks.Push(ack)
	}
	c.sendAttempts()
	return true, nil
}

// preparePublish checks a publish, and sets the headers and the client's own counter in message.
func (c *connection) preparePublish(request *packet.Publish, message *producer.Request) (target *publisher, refusal *packet.Error) {
	refusal = validateTopic(request)
	if refusal != nil {
		return nil, refusal
	}
	refusal = translateRefusal(c.CheckPublish(request.Topic, len(request.Payload), len(request.Properties)))
	if refusal != nil {
		return nil, refusal
	}
	message.Headers = c.server.headers[:0]
	if refusal = addCondition(request, message); refusal != nil {
		return nil, refusal
	}
	if message.Headers, refusal = appendHeaders(message.Headers, request.Properties); refusal != nil {
		return nil, refusal
	}
	// A client with positions can later subscribe from before this message.
	if c.subscriptions.usesNoLocal || c.sendsPositions {
		message.Headers = c.appendOriginHeader(message.Headers)
	}
	c.server.headers = message.Headers

	if c.isNamedPublish(request) {
		return c.prepareNamedPublish(request, message)
	}
	if c.inbox.own == nil {
		c.inbox.own = newPublisher(c, c.session.producer)
	}
	return c.inbox.own, nil
}

func (c *connection) appendOriginHeader(headers wire.Headers) wire.Headers {
	var origin [16]byte
	return wire.AppendBytes16(wire.AppendBytes16(headers, headerOrigin), c.appendOrigin(origin[:0]))
}

// appendOrigin appends the value of headerOrigin, a digest that does not reveal the session's producer.
func (c *connection) appendOrigin(buffer []byte) []byte {
	return strconv.AppendUint(buffer, xxhash.Sum64(c.session.key), 16)
}

// isNamedPublish reports whether the client has chosen the producer and the counter of request.
func (c *connection) isNamedPublish(request *packet.Publish) bool {
	if _, hasCounter := request.Properties.FindUser(propertyCounter); !hasCounter {
		return false
	}
	_, hasName := request.Properties.FindUser(propertyProducerID)
	return hasName || c.inbox.producerHash != 0
}

// hashProducerName returns 0 for an empty name.
func hashProducerName(name []byte) uint64 {
	if len(name) == 0 {
		return 0
	}
	return xxhash.Sum64(name)
}

func (c *connection) prepareNamedPublish(request *packet.Publish, message *producer.Request) (*publisher, *packet.Error) {
	name, _ := request.Properties.FindUser(propertyProducerID)
	counter, _ := request.Properties.FindUser(propertyCounter)
	inbox := &c.inbox
	inbox.producerHash = cmp.Or(inbox.producerHash, hashProducerName(name))
	var err error
	switch message.Counter, err = strconv.ParseUint(string(counter), 10, 64); {
	case err != nil || message.Counter == 0:
		return nil, packet.NewError(packet.ReasonImplementationError, "counter is %.32q, expected a positive decimal integer", string(counter))
	case inbox.producerHash == 0 || len(name) > 0 && hashProducerName(name) != inbox.producerHash:
		return nil, packet.NewError(packet.ReasonImplementationError, "producer_id is %.64q, expected one non-empty value per connection", string(name))
	case inbox.named == nil:
		inbox.named = newPublisher(c, c.BindProducer(inbox.producerHash))
	}
	return inbox.named, nil
}

// addPublish returns false if the client repeats a counter that is still unresolved. digest applies at QoS 2.
func (c *connection) addPublish(target *publisher, message *producer.Request, ack *pendingAck, digest uint64) bool {
	if target == c.inbox.own {
		c.inbox.lastCounter++
		message.Counter = c.inbox.lastCounter
	}
	if ack != nil {
		message.Context, ack.isNamed = ack, target == c.inbox.named
	}
	isExactlyOnce := ack != nil && ack.qos == 2
	if isExactlyOnce && target == c.inbox.own {
		c.reuseEarlierCounter(ack.packetID, message)
		c.addRememberedTopic(message)
	}
	if _, err := target.producer.Add(c.server.clock.Now, message); errors.Is(err, producer.ErrCounterInUse) {
		return false
	}
	if isExactlyOnce {
		ack.receipt, ack.isRepetition = c.addReceipt(ack.packetID, message, digest, target == c.inbox.own), message.RetryAge > 0
		if ack.isRepetition {
			c.inbox.addRepetition(message.Topic)
		}
	}
	if isExactlyOnce || target == c.inbox.named || c.inbox.hasLocalRefusal(message.Topic) {
		c.saveLocalRefusals()
	}
	return true
}

// takeAck returns nil at QoS 0.
func (s *Server) takeAck(request *packet.Publish) (ack *pendingAck) {
	switch last := len(s.spareAcks) - 1; {
	case request.QoS == 0:
		return nil
	case last >= 0:
		ack, s.spareAcks = s.spareAcks[last], s.spareAcks[:last]
	default:
		ack = new(pendingAck)
	}
	*ack = pendingAck{packetID: request.PacketID, qos: request.QoS, isDuplicate: request.Duplicate}
	ack.condition = findCondition(request)
	return ack
}

// handleOutcome answers only a final refusal: the client would not repeat a publish after a negative
// PUBACK, and does after a reconnect.
func (c *connection) handleOutcome(outcome producer.Outcome) {
	c.NoteBrokerAnswer(outcome.Status)
	ack, _ := outcome.Request.Context.(*pendingAck)
	if ack == nil {
		if outcome.Kind != producer.Acknowledged {
			c.server.statistics.DroppedPublishCount++
		}
		return
	}
	if c.inbox.late != nil {
		c.handleLateOutcome(&outcome)
		return
	}
	if ack.receipt != nil {
		c.resolveReceipt(ack.receipt, &outcome)
	}
	if ack.isRepetition {
		if outcome.Status == wire.StatusUnknown && outcome.Err == nil {
			c.inbox.queueUnstoredPublish(&outcome.Request, ack)
			return
		}
		c.inbox.removeRepetition(outcome.Request.Topic)
	}
	if outcome.Kind == producer.Acknowledged {
		ack.isDue, ack.position = true, outcome.Position
		return
	}
	if outcome.Status == wire.StatusConditionFailed {
		c.answerConflict(ack, &outcome)
		return
	}
	if errors.Is(outcome.Err, errWithheld) {
		ack.isDue, ack.isWithheld = true, true
		return
	}
	cause := cmp.Or(string(outcome.Detail), outcome.Status.String())
	if outcome.Err != nil {
		cause = outcome.Err.Error()
	}
	failure := &packet.Error{Reason: translateStatus(outcome.Status), Detail: cause}
	switch {
	case ack.isNamed && ack.isDuplicate && outcome.Status == wire.StatusUnknown && c.inbox.named.isFirstAttemptAnswered:
		// The shard has stored a later counter, so no repetition can succeed, and a close would make the client repeat for ever.
		ack.isDue, ack.refusal = true, packet.NewError(packet.ReasonImplementationError,
			"counter %d is below a stored one of the topic, and was not stored in the last %s", outcome.Request.Counter, wire.MaxRetryAge)
		return
	case outcome.Kind == producer.Unknown:
		if outcome.Err != nil && (ack.isNamed || ack.qos == 2) {
			// An attempt may still be on its way when the next connection repeats the publish.
			c.session.fencedUntil = max(c.session.fencedUntil, c.server.clock.Now+attemptLifetime)
		}
		failure = packet.NewError(packet.ReasonUnspecified, "the publish with packet identifier %d may or may not be delivered: %s", ack.packetID, cause)
		if ack.isNamed && outcome.Status == wire.StatusUnknown && c.inbox.named.isFirstAttemptAnswered {
			failure.Reason = packet.ReasonImplementationError // The client has used a counter out of order.
		}
	case isTransientReason(failure.Reason):
	case c.version < packet.Version5:
		ack.isDue, ack.isWithheld = true, true
		c.withholdPublish(outcome.Request.Topic, len(outcome.Request.Payload), outcome.Request.Counter, failure)
		return
	default:
		// The outcome of any other repetition at QoS 2 is never Refused.
		if ack.qos == 1 || ack.isNamed {
			failure = c.qualifyRefusal(ack, failure)
		}
		ack.isDue, ack.refusal = true, failure
		c.saveRefusal(ack, outcome.Request.Topic, computeOutcomeDigest(ack, &outcome.Request), false)
		return
	}
	c.sendDueAcks()
	c.disconnect(failure)
	c.stopPublishes()
}

func (c *connection) sendDueAcks() {
	s, acks := c.server, &c.inbox.acks
	for acks.Len() > 0 && acks.Get(0).isDue && !c.IsClosed() {
		ack := acks.Pop()
		if !ack.isWithheld {
			c.sendAck(ack)
		}
		if ack.closeCause != nil {
			c.closeAfterRefresh(ack.qos, ack.closeCause)
		}
		*ack = (pendingAck{})
		if len(s.spareAcks) < maxSpareAckCount {
			s.spareAcks = append(s.spareAcks, ack)
		}
	}
	switch {
	case acks.Len() > 0 || c.inbox.pendingReleaseCount > 0:
		// Paho repeats the PUBLISH of a PUBREL that has no answer, and that would be a new message.
	case c.inbox.isEnding && c.inbox.delayedClose != nil:
		c.disconnect(c.inbox.delayedClose.cause)
	case c.isMoving && !c.awaitsDisconnect && !c.hasBufferedDisconnect:
		c.disconnect(packet.NewError(packet.ReasonServerUnavailable, "the gateway is shutting down or cannot reach the brokers"))
	}
}

func (c *connection) sendAck(ack *pendingAck) {
	s, detail := c.server, ""
	answer := packet.Answer{Type: packet.TypePuback + packet.Type(ack.qos-1), PacketID: ack.packetID}
	switch {
	case ack.refusal != nil && c.version < packet.Version5:
		s.statistics.DroppedForbiddenCount++
	case ack.refusal != nil:
		answer.Reason, detail = ack.refusal.Reason, ack.refusal.Detail
	case c.sendsPositions && !ack.position.IsZero():
		s.properties = s.appendPosition(s.properties[:0], ack.position)
		answer.Properties = s.properties
	}
	if ack.condition != nil {
		answer.Properties = s.buildConditionProperties(ack)
	}
	c.sendAnswer(&answer, detail, stream.Deferred)
}
