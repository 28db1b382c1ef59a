package group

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
	// LagMillis is the age of the oldest unacknowledged message that the gateway has read.
	LagMillis int64 `json:"lag_ms"`
	// LagBytes is the part of the shards' streams after the cursors, including the messages of other topics.
	LagBytes uint64 `json:"lag_bytes"`
}

func (m *Member) describe() MemberInfo {
	info := MemberInfo{
		Group: m.request.Name, Filter: m.request.Filter, Member: m.request.Label, AcknowledgedCount: m.acknowledgedCount, InFlightCount: m.inFlight.Len(),
	}
	for _, l := range m.leases {
		if l == nil || l.state == leaseAcquiring {
			continue
		}
		info.ShardCount++
		if head := m.subscription.GetHead(l.shard); head.Generation == l.cursor.Generation && head.Offset > l.cursor.Offset {
			info.LagBytes += head.Offset - l.cursor.Offset
		}
	}
	addAge := func(e *entry) {
		if e.unixMicro != 0 {
			info.LagMillis = max(info.LagMillis, (m.tier.config.Clock.UnixMicro-e.unixMicro)/1000)
		}
	}
	for index := range m.inFlight.Len() {
		addAge(m.inFlight.GetPointer(index))
	}
	for index := range m.queued.Len() {
		addAge(m.queued.GetPointer(index))
	}
	return info
}
