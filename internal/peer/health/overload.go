package health

import "time"

// Clients wait for admission when the demand has risen above the capacity, and also when a fault has taken capacity
// away. Only the former is an overload. The goodput tells the two apart: it falls after a fault.

const (
	goodputPeriod = 100 * time.Millisecond
	// These are the time constants of overloadMeter.recentRate and usualRate.
	recentRateMemory = 300 * time.Millisecond
	usualRateMemory  = 2 * time.Second
	// minOverloadedShare is the part of its usual goodput below which a gateway has lost capacity.
	minOverloadedShare = 0.75
	// throttlingMemory is the time for which one wait for admission counts.
	throttlingMemory = time.Second
)

// AdmissionCounts are a gateway's totals of acknowledged publishes and of waits for admission.
type AdmissionCounts struct{ AcknowledgedCount, ThrottledCount uint64 }

type overloadMeter struct {
	// counts are those at measuredAt.
	counts                     AdmissionCounts
	measuredAt, throttledUntil time.Duration
	// The rates are in publishes per second. usualRate leaves out the times at which clients waited.
	recentRate, usualRate float64
}

// RecordAdmission tells the links whether this gateway is overloaded. The gateway calls it in each Poll.
func (m *Monitor) RecordAdmission(counts AdmissionCounts) {
	o, now := &m.overload, m.config.Clock.Now
	elapsed := now - o.measuredAt
	if elapsed < goodputPeriod {
		return
	}
	if counts.ThrottledCount != o.counts.ThrottledCount {
		o.throttledUntil = now + throttlingMemory
	}
	isThrottled := now < o.throttledUntil
	rate := float64(counts.AcknowledgedCount-o.counts.AcknowledgedCount) / elapsed.Seconds()
	o.recentRate += (rate - o.recentRate) * min(elapsed.Seconds()/recentRateMemory.Seconds(), 1)
	if !isThrottled {
		o.usualRate += (rate - o.usualRate) * min(elapsed.Seconds()/usualRateMemory.Seconds(), 1)
	}
	o.counts, o.measuredAt = counts, now
	m.config.Links.SetOverloaded(isThrottled && o.recentRate >= minOverloadedShare*o.usualRate)
}
