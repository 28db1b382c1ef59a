package ingress

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

const (
	// The usual rate may be exceeded by 1/usualSlackDivisor of it, and by minUsualCost per ratePeriod.
	usualSlackDivisor = 8
	minUsualCost      = 32
	// These are the time constants with which the usual rate rises and falls.
	usualRiseMemory = 500 * time.Millisecond
	usualFallMemory = 10 * time.Second
	// queuedRiseMemory replaces usualRiseMemory while the cluster has a queue.
	queuedRiseMemory = 3 * time.Second
)

// usualRate is a leaky bucket for the rate that the cluster carried while no client waited. If a window fills although
// the demand has not risen, the likely cause is a stall, a slow path, or a fault that a failover will remove. A wait
// would not help against those, and a client that waited for one leader could not publish to the others.
type usualRate struct {
	// cost is that of one ratePeriod.
	cost float64
	// excessCost is what was forwarded above that rate.
	excessCost int64
	// hasClientWaited covers the time since updatedAt.
	hasClientWaited bool
	updatedAt       time.Duration
	// Clients have waited from firstWaitAt to lastWaitAt, with no break of queueMemory.
	firstWaitAt, lastWaitAt time.Duration
	// The bucket does not apply until failoverEndsAt.
	failoverEndsAt time.Duration
}

func (u *usualRate) getMaxExcessCost() int64 { return minUsualCost + int64(u.cost*maxQueue.Seconds()) }

func (u *usualRate) getFreeCost() int64 { return u.getMaxExcessCost() - u.excessCost }

func (u *usualRate) areClientsWaiting(now time.Duration) bool {
	return u.lastWaitAt != 0 && now-u.lastWaitAt < queueMemory
}

func (u *usualRate) isDemandUsual(now time.Duration) bool {
	return !u.areClientsWaiting(now) && !u.isExceeded()
}

func (u *usualRate) isExceeded() bool { return u.excessCost >= u.getMaxExcessCost()/2 }

// isOverloadLasting reports whether clients have been waiting for longer than a failover takes.
func (u *usualRate) isOverloadLasting(now time.Duration) bool {
	return u.haveClientsWaitedFor(now, failover.MaxPause)
}

func (u *usualRate) haveClientsWaitedFor(now, duration time.Duration) bool {
	return u.areClientsWaiting(now) && u.lastWaitAt-u.firstWaitAt >= duration
}

func (u *usualRate) advanceTime(now time.Duration, bestCost int64, hasQueue, hasLongQueue bool) {
	elapsed := min(now-u.updatedAt, usualFallMemory)
	if u.hasClientWaited {
		if now-u.lastWaitAt >= queueMemory {
			u.firstWaitAt = now
		}
		u.lastWaitAt = now
	}
	u.updatedAt, u.hasClientWaited = now, false
	switch {
	case !u.areClientsWaiting(now):
		memory := usualRiseMemory
		if float64(bestCost) < u.cost {
			memory = usualFallMemory
		} else if hasQueue {
			// The rate at the onset of an overload is the capacity, and would admit a standing queue of maxQueue.
			// But clients then wait within a second, while some leader of a large cluster is always late.
			memory = queuedRiseMemory
		}
		u.cost += (float64(bestCost) - u.cost) * min(float64(elapsed)/float64(memory), 1)
	case hasLongQueue:
		// The windows alone cause no such queue, so the capacity may be below the usual rate.
		u.cost -= u.cost * float64(elapsed) / float64(usualFallMemory)
	}
	leakedCost := int64((u.cost + u.cost/usualSlackDivisor + minUsualCost) * float64(elapsed) / float64(ratePeriod))
	u.excessCost = min(max(u.excessCost-leakedCost, min(u.excessCost+leakedCost, 0)), u.getMaxExcessCost())
}

// forgetAbsorbedExcess is for a time without a queue, in which the cluster has carried the excess.
func (u *usualRate) forgetAbsorbedExcess() { u.excessCost = min(u.excessCost, u.getMaxExcessCost()/4) }

// startFailover follows the loss of a leader. The clients' backlog and the clients of its gateway then raise this
// gateway's demand, but not the cluster's. The clients' wait during the leader's silence shows no overload.
func (u *usualRate) startFailover(now, silence time.Duration) {
	if !u.haveClientsWaitedFor(now, failover.MaxPause+min(silence, failover.MaxPause)) {
		u.failoverEndsAt = now + failover.MaxPause
	}
}

// expectRetry makes room for the retry of an interrupted proposal, which is no rise of the demand.
func (u *usualRate) expectRetry(cost int64) {
	u.excessCost = max(u.excessCost-cost, -minBurstCost-u.getMaxExcessCost())
}
