package ingress

import "time"

const (
	maxPathDelay = 500 * time.Millisecond
	// A latency or a goodput has risen if it exceeds that of the previous period by 1/riseDivisor.
	riseDivisor = 16
	// Each period of overload removes 1/pathDecayDivisor of pathEstimate.delay.
	pathDecayDivisor = 4
	// Each period with less than half of pathEstimate.referenceCost adds pathDelayStep. With a larger step, a gateway
	// that has only lost share takes that of the others, which then lengthen their queues too.
	pathDelayStep         = maxPathDelay / 4
	referenceDecayDivisor = 64
)

// pathEstimate is how much slower the network has become since the base latencies were measured. Windows that took
// such a delay for a queue would shrink with the rate that they permit, down to their floor.
type pathEstimate struct {
	delay time.Duration
	// referenceCost is the goodput before clients began to wait.
	referenceCost     int64
	current, previous pathPeriod
}

// pathPeriod describes the acknowledgments of one ratePeriod. Its latencies exclude the base latency.
type pathPeriod struct {
	minLatency, latencySum time.Duration
	sampleCount            int
	hasClientWaited        bool
}

func (p *pathPeriod) addSample(latency time.Duration) {
	if p.sampleCount == 0 || latency < p.minLatency {
		p.minLatency = latency
	}
	p.latencySum += latency
	p.sampleCount++
}

func (p *pathPeriod) getMeanLatency() time.Duration {
	return p.latencySum / time.Duration(max(p.sampleCount, 1))
}

// finishPeriod takes the best recent goodput of one period.
func (e *pathEstimate) finishPeriod(bestCost int64, isOverloadLasting bool) {
	current, previous := e.current, e.previous
	e.current, e.previous = pathPeriod{}, current
	switch {
	case !current.hasClientWaited:
		e.referenceCost = bestCost
		// The queue of an overload would grow while nothing limits it.
		if current.getMeanLatency() <= previous.getMeanLatency()*(riseDivisor+1)/riseDivisor {
			e.delay = maxPathDelay
		}
	case bestCost < e.referenceCost/2:
		// Limiting a queue costs no goodput. If the capacity has fallen instead, the reference and then the delay decay.
		e.referenceCost -= 1 + e.referenceCost/referenceDecayDivisor
		e.delay = min(e.delay+pathDelayStep, maxPathDelay)
	case isOverloadLasting && current.sampleCount <= previous.sampleCount*(riseDivisor+1)/riseDivisor:
		e.delay -= e.delay / pathDecayDivisor
	}
	// A slow network delays every proposal, and the longest path has up to four times the hops of the shortest.
	e.delay = min(e.delay, 2*current.getMeanLatency(), 4*current.minLatency)
}
