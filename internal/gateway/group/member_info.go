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
	// ShardCount is the number of shards that the member owns.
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
	info := m.DescribeDeliveries()
	for shard, cursor := range m.coordination.listCursors {
		info.ShardCount++
		if head := m.subscription.GetHead(shard); head.Generation == cursor.Generation && head.Offset > cursor.Offset {
			info.LagBytes += head.Offset - cursor.Offset
		}
	}
	return info
}

// DescribeDeliveries omits ShardCount and LagBytes, which take a visit of each shard.
func (m *Member) DescribeDeliveries() MemberInfo {
	info := MemberInfo{
		Group: m.request.Name, Filter: m.request.Filter, Member: m.request.Label,
		ExpiredCount: m.expiredCount, AcknowledgedCount: m.acknowledgedCount, InFlightCount: m.pendingCount,
	}
	addAge := func(unixMicro int64) {
		if unixMicro != 0 {
			info.LagMillis = max(info.LagMillis, (m.tier.config.Clock.UnixMicro-unixMicro)/1000)
		}
	}
	// A member that keeps up has neither, and a visit of its shards would cost a cache miss each.
	if m.queuedBytes > 0 || m.failingStrandCount > 0 {
		for s := range m.coordination.listStrands {
			if s.queue != nil {
				_, content := s.queue.getHeadData()
				addAge(wire.ReadTimestamp(content))
			}
			if s.failure != nil {
				addAge(s.failure.messageUnixMicro)
			}
		}
	}
	for index := range m.sent.Len() {
		if sent := m.sent.GetPointer(index); sent.state == deliveryPending {
			addAge(sent.unixMicro)
		}
	}
	return info
}

// HasGroups reports whether the node has a member, or has yet to store the leave of one.
func (t *Groups) HasGroups() bool { return len(t.links) > 0 }

// HasPendingDeliveries reports whether a worker has yet to report the result of a delivery.
func (t *Groups) HasPendingDeliveries() bool {
	return slices.ContainsFunc(t.listMembers(), (*Member).hasRunningCalls)
}

func (m *Member) hasRunningCalls() bool {
	return m.pendingCount > 0 || (m.state < memberClosed && m.coordination.hasDeclaredCalls())
}
