package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// MemberInfo describes one member to an operator.
type MemberInfo struct {
	Group   string `json:"group"`
	Filter  string `json:"filter"`
	Member  string `json:"member"`
	Gateway string `json:"gateway"`
	// ShardCount is the number of leases that the member holds.
	ShardCount        int    `json:"shard_count"`
	AcknowledgedCount uint64 `json:"acknowledged_count"`
	InFlightCount     int    `json:"in_flight_count"`
	// ExpiredCount counts the messages that were withheld, because their Message Expiry Interval had passed.
	ExpiredCount uint64 `json:"expired_count"`
	// LagMillis is the age of the oldest unacknowledged message that the gateway has read.
	LagMillis int64 `json:"lag_ms"`
	// LagBytes is the part of the shards' streams after the cursors, including the messages of other topics.
	LagBytes uint64 `json:"lag_bytes"`
}

// Describe returns the member's current figures.
func (m *Member) Describe() MemberInfo {
	info := MemberInfo{
		Group: m.request.Name, Filter: m.request.Filter, Member: m.request.Label,
		ExpiredCount: m.expiredCount, AcknowledgedCount: m.acknowledgedCount, InFlightCount: m.pendingCount,
	}
	addAge := func(unixMicro int64) {
		if unixMicro != 0 {
			info.LagMillis = max(info.LagMillis, (m.tier.config.Clock.UnixMicro-unixMicro)/1000)
		}
	}
	for _, l := range m.leases {
		if l == nil || l.state == leaseAcquiring {
			continue
		}
		info.ShardCount++
		if head := m.subscription.GetHead(l.shard); head.Generation == l.cursor.Generation && head.Offset > l.cursor.Offset {
			info.LagBytes += head.Offset - l.cursor.Offset
		}
		if l.queue != nil {
			_, content := l.queue.getHeadData()
			addAge(wire.ReadTimestamp(content))
		}
		if l.failure != nil {
			addAge(l.failure.messageUnixMicro)
		}
	}
	for index := range m.sent.Len() {
		if sent := m.sent.GetPointer(index); sent.state == deliveryPending {
			addAge(sent.unixMicro)
		}
	}
	return info
}

// HasGroups reports whether the node has a member, or has yet to remove one from its membership record.
func (t *Groups) HasGroups() bool { return len(t.memberships) > 0 }

// HasPendingDeliveries reports whether a worker has yet to report the result of a delivery.
func (t *Groups) HasPendingDeliveries() bool {
	for _, g := range t.memberships {
		if slices.ContainsFunc(g.members, func(m *Member) bool { return m.pendingCount > 0 }) {
			return true
		}
	}
	return false
}
