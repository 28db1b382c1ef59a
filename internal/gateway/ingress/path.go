package ingress

import "time"

const (
	maxPathDelay = 500 * time.Millisecond
	// A goodput that has lost 1/goodputLossDivisor of its peak has fallen, and one that has gained 1/goodputGainDivisor
	// has risen.
	goodputLossDivisor = 5
	goodputGainDivisor = 32
	// Each period of overload removes 1/pathDecayDivisor of pathEstimate.delay.
	pathDecayDivisor = 4
)

// pathEstimate is how much slower the network has become since the base latencies were measured. Such a delay looks
// like a queue, except that limiting a queue costs no goodput. Windows that took it for one would shrink with the
// rate that they permit, down to their floor.
type pathEstimate struct {
	delay time.Duration
	// peakCost is the best goodput since the windows became full or delay was raised.
	peakCost int64

	// These describe the current period.
	minExcessLatency time.Duration
	excessLatencySum time.Duration
	sampleCount      int
	wasWindowFull    bool
}

func (p *pathEstimate) addSample(excessLatency time.Duration) {
	if p.sampleCount == 0 || excessLatency < p.minExcessLatency {
		p.minExcessLatency = excessLatency
	}
	p.excessLatencySum += excessLatency
	p.sampleCount++
}

// finishPeriod takes the best recent goodput of one period.
func (p *pathEstimate) finishPeriod(bestCost int64, isWindowAlwaysFull bool) {
	meanExcessLatency := p.excessLatencySum / time.Duration(max(p.sampleCount, 1))
	next := pathEstimate{delay: p.delay, peakCost: bestCost}
	switch {
	case !p.wasWindowFull, bestCost > p.peakCost+p.peakCost/goodputGainDivisor:
	case bestCost < p.peakCost-p.peakCost/goodputLossDivisor:
		next.delay = maxPathDelay
	default:
		// A window that stays full at a steady goodput is overload, so the capacity had fallen instead.
		if isWindowAlwaysFull {
			next.delay -= p.delay / pathDecayDivisor
		}
		next.peakCost = max(p.peakCost, bestCost)
	}
	// A slow network delays every proposal, and the longest path has up to four times the hops of the shortest.
	next.delay = min(next.delay, 2*meanExcessLatency, 4*p.minExcessLatency)
	*p = next
}
