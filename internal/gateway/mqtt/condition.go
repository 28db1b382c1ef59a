package mqtt

import (
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// The user property expected_retained makes a publish conditional. The answer to a success echoes it, since a gateway
// of peer protocol 5 stored such a publish without a check. The answer to a conflict is 0x83 with the user
// property position.

// addCondition sets the flag and the first header of message if request has a condition.
func addCondition(request *packet.Publish, message *producer.Request) *packet.Error {
	for property := range request.Properties.All() {
		if property.ID != packet.UserProperty || string(property.Name) != propertyExpectedRetained {
			continue
		}
		expected, err := wire.ParseCondition(string(property.Value))
		switch {
		case err != nil:
			return packet.NewError(packet.ReasonImplementationError, "%s: %v", propertyExpectedRetained, err)
		case !request.Retain || request.QoS == 0 || message.Flags&wire.PublishConditional != 0:
			return packet.NewError(packet.ReasonImplementationError,
				"%s must occur once, in a PUBLISH with the retain flag and QoS 1 or 2", propertyExpectedRetained)
		}
		message.Flags |= wire.PublishConditional
		message.Headers = message.Headers.AddCondition(expected)
	}
	return nil
}

// findCondition returns nil unless request has a valid condition.
func findCondition(request *packet.Publish) *wire.Position {
	if !request.Retain {
		return nil
	}
	if text, found := request.Properties.FindUser(propertyExpectedRetained); found {
		if expected, err := wire.ParseCondition(string(text)); err == nil {
			return new(expected)
		}
	}
	return nil
}

// answerConflict handles an outcome with wire.StatusConditionFailed.
func (i *inbox) answerConflict(ack *pendingAck, outcome *producer.Outcome) {
	ack.state = ackDue
	ack.refusal = &packet.Error{Reason: packet.ReasonImplementationError, Detail: wire.DescribeConflict(outcome.Position)}
	if !ack.isDuplicate {
		ack.isConflict, ack.position = true, outcome.Position
	} else {
		// The publish may conflict with its own first copy, which had another counter or is no longer on record.
		ack.refusal = ack.qualifyRefusal(ack.refusal)
	}
	i.saveRefusal(ack, outcome.Request.Topic, computeOutcomeDigest(ack, &outcome.Request), false)
}

// buildConditionProperties returns the properties of the answer to a conditional publish.
func (s *Server) buildConditionProperties(ack *pendingAck) packet.Properties {
	s.properties = s.properties[:0]
	if ack.isConflict || (ack.refusal == nil && !ack.position.IsZero()) {
		s.properties = s.appendPosition(s.properties, ack.position)
	}
	if ack.refusal == nil {
		s.properties = s.properties.AddUser([]byte(propertyExpectedRetained), []byte(wire.FormatCondition(*ack.condition)))
	}
	if ack.isPossiblyStale {
		s.properties = addPossiblyStaleProperty(s.properties)
	}
	return s.properties
}
