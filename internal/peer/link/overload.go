package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// In an overload, admission keeps a standing queue at whichever host has the least capacity, and none at the others.
// Routing around that host would only move the queue to the next, with less capacity left. So the nodes tell each
// other of an overload, and then tolerate longer round trips.
//
// Clients also wait for admission when a fault has taken capacity away. The traffic tells the two apart: it falls
// after a fault, and does not when the demand has risen.

const (
	// overloadAllowance is twice the queueing that admission permits.
	overloadAllowance = 500 * time.Millisecond
	// overloadMemory is the time for which a wait for admission, or a peer's report of an overload, counts.
	overloadMemory = time.Second
	// These are the time constants of overloadMeter.recentRate and usualRate.
	recentRateMemory = 500 * time.Millisecond
	usualRateMemory  = 10 * time.Second
	// minOverloadedShare is the part of its usual traffic below which a node's capacity has fallen.
	minOverloadedShare = 0.75
)

type overloadMeter struct {
	// tickBytes is the traffic of all sessions since the last tick.
	tickBytes int
	// recentRate and usualRate are in bytes per tick. usualRate leaves out the times at which clients waited.
	recentRate, usualRate float64
	// throttledUntil is set by NoteThrottling, and reportedUntil by the peers' reports.
	throttledUntil, reportedUntil time.Duration
}

// NoteThrottling records that a client of this node waits for admission.
func (m *Manager) NoteThrottling() { m.overload.throttledUntil = m.clock.Now + overloadMemory }

func (o *overloadMeter) finishTick(now, tickInterval time.Duration) {
	o.recentRate += (float64(o.tickBytes) - o.recentRate) * float64(tickInterval) / float64(recentRateMemory)
	if now >= o.throttledUntil {
		o.usualRate += (float64(o.tickBytes) - o.usualRate) * float64(tickInterval) / float64(usualRateMemory)
	}
	o.tickBytes = 0
}

func (o *overloadMeter) hasOwnOverload(now time.Duration) bool {
	return now < o.throttledUntil && o.recentRate >= minOverloadedShare*o.usualRate
}

func (o *overloadMeter) isClusterOverloaded(now time.Duration) bool {
	return now < o.reportedUntil || o.hasOwnOverload(now)
}

// shouldReportOverload passes the reports of others only from brokers to the nodes that are none, so that no report
// returns to its origin. Those nodes have no sessions with each other.
func (m *Manager) shouldReportOverload(receiver *Peer) bool {
	if m.config.Self.Roles.Has(wire.RoleBroker) && !receiver.Info.Roles.Has(wire.RoleBroker) {
		return m.overload.isClusterOverloaded(m.clock.Now)
	}
	return m.overload.hasOwnOverload(m.clock.Now)
}
