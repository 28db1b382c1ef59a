package mqtt

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A refusal promises that the message is never delivered, but an earlier connection may have sent the same counter. So
// a lookup precedes the refusal. It finds a copy that is stored, and fences one that is still on its way.

func (s *session) buildFence() wire.ConnectionFence {
	const mask = countersPerConnection - 1
	return wire.ConnectionFence{
		Producer: s.producer, FirstCounter: s.lastCounter &^ mask, LastCounter: s.lastCounter | mask,
	}
}

// buildLookup copies topic. A fence takes a broker's memory, so it has one only while an earlier connection may
// publish.
func (s *session) buildLookup(producerID, counter uint64, topic []byte) *wire.PublishCommand {
	lookup := &wire.PublishCommand{
		Producer: producerID, PublishHeader: wire.PublishHeader{Counter: counter, RetryAgeMillis: wire.LookupRetryAgeMillis},
		Topic: bytes.Clone(topic), Content: (&wire.Content{Publisher: s.client.GetPublisher()}).Append(nil),
	}
	if s.client.server.clock.Now < s.fencedUntil {
		lookup.Fence = s.buildFence()
	}
	return lookup
}

// lookUpBeforeRefusal reports whether the result of a lookup replaces status, which answers an attempt.
func (p *publisher) lookUpBeforeRefusal(tag ingress.Tag, status wire.Status, detail []byte) bool {
	s := p.inbox.client.server
	if translateStatus(status) != packet.ReasonQuotaExceeded ||
		(p == p.inbox.own && tag.Counter > p.inbox.session.buildFence().FirstCounter) {
		return false
	}
	topic, flags, isUnresolved := p.producer.FindUnresolved(tag.Counter)
	if !isUnresolved || getPublishedQoS(flags) == 0 {
		return false
	}
	sink := &lookupSink{publisher: p, refusal: status, detail: bytes.Clone(detail)}
	if !s.gateway.Ingress.Propose(sink, tag, s.gateway.Ingress.FindShard(topic),
		p.inbox.session.buildLookup(p.id, tag.Counter, topic).Append(nil)) {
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
func (i *inbox) refuseWithoutLookup(request *packet.Publish, ack *pendingAck, refusal *packet.Error) {
	if !i.client.answersRefusals() {
		ack.state = ackWithheld
		i.withholdPublish(request.Topic, len(request.Payload), i.session.lastCounter, refusal)
		i.reportReconnectLoop(request)
		return
	}
	// A failure code frees the packet identifier, also that of a repeated QoS 2 publish.
	i.receipts.remove(i.receipts.find(request.PacketID))
	ack.state, ack.refusal = ackDue, refusal
}

// refusePublish takes a refusal of preparePublish. digest applies at QoS 2.
func (i *inbox) refusePublish(request *packet.Publish, ack *pendingAck, refusal *packet.Error, digest uint64) {
	isForbidden := refusal.Reason == packet.ReasonNotAuthorized
	isTooLarge := refusal.Reason == packet.ReasonImplementationError &&
		len(request.Payload) > i.client.server.gateway.GetConfig().MaxPayloadBytes
	if !i.client.answersRefusals() || (!isForbidden && !isTooLarge) {
		i.refuseWithoutLookup(request, ack, refusal)
		return
	}
	// An earlier token or gateway may have accepted a copy, and a later one may accept a repetition.
	known := i.receipts.find(request.PacketID)
	if request.QoS == 1 {
		digest = computeQoS1Digest(request.Topic, request.Payload, ack.condition)
	}
	ack.isNamed = i.isNamedPublish(request)
	topic := bytes.Clone(request.Topic)
	refuse := func() {
		i.receipts.remove(known)
		ack.state, ack.refusal = ackDue, ack.qualifyRefusal(refusal)
		i.saveRefusal(ack, topic, digest, isForbidden)
	}
	lookup := i.buildLookupOfRequest(request, known)
	if lookup == nil {
		refuse()
		return
	}
	i.intake = max(i.intake, intakeAwaitsLookup)
	i.client.proposeUntilAnswered(i.client.server.gateway.Ingress.FindShard(lookup.Topic), lookup, func(answer result) {
		if i.intake == intakeAwaitsLookup {
			i.intake = intakeOpen
		}
		switch {
		case i.client.IsClosed():
			return
		case answer.isAcknowledged():
			ack.state, ack.position = ackDue, answer.position
		default:
			refuse()
		}
		i.sendAttempts()
	})
}

// buildLookupOfRequest returns nil unless request has a counter, or repeats the QoS 2 publish of known, which may be
// nil.
func (i *inbox) buildLookupOfRequest(request *packet.Publish, known *receipt) *wire.PublishCommand {
	var message producer.Request
	switch {
	case i.isNamedPublish(request):
		if named, err := i.prepareNamedPublish(request, &message); err == nil {
			return i.session.buildLookup(named.id, message.Counter, request.Topic)
		}
	case request.QoS == 2 && known != nil && known.counter != 0:
		return i.session.buildLookup(i.session.producer, known.counter, request.Topic)
	}
	return nil
}

// qualifyRefusal replaces the refusal of a repetition whose first copy may be too old for a lookup. A close would make
// the client repeat it, and hold back its later publishes, for as long as the cause lasts.
func (a *pendingAck) qualifyRefusal(refusal *packet.Error) *packet.Error {
	if a.isDuplicate {
		return packet.NewError(packet.ReasonUnspecified,
			"an earlier copy of the publish may be delivered, and this one is refused: %s", refusal.Detail)
	}
	return refusal
}
