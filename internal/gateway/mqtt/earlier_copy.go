package mqtt

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A refusal promises that the message is never delivered, but an earlier connection may have sent the same counter. So a
// lookup precedes the refusal. It finds a copy that is stored, and fences one that is still on its way.

func (c *connection) buildFence() wire.ConnectionFence {
	const mask = countersPerConnection - 1
	return wire.ConnectionFence{Producer: c.session.producer, FirstCounter: c.inbox.lastCounter &^ mask, LastCounter: c.inbox.lastCounter | mask}
}

// buildLookup copies topic. A fence takes a broker's memory, so it has one only while an earlier connection may publish.
func (c *connection) buildLookup(producerID, counter uint64, topic []byte) *wire.PublishCommand {
	lookup := &wire.PublishCommand{
		Producer: producerID, PublishHeader: wire.PublishHeader{Counter: counter, RetryAgeMillis: wire.LookupRetryAgeMillis},
		Topic: bytes.Clone(topic), Content: (&wire.Content{Publisher: c.GetPublisher()}).Append(nil),
	}
	if c.server.clock.Now < c.session.fencedUntil {
		lookup.Fence = c.buildFence()
	}
	return lookup
}

// lookUpBeforeRefusal reports whether the result of a lookup replaces status, which answers an attempt.
func (p *publisher) lookUpBeforeRefusal(tag ingress.Tag, status wire.Status, detail []byte) bool {
	c, s := p.connection, p.connection.server
	if translateStatus(status) != packet.ReasonQuotaExceeded ||
		(p == c.inbox.own && tag.Counter > c.buildFence().FirstCounter) {
		return false
	}
	topic, flags, isUnresolved := p.producer.FindUnresolved(tag.Counter)
	if !isUnresolved || getPublishedQoS(flags) == 0 {
		return false
	}
	sink := &lookupSink{publisher: p, refusal: status, detail: bytes.Clone(detail)}
	if !s.gateway.Ingress.Propose(sink, tag, s.gateway.Ingress.FindShard(topic), c.buildLookup(p.id, tag.Counter, topic).Append(nil)) {
		sink.HandleResult(tag, wire.StatusBusy, wire.Position{}, nil)
	}
	return true
}

// lookupSink holds the refusal of an attempt during its lookup.
type lookupSink struct {
	*publisher
	refusal wire.Status
	detail  []byte
}

// HandleResult implements ingress.Sink. After a failed lookup, the producer repeats the attempt.
func (s *lookupSink) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, _ []byte) {
	switch status {
	case wire.StatusAcknowledged, wire.StatusConditionFailed:
		s.applyResult(tag, status, position, nil)
	case wire.StatusUnknown:
		s.applyResult(tag, s.refusal, wire.Position{}, s.detail)
	default:
		s.applyResult(tag, wire.StatusBusy, wire.Position{}, nil)
	}
}

// refuseWithoutLookup answers or withholds a publish that the gateway itself refuses, and saves nothing.
func (c *connection) refuseWithoutLookup(request *packet.Publish, ack *pendingAck, refusal *packet.Error) {
	if !c.answersRefusals() {
		ack.isDue, ack.isWithheld = true, true
		c.withholdPublish(request.Topic, len(request.Payload), c.inbox.lastCounter, refusal)
		c.reportReconnectLoop(request)
		return
	}
	// A failure code frees the packet identifier, also that of a repeated QoS 2 publish.
	c.removeReceipt(c.findReceipt(request.PacketID))
	ack.isDue, ack.refusal = true, refusal
}

// refusePublish takes a refusal of preparePublish. digest applies at QoS 2.
func (c *connection) refusePublish(request *packet.Publish, ack *pendingAck, refusal *packet.Error, digest uint64) {
	isForbidden := refusal.Reason == packet.ReasonNotAuthorized
	isTooLarge := refusal.Reason == packet.ReasonImplementationError &&
		len(request.Payload) > c.server.gateway.GetConfig().MaxPayloadBytes
	if !c.answersRefusals() || (!isForbidden && !isTooLarge) {
		c.refuseWithoutLookup(request, ack, refusal)
		return
	}
	// An earlier token or gateway may have accepted a copy, and a later one may accept a repetition.
	known := c.findReceipt(request.PacketID)
	if request.QoS == 1 {
		digest = computeQoS1Digest(request.Topic, request.Payload, ack.condition)
	}
	ack.isNamed = c.isNamedPublish(request)
	topic := bytes.Clone(request.Topic)
	refuse := func() {
		c.removeReceipt(known)
		ack.isDue, ack.refusal = true, c.qualifyRefusal(ack, refusal)
		c.saveRefusal(ack, topic, digest, isForbidden)
	}
	lookup := c.buildLookupOfRequest(request, known)
	if lookup == nil {
		refuse()
		return
	}
	c.inbox.awaitsLookup = true
	c.proposeUntilAnswered(c.server.gateway.Ingress.FindShard(lookup.Topic), lookup, func(answer result) {
		c.inbox.awaitsLookup = false
		switch {
		case c.IsClosed():
			return
		case answer.isAcknowledged():
			ack.isDue, ack.position = true, answer.position
		default:
			refuse()
		}
		c.sendAttempts()
	})
}

// buildLookupOfRequest returns nil unless request has a counter, or repeats the QoS 2 publish of known, which may be nil.
func (c *connection) buildLookupOfRequest(request *packet.Publish, known *receipt) *wire.PublishCommand {
	var message producer.Request
	switch {
	case c.isNamedPublish(request):
		if named, err := c.prepareNamedPublish(request, &message); err == nil {
			return c.buildLookup(named.id, message.Counter, request.Topic)
		}
	case request.QoS == 2 && known != nil && known.counter != 0:
		return c.buildLookup(c.session.producer, known.counter, request.Topic)
	}
	return nil
}

// qualifyRefusal replaces the refusal of a repetition whose first copy may be too old for a lookup. A close would make
// the client repeat it, and hold back its later publishes, for as long as the cause lasts.
func (c *connection) qualifyRefusal(ack *pendingAck, refusal *packet.Error) *packet.Error {
	if ack.isDuplicate {
		return packet.NewError(packet.ReasonUnspecified, "an earlier copy of the publish may be delivered, and this one is refused: %s", refusal.Detail)
	}
	return refusal
}
