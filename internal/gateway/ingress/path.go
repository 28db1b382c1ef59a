package ingress

import (
	"cmp"
	"time"
)

// A cycle has these phases, in order. All gateways start it at the same time on their wall clocks, since one alone
// could not drain a queue that they share.
const (
	probeCycle = 4 * time.Second
	// Proposals from before probeStart give the latency with the full window, and those from probeMiddle to
	// probeEnd with half of it.
	probeStart  = time.Second
	probeEnd    = probeStart + 500*time.Millisecond
	probeMiddle = (probeStart + probeEnd) / 2
	// The two are compared at probeVerdict.
	probeVerdict = probeEnd + maxPathDelay

	maxPathDelay = 750 * time.Millisecond
)

// pathProbe finds how much slower the network has become since the base latency was measured. Windows that took such
// a delay for a queue would shrink with the rate that they permit, down to their floor. No latency tells the two
// apart by itself, but only a queue shortens when less is in flight. BBR measures its round trip in the same way.
type pathProbe struct {
	delay          time.Duration
	cycleStartedAt time.Duration
	// maxPendingCost is 0 until this cycle's probe starts, and from its verdict on.
	maxPendingCost int64
	before, during latencyMean
	// minLatency is that of the cycle, or 0 without a sample.
	minLatency time.Duration
}

type latencyMean struct {
	sum, count time.Duration
}

func (m *latencyMean) addSample(latency time.Duration) { m.sum, m.count = m.sum+latency, m.count+1 }

func (m *latencyMean) getMean() time.Duration { return m.sum / max(m.count, 1) }

func (p *pathProbe) isLimiting(now time.Duration) bool {
	return p.maxPendingCost > 0 && now < p.cycleStartedAt+probeEnd
}

func (p *pathProbe) recordLatency(now, latency time.Duration) {
	p.minLatency = min(cmp.Or(p.minLatency, latency), latency)
	switch phase := now - latency - p.cycleStartedAt; {
	case phase < probeStart:
		p.before.addSample(latency)
	case phase >= probeMiddle && phase < probeEnd:
		p.during.addSample(latency)
	}
}

// advanceTime takes the cost in flight, and the part of the latency that is known not to be a queue.
func (p *pathProbe) advanceTime(now, wallTime time.Duration, isOverloadLasting bool, pendingCost int64, baseTime time.Duration) {
	if now-p.cycleStartedAt >= probeCycle {
		// The cycle moves by at most half of its length, so a step of the wall clock neither repeats nor stops it.
		startedAt := now - (wallTime+probeCycle/2)%probeCycle + probeCycle/2
		*p = pathProbe{delay: min(p.delay, max(p.before.getMean()-baseTime, 0)), cycleStartedAt: startedAt}
	}
	switch phase := now - p.cycleStartedAt; {
	case p.maxPendingCost == 0 && isOverloadLasting && phase >= probeStart && phase < probeMiddle:
		p.cycleStartedAt = now - probeStart
		p.maxPendingCost, p.during = pendingCost/2+1, latencyMean{}
	case p.maxPendingCost > 0 && phase >= probeVerdict:
		p.maxPendingCost = 0
		// A slow network delays every proposal, and the mean path has less than twice the hops of the shortest.
		remainingDelay := min(max(min(p.during.getMean(), 2*p.minLatency)-baseTime, 0), maxPathDelay)
		if before := p.before.getMean(); p.during.getMean() > before-min(before/8, targetQueue/2) {
			p.delay = remainingDelay
		} else {
			p.delay = min(p.delay*7/8, remainingDelay)
		}
	}
}
