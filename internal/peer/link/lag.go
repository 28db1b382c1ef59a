package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// AreMostBrokersSlowerThan reports whether the round trip to more than half of the brokers across the network exceeds limit.
// No host is then slow in comparison: the bottleneck is this node's network, or the whole cluster's.
func (m *Manager) AreMostBrokersSlowerThan(limit time.Duration) bool {
	brokerCount, slowCount := 0, 0
	for _, peer := range m.sessions {
		if peer.state != sessionEstablished || peer.isLocal || !peer.Info.Roles.Has(wire.RoleBroker) {
			continue
		}
		brokerCount++
		if peer.liveness.host != nil && peer.getRoundTrip() > limit {
			slowCount++
		}
	}
	return 2*slowCount > brokerCount
}
