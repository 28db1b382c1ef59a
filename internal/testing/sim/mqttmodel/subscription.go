package mqttmodel

import (
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// subscriptionState is what a client knows about one of its filters.
type subscriptionState int

const (
	stateAbsent subscriptionState = iota
	// stateUncertain lasts from a request to its answer, which may come on a later connection. The server may deliver.
	stateUncertain
	// stateActive follows a SUBACK. The server must deliver.
	stateActive
)

// subscription is one filter of a client, within one session.
type subscription struct {
	Filter
	id    int
	state subscriptionState
	// isNew lasts from stateAbsent to the next SUBACK.
	isNew bool
	// requestedAt is the time of the SUBSCRIBE that ended stateAbsent, and endedAt that of the UNSUBACK that began it.
	requestedAt, endedAt time.Duration
	// confirmedAt is the time of the SUBACK that began stateActive.
	confirmedAt time.Duration
	// mayHaveHadGap is the result of mayHaveGap for the session's earlier subscriptions to the filter.
	mayHaveHadGap bool
	// retainedRequestCount counts the SUBSCRIBE packets since requestedAt that may bring the retained messages.
	retainedRequestCount int
	// streams has one element for each matching topic.
	streams []*stream
}

// resetStreams takes a subscription that may start anew.
func (sub *subscription) resetStreams() {
	for _, flow := range sub.streams {
		arrivals, noticedUntil := flow.arrivals, flow.noticedUntil
		*flow = *newStream(sub, flow.topic)
		if sub.state != stateAbsent {
			flow.arrivals, flow.noticedUntil = arrivals, noticedUntil
		}
	}
}

// matchFilter is written from MQTT 4.7, so that it does not share a fault with the server's.
func matchFilter(filter, topicName string) bool {
	filterLevel, filterRest, filterHasMore := strings.Cut(filter, "/")
	topicLevel, topicRest, topicHasMore := strings.Cut(topicName, "/")
	switch {
	case filterLevel == "#":
		return true
	case filterLevel != "+" && filterLevel != topicLevel:
		return false
	case filterHasMore && topicHasMore:
		return matchFilter(filterRest, topicRest)
	}
	return !topicHasMore && (!filterHasMore || filterRest == "#")
}

// ensureSubscription returns the client's subscription with the text of filter.
func (s *session) ensureSubscription(filter Filter) *subscription {
	hasText := func(sub *subscription) bool { return sub.Text == filter.Text }
	if index := slices.IndexFunc(s.subscriptions, hasText); index >= 0 {
		return s.subscriptions[index]
	}
	sub := &subscription{Filter: filter}
	for _, t := range s.topics {
		if matchFilter(filter.Text, t.Topic) {
			sub.streams = append(sub.streams, newStream(sub, t))
		}
	}
	s.subscriptions = append(s.subscriptions, sub)
	return sub
}

func (s *session) handleRequest(request Transfer) {
	s.requests[request.ID] = request
	for _, filter := range request.Filters {
		sub := s.ensureSubscription(filter)
		if request.Type == Unsubscribe {
			if sub.state == stateActive {
				sub.state = stateUncertain
			}
			continue
		}
		sub.Filter, sub.id = filter, request.SubscriptionID
		if sub.state == stateAbsent {
			sub.mayHaveHadGap = sub.endedAt != 0 && s.mayHaveGap(sub, request.Time)
			sub.resetStreams()
			sub.state, sub.isNew, sub.requestedAt, sub.retainedRequestCount = stateUncertain, true, request.Time, 0
		}
		// The session may have ended while a handshake was broken, and the subscription would then be new.
		if sub.requestsRetained() || (!s.current.isAccepted() && sub.RetainHandling == RetainedIfNew) {
			sub.retainedRequestCount++
			for _, flow := range sub.streams {
				flow.retained.handleRequest()
			}
		}
	}
}

// requestsRetained reports whether the latest SUBSCRIBE asks for the retained messages.
func (sub *subscription) requestsRetained() bool {
	isRequested := sub.RetainHandling == RetainedAlways || (sub.RetainHandling == RetainedIfNew && sub.isNew)
	return isRequested && sub.After.IsZero()
}

func (s *session) handleRequestAnswer(answer Transfer) {
	request, found := s.requests[answer.ID]
	if !found {
		return // checkAnswers reports it.
	}
	delete(s.requests, answer.ID)
	for index, filter := range request.Filters {
		sub := s.ensureSubscription(filter)
		if answer.Type == Unsuback {
			sub.state, sub.endedAt = stateAbsent, answer.Time
			continue
		}
		for _, flow := range sub.streams {
			flow.start(answer.Time, filter.After, answer.GetPosition(index))
			flow.retained.isOwed = flow.retained.isOwed || sub.requestsRetained()
		}
		if sub.state != stateActive {
			sub.confirmedAt = answer.Time
		}
		sub.state, sub.isNew = stateActive, false
	}
	// After pipelined packets, the server cannot tell at once which ones the client sent after reading the CONNACK.
	c, readAt := s.current, s.current.acceptedAt
	if c.Transfers[1].Direction == Sent {
		readAt += s.getStepTimeout()
	}
	if answer.Type == Suback && request.Time >= readAt && len(s.requests) == 0 {
		s.isConfirmed = true
	}
}

// start makes the stream owe what was sent after its SUBACK, and what follows the given positions.
func (flow *stream) start(confirmedAt time.Duration, positions ...wire.Position) {
	if flow.nextIndex != noIndex {
		return
	}
	flow.nextIndex = len(flow.stored)
	for index, entry := range slices.Backward(flow.Entries) {
		isAfter := func(position wire.Position) bool { return !position.IsZero() && position.Before(entry.Position) }
		if flow.getSentAt(index) > confirmedAt || slices.ContainsFunc(positions, isAfter) {
			flow.nextIndex = index
		}
	}
}
