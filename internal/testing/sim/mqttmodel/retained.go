package mqttmodel

import "time"

// The rules of retained messages. RuleDeliveryOrder covers them too.
const (
	// RuleRetainedSent says that a SUBSCRIBE that asks for them gets each topic's retained message before the later
	// messages, if necessary on a later connection.
	RuleRetainedSent Rule = "retained-sent"
	// RuleRetainedCurrent says that it is the one that was current at the SUBSCRIBE, or a later one.
	RuleRetainedCurrent Rule = "retained-current"
	// RuleRetainedOnce says that it comes once per such SUBSCRIBE, and for a new subscription not live as well.
	RuleRetainedOnce Rule = "retained-once"
)

// retainedState is a stream's progress with its topic's retained message.
type retainedState struct {
	// isOwed lasts from the SUBACK until the stream has passed the retained message.
	isOwed bool
	// seenIndex is the highest retained entry that has arrived in any way since the last request, or noIndex.
	seenIndex int
	// deliveryCount counts the deliveries with the RETAIN flag, without repetitions. latest is the last of them.
	deliveryCount int
	latest        *delivery
	// latestByID has the last delivery with the RETAIN flag of each packet identifier.
	latestByID map[uint16]*delivery
}

func (r *retainedState) handleRequest() { r.isOwed, r.seenIndex = false, noIndex }

func (s *session) handleRetainedDelivery(flow *stream, d *delivery, index int, isRecognized bool) {
	sub, state, c := flow.subscription, &flow.retained, s.current
	previous := state.latest
	state.latest, state.seenIndex = d, max(state.seenIndex, index)
	// Each SUBSCRIBE can leave an unreleased copy at QoS 2, and the next connection must repeat them all.
	original := state.latestByID[d.ID]
	repeatsCopy := isRecognized && d.Duplicate && original != nil && original.connection != c
	state.latestByID[d.ID] = d
	if s.hasLoss(0, d.Time) {
		return
	}
	if !flow.isRetained(index) {
		s.report(RuleRetainedCurrent, c, d.Time, "%v was published without the RETAIN flag", d.Packet)
	}
	for later := index + 1; later < len(flow.stored); later++ {
		if flow.isRetained(later) && flow.getStoredAt(later) < sub.requestedAt {
			s.report(RuleRetainedCurrent, c, d.Time, "%v was replaced at %s", d.Packet, flow.Entries[later].Position)
			break
		}
	}
	// An unacknowledged retained message is read again, and may have been replaced by then.
	isReadAgain := previous != nil && previous.connection != c &&
		(previous.Payload == d.Payload || !s.isSettled(previous, d.Time))
	if !isReadAgain || previous.Payload != d.Payload {
		previous = flow.deliveries[index]
	}
	switch {
	case isReadAgain:
		if previous != nil && sub.retainedRequestCount == 1 {
			s.checkRepetition(previous, d, isRecognized)
		}
	case repeatsCopy && sub.retainedRequestCount > 1:
	case state.deliveryCount >= sub.retainedRequestCount:
		s.report(RuleRetainedOnce, c, d.Time, "%v exceeds the %d requests of %q",
			d.Packet, sub.retainedRequestCount, sub.Text)
	case previous != nil && sub.retainedRequestCount == 1 && previous.connection == c:
		s.report(RuleRetainedOnce, c, d.Time, "%v has arrived live", d.Packet)
	case previous != nil && sub.retainedRequestCount == 1:
		s.checkRepetition(previous, d, isRecognized)
	default:
		state.deliveryCount++
	}
	// After a repeated SUBSCRIBE, the retained message may be older than the live ones so far.
	if flow.lastConnection != c || flow.lastIndex < index {
		flow.lastConnection, flow.lastIndex = c, index
	}
}

// checkOwedRetained takes a stream that has passed the entries before endIndex at the given time.
func (s *session) checkOwedRetained(flow *stream, endIndex int, at time.Duration) {
	if !flow.retained.isOwed || flow.HasGap || s.hasLoss(0, at) {
		return
	}
	current := noIndex
	for index := range flow.stored {
		if flow.isRetained(index) && flow.getSentAt(index) <= at {
			current = index
		}
	}
	// A retained message that is replaced before it is read is left out, and its replacement arrives live.
	if current >= endIndex {
		return
	}
	flow.retained.isOwed = false
	if current <= flow.retained.seenIndex || !s.isOwed(flow, current) {
		return
	}
	// A SUBSCRIBE whose SUBACK was lost may have brought it, and its repetition is then no longer new.
	arrival := flow.arrivals[flow.stored[current]]
	hasArrived := arrival == Discarded || (arrival == Received && flow.subscription.RetainHandling == RetainedIfNew)
	// For the same reason, a message that follows such a SUBSCRIBE may be owed only live, and a notice can cover it.
	sub := flow.subscription
	mayBeLive := sub.RetainHandling == RetainedIfNew && sub.retainedRequestCount > 1 &&
		flow.getStoredAt(current) > sub.requestedAt
	hasExpiredSilently := s.isLatestOnly(flow) && flow.getSentAt(current)+s.Retention <= at
	// Once the SUBSCRIBE has got a retained message, its replacements are owed only live too.
	isReplacement := flow.retained.seenIndex != noIndex && flow.getStoredAt(current) > sub.requestedAt
	if (mayBeLive && flow.getSentAt(current) <= flow.noticedUntil) ||
		(hasExpiredSilently && (mayBeLive || isReplacement)) {
		return
	}
	if !hasArrived && !flow.stored[current].mayBeDropped(s.current, at) && s.untoldGap == nil && !s.mayEndByGap(at) {
		s.report(RuleRetainedSent, s.current, at, "subscription %q lacks the retained %v",
			flow.subscription.Text, flow.stored[current])
	}
}
