package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

type ackState uint8

const (
	ackAwaitsOutcome ackState = iota
	// ackDue is sent after the answers to the earlier publishes.
	ackDue
	// ackWithheld is never sent (delayed_close.go).
	ackWithheld
)

// pendingAck is a PUBACK or a PUBREC.
type pendingAck struct {
	packetID uint16
	qos      uint8
	state    ackState
	// isNamed means that the client chose the publish's counter.
	isNamed bool
	// isRepetition means that the publish has the counter of an earlier connection.
	isRepetition bool
	isDuplicate  bool
	// isPossiblyStale is set for a success with wire.PossiblyStaleState.
	isPossiblyStale bool
	// condition is nil for an unconditional publish. With isConflict, position is that of the retained message.
	isConflict bool
	condition  *wire.Position
	position   wire.Position
	refusal    *packet.Error
	receipt    *receipt
	// closeCause, if set, closes the connection after the answer.
	closeCause *packet.Error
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

// queueAnswer takes an answer that needs no outcome.
func (i *inbox) queueAnswer(ack *pendingAck) {
	ack.state = max(ack.state, ackDue)
	i.acks.Push(ack)
	i.sendDueAcks()
}

func (i *inbox) sendDueAcks() {
	s, acks := i.client.server, &i.acks
	for acks.Len() > 0 && acks.Get(0).state != ackAwaitsOutcome && !i.client.IsClosed() {
		ack := acks.Pop()
		if ack.state == ackDue {
			i.sendAck(ack)
		}
		if ack.closeCause != nil {
			i.closeAfterRefresh(ack.qos, ack.closeCause)
		}
		*ack = (pendingAck{})
		if len(s.spareAcks) < maxSpareAckCount {
			s.spareAcks = append(s.spareAcks, ack)
		}
	}
	switch {
	case !i.isAnswered():
		// Paho repeats the PUBLISH of a PUBREL that has no answer, and that would be a new message.
	case i.intake >= intakeEnded && i.delayedClose != nil:
		i.client.disconnect(i.delayedClose.cause)
	case i.client.move == moveAwaitsAnswers:
		i.client.disconnect(packet.NewError(packet.ReasonServerUnavailable,
			"the gateway is shutting down or cannot reach the brokers"))
	case i.client.memberLimits.replay == replayWithDuplicate:
		i.closer.probeReplay()
	}
}

func (i *inbox) sendAck(ack *pendingAck) {
	s, detail := i.client.server, ""
	answer := packet.Answer{Type: packet.TypePuback + packet.Type(ack.qos-1), PacketID: ack.packetID}
	switch {
	case ack.refusal != nil && i.client.version < packet.Version5:
		s.statistics.DroppedForbiddenCount++
	case ack.refusal != nil:
		answer.Reason, detail = ack.refusal.Reason, ack.refusal.Detail
	case i.client.sendsPositions && !ack.position.IsZero():
		s.properties = s.appendPosition(s.properties[:0], ack.position)
		answer.Properties = s.properties
	}
	if ack.condition != nil {
		answer.Properties = s.buildConditionProperties(ack)
	}
	i.client.sendAnswer(&answer, detail, stream.Deferred)
}

// answerRetryRequest takes the result of handleRetryRequest. The close for a fault cannot wait, since the client's
// next packet would acknowledge the failed message. So a repeated request is answered ahead of earlier publishes.
func (i *inbox) answerRetryRequest(request *packet.Publish, fault *packet.Error) {
	switch ack := i.client.server.takeAck(request); {
	case ack == nil:
	case fault == nil:
		i.queueAnswer(ack)
	case request.Duplicate:
		if i.client.version == packet.Version5 {
			ack.refusal = fault
		}
		i.sendAck(ack)
	}
}

// pubrelDelay is the time that a client has for the PUBREL of a refresh. Paho repeats a PUBLISH whose PUBREL has no
// answer.
const pubrelDelay = 2 * time.Second

// answerRefresh answers a publish to tokenTopic, whose ack is nil at QoS 0. If the token is valid, failure is set if
// the connection must close all the same.
func (i *inbox) answerRefresh(ack *pendingAck, isInvalid bool, failure *packet.Error) {
	switch {
	case failure == nil:
	case ack == nil:
		i.client.disconnect(failure)
	case isInvalid && i.client.version == packet.Version5:
		ack.refusal = failure
	default:
		if ack.closeCause = failure; ack.qos == 1 {
			i.intake = max(i.intake, intakeEnded)
		}
	}
	if ack != nil {
		i.queueAnswer(ack)
	}
}

// closeAfterRefresh follows the PUBACK or the PUBREC. At QoS 2 the publishes continue meanwhile, since they precede the
// PUBREL.
func (i *inbox) closeAfterRefresh(qos uint8, cause *packet.Error) {
	if qos == 1 {
		i.client.disconnect(cause)
	} else {
		i.client.server.schedule(pubrelDelay, func() { i.client.disconnect(cause) })
	}
}
