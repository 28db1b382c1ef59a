package mqttmodel

import (
	"slices"
	"time"
)

// The rules that concern a single connection.
const (
	// RuleAnswer says that the server starts with a CONNACK, answers every request once, answers the publishes of one
	// QoS in order (MQTT-4.6.0-2 and -3), and sends nothing after a DISCONNECT.
	RuleAnswer Rule = "answer"
	// RuleRefusal says that a valid request gets no failure code, since stock clients take those as final.
	RuleRefusal Rule = "refusal"
	// RuleFlowControl says that the deliveries in flight have distinct identifiers, and obey the Receive Maximum.
	RuleFlowControl Rule = "flow-control"
	// RuleTakeover says that a connection closes the earlier ones of its client ID, and never a later one.
	RuleTakeover Rule = "takeover"
)

var answerTypes = map[Type]Type{
	Connect: Connack, Pubrel: Pubcomp, Subscribe: Suback, Unsubscribe: Unsuback, Pingreq: Pingresp,
}

// getAnswerType returns 0 for a client's packet that gets no answer.
func getAnswerType(request *Packet) Type {
	if request.Type == Publish {
		return [...]Type{0, Puback, Pubrec}[request.QoS]
	}
	return answerTypes[request.Type]
}

func (k *checker) checkProtocol(c *connection) {
	k.checkAnswers(c)
	k.checkFlowControl(c)
	k.checkTakeover(c)
}

func (k *checker) checkAnswers(c *connection) {
	var unanswered []Transfer
	var previous Type
	for _, transfer := range c.Transfers {
		if transfer.Direction == Sent {
			if getAnswerType(transfer.Packet) != 0 {
				unanswered = append(unanswered, transfer)
			}
			continue
		}
		if previous == Disconnect || (previous == 0 && transfer.Type != Connack) {
			k.report(RuleAnswer, c, transfer.Time, "%v follows the packet type %v", transfer.Packet, previous)
		}
		previous = transfer.Type
		isPermitted := transfer.Reason == reasonSessionTakenOver || transfer.Type == Pubcomp || transfer.Type == Pubrel
		if transfer.Type == Disconnect && transfer.Reason == reasonCounterTooLow {
			isPermitted = slices.ContainsFunc(unanswered, func(request Transfer) bool {
				return k.isCounterSuperseded(c, request.Packet, transfer.Time)
			})
		}
		if transfer.Reason >= reasonFirstFailure && !isPermitted && !k.hasLoss(0, transfer.Time) {
			k.report(RuleRefusal, c, transfer.Time, "got %v", transfer.Packet)
		}
		if transfer.Type == Publish || transfer.Type == Pubrel || transfer.Type == Disconnect {
			continue
		}
		isOrdered := transfer.Type == Puback || transfer.Type == Pubrec
		index := slices.IndexFunc(unanswered, func(request Transfer) bool {
			return getAnswerType(request.Packet) == transfer.Type && (isOrdered || request.ID == transfer.ID)
		})
		if index < 0 || unanswered[index].ID != transfer.ID {
			k.report(RuleAnswer, c, transfer.Time, "%v answers no request, or not the oldest", transfer.Packet)
			return
		}
		unanswered = slices.Delete(unanswered, index, index+1)
	}
	for _, request := range unanswered {
		deadline := request.Time + timerTimeout + k.getStepTimeout()
		isOverdue := deadline < c.getLeftAt() && k.mustServe(request.Time, deadline)
		if isOverdue || (c.getLeftAt() == Never && request.Type != Pingreq) {
			k.report(RuleAnswer, c, request.Time, "%v has no answer", request.Packet)
		}
	}
}

// isCounterSuperseded reports whether request is a publish of c that was never stored, because a later connection may
// have stored a higher counter on its topic by the given time. A paused gateway can propose it that late.
func (k *checker) isCounterSuperseded(c *connection, request *Packet, at time.Duration) bool {
	if sent := k.findMessage(request); !request.HasCounter || (sent != nil && len(sent.indexes) > 0) {
		return false
	}
	return slices.ContainsFunc(k.findTopic(request.Topic).stored, func(stored *message) bool {
		isFromLaterConnection := stored != nil && stored.sender.client == c.client && stored.sender != c
		return isFromLaterConnection && stored.HasCounter && stored.Serial > request.Serial && stored.sentAt < at
	})
}

func (k *checker) checkFlowControl(c *connection) {
	inFlight := map[uint16]bool{}
	for _, transfer := range c.Transfers {
		switch {
		case transfer.Direction == Sent && (transfer.Type == Puback || transfer.Type == Pubcomp):
			delete(inFlight, transfer.ID)
		case transfer.Direction == Sent || transfer.Type != Publish || transfer.QoS == 0:
		case inFlight[transfer.ID]:
			k.report(RuleFlowControl, c, transfer.Time, "%v has an identifier that is in flight", transfer.Packet)
		case c.connect.ReceiveMaximum > 0 && len(inFlight) >= int(c.connect.ReceiveMaximum):
			k.report(RuleFlowControl, c, transfer.Time, "%v exceeds the Receive Maximum of %d",
				transfer.Packet, c.connect.ReceiveMaximum)
		default:
			inFlight[transfer.ID] = true
		}
	}
}

func (k *checker) checkTakeover(c *connection) {
	for _, transfer := range c.Transfers {
		isLatest := c.next == nil || c.next.DialedAt > transfer.Time
		if transfer.Reason == reasonSessionTakenOver && isLatest && !k.hasLoss(c.DialedAt, transfer.Time) {
			k.report(RuleTakeover, c, transfer.Time, "the latest connection was taken over")
		}
	}
	if next := c.findNextAccepted(); next != nil {
		deadline := max(next.acceptedAt, c.StalledUntil) + timerTimeout
		isOpen := min(c.ClosedAt, c.ClosedByServerAt, k.now) > deadline
		if isOpen && k.isFaultFree(next.DialedAt, deadline) {
			k.report(RuleTakeover, c, deadline, "it is still open %s after the CONNACK of %s", timerTimeout, next.name)
		}
	}
}
