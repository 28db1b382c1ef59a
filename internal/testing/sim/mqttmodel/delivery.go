package mqttmodel

import (
	"slices"
	"time"
)

// The rules of deliveries.
const (
	// RuleSubscribed says that a delivery belongs to a subscription, and was published during it by a permitted client.
	RuleSubscribed Rule = "subscribed"
	// RuleDeliveryFields says that a delivery has the lower of the two QoS levels and its message's position, and is
	// neither too large nor expired.
	RuleDeliveryFields Rule = "delivery-fields"
	// RuleDeliveryOrder says that a subscription gets each topic's messages in order.
	RuleDeliveryOrder Rule = "delivery-order"
	// RuleDeliveredOnce says that no QoS 2 message reaches the program twice. Without faults, the same holds for any
	// message whose acknowledgment has arrived.
	RuleDeliveredOnce Rule = "delivered-once"
	// RuleRepetition says that a repetition has the DUP flag and, without faults, its original identifier, and that no
	// other message has the identifier of an unreleased one.
	RuleRepetition Rule = "repetition"
)

const noIndex = -1

// stream is what one subscription has received of one topic. Indexes refer to the topic's entries.
type stream struct {
	*topic
	subscription *subscription
	// nextIndex is the first entry that is owed and has not arrived, or noIndex before the start is known.
	nextIndex int
	// deliveries has the latest live delivery of each entry.
	deliveries map[int]*delivery
	// lastIndex is the highest entry that lastConnection has received.
	lastIndex      int
	lastConnection *connection
	// arrivals has the latest direction of each message that counts as received. That includes a QoS 0 message that
	// reached the client's host and not its program.
	arrivals map[*message]Direction
	// A gap notice has covered the entries that were sent up to excusedUntil. noticedUntil is the same, but like
	// arrivals it outlasts resetStreams.
	excusedUntil, noticedUntil time.Duration
	retained                   retainedState
}

func newStream(sub *subscription, t *topic) *stream {
	return &stream{
		topic: t, subscription: sub, nextIndex: noIndex, excusedUntil: -1, noticedUntil: -1,
		deliveries: map[int]*delivery{}, arrivals: map[*message]Direction{},
		retained: retainedState{seenIndex: noIndex, latestByID: map[uint16]*delivery{}},
	}
}

// delivery is a PUBLISH that a client has read.
type delivery struct {
	Transfer
	connection *connection
	// answeredAt is the time by which the client had acknowledged it and all before it, or Never.
	answeredAt time.Duration
}

// isSettled reports whether the server must have saved that the client has d, by the given time.
func (s *session) isSettled(d *delivery, at time.Duration) bool {
	settledAt := d.answeredAt + s.getStepTimeout()
	return settledAt < min(d.connection.getLeftAt(), at) && s.isFaultFree(d.connection.DialedAt, at)
}

func (s *session) handleAcknowledgment(answer Transfer) {
	index := slices.IndexFunc(s.unanswered, func(d *delivery) bool { return d.ID == answer.ID })
	for index+1 < len(s.unanswered) && s.unanswered[index+1].QoS == 0 {
		index++
	}
	for _, answered := range s.unanswered[:index+1] {
		answered.answeredAt = answer.Time
	}
	s.unanswered = s.unanswered[index+1:]
}

func (s *session) handleDelivery(transfer Transfer) {
	if transfer.Direction == Discarded && transfer.QoS > 0 {
		return
	}
	d := &delivery{Transfer: transfer, connection: s.current, answeredAt: Never}
	// A client with positions recognizes a repetition, so it gets all that follows an unacknowledged message again.
	if d.QoS == 0 && (len(s.unanswered) == 0 || !s.current.connect.HasPositions) {
		d.answeredAt = d.Time
	} else {
		s.unanswered = append(s.unanswered, d)
	}
	isRecognized := d.QoS == 2 && s.recognizeRepetition(d)
	if d.Notice != nil {
		s.handleNotice(d)
		return
	}
	flow, sent := s.findStream(d), s.findMessage(d.Packet)
	switch {
	case sent == nil && d.Payload != "":
		s.report(RuleUnknownMessage, s.current, d.Time, "no client has sent %v", d.Packet)
	case flow == nil && s.mayBeInherited: // An earlier session has returned.
	case flow == nil:
		s.report(RuleSubscribed, s.current, d.Time, "no filter matches %v", d.Packet)
	case sent == nil || d.Direction == Discarded: // A removal has no identity.
	case !s.checkMessage(flow, d, sent) || !sent.hasOneCopy():
	case d.Retain:
		s.handleRetainedDelivery(flow, d, sent.indexes[0], isRecognized)
	default:
		s.handleLiveDelivery(flow, d, sent.indexes[0], isRecognized)
	}
	if flow != nil {
		flow.arrivals[sent] = d.Direction
	}
	s.payloadsByID[d.ID] = d.Payload
}

// recognizeRepetition reports whether the client keeps a QoS 2 delivery from its program (MQTT-4.3.3-10).
func (s *session) recognizeRepetition(d *delivery) bool {
	original := s.unreleased[d.ID]
	if original == nil {
		s.unreleased[d.ID] = d.Packet
		return false
	}
	if (original.Topic != d.Topic || original.Payload != d.Payload) && !s.hasLoss(s.startedAt, d.Time) {
		s.report(RuleRepetition, s.current, d.Time, "%v has the identifier of the unreleased %v", d.Packet, original)
	}
	return true
}

// findStream returns nil if the client has never used a filter that d can belong to.
func (s *session) findStream(d *delivery) *stream {
	for _, sub := range s.subscriptions {
		for _, flow := range sub.streams {
			if flow.Topic == d.Topic && sub.id == d.SubscriptionID {
				return flow
			}
		}
	}
	return nil
}

// checkMessage reports whether d takes part in the order of its stream.
func (s *session) checkMessage(flow *stream, d *delivery, sent *message) bool {
	sub, c := flow.subscription, s.current
	hasPosition := func(index int) bool { return flow.Entries[index].Position == d.GetPosition(0) }
	isLogComplete := !flow.HasGap && !s.hasLoss(sent.sentAt, s.now)
	isExpired := sent.Expiry > 0 && sent.hasOneCopy() &&
		flow.getStoredAt(sent.indexes[0])+sent.Expiry+timerTimeout < d.Time
	switch {
	case len(sent.indexes) == 0 && isLogComplete:
		s.report(RuleUnknownMessage, c, d.Time, "%v is delivered, and an SDK subscriber does not get it", sent)
	case d.QoS != min(sub.QoS, sent.QoS):
		s.report(RuleDeliveryFields, c, d.Time, "%v was published at QoS %d for a subscription at QoS %d",
			d.Packet, sent.QoS, sub.QoS)
	case c.connect.HasPositions && isLogComplete && !slices.ContainsFunc(sent.indexes, hasPosition):
		s.report(RuleDeliveryFields, c, d.Time, "%v is stored at %s", d.Packet, flow.Entries[sent.indexes[0]].Position)
	case sent.isTooLarge(c):
		s.report(RuleDeliveryFields, c, d.Time, "%v exceeds the Maximum Packet Size", sent)
	case isExpired && d.Time < c.BrokenAt && s.isFaultFree(d.Time-timerTimeout, d.Time):
		s.report(RuleDeliveryFields, c, d.Time, "%v has expired", sent)
	case sub.state == stateAbsent && sent.sentAt > sub.endedAt:
		s.report(RuleSubscribed, c, d.Time, "%v follows the end of subscription %q", d.Packet, sub.Text)
	case sub.NoLocal && sent.sender.client == c.client && sub.state == stateActive && sent.sentAt > sub.confirmedAt:
		s.report(RuleSubscribed, c, d.Time, "%v is the client's own, and %q has No Local", d.Packet, sub.Text)
	}
	return sub.state != stateAbsent
}

func (s *session) handleLiveDelivery(flow *stream, d *delivery, index int, isRecognized bool) {
	sub, c, previous := flow.subscription, s.current, flow.deliveries[index]
	s.checkOrderInConnection(flow, d, index)
	s.checkOwedRetained(flow, index, d.Time)
	if s.isLatestOnly(flow) {
		s.checkLatestDelivery(flow, d, index)
	}
	switch storedAt := flow.getStoredAt(index); {
	case previous != nil && s.mayRepeatAfterSkip(flow, previous, d):
	case previous != nil:
		s.checkRepetition(previous, d, isRecognized)
	case len(flow.deliveries) == 0 && (flow.nextIndex == noIndex || index < flow.nextIndex):
		// A subscription may get a few messages from just before it.
		if sub.After.IsZero() && storedAt+timerTimeout < sub.requestedAt && s.isFaultFree(storedAt, d.Time) {
			s.report(RuleSubscribed, c, d.Time, "%v was stored long before the SUBSCRIBE of %q", d.Packet, sub.Text)
		}
		flow.nextIndex = index + 1
	case index >= flow.nextIndex:
		s.checkSkippedEntries(flow, index, d.Time)
		flow.nextIndex = index + 1
	case flow.arrivals[flow.stored[index]] == "" && !s.hasLoss(s.startedAt, d.Time):
		s.report(RuleDeliveryOrder, c, d.Time, "%v first arrives after a later message", d.Packet)
	}
	flow.deliveries[index] = d
	if flow.isRetained(index) {
		flow.retained.seenIndex = max(flow.retained.seenIndex, index)
	}
}

func (s *session) checkOrderInConnection(flow *stream, d *delivery, index int) {
	if flow.lastConnection == s.current && index <= flow.lastIndex {
		s.report(RuleDeliveryOrder, s.current, d.Time, "%v follows %v", d.Packet, flow.stored[flow.lastIndex])
	}
	flow.lastConnection, flow.lastIndex = s.current, index
}

// checkRepetition takes two deliveries of one entry to one subscription, on different connections.
func (s *session) checkRepetition(previous, d *delivery, isRecognized bool) {
	isFaultFree := s.isFaultFree(previous.connection.DialedAt, d.Time)
	switch {
	case previous.connection == d.connection || s.hasLoss(s.startedAt, d.Time):
	case (d.QoS == 2 && !isRecognized) || s.isSettled(previous, d.Time):
		s.report(RuleDeliveredOnce, s.current, d.Time, "%v repeats the delivery at %s", d.Packet, previous.Time)
	case d.QoS > 0 && !d.Duplicate:
		s.report(RuleRepetition, s.current, d.Time, "%v repeats the delivery at %s without DUP", d.Packet, previous.Time)
	case d.Retain != previous.Retain: // The live copy has expired, and the retained one is another delivery.
	case s.payloadsByID[d.ID] == d.Payload: // Repeated SUBSCRIBE packets can put several copies in flight.
	case d.ID != previous.ID && previous.answeredAt == Never && isFaultFree:
		s.report(RuleRepetition, s.current, d.Time, "%v had the identifier %d", d.Packet, previous.ID)
	}
}
