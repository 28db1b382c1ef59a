package mqttmodel

import (
	"slices"
	"time"
)

// The rules of latest-only subscriptions. RuleDelivered owes them only each topic's newest message, unless that has
// expired, and RuleFalseGap and RuleSessionKept allow them no gap besides a loss.
const (
	// RuleNeverOlder says that no live message follows a later one of its topic, on any connection of the session.
	RuleNeverOlder Rule = "never-older"
	// RuleOneUnacknowledged says that a topic's live message follows the PUBACK of its previous one on that connection.
	RuleOneUnacknowledged Rule = "one-unacknowledged"
)

func (s *session) isLatestOnly(flow *stream) bool {
	return s.selectsLatest(flow.subscription, flow.Topic)
}

// isWhollyLatestOnly may be false for a wildcard whose topics are all latest-only.
func (s *session) isWhollyLatestOnly(sub *subscription) bool {
	return sub.IsLatestRequested || (s.selectsLatest(sub, sub.Text) && sub.Text[len(sub.Text)-1] != '#')
}

func (s *session) selectsLatest(sub *subscription, name string) bool {
	return sub.IsLatestRequested || (sub.QoS < 2 && s.LatestOnlyRule != "" && matchFilter(s.LatestOnlyRule, name))
}

// isNewest is false if the observer of the topic may have missed a later entry.
func (t *topic) isNewest(index int, at time.Duration) bool {
	return !t.HasGap && (index == len(t.stored)-1 || t.getSentAt(index+1) > at)
}

func (s *session) checkLatestDelivery(flow *stream, d *delivery, index int) {
	for earlierIndex := range flow.stored {
		switch earlier := flow.deliveries[earlierIndex]; {
		case earlier == nil || s.hasLoss(s.startedAt, d.Time):
		case earlierIndex > index:
			s.report(RuleNeverOlder, s.current, d.Time, "%v follows %v", d.Packet, earlier.Packet)
		case earlier.QoS > 0 && slices.Contains(s.unanswered, earlier) && flow.subscription.requestedAt < earlier.Time:
			s.report(RuleOneUnacknowledged, s.current, d.Time, "%v precedes the PUBACK of %v", d.Packet, earlier.Packet)
		}
	}
}

// mayRepeatAfterSkip reports whether d may repeat previous although that has arrived. A resume starts before the oldest
// latest-only message that the client lacked, and so repeats the later ones of a wildcard, besides others at QoS 0.
func (s *session) mayRepeatAfterSkip(flow *stream, previous, d *delivery) bool {
	isRepeatable := d.Duplicate || (d.QoS == 0 && (s.isLatestOnly(flow) || s.current.connect.HasPositions))
	mayLackEarlier := func(other *stream) bool {
		return other != flow && s.isLatestOnly(other) && s.mayLackEntry(other, previous.Time, d.Time)
	}
	return previous.connection != d.connection && isRepeatable &&
		slices.ContainsFunc(flow.subscription.streams, mayLackEarlier)
}

// mayLackEntry reports whether the session may hold, at the given time, a latest-only entry from before sentBefore.
func (s *session) mayLackEntry(flow *stream, sentBefore, at time.Duration) bool {
	for index := range slices.Backward(flow.stored) {
		if d := flow.deliveries[index]; d != nil && s.isSettled(d, at) {
			return flow.HasGap
		}
		if flow.getSentAt(index) < sentBefore {
			return true
		}
	}
	return flow.HasGap
}
