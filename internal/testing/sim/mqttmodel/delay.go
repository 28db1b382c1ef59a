package mqttmodel

import (
	"slices"
	"time"
)

// RuleDeliveryDelay says that without faults, a connection that lacks a stored message and has acknowledged all of its
// deliveries gets another one within getDeliveryTimeout. It needs no packet of the client for that.
const RuleDeliveryDelay Rule = "delivery-delay"

// getDeliveryTimeout covers the save of a release and that of the next delivery.
func (k *checker) getDeliveryTimeout() time.Duration { return 2 * k.getStepTimeout() }

// advancesDeliveries is false for the client's own requests, whose handling would hide a gateway's missing wake-up.
func advancesDeliveries(transfer Transfer) bool {
	if transfer.Direction == Sent {
		return transfer.Type == Puback || transfer.Type == Pubrec || transfer.Type == Pubcomp
	}
	return slices.Contains([]Type{Connack, Suback, Publish, Pubrel}, transfer.Type)
}

// checkDeliveryDelay takes a connection that has had no transfer that advancesDeliveries from s.advancedAt to end.
func (s *session) checkDeliveryDelay(end time.Duration) {
	c := s.current
	start := end - s.getDeliveryTimeout()
	if start < max(s.advancedAt, c.acceptedAt) || end == Never || end > c.getLeftAt() || len(s.unanswered) > 0 {
		return
	}
	isServed := s.mustServe(start, end) && s.findFault(ScopeGateway, c.Gateway, c.DialedAt, end) == Never
	if !isServed || s.hasLoss(s.startedAt, end) {
		return
	}
	for _, sub := range s.subscriptions {
		for _, flow := range sub.streams {
			if index := s.findOverdueEntry(flow, start, end); index != noIndex {
				s.report(RuleDeliveryDelay, c, end, "subscription %q has waited for %v since %s", sub.Text,
					flow.stored[index], max(s.advancedAt, flow.getStoredAt(index)))
				return
			}
		}
	}
}

// findOverdueEntry returns an entry that the stream has lacked since start and can still get at end, or noIndex.
func (s *session) findOverdueEntry(flow *stream, start, end time.Duration) int {
	if flow.subscription.state != stateActive || flow.nextIndex == noIndex {
		return noIndex
	}
	for index := flow.nextIndex; index < len(flow.stored) && flow.getStoredAt(index) < start; index++ {
		stored := flow.stored[index]
		if s.isOwedAt(flow, index, end) && flow.arrivals[stored] == "" && !stored.mayBeDropped(s.current, end) &&
			stored.sentAt+s.Retention > end {
			return index
		}
	}
	return noIndex
}
