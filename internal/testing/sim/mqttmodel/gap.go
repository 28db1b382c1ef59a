package mqttmodel

import (
	"fmt"
	"slices"
	"time"
)

// The rules of gaps.
const (
	// RuleDelivered says that a subscription gets every message after its SUBACK, also across resumes, at any QoS. Only
	// a message that left the window or was lost may be missing, and the client is then told: by a notice before the
	// later messages if it has positions, and otherwise by the end of its session.
	RuleDelivered Rule = "delivered"
	// RuleFalseGap says that without faults, only a client that has missed a message gets a gap notice.
	RuleFalseGap Rule = "false-gap"
)

// isOwed reports whether the stream's client must get the entry with the index, or a notice that it has not got yet.
func (s *session) isOwed(flow *stream, index int) bool {
	return s.isOwedAt(flow, index, Never)
}

// isOwedAt is isOwed without regard to the entries that were sent after the given time.
func (s *session) isOwedAt(flow *stream, index int, at time.Duration) bool {
	stored := flow.stored[index]
	if s.isLatestOnly(flow) && !flow.isNewest(index, at) {
		return false
	}
	if !flow.isDistinct(index) || stored.sentAt <= flow.excusedUntil {
		return false
	}
	return !flow.subscription.NoLocal || stored.sender.client != s.current.client
}

// checkSkippedEntries takes a stream that has passed the entries before endIndex at the given time.
func (s *session) checkSkippedEntries(flow *stream, endIndex int, at time.Duration) {
	for index := flow.nextIndex; index != noIndex && index < endIndex; index++ {
		if !s.isOwed(flow, index) || flow.arrivals[flow.stored[index]] != "" {
			continue
		}
		missed := flow.stored[index]
		if missed.mayBeDropped(s.current, at) && !s.current.connect.HasPositions {
			continue
		}
		if s.isLatestOnly(flow) && (missed.mayHaveExpired(at) || missed.sentAt+s.Retention <= at) {
			continue
		}
		detail := fmt.Sprintf("%s: subscription %q lacks %v", s.current.name, flow.subscription.Text, missed)
		violation := Violation{Rule: RuleDelivered, Time: at, Detail: detail}
		mayBeGone := missed.sentAt+s.Retention <= at || s.hasLoss(missed.sentAt, at) || s.mayBeInherited
		if !mayBeGone || !s.reportsGapsByEnding() {
			s.violations = append(s.violations, violation)
			return
		}
		if s.untoldGap == nil {
			s.untoldGap = &violation
		}
	}
}

func (s *session) handleNotice(d *delivery) {
	excusedUntil, isJustified := d.Time-s.Retention, false
	switch d.Notice.Reason {
	case "lost":
		excusedUntil = d.Time
	case "restart":
		// It excuses no missing message.
		excusedUntil, isJustified = -1, s.HasShutdown
	case "too_large":
		excusedUntil = -1
	}
	for _, sub := range s.subscriptions {
		for _, flow := range sub.streams {
			isSilent := s.isLatestOnly(flow) && d.Notice.Reason == "expired"
			if (d.Notice.Topic == sub.Text || d.Notice.Topic == flow.Topic) && !isSilent {
				flow.excusedUntil = max(flow.excusedUntil, excusedUntil)
				flow.noticedUntil = max(flow.noticedUntil, excusedUntil)
				isJustified = s.excuseDroppedMessage(flow, d) || isJustified
			}
		}
		isNamed := d.Notice.Topic == sub.Text || matchFilter(sub.Text, d.Notice.Topic)
		isJustified = isJustified || (isNamed && d.Notice.Reason == "expired" && s.mayHaveGap(sub, d.Time))
	}
	if !s.current.connect.HasPositions || (!isJustified && !s.hasLoss(0, d.Time)) {
		s.report(RuleFalseGap, s.current, d.Time, "got the notice %+v", *d.Notice)
	}
}

// excuseDroppedMessage reports whether the notice d can stand for dropped messages. One for expired messages covers
// a run that ends at its position, or a filter's run of several topics. A retained message has no position either.
func (s *session) excuseDroppedMessage(flow *stream, d *delivery) (isFound bool) {
	isInRun := d.Notice.Reason == "expired" && d.Notice.Position == "" && d.Notice.Topic != flow.Topic
	for index, stored := range slices.Backward(flow.stored) {
		isNamed := d.Notice.Position == flow.Entries[index].Position.String()
		if stored == nil || !stored.mayBeDropped(s.current, d.Time) {
			continue
		}
		isRunMember := isInRun && stored.mayHaveExpired(d.Time)
		if isNamed || (isRunMember && flow.arrivals[stored] == "") {
			flow.arrivals[stored] = Discarded
		}
		isFound = isFound || isNamed || isRunMember || (d.Notice.Position == "" && stored.Retain)
		isInRun = isInRun || (isNamed && d.Notice.Reason == "expired")
	}
	return isFound || flow.HasGap
}

// mayHaveGap reports whether the server may have found by the given time that sub has missed an expired message.
func (s *session) mayHaveGap(sub *subscription, at time.Duration) bool {
	switch {
	case sub.mayHaveHadGap || s.hasLoss(s.startedAt, at):
		return true
	case s.isWhollyLatestOnly(sub):
		return false
	case !sub.After.IsZero():
		return at >= s.Retention // Without a session, the cluster does not know that nothing was missed.
	case !s.isFaultFree(sub.requestedAt, at):
		return at-s.startedAt >= s.Retention // A fault can prevent a pin or a save.
	}
	return slices.ContainsFunc(sub.streams, func(flow *stream) bool {
		for index := range flow.stored {
			isExpired := flow.getSentAt(index)+s.Retention <= at
			isSettled := flow.deliveries[index] != nil && s.isSettled(flow.deliveries[index], at)
			if isExpired && !isSettled && flow.getStoredAt(index)+s.getStepTimeout() >= sub.requestedAt {
				return true
			}
		}
		return flow.HasGap
	})
}
