package link

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// In an overload, admission keeps a standing queue at whichever host has the least capacity, and none at the others.
// Routing around that host would only move the queue to the next, with less capacity left. So an overload
// counts as congestion (congestion.go).
//
// Clients also wait for admission when a fault has taken capacity away. The cluster's goodput tells the two apart:
// it rises with the demand, and falls after a fault. Brokers sum it, because each has a session with every gateway.

const (
	// throttlingMemory is the time for which one wait for admission counts.
	throttlingMemory = time.Second
	// goodputMemory is the time constant of a node's goodput. The usual goodput has one for each direction.
	goodputMemory   = 200 * time.Millisecond
	usualRiseMemory = time.Second
	usualFallMemory = 10 * time.Second
	// After goodputSettlingTime, less than 1% of an earlier rate is left in the goodput.
	goodputSettlingTime = 5 * goodputMemory
	// These are shares of the usual goodput. An overload starts above risenShare, unless the goodput was below
	// fallenShare within failover.HoldTimeout: the clients then only catch up. It ends below collapsedShare.
	risenShare     = 1.05
	fallenShare    = 0.8
	collapsedShare = 0.5
	// collapseDuration below collapsedShare ends an overload. Acknowledgments leave a long queue in bursts.
	collapseDuration = 500 * time.Millisecond
	// Above stepShare, a slow host shows the overload as well as a waiting client does.
	// From an idle cluster the step exceeds maxStepShare, and the host may never have been fast under a load.
	stepShare    = 1.2
	maxStepShare = 10
	// The backlog of a failover cannot raise the goodput above maxCatchUpShare.
	maxCatchUpShare = 20
	// With one spare host per hostsPerSpareHost, mistaken quarantines cost at most an eighth of the capacity.
	hostsPerSpareHost = 8
)

// AdmissionCounts are a gateway's totals of acknowledged publishes and of waits for admission.
type AdmissionCounts struct{ AcknowledgedCount, ThrottledCount uint64 }

type overloadMeter struct {
	// counts are set by RecordAdmission, and were measuredCounts at measuredAt.
	counts, measuredCounts     AdmissionCounts
	measuredAt, throttledUntil time.Duration
	// The rates are in publishes per second. usualGoodput is the cluster's, at the times when no client waited.
	ownGoodput, usualGoodput float64
	// goodputBeforeStep is usualGoodput as of the last goodput below stepShare.
	goodputBeforeStep float64
	// usualAt is the last time at which a client waited or the goodput had not fallen.
	usualAt        time.Duration
	hasFallenUntil time.Duration
	// fallenPeak is the highest goodput since goodputSettlingTime after usualAt.
	fallenPeak float64
	// collapsedTime is how long the goodput has been below collapsedShare.
	collapsedTime time.Duration
	// isClusterOverloaded is the opinion of this node, if it is a broker.
	isClusterOverloaded bool
}

// RecordAdmission passes the current totals of this node's gateway.
func (m *Manager) RecordAdmission(counts AdmissionCounts) { m.overload.counts = counts }

// updateAverage returns the exponential average with the time constant memory, after sample has held for elapsed.
func updateAverage(average, sample float64, elapsed, memory time.Duration) float64 {
	return average + (sample-average)*min(float64(elapsed)/float64(memory), 1)
}

// detectOverload runs once per tick, and reports whether the brokers of most machines find the cluster overloaded.
// One broker's opinion is not enough: the goodput that it sees also rises when its own links recover from a fault.
func (m *Manager) detectOverload() bool {
	m.measureGoodput()
	if m.canSpareSlowHosts() {
		return false
	}
	voterCount, yesCount := m.countVotes(func(h *host) bool { return h.isReportingOverload })
	return 2*yesCount > voterCount || 2*yesCount == voterCount && m.overload.isClusterOverloaded
}

// canSpareSlowHosts reports whether some hosts are slow, and so few that the others may have the capacity for their
// work. A host counts as slow throughout its quarantine, so a queue that only moves to the next host is an overload
// once the spare hosts are used up.
func (m *Manager) canSpareSlowHosts() bool {
	now, baseline := m.clock.Now, m.hostTable.baseline
	hostCount, _ := m.countVotes(func(*host) bool { return false })
	spareCount, slowDelay := (hostCount+1)/hostsPerSpareHost, minOwnRoundTrip
	if spareCount > 0 && baseline >= slowDelay {
		// On a noisy network most hosts have a short queue, so only an outlier is slow.
		slowDelay = failover.SlowRoundTrip + slowFactor*baseline
	}
	isSlow := func(h *host) bool {
		return h.peak-h.distance >= slowDelay || now < max(h.quarantinedUntil, h.suspectedUntil)
	}
	_, slowCount := m.countVotes(isSlow)
	// Admission would limit a cluster of any size to the pace of a starved host, which costs more than its quarantine.
	_, starvedCount := m.countVotes(func(h *host) bool { return isSlow(h) && h.isStarved })
	return slowCount > 0 && slowCount <= max(spareCount, min(starvedCount, 1))
}

func (m *Manager) addGoodput(report *wire.HealthReport) {
	totals := &m.tick.totals
	totals.goodput, totals.isThrottled = totals.goodput+float64(report.Goodput), totals.isThrottled || report.IsThrottled
}

// isAnyGatewayThrottled reports whether clients of this node or of a peer have just waited for admission.
func (m *Manager) isAnyGatewayThrottled() bool {
	return m.clock.Now < m.overload.throttledUntil || m.tick.totals.isThrottled
}

func (m *Manager) measureGoodput() {
	o, now := &m.overload, m.clock.Now
	elapsed := max(now-o.measuredAt, time.Millisecond)
	rate := float64(o.counts.AcknowledgedCount-o.measuredCounts.AcknowledgedCount) / elapsed.Seconds()
	o.ownGoodput = updateAverage(o.ownGoodput, rate, elapsed, goodputMemory)
	if o.counts.ThrottledCount != o.measuredCounts.ThrottledCount {
		o.throttledUntil = now + throttlingMemory
	}
	o.measuredCounts, o.measuredAt = o.counts, now

	if !m.config.Self.Roles.Has(wire.RoleBroker) {
		return
	}
	goodput, isThrottled := o.ownGoodput+m.tick.totals.goodput, m.isAnyGatewayThrottled()
	o.classifyGoodput(now, elapsed, goodput, isThrottled)
	// After a step of the demand, the slowest host could be quarantined or degraded before the first client waits.
	isSuspected := func(h *host) bool { return now < h.suspectedUntil }
	if !o.hasRisen(now, goodput, stepShare) {
		o.goodputBeforeStep = o.usualGoodput
	} else if goodput < maxStepShare*o.goodputBeforeStep && slices.ContainsFunc(m.hostTable.hosts, isSuspected) {
		o.isClusterOverloaded = true
	}
}

// estimateGoodputNoise returns how far random arrivals at the rate goodput can raise its measurement.
func estimateGoodputNoise(goodput float64) float64 {
	const deviationCount = 4
	// One burst dominates the measurement of a low rate.
	const burstPublishCount = 50
	return max(deviationCount*math.Sqrt(goodput/goodputMemory.Seconds()), burstPublishCount/goodputMemory.Seconds())
}

// hasRisen reports whether the demand has raised goodput above share times the usual one.
func (o *overloadMeter) hasRisen(now time.Duration, goodput, share float64) bool {
	return goodput > share*o.usualGoodput+estimateGoodputNoise(o.usualGoodput) && now >= o.hasFallenUntil
}

func (o *overloadMeter) classifyGoodput(now, elapsed time.Duration, goodput float64, isThrottled bool) {
	hasFallen := goodput < fallenShare*o.usualGoodput
	if isThrottled || !hasFallen {
		o.usualAt = now
	}
	if o.fallenPeak = max(o.fallenPeak, goodput); now-o.usualAt < goodputSettlingTime {
		o.fallenPeak = 0
	}
	if now-o.usualAt > failover.HoldTimeout {
		// No failover takes this long, so the demand has fallen. The latest goodput may be a further dip, as while
		// clients move, and their backlog would then pass for a rise.
		o.usualGoodput, o.usualAt, o.hasFallenUntil = o.fallenPeak, now, 0
	} else if hasFallen {
		o.hasFallenUntil = now + failover.HoldTimeout
	}
	o.collapsedTime += elapsed
	if goodput >= collapsedShare*o.usualGoodput {
		o.collapsedTime = 0
	}
	switch {
	case !isThrottled:
		memory := usualFallMemory
		if goodput > o.usualGoodput {
			memory = usualRiseMemory
		}
		o.usualGoodput = updateAverage(o.usualGoodput, goodput, elapsed, memory)
		o.isClusterOverloaded = false
	case o.collapsedTime >= collapseDuration:
		o.isClusterOverloaded = false
	case o.hasRisen(now, goodput, risenShare), goodput > max(maxCatchUpShare*o.usualGoodput, estimateGoodputNoise(0)):
		o.isClusterOverloaded = true
	}
}
