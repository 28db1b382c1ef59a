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
