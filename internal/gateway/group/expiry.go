package group

import "time"

// expiryLogInterval limits a gateway's log records about one group's expired messages.
const expiryLogInterval = time.Minute

// RecordExpiredMessage tells operators that the sink withholds a message, because the expiry interval that its
// publisher set has passed. The worker may have no way to receive a notice.
func (m *Member) RecordExpiredMessage(topic []byte) {
	t, g := m.tier, m.group
	m.expiredCount++
	t.statistics.ExpiredCount++
	if t.getTime() < g.nextExpiryLogAt {
		return
	}
	g.nextExpiryLogAt = t.getTime() + expiryLogInterval
	t.config.Logger.Warn("a group's message expired before its delivery",
		"group", g.name, "filter", g.filter, "topic", string(topic), "member", m.request.Label, "member_expired_count", m.expiredCount)
}

// A Withheld message is pending, so its topic's cursor precedes it and a handover waits for it. If the member ends, the
// next one finds it expired too. It takes no credit, so that a run of them has one notice and delays no later message.

// addCreditFreeDelivery precedes the update of newestSequence. The new delivery's notice covers a direct predecessor
// that has expired too, so a run keeps only the last message of each topic pending.
func (s *strand) addCreditFreeDelivery() {
	if s.creditFreeCount++; s.inFlightCount == 0 {
		return
	}
	m := s.member
	if previous := m.getDelivery(s.newestSequence); previous.isCreditFree && previous.state == deliveryPending {
		previous.state = deliveryAcknowledged
		m.countPending(previous, -1)
		m.acknowledgedCount++
	}
}

// returnWithheldMessages counts no attempt for the Withheld messages of a closed member. It omits one with a successor
// in flight, since a strand records only the failure of its first delivery without success.
func (m *Member) returnWithheldMessages() {
	for sequence := m.getLastSequence(); sequence > m.retiredCount; sequence-- {
		if sent := m.getDelivery(sequence); sent.isCreditFree && sent.nextSequence == 0 {
			m.resolveDeliveries(sequence, sequence, deliveryReturned, nil)
		}
	}
}
