package ingress

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

const (
	// maxGraceTime outlasts the replacement of a slow leader.
	maxGraceTime = failover.HoldTimeout
	// minGraceCost is what the grace may add to the unanswered cost at any rate, unless congestedQueueCount
	// leaders have a queue. On a gateway with little traffic, it would then queue seconds of work.
	congestedQueueCount = 8
	minGraceCost        = 1024
	// The grace covers the usual rate plus 1/graceSlackDivisor of it.
	graceSlackDivisor = 8
)

// faultGrace lets the usual rate pass full windows for maxGraceTime. If a window fills although the demand has not
// risen, the likely cause is a fault that a failover will remove. A client that waited for that leader could not
// publish to the others.
type faultGrace struct {
	// usualCost is the best goodput of one ratePeriod while no window was full.
	usualCost int64
	// excessCost is what was forwarded above the usual rate, as in a leaky bucket.
	excessCost int64
	// usedTime grows while a window is full, and shrinks otherwise.
	usedTime time.Duration
	// isUsedUp is set from the end of a grace until usedTime has halved.
	isUsedUp            bool
	isClusterOverloaded bool
}

func (g *faultGrace) getMaxExcessCost() int64 {
	return floorCost + g.usualCost*int64(maxLeaderQueue)/int64(ratePeriod)
}

// getMaxPendingCost returns what the grace may add to the window over all leaders.
func (g *faultGrace) getMaxPendingCost(queueCount int64) int64 {
	if g.isClusterOverloaded {
		return 0
	}
	cost := g.usualCost * int64(maxPathDelay) / int64(ratePeriod)
	if queueCount >= congestedQueueCount {
		return cost
	}
	return max(cost, minGraceCost)
}

func (g *faultGrace) getFreeCost() int64 {
	if g.isUsedUp {
		return 0
	}
	return g.getMaxExcessCost() - g.excessCost
}

func (g *faultGrace) advanceTime(elapsed time.Duration, bestCost int64, wasWindowFull bool) {
	elapsed = min(elapsed, maxGraceTime)
	if wasWindowFull {
		g.usedTime = min(g.usedTime+elapsed, maxGraceTime)
	} else {
		g.usedTime = max(g.usedTime-elapsed, 0)
	}
	g.isUsedUp = g.usedTime == maxGraceTime || g.isUsedUp && g.usedTime > maxGraceTime/2
	if !wasWindowFull && !g.isUsedUp {
		g.usualCost = bestCost
	}
	leakedCost := (g.usualCost + g.usualCost/graceSlackDivisor + floorCost) * int64(elapsed) / int64(ratePeriod)
	if g.excessCost > 0 {
		g.excessCost = min(max(g.excessCost-leakedCost, 0), g.getMaxExcessCost())
	} else {
		// The room of expectRetries lasts for maxGraceTime at most.
		g.excessCost = min(g.excessCost+minGraceCost*int64(elapsed)/int64(maxGraceTime), 0)
	}
}

// noteWait ends the grace if this node's demand is part of an overload, whose queue it would only lengthen.
func (g *faultGrace) noteWait() {
	if g.isClusterOverloaded && g.excessCost >= g.getMaxExcessCost() {
		g.usedTime, g.isUsedUp = maxGraceTime, true
	}
}

// expectRetries makes room for the retries after a failover, which are no rise of the demand.
func (g *faultGrace) expectRetries() { g.excessCost = -minGraceCost }
