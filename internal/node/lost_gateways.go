package node

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// lostGatewayLifetime outlasts a change of the catalog's leader, and its wait for the gateways' sessions.
const lostGatewayLifetime = 2 * time.Minute

// gatewayMonitor finds the gateways whose link to this broker has ended.
type gatewayMonitor struct {
	// linkedAt has the time of the last update that listed each gateway.
	linkedAt map[wire.NodeID]time.Time
	// lost is control.NodeReport.LostGateways. An update replaces it, and does not modify it.
	lost []wire.NodeID
}

func (m *gatewayMonitor) update(now time.Time, linked []wire.NodeID) {
	if m.linkedAt == nil {
		m.linkedAt = map[wire.NodeID]time.Time{}
	}
	for _, id := range linked {
		m.linkedAt[id] = now
	}
	m.lost = nil
	for id, linkedAt := range m.linkedAt {
		if now.Sub(linkedAt) > lostGatewayLifetime {
			delete(m.linkedAt, id)
		} else if linkedAt.Before(now) {
			m.lost = append(m.lost, id)
		}
	}
	slices.Sort(m.lost)
}
