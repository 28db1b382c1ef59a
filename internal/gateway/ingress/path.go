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
	// probeEnd with a smaller one.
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
	// initialCost was in flight at the start of this cycle's probe. It is 0 before that, and from the verdict on.
	initialCost    int64
	before, during latencyMean
	// minLatency is that of the cycle, or 0 without a sample.
	minLatency time.Duration
	// referenceCount is the decaying maximum of before.count.
	referenceCount int
	// isLatencyUnchanged is the result of the last probe.
	isLatencyUnchanged bool
}

type latencyMean struct {
	sum   time.Duration
	count int
}

func (m *latencyMean) addSample(latency time.Duration) { m.sum, m.count = m.sum+latency, m.count+1 }

func (m *latencyMean) getMean() time.Duration { return m.sum / time.Duration(max(m.count, 1)) }

func (p *pathProbe) raiseDelay(delay time.Duration) { p.delay = min(max(p.delay, delay), maxPathDelay) }

func (p *pathProbe) isLimiting(now time.Duration) bool {
	return p.initialCost > 0 && now < p.cycleStartedAt+probeEnd
}

// computeFreeCost withholds half of the rate, up to half of the window. A longer break of the goodput would look
// like a fault to the other nodes.
func (p *pathProbe) computeFreeCost(now time.Duration, total *flowMeter) int64 {
	withheldCost := min(total.computeCostIn(now-p.cycleStartedAt-probeStart)/2, p.initialCost/2)
	return p.initialCost - withheldCost - total.pendingCost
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
		p.delay = min(p.delay, max(p.before.getMean()-baseTime, 0))
		p.referenceCount = max(p.before.count, p.referenceCount*7/8)
		p.cycleStartedAt, p.initialCost = startedAt, 0
		p.before, p.during, p.minLatency = latencyMean{}, latencyMean{}, 0
	}
	switch phase := now - p.cycleStartedAt; {
	case p.initialCost == 0 && isOverloadLasting && phase >= probeStart && phase < probeMiddle:
		p.cycleStartedAt = now - probeStart
		p.initialCost, p.during = pendingCost+1, latencyMean{}
	case p.initialCost > 0 && phase >= probeVerdict:
		p.initialCost = 0
		p.finishProbe(baseTime)
	}
}

func (p *pathProbe) finishProbe(baseTime time.Duration) {
	before, during := p.before.getMean(), p.during.getMean()
	// A slow network delays every proposal, and the mean path has less than twice the hops of the shortest.
	remainingDelay := min(max(min(during, 2*p.minLatency)-baseTime, 0), maxPathDelay)
	hasGoodputFallen := p.before.count < p.referenceCount*2/3
	wasUnchanged := p.isLatencyUnchanged
	p.isLatencyUnchanged = during > before-min(before/8, targetQueue/2)
	switch {
	case !p.isLatencyUnchanged:
		p.delay = min(p.delay*3/4, remainingDelay)
	case wasUnchanged || hasGoodputFallen:
		// One result can be noise. A gateway that acted on it would take share from the others, which would follow.
		p.delay = remainingDelay
	}
}
