package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// In an overload, admission keeps a standing queue at whichever host has the least capacity, and none at the others.
// Routing around that host would only move the queue to the next, with less capacity left. So all nodes then
// tolerate longer round trips.
//
// Clients also wait for admission when a fault has taken capacity away. The cluster's goodput tells the two apart:
// it rises with the demand, and falls after a fault. Brokers sum it, because each has a session with every gateway.

const (
	// overloadAllowance covers the queue that forms before admission has measured it.
	overloadAllowance = failover.MaxPause
	// throttlingMemory is the time for which one wait for admission counts.
	throttlingMemory = time.Second
	// goodputMemory is the time constant of a node's goodput. The usual goodput has one for each direction.
	goodputMemory   = 200 * time.Millisecond
	usualRiseMemory = time.Second
	usualFallMemory = 10 * time.Second
	// These are shares of the usual goodput. An overload starts above risenShare, unless the goodput was below
	// fallenShare within failover.HoldTimeout: the clients then only catch up. It ends below collapsedShare.
	risenShare     = 1.05
	fallenShare    = 0.8
	collapsedShare = 0.5
	// The backlog of a failover cannot raise the goodput above maxCatchUpShare.
	maxCatchUpShare = 20
)

// AdmissionCounts are a gateway's totals of acknowledged publishes and of waits for admission.
type AdmissionCounts struct{ AcknowledgedCount, ThrottledCount uint64 }

type overloadMeter struct {
	// counts are set by RecordAdmission, and were measuredCounts at measuredAt.
	counts, measuredCounts     AdmissionCounts
	measuredAt, throttledUntil time.Duration
	// The rates are in publishes per second. usualGoodput is the cluster's, at the times when no client waited.
	ownGoodput, usualGoodput float64
	// usualAt is the last time at which a client waited or the goodput had not fallen.
	usualAt             time.Duration
	hasFallenUntil      time.Duration
	isClusterOverloaded bool
}

// RecordAdmission passes the current totals of this node's gateway.
func (m *Manager) RecordAdmission(counts AdmissionCounts) { m.overload.counts = counts }

// GetOverloadAllowance returns the time that the queue of an overload can add to a round trip, or 0 without one.
// A reaction to that queue would repeat work, or take capacity away.
func (m *Manager) GetOverloadAllowance() time.Duration {
	if m.overload.isClusterOverloaded {
		return overloadAllowance
	}
	return 0
}

// updateAverage returns the exponential average with the time constant memory, after sample has held for elapsed.
func updateAverage(average, sample float64, elapsed, memory time.Duration) float64 {
	return average + (sample-average)*min(float64(elapsed)/float64(memory), 1)
}

// detectOverload runs once per tick.
func (m *Manager) detectOverload() {
	o, now := &m.overload, m.clock.Now
	elapsed := max(now-o.measuredAt, time.Millisecond)
	rate := float64(o.counts.AcknowledgedCount-o.measuredCounts.AcknowledgedCount) / elapsed.Seconds()
	o.ownGoodput = updateAverage(o.ownGoodput, rate, elapsed, goodputMemory)
	if o.counts.ThrottledCount != o.measuredCounts.ThrottledCount {
		o.throttledUntil = now + throttlingMemory
	}
	o.measuredCounts, o.measuredAt = o.counts, now

	goodput, isThrottled, isReported := o.ownGoodput, now < o.throttledUntil, false
	for peer := range m.ListPeers() {
		report := &peer.liveness.report
		goodput += float64(report.Goodput)
		isThrottled = isThrottled || report.IsThrottled
		isReported = isReported || report.IsClusterOverloaded && peer.Info.Roles.Has(wire.RoleBroker)
	}
	if m.config.Self.Roles.Has(wire.RoleBroker) {
		o.classifyGoodput(now, elapsed, goodput, isThrottled)
	} else {
		o.isClusterOverloaded = isReported
	}
	o.isClusterOverloaded = o.isClusterOverloaded || m.IsCongested()
}

func (o *overloadMeter) classifyGoodput(now, elapsed time.Duration, goodput float64, isThrottled bool) {
	hasFallen := goodput < fallenShare*o.usualGoodput
	if isThrottled || !hasFallen {
		o.usualAt = now
	}
	if now-o.usualAt > failover.HoldTimeout {
		// No failover takes this long, so the demand has fallen.
		o.usualGoodput, o.hasFallenUntil = goodput, 0
	} else if hasFallen {
		o.hasFallenUntil = now + failover.HoldTimeout
	}
	switch {
	case !isThrottled:
		memory := usualFallMemory
		if goodput > o.usualGoodput {
			memory = usualRiseMemory
		}
		o.usualGoodput = updateAverage(o.usualGoodput, goodput, elapsed, memory)
		o.isClusterOverloaded = false
	case goodput < collapsedShare*o.usualGoodput:
		o.isClusterOverloaded = false
	case goodput > risenShare*o.usualGoodput && now >= o.hasFallenUntil, goodput > maxCatchUpShare*o.usualGoodput:
		o.isClusterOverloaded = true
	}
}
