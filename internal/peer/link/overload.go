package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// In an overload, admission keeps a standing queue at whichever host has the least capacity, and none at the others.
// Routing around that host would only move the queue to the next, with less capacity left. So the nodes tell each
// other of an overload, and then tolerate longer round trips.

const (
	// overloadAllowance is twice the queueing that admission permits.
	overloadAllowance = 500 * time.Millisecond
	// maxOverloadReportAge ends the effect of a report that no later one has replaced.
	maxOverloadReportAge = time.Second
)

type overloadMeter struct {
	// isOwn is set by SetOverloaded, and isReported at each tick.
	isOwn, isReported bool
}

// SetOverloaded says whether the demand of this node's clients exceeds the cluster's capacity.
func (m *Manager) SetOverloaded(isOverloaded bool) { m.overload.isOwn = isOverloaded }

func (o *overloadMeter) isClusterOverloaded() bool { return o.isOwn || o.isReported }

func (m *Manager) collectOverloadReports() {
	m.overload.isReported = false
	for peer := range m.ListPeers() {
		if peer.liveness.report.IsOverloaded && m.clock.Now-peer.liveness.peerClockAt < maxOverloadReportAge {
			m.overload.isReported = true
		}
	}
}

// shouldReportOverload passes the reports of others only from brokers to the nodes that are none, so that no report
// returns to its origin. Those nodes have no sessions with each other.
func (m *Manager) shouldReportOverload(receiver *Peer) bool {
	isRelayed := m.config.Self.Roles.Has(wire.RoleBroker) && !receiver.Info.Roles.Has(wire.RoleBroker)
	return m.overload.isOwn || isRelayed && m.overload.isReported
}
